// Package cgroupfs keeps the files of busy cgroups open. A start reads or passes on about sixteen, and opening one
// costs several times as much as using it. See journal/kept-inits.md.
package cgroupfs

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// A file is closed once it has been unused from one beat of this length to the next.
const idleFor = 2 * time.Second

// A Cache holds a bounded number of descriptors.
type Cache struct {
	open  func(path string, mode int) (int, error)
	limit int

	mu    sync.RWMutex // shared while a descriptor is in use
	files map[name]*file
	timer *time.Timer // nil while there are no files
}

type name struct {
	path string
	mode int
}

type file struct {
	fd   int
	used atomic.Bool
}

// NewCache returns one that holds at most limit descriptors.
func NewCache(limit int, open func(path string, mode int) (int, error)) *Cache {
	return &Cache{open: open, limit: limit, files: map[name]*file{}}
}

// Clear closes every file.
func (c *Cache) Clear() { c.closeIf(func(*file) bool { return true }) }

// Use calls use with a descriptor, which must not be kept, and whose offset is shared. If its cgroup has been removed
// since it was opened, use is called again with the file that now has that path.
func (c *Cache) Use(path string, mode int, use func(fd int) error) error {
	key := name{path, mode}
	c.mu.RLock()
	kept, hasRoom := c.files[key], len(c.files) < c.limit
	var err error
	if kept != nil {
		kept.used.Store(true)
		err = use(kept.fd)
	}
	c.mu.RUnlock()
	if kept != nil && err != unix.ENODEV {
		return err
	} else if kept != nil {
		c.Forget(path, mode)
	}

	fd, err := c.open(path, mode)
	if err != nil {
		return err
	}
	if err = use(fd); err != nil || !hasRoom || !c.keep(key, fd) {
		unix.Close(fd)
	}
	return err
}

func (c *Cache) keep(key name, fd int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files[key] != nil || len(c.files) >= c.limit {
		return false
	}
	kept := &file{fd: fd}
	kept.used.Store(true)
	c.files[key] = kept
	if c.timer == nil {
		c.timer = time.AfterFunc(ctxtime.UntilBeat(idleFor), func() { c.closeIf(func(f *file) bool { return !f.used.Swap(false) }) })
	}
	return true
}

// Forget closes a file, if it is open.
func (c *Cache) Forget(path string, mode int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept := c.files[name{path, mode}]; kept != nil {
		unix.Close(kept.fd)
		delete(c.files, name{path, mode})
	}
}

func (c *Cache) closeIf(isDue func(*file) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, kept := range c.files {
		if isDue(kept) {
			unix.Close(kept.fd)
			delete(c.files, key)
		}
	}
	if len(c.files) > 0 {
		c.timer.Reset(ctxtime.UntilBeat(idleFor))
	} else if c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
}
