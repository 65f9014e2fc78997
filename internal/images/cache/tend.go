package cache

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	tendEvery = 10 * time.Second
	// holdEvery is how often collectors are told of an image that is in use, so that they keep it, and send other workers here.
	holdEvery = 5 * time.Minute

	// A launch is over once no sandbox has waited for a fetch for quietFor. If that never happens, the rest of the images that are in
	// use is fetched anyway after longestLaunch, one call at a time. An image stays in use for inUseFor after its last sandbox.
	quietFor, longestLaunch, inUseFor = 5 * time.Second, time.Minute, time.Minute
	// The rest is fetched only if it leaves so much of the disk free, for scratch disks.
	spareDiskForFillBytes = 8 << 30
	// Between pieces of fillChunks, it looks whether another launch has begun. After a failure it rests for fillAgainAfter.
	fillChunks, fillsAtOnce, fillAgainAfter = 256, 4, 10 * time.Second
)

func (c *Cache) beginTending() {
	c.tending.Do(func() {
		c.background.Go(c.tendLoop)
		c.background.Go(c.fillLoop)
		c.background.Go(c.warmLoop)
		c.background.Go(c.yieldLoop)
		c.background.Go(func() {
			for ctxtime.Beat(c.ctx, time.Second) {
				c.abandonReads()
			}
		})
	})
}

// yieldLoop leaves room for the other workers on the disk, and makes more for a request that any has refused.
func (c *Cache) yieldLoop() {
	hasRoom := func(u diskspace.Use) func() bool { return func() bool { return c.Disk.Measure().Spare(u) >= 0 } }
	for ctxtime.Beat(c.ctx, time.Second) {
		c.Disk.YieldShares()
		c.evicting.Lock()
		if !c.evictUntil(hasRoom(diskspace.IdleLayers), inUseFor, (*entry).isIdle) {
			c.evictUntil(hasRoom(diskspace.Snapshots), 0, (*entry).isUnused)
		}
		if bytes := c.Disk.Demand.Load().Bytes(); bytes > 0 {
			c.evictUntil(func() bool { return c.Disk.Measure().Spare(diskspace.Requests) >= bytes }, retriedWithin,
				func(e *entry) bool { return e.isUnused() && time.Since(e.usedAt) > retriedWithin })
		}
		c.evicting.Unlock()
	}
}

func (c *Cache) tendLoop() {
	for ctxtime.Sleep(c.ctx, tendEvery) {
		due := map[*mount]*nodev1.Image{}
		c.mu.Lock()
		for _, e := range c.entries {
			if e.mount != nil && (e.users > 0 || e.usedAt.After(e.heldAt)) && time.Since(e.heldAt) > holdEvery {
				due[e.mount] = e.image
			}
		}
		c.mu.Unlock()
		for m, image := range due {
			c.renew(m, image)
		}
		c.trimMounts()
	}
}

func (c *Cache) renew(m *mount, image *nodev1.Image) {
	if !c.useImage(m.ctx, image, &nodev1.UseImageRequest{File: image.File}) {
		return
	}
	c.mu.Lock()
	isFirst := m.heldAt.IsZero() // and its layers have just been announced
	m.heldAt = time.Now()
	c.mu.Unlock()
	for _, l := range m.layers {
		if l.image.Store(image); l.mayBeOnlyHere() {
			l.isInStore(m.ctx)
		}
		if !isFirst {
			l.announce()
		}
	}
}

// fillLoop fetches the rest of the images that are in use, so that they need no other node.
func (c *Cache) fillLoop() {
	quietAt := time.Now()
	callsAllowed := func() int {
		if time.Since(*c.neededAt.Load()) > quietFor {
			quietAt = time.Now()
			return fillsAtOnce
		}
		if time.Since(quietAt) > longestLaunch {
			return 1
		}
		return 0
	}
	for ctxtime.Beat(c.ctx, time.Second) {
		for callsAllowed() > 0 {
			m := c.nextToFill()
			if m == nil {
				break
			}
			c.fill(m, callsAllowed)
		}
	}
}

// nextToFill returns the image with the most sandboxes, or nil.
func (c *Cache) nextToFill() *mount {
	c.mu.Lock()
	defer c.mu.Unlock()
	var next *entry
	for _, e := range c.entries {
		inUse := e.users > 0 || time.Since(e.usedAt) < inUseFor
		if e.mount != nil && e.hasRun && inUse && time.Since(e.fillTriedAt) > fillAgainAfter && !e.isWhole() && (next == nil || e.users > next.users) {
			next = e
		}
	}
	if next == nil {
		return nil
	}
	next.fillTriedAt = time.Now()
	return next.mount
}

func (c *Cache) fill(m *mount, callsAllowed func() int) {
	for _, l := range m.layers {
		if l.missing.Load() == 0 || !c.hasRoomToFill(l.missingBytes(l.all())) {
			continue
		}
		for piece := range slices.Chunk(l.all(), fillChunks) {
			if calls := callsAllowed(); calls == 0 || l.fetchAs(m.ctx, optional, piece, calls, &progress{}) != nil {
				return
			}
		}
	}
}

// hasRoomToFill leaves an eighth of the cache for what sandboxes need, so that they seldom empty what it has filled.
func (c *Cache) hasRoomToFill(bytes int64) bool {
	disk := c.Disk.Measure()
	if disk.FreeBytes < bytes+spareDiskForFillBytes || !c.isWithinShare(disk, bytes) {
		return false
	}
	c.evicting.Lock()
	defer c.evicting.Unlock()
	return c.evictUntil(func() bool { return c.fits(bytes + c.MaxBytes/8) }, 0, (*entry).isIdle)
}
