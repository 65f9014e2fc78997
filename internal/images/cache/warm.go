package cache

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/images/server"
)

// On its parent's worker a fork finds the snapshot's files in the page cache. Elsewhere it would wait for each in turn, and a grader
// that reads thousands would be starved. So the worker reads them for a fork that lasts. See journal/spreading-forks.md.

const (
	// warmAfter keeps these reads out of the start-up set, which later forks would wait for.
	warmAfter = server.StartupLasts + 2*time.Second
	// Of a larger snapshot, a fork is likely to read only a part.
	maxWarmedBytes, maxWarmedFiles = 256 << 20, 50_000
)

type warmBudget struct{ bytes, files int64 }

func (c *Cache) warmLoop() {
	for ctxtime.Beat(c.ctx, time.Second) {
		for m, release := c.nextToWarm(); m != nil; m, release = c.nextToWarm() {
			left := warmBudget{maxWarmedBytes, maxWarmedFiles}
			for _, l := range slices.Backward(m.snapshotLayers) {
				m.warm(l, &left)
			}
			release()
		}
	}
}

func (c *Cache) nextToWarm() (_ *mount, release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.entries {
		if m := e.mount; m != nil && e.liveUsers > 0 && !m.isWarm && !m.firstForkAt.IsZero() && time.Since(m.firstForkAt) > warmAfter {
			m.isWarm = true
			return m, c.hold(e, false)
		}
	}
	return nil, nil
}

// warm fetches a layer and has the kernel read its files. It only saves time, so any failure ends it.
func (m *mount) warm(l *layer, left *warmBudget) {
	if left.files <= 0 || int64(l.name.ChunkBytes) > left.bytes {
		return
	}
	if c, bytes := l.cache, l.missingBytes(l.all()); !c.fits(bytes-c.UnusedBytes()) || !c.Disk.Has(diskspace.Requests, bytes) {
		return
	}
	for piece := range slices.Chunk(l.all(), fillChunks) {
		if l.fetchAll(m.ctx, piece, fillsAtOnce, &progress{}) != nil {
			return
		}
	}
	index, err := images.ReadIndex(l.data, l.name)
	if err != nil {
		return
	}
	for path, size := range convert.RegularFiles(index.Entries) {
		// A read that had to fetch could hold this up for as long as the store is down.
		if left.files--; left.files < 0 || m.ctx.Err() != nil || l.missing.Load() > 0 {
			return
		}
		if size <= 0 || size > left.bytes {
			continue
		}
		if file := m.open("/", path); file != nil {
			left.bytes -= size
			_ = unix.Fadvise(int(file.Fd()), 0, size, unix.FADV_WILLNEED)
			file.Close()
		}
	}
}
