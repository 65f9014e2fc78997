package partcache

import (
	"sync"
	"time"
)

// hungAfter is longer than a disk that is only busy goes without finishing any call.
const hungAfter = 5 * time.Second

// calls are those of one kind that are waiting for the disk.
type calls struct {
	mu      sync.Mutex
	count   int
	movedAt time.Time
}

func (c *calls) begin() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.count++; c.count == 1 {
		c.movedAt = time.Now()
	}
}

func (c *calls) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count, c.movedAt = c.count-1, time.Now()
}

func (c *calls) areHung() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.count > 0 && time.Since(c.movedAt) > hungAfter
}

// CanRead is false while the disk has long finished none of its reads. Every part is then a miss.
func (c *Cache) CanRead() bool { return !c.reading.areHung() }

// CanWrite is false while the disk is hung, or has lately failed a write. The cache then counts as full.
func (c *Cache) CanWrite() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.CanRead() && !c.writing.areHung() && !c.measuring.areHung() && time.Since(c.failedAt) >= restAfterFailure
}
