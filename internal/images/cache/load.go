package cache

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/server"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An image's smallest layers are fetched whole before it is ready, up to so much in all. That takes as long as a few reads on demand.
const smallLayersBytes = 4 << 20

// A mount is an image that sandboxes can use.
type mount struct {
	*server.Mount
	ctx         context.Context // ends before it is unmounted, since that waits for reads
	cancel      func()
	layers      []*layer
	tablesBytes int64
	// snapshotLayers are those of its layers that snapshots have added.
	snapshotLayers []*layer

	// Guarded by the cache's mu.
	needs               map[need]bool // true once fetched
	fetchingNeeds       int
	hasRun              bool // a sandbox
	heldAt, fillTriedAt time.Time
	firstForkAt         time.Time
	isWarm              bool // or has been tried
}

func (m *mount) isWhole() bool {
	return !slices.ContainsFunc(m.layers, func(l *layer) bool { return l.missing.Load() > 0 })
}

// load mounts a busy entry, in place of an old mount if it has one.
func (c *Cache) load(e *entry, image *nodev1.Image, old *mount, whenLoaded func(*entry)) {
	began := time.Now()
	if old != nil && old.ctx.Err() != nil { // its reads were abandoned, and opening its layers again could need the store
		c.mu.Lock()
		defer keepOpen(old.layers)()
		c.mu.Unlock()
	}
	c.unmount(old)
	m := &mount{needs: map[need]bool{}}
	m.ctx, m.cancel = context.WithCancel(c.ctx)
	c.noteNeed()
	err := c.fetchAndMount(m, image, &e.progress)
	c.noteNeed()
	if err == nil {
		mountsMetric.Inc()
		c.Logger.Info("an image is ready", "digest", image.Digest, "bytes", image.File.Bytes, "fetched", e.progress.done.Load(), "took", time.Since(began))
	} else {
		c.unmount(m)
		m = nil
		if c.ctx.Err() == nil {
			c.Logger.Warn("cannot fetch an image", "digest", image.Digest, "error", err)
		}
	}
	c.mu.Lock()
	close(e.busy)
	c.loads--
	e.mount, e.busy, e.failure, e.usedAt = m, nil, err, time.Now()
	if err == nil {
		whenLoaded(e)
	} else {
		e.failedAt = time.Now()
	}
	c.mu.Unlock()
	c.trimMounts()
}

func (c *Cache) fetchAndMount(m *mount, image *nodev1.Image, progress *progress) error {
	manifest, err := images.ManifestOf(image.File)
	if err != nil {
		return err
	}
	source := &server.Source{
		Image:  image.File,
		Fetch:  func(layer int, chunks []uint32) error { return m.layers[layer].demand(m.ctx, chunks) },
		Expect: func(layer int, chunks []uint32) { m.layers[layer].expect(chunks) },
	}
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	for _, name := range manifest.Layers {
		l, err := c.openLayer(name)
		if err != nil {
			return err
		}
		l.image.Store(image)
		m.layers, source.Layers = append(m.layers, l), append(source.Layers, l.data)
	}
	m.snapshotLayers = m.layers[min(max(images.PulledLayers(manifest), int(manifest.BuiltLayers)), len(m.layers)):]
	if c.collectors.Load() == nil {
		c.useImage(m.ctx, image, &nodev1.UseImageRequest{})
	}

	group, ctx := errgroup.WithContext(m.ctx)
	group.SetLimit(fetchesAtOnce)
	var smaller uint64
	for _, l := range slices.SortedFunc(slices.Values(m.layers), func(a, b *layer) int { return int(a.name.ChunkBytes) - int(b.name.ChunkBytes) }) {
		smaller += l.name.ChunkBytes
		isSmall := smaller <= smallLayersBytes
		group.Go(func() error { return l.prepare(ctx, isSmall, progress) })
	}
	if err := group.Wait(); err != nil {
		return err
	}

	source.NoteReads = m.reporterOfReads()
	if source.Tables, err = os.CreateTemp(c.Dir, temporaryPrefix); err != nil {
		return err
	}
	defer source.Tables.Close()
	_ = os.Remove(source.Tables.Name()) // or else the next run does
	m.Mount, err = c.Mount(source)
	m.tablesBytes = bytesOnDisk(source.Tables.Stat())
	c.account(m.tablesBytes)
	return err
}

// reporterOfReads leaves out the layers that are whole before the mount, since they are small or were here already.
// It does not ask again later: the rest of a layer is often fetched before the last report.
func (m *mount) reporterOfReads() func(layer int, chunks []uint32) {
	id, wasPartial := rand.Uint64(), make([]bool, len(m.layers))
	for i, l := range m.layers {
		wasPartial[i] = l.missing.Load() > 0
	}
	return func(layer int, chunks []uint32) {
		if l := m.layers[layer]; wasPartial[layer] && l.fetched.Load() {
			l.track(l.ctx, &nodev1.FindLayerRequest{Reads: &nodev1.StartupReads{Mount: id, Chunks: chunks}})
		}
	}
}

// prepare fetches a layer's index, and its start-up set or all of it.
func (l *layer) prepare(ctx context.Context, whole bool, progress *progress) error {
	l.preparing.Lock()
	defer l.preparing.Unlock()
	if l.isPrepared.Load() {
		return nil
	}
	wanted := l.find(ctx).GetStartupChunks()
	if err := l.loadIndex(ctx, progress); err != nil {
		return err
	}
	if len(wanted) > 0 && !whole {
		l.findOthers(ctx) // so that in a launch the start-up set comes through them too
	}
	// If the store lacks a layer, reads could wait for ever for a worker that has died.
	if whole || l.name.MadeHere && !l.isInStore(ctx) {
		wanted = l.all()
	}
	if err := l.fetchAll(ctx, wanted, fetchesAtOnce, progress); err != nil {
		return err
	}
	l.isPrepared.Store(true)
	go l.announce()
	return nil
}

// unmount does nothing for nil.
func (c *Cache) unmount(m *mount) {
	if m == nil {
		return
	}
	m.cancel()
	if m.Mount != nil {
		m.Unmount()
	}
	c.account(-m.tablesBytes)
	for _, l := range m.layers {
		l.close()
	}
}
