package cache

import (
	"context"
	"encoding/hex"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/images"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A layer is the open file of one that a mounted image has. The file has holes for the chunks that have not been fetched.
// Nothing records those on the disk: a hole fails its check as damage does, and both are mended by a fetch.
type layer struct {
	cache  *Cache
	name   *nodev1.ImageLayer
	file   *file
	data   *os.File
	ctx    context.Context // ends when it is closed
	cancel func()
	image  atomic.Pointer[nodev1.Image] // one that has it, whose collectors' store does

	// Guarded by the cache's mu. While it has pins, no chunk is evicted.
	users, pins int

	preparing, reporting          sync.Mutex
	isPrepared, isStored, fetched atomic.Bool
	missing                       atomic.Int64 // chunks
	lostReports                   atomic.Int64 // of damage, in a row, that no collector could mend
	lacking                       images.Failures
	misses                        misses

	mu        sync.Mutex
	chunks    images.Chunks // set once, with present
	present   []bool
	flights   map[uint32]*flight // by chunk
	streams   [maxStreams]stream
	unflushed int
	holders   []*nodev1.LayerHolder
	relays    []*nodev1.Peer
	lacked    map[string]int // how many reads in a row each worker has lacked
	findPause time.Duration
	findAt    time.Time
	neededAt  time.Time
}

func fileNameOf(layer *nodev1.ImageLayer) string { return hex.EncodeToString(layer.Sha256) + suffix }

// openLayer returns a layer that must be closed.
func (c *Cache) openLayer(name *nodev1.ImageLayer) (*layer, error) {
	c.evicting.Lock() // so that the file is not removed meanwhile. Creates do not wait for this lock, nor so for the disk.
	defer c.evicting.Unlock()
	data, err := os.OpenFile(filepath.Join(c.Dir, fileNameOf(name)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.files[fileNameOf(name)]
	if f == nil {
		f = &file{}
		c.files[fileNameOf(name)] = f
	}
	if f.open == nil {
		f.open = &layer{cache: c, name: name, file: f, data: data, flights: map[uint32]*flight{}, lacked: map[string]int{}}
		f.open.ctx, f.open.cancel = context.WithCancel(c.ctx)
	} else {
		data.Close()
	}
	f.open.users++
	return f.open, nil
}

// keepOpen is called with the cache's mu held, and release without.
func keepOpen(layers []*layer) (release func()) {
	for _, l := range layers {
		l.users++
	}
	return func() {
		for _, l := range layers {
			l.close()
		}
	}
}

func (l *layer) close() {
	l.cache.mu.Lock()
	defer l.cache.mu.Unlock()
	if l.users--; l.users == 0 {
		l.cancel()
		l.data.Close()
		l.file.open, l.file.usedAt = nil, time.Now()
	}
}

// loadIndex takes the index from the file if it is there.
func (l *layer) loadIndex(ctx context.Context, progress *progress) error {
	if l.index() != nil {
		return nil
	}
	index, err := images.ReadIndex(l.data, l.name)
	if err != nil {
		progress.total.Add(int64(l.name.IndexBytes))
		if err := l.fetchIndex(ctx); err != nil {
			return err
		}
		progress.done.Add(int64(l.name.IndexBytes))
		if index, err = images.ReadIndex(l.data, l.name); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chunks, l.present = index.Chunks, make([]bool, len(index.Chunks))
	l.missing.Store(int64(len(l.chunks)))
	return nil
}

// index returns nil until that has been loaded.
func (l *layer) index() images.Chunks {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.chunks
}

func (l *layer) all() []uint32 {
	numbers := make([]uint32, len(l.chunks))
	for i := range numbers {
		numbers[i] = uint32(i)
	}
	return numbers
}

// setPresent is called with mu held.
func (l *layer) setPresent(chunk uint32, present bool) {
	switch {
	case l.present[chunk] == present:
	case present:
		l.missing.Add(-1)
	default:
		l.missing.Add(+1)
	}
	l.present[chunk] = present
}
