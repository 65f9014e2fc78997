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
)

const (
	suffix, temporaryPrefix = ".layer", "new-"
	// spareDiskBytes are left free on the disk, for results, or this fraction of a small one.
	spareDiskBytes, spareFraction = 1 << 30, 32
	// maxOpen bounds the descriptors of mounts and layers, unless sandboxes use more. An image that is unmounted keeps its files.
	maxOpen = 256
)

var errFull = errors.New("its disk or its cache is full of what is in use")

// A file is a layer on the disk. The cache's mu guards it.
type file struct {
	bytes  int64
	usedAt time.Time
	open   *layer // nil unless it is
}

// findFiles removes whatever is not a layer.
func (c *Cache) findFiles() error {
	found, err := os.ReadDir(c.Dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range found {
		if info, err := entry.Info(); err == nil && strings.HasSuffix(entry.Name(), suffix) {
			c.files[entry.Name()] = &file{bytes: bytesOnDisk(info, nil), usedAt: info.ModTime()}
			c.bytes += bytesOnDisk(info, nil)
		} else {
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

// reserve sets room aside for what a sandbox needs. Failing all else it empties layers that are in use, which can be fetched again.
func (c *Cache) reserve(bytes int64) error {
	c.evicting.Lock()
	defer c.evicting.Unlock()
	for emptied := map[*layer]bool{}; !c.evictUnusedFor(bytes, bytes, 0); {
		if !c.emptyOldest(emptied) {
			return errFull
		}
	}
	c.account(bytes)
	return nil
}

// evictUnusedFor reports whether it has made room for so many bytes in the cache, and on the disk. It is called with evicting held.
func (c *Cache) evictUnusedFor(bytes, onDisk int64, unusedFor time.Duration) bool {
	for {
		var disk unix.Statfs_t
		err := unix.Statfs(filepath.Dir(c.Dir), &disk)
		free := int64(disk.Bavail)*disk.Bsize - min(spareDiskBytes, int64(disk.Blocks)*disk.Bsize/spareFraction)
		c.mu.Lock()
		fits := c.bytes+bytes <= c.MaxBytes && (err != nil || free >= onDisk) // the write will say what is wrong
		c.mu.Unlock()
		if fits {
			return true
		}
		if !c.removeOldest() && !c.unmountOldest(func(e *entry) bool { return e.users == 0 && time.Since(e.usedAt) >= unusedFor }) {
			return false
		}
	}
}

// removeOldest removes a layer that no mounted image has.
func (c *Cache) removeOldest() bool {
	var name string
	var oldest *file
	c.mu.Lock()
	for n, f := range c.files {
		if f.open == nil && (oldest == nil || f.usedAt.Before(oldest.usedAt)) {
			name, oldest = n, f
		}
	}
	delete(c.files, name)
	c.mu.Unlock()
	if oldest != nil {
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
	const retriedWithin = 5 * time.Second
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
