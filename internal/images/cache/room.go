package cache

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/diskspace"
)

const (
	suffix, temporaryPrefix = ".layer", "new-"
	// Reads always have this fraction of the cache, however much else cannot be evicted.
	readsFraction = 4
	// Nothing else can have the room of layers in use. So once those take this fraction of the disk, only what is read is fetched.
	shareFraction = 8
	// maxOpen bounds the descriptors of mounts and layers, unless sandboxes use more. An image that is unmounted keeps its files.
	maxOpen = 256
)

var errFull = errors.New("its cache is full of what is in use")

// A file is a layer on the disk. The cache's mu guards it.
type file struct {
	bytes  int64
	usedAt time.Time
	open   *layer // nil unless it is
}

// findFiles removes only the cache's own temporary files, since the directory may also be a store's folder of images.
func (c *Cache) findFiles() error {
	found, err := os.ReadDir(c.Dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range found {
		if info, err := entry.Info(); err == nil && strings.HasSuffix(entry.Name(), suffix) {
			c.files[entry.Name()] = &file{bytes: bytesOnDisk(info, nil), usedAt: info.ModTime()}
			c.bytes += bytesOnDisk(info, nil)
		} else if strings.HasPrefix(entry.Name(), temporaryPrefix) {
			_ = os.Remove(filepath.Join(c.Dir, entry.Name())) // it only takes room
		}
	}
	return err
}

func bytesOnDisk(info os.FileInfo, err error) int64 {
	if err != nil {
		return 0
	}
	return info.Sys().(*syscall.Stat_t).Blocks * 512
}

func (c *Cache) account(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes += bytes
}

// measure counts what the layer's file takes now.
func (l *layer) measure() {
	info, err := l.data.Stat()
	if err != nil {
		return
	}
	l.cache.mu.Lock()
	defer l.cache.mu.Unlock()
	if l.file.open == l {
		l.cache.bytes += bytesOnDisk(info, nil) - l.file.bytes
		l.file.bytes = bytesOnDisk(info, nil)
	}
}

// reserve sets room aside for a fetch. Failing all else it empties layers that are in use, which can be fetched again.
// A layer that cannot be emptied itself leaves room for reads of those that can, in the cache and on the disk.
func (l *layer) reserve(bytes int64) error {
	c := l.cache
	c.evicting.Lock()
	defer c.evicting.Unlock()
	c.mu.Lock()
	use := diskspace.Reads
	if l.isFixed() {
		use = diskspace.PromisedSnapshots
	}
	c.mu.Unlock()
	fitsDisk := func() bool { return c.Disk.Measure().Spare(use) >= bytes }
	for emptied := map[*layer]bool{}; !c.evictUntil(func() bool { return c.fits(bytes) && fitsDisk() }, 0, (*entry).hasNoUsers); {
		if use == diskspace.Reads && c.fits(bytes-c.overdraft()) && fitsDisk() {
			break
		}
		if c.emptyOldest(emptied) {
			continue
		}
		if !fitsDisk() {
			return diskspace.ErrNoRoom
		}
		return errFull
	}
	c.account(bytes)
	return nil
}

// isFixed is true of a layer whose chunks must stay. It is called with the cache's mu held.
func (l *layer) isFixed() bool { return l.pins > 0 || l.mayBeOnlyHere() }

// fits reports whether so many more bytes would be within MaxBytes.
func (c *Cache) fits(bytes int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes-c.pendingBytes+bytes <= c.MaxBytes
}

// overdraft is how much of the reads' share fixed layers have taken.
func (c *Cache) overdraft() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	fixedBytes := -c.pendingBytes
	for _, f := range c.files {
		if f.open != nil && f.open.isFixed() {
			fixedBytes += f.bytes
		}
	}
	return max(fixedBytes+c.MaxBytes/readsFraction-c.MaxBytes, 0)
}

func (e *entry) hasNoUsers() bool { return e.users == 0 }
func (e *entry) isUnused() bool   { return e.users == 0 && time.Since(e.refusedAt) > retriedWithin }
func (e *entry) isIdle() bool     { return e.users == 0 && time.Since(e.usedAt) >= inUseFor }

// UnusedBytes implements diskspace.Cache.
func (c *Cache) UnusedBytes() (bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	unusedMounts := map[*layer]int{}
	for _, e := range c.entries {
		for i := 0; e.mount != nil && i < len(e.layers) && e.isUnused(); i++ {
			unusedMounts[e.layers[i]]++
		}
	}
	for _, f := range c.files {
		if f.open == nil || f.open.users == unusedMounts[f.open] {
			bytes += f.bytes
		}
	}
	return bytes
}

// isWithinShare reports whether the layers in use may grow by bytes that nobody here waits for. Pending snapshots do not count.
func (c *Cache) isWithinShare(disk diskspace.Balance, bytes int64) bool {
	unused := c.UnusedBytes()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes-c.pendingBytes-unused+bytes <= disk.SizeBytes/shareFraction
}

// EvictUnused implements diskspace.Cache.
func (c *Cache) EvictUnused(enough func() bool) {
	c.evicting.Lock()
	defer c.evicting.Unlock()
	c.evictUntil(enough, 0, (*entry).isUnused)
}

// evictUntil reports whether it has freed enough. It removes files that have gone unused for some time, and when there is none,
// unmounts an image for which may is true. It is called with evicting held.
func (c *Cache) evictUntil(enough func() bool, unusedFor time.Duration, may func(*entry) bool) bool {
	for !enough() {
		if !c.removeOldest(unusedFor) && !c.unmountOldest(may) {
			return false
		}
	}
	return true
}

// removeOldest removes a layer that no mounted image has.
func (c *Cache) removeOldest(unusedFor time.Duration) bool {
	var name string
	var oldest *file
	c.mu.Lock()
	for n, f := range c.files {
		if f.open == nil && (oldest == nil || f.usedAt.Before(oldest.usedAt)) && (unusedFor == 0 || time.Since(f.usedAt) >= unusedFor) {
			name, oldest = n, f
		}
	}
	delete(c.files, name)
	c.mu.Unlock()
	if oldest != nil {
		if !isShared(os.Stat(filepath.Join(c.Dir, name))) {
			_ = os.Truncate(filepath.Join(c.Dir, name), 0) // the server may have yet to close it, and the room is wanted now
		}
		_ = os.Remove(filepath.Join(c.Dir, name)) // an operator may have
		c.account(-oldest.bytes)
	}
	return oldest != nil
}

// unmountOldest chooses among the ready entries for which may, which is called with mu held, is true.
func (c *Cache) unmountOldest(may func(*entry) bool) bool {
	var oldest *entry
	c.mu.Lock()
	for _, e := range c.entries {
		if e.mount != nil && may(e) && (oldest == nil || e.usedAt.Before(oldest.usedAt)) {
			oldest = e
		}
	}
	if oldest == nil {
		c.mu.Unlock()
		return false
	}
	m := oldest.mount
	oldest.mount, oldest.busy = nil, make(chan struct{})
	oldest.beginFetching()
	c.mu.Unlock()
	c.unmount(m)
	c.mu.Lock()
	defer c.mu.Unlock()
	close(oldest.busy)
	delete(c.entries, string(oldest.image.File.Sha256))
	return true
}

// trimMounts also forgets old failures. It spares an image that a refused create may be about to come back for.
func (c *Cache) trimMounts() {
	for {
		c.mu.Lock()
		maps.DeleteFunc(c.entries, func(_ string, e *entry) bool {
			return e.mount == nil && e.busy == nil && time.Since(e.failedAt) > retriedWithin
		})
		open := len(c.entries)
		for _, f := range c.files {
			if f.open != nil {
				open++
			}
		}
		c.mu.Unlock()
		if open <= maxOpen || !c.unmountOldest(func(e *entry) bool { return e.users == 0 && time.Since(e.usedAt) > retriedWithin }) {
			return
		}
	}
}

// emptyOldest drops all but the index of the open layer that has gone longest without a fetch.
func (c *Cache) emptyOldest(emptied map[*layer]bool) bool {
	var oldest *layer
	var oldestAt time.Time
	c.mu.Lock()
	for _, f := range c.files {
		if l := f.open; l != nil && l.pins == 0 && l.isPrepared.Load() && !l.mayBeOnlyHere() && !emptied[l] {
			l.mu.Lock()
			if oldest == nil || l.neededAt.Before(oldestAt) {
				oldest, oldestAt = l, l.neededAt
			}
			l.mu.Unlock()
		}
	}
	if oldest == nil {
		c.mu.Unlock()
		return false
	}
	oldest.forgetChunks() // before a create can take it for whole, and pin it
	for _, e := range c.entries {
		if e.mount != nil {
			maps.DeleteFunc(e.needs, func(_ need, met bool) bool { return met })
		}
	}
	c.mu.Unlock()
	oldest.control(func(fd int) {
		if isShared(oldest.data.Stat()) {
			return
		}
		_ = unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, int64(oldest.name.ChunkBytes)) // or it frees nothing
	})
	oldest.forgetChunks() // that arrived meanwhile
	oldest.measure()
	emptied[oldest] = true
	return true
}

func (l *layer) forgetChunks() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.present)
	l.missing.Store(int64(len(l.present)))
}
