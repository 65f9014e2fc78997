// Package cache is a worker's cache of images: a bounded set of packs, each mounted once. An image that
// is asked for and missing is fetched in the background, from another worker or from a collector (fetch.go).
// One of which a read has failed is fetched again.
package cache

import (
	"container/list"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/images/imagesend"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/wal"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// DefaultMaxBytes is the room for images on a worker's disk.
const DefaultMaxBytes = 64 << 30

const (
	// maxImages bounds the loop devices and descriptors that the cache holds.
	maxImages = 256
	// maxFetches run at once. An image that is asked for meanwhile is not fetched until it is asked for again.
	maxFetches = 8
	// spareDiskBytes are left free on the disk, for results.
	spareDiskBytes = 1 << 30
	// restAfterFailure is how long an image that could not be had is left alone.
	restAfterFailure = 2 * time.Second
	suffix           = ".erofs"
)

// Config is what a cache needs.
type Config struct {
	Dir      string
	MaxBytes int64
	// Mount makes a file ready for sandboxes.
	Mount func(image *nodev1.ImageFile, pack *os.File) (unmount func(), failure func() error, err error)
	// Self is where other workers reach this one.
	Self      *nodev1.Peer
	Collector func(*nodev1.Peer) nodev1.CollectorClient
	Worker    func(*nodev1.Peer) nodev1.WorkerClient
	Logger    *slog.Logger
}

// A Cache is safe for concurrent use.
type Cache struct {
	Config
	ctx      context.Context
	stop     func()
	fetching chan struct{} // holds a token for each fetch
	sender   imagesend.Sender
	loads    sync.WaitGroup

	mu      sync.Mutex
	entries map[string]*entry // by SHA-256, in hexadecimal
	order   list.List         // of entries, least recently used first
}

type state int

const (
	// absent has no file, because loading it failed. unchecked has a file from the worker's last run.
	absent state = iota
	unchecked
	// suspect is still mounted, but a read of it has failed or its file has been changed.
	suspect
	loading
	ready
)

type entry struct {
	name    string
	place   *list.Element
	state   state
	bytes   int64    // on the disk, or set aside there
	users   int      // sandboxes
	mounted *mounted // nil unless it is

	askedAt  time.Time
	fetched  atomic.Uint64 // bytes
	failure  error
	failedAt time.Time
}

// Open returns a cache with the files that an earlier run left, which are checked when they are first wanted.
func Open(config Config) (*Cache, error) {
	c := &Cache{Config: config, fetching: make(chan struct{}, maxFetches), entries: map[string]*entry{}}
	files, err := os.ReadDir(c.Dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var found []os.FileInfo
	for _, file := range files {
		if info, err := file.Info(); err == nil && strings.HasSuffix(file.Name(), suffix) {
			found = append(found, info)
		}
	}
	slices.SortFunc(found, func(a, b os.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for _, info := range found {
		e := c.add(strings.TrimSuffix(info.Name(), suffix))
		e.state, e.bytes = unchecked, info.Size()
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	return c, nil
}

// Close is called once no sandbox is left.
func (c *Cache) Close() {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.loads.Wait()
	for _, e := range c.entries {
		e.mounted.close()
	}
}

// add also forgets old failures.
func (c *Cache) add(name string) *entry {
	for _, e := range c.entries {
		if e.state == absent && time.Since(e.failedAt) > restAfterFailure {
			c.remove(e)
		}
	}
	e := &entry{name: name}
	e.place, c.entries[name] = c.order.PushBack(e), e
	return e
}

func (c *Cache) remove(e *entry) {
	c.order.Remove(e.place)
	delete(c.entries, e.name)
}

func (c *Cache) path(e *entry) string { return filepath.Join(c.Dir, e.name+suffix) }

// Use keeps an image mounted until release is called. If the image is not ready, it begins to fetch it,
// and returns sandbox.ImageOnItsWay, or another error if there is little hope. It never waits.
func (c *Cache) Use(asked string, image *nodev1.Image) (release func(), err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	status := &apiv1.Image{Name: asked, Digest: image.Digest, Step: "waiting for a worker that is fetching others"}
	name := hex.EncodeToString(image.File.Sha256)
	e := c.entries[name]
	if e != nil && e.state == ready {
		switch failure := e.mounted.failure(); {
		case failure != nil && e.users > 0:
			return nil, fmt.Errorf("a read of its copy has failed, and it is loaded again once no sandbox uses it: %w", failure)
		case failure != nil || e.users == 0 && e.mounted.wasTouched():
			c.Logger.Warn("a cached image is checked, and will be fetched again if it is damaged", "digest", image.Digest, "error", failure)
			e.state = suspect
		}
	}
	switch {
	case e != nil && e.state == ready:
		e.users++
		c.order.MoveToBack(e.place)
		return sync.OnceFunc(func() { c.release(e) }), nil
	case int64(image.File.Bytes) > c.MaxBytes:
		return nil, fmt.Errorf("that has %d MiB, which is more than its --image-cache-mib", image.File.Bytes>>20)
	case e != nil && (e.state == loading || time.Since(e.failedAt) < restAfterFailure):
	case len(c.fetching) == maxFetches || c.ctx.Err() != nil:
		return nil, sandbox.ImageOnItsWay(status, time.Second)
	default:
		if e == nil {
			e = c.add(name)
		}
		e.state, e.askedAt = loading, time.Now()
		e.fetched.Store(0)
		c.fetching <- struct{}{}
		c.loads.Go(func() { c.load(e, image) })
	}
	if e.failure != nil {
		return nil, fmt.Errorf("fetching it has failed: %v", e.failure)
	}
	status.Step, status.DoneBytes, status.TotalBytes = "copying to a worker", e.fetched.Load(), image.File.Bytes
	return nil, sandbox.ImageOnItsWay(status, time.Since(e.askedAt))
}

func (c *Cache) release(e *entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e.users--
	c.order.MoveToBack(e.place)
}

func (c *Cache) load(e *entry, image *nodev1.Image) {
	defer func() { <-c.fetching }()
	e.mounted.close()
	mounted, err := c.fetchAndMount(e, image)
	if err != nil && c.ctx.Err() == nil {
		c.Logger.Warn("cannot fetch an image", "digest", image.Digest, "error", err)
		_ = os.Remove(c.path(e)) // there may be none
	}
	took := time.Since(e.askedAt)
	c.mu.Lock()
	e.state, e.mounted, e.failure = ready, mounted, err
	c.order.MoveToBack(e.place)
	if err != nil {
		e.state, e.bytes, e.failedAt = absent, 0, time.Now()
	}
	c.mu.Unlock()
	if err == nil {
		c.Logger.Info("an image is ready", "digest", image.Digest, "bytes", image.File.Bytes, "took", took)
		c.announce(image)
	}
}

func (c *Cache) fetchAndMount(e *entry, image *nodev1.Image) (*mounted, error) {
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return nil, err
	}
	if !isIntact(c.path(e), image.File) {
		if err := c.makeRoom(e, int64(image.File.Bytes)); err != nil {
			return nil, err
		}
		if err := c.fetch(image, e); err != nil {
			return nil, err
		}
	}
	return c.mount(c.path(e), image.File)
}

// makeRoom sets room aside for an entry, by evicting images that no sandbox is using.
func (c *Cache) makeRoom(e *entry, bytes int64) error {
	_ = os.Remove(c.path(e)) // there may be none
	freeOnDisk, err := wal.OS.FreeBytes(c.Dir)
	if err != nil {
		return err
	}
	victims, err := c.chooseVictims(e, bytes, freeOnDisk-spareDiskBytes)
	for _, victim := range victims {
		victim.mounted.close()
		_ = os.Remove(c.path(victim)) // likewise
		c.mu.Lock()
		c.remove(victim)
		c.mu.Unlock()
	}
	return err
}

// chooseVictims evicts nothing unless that makes enough room. Victims count as loading until they are gone.
func (c *Cache) chooseVictims(e *entry, bytes, freeOnDisk int64) (victims []*entry, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e.bytes = 0
	room := c.MaxBytes
	for _, other := range c.entries {
		room -= other.bytes
		if other.state == loading {
			freeOnDisk -= other.bytes // at worst none of it has been written
		}
	}
	room = min(room, freeOnDisk)
	fits := func() bool { return room >= bytes && len(c.entries)-len(victims) <= maxImages }
	for place := c.order.Front(); place != nil && !fits(); place = place.Next() {
		if other := place.Value.(*entry); other.users == 0 && other.state != loading {
			victims, room = append(victims, other), room+other.bytes
		}
	}
	if !fits() {
		return nil, errors.New("its disk or its cache is full of what is in use")
	}
	for _, victim := range victims {
		victim.state, victim.bytes = loading, 0
	}
	e.bytes = bytes
	return victims, nil
}
