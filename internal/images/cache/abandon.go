package cache

import (
	"errors"
	"time"
)

// Some readers cannot die while their read waits for the store, and keep their slots, or their worker from joining again.
// A read that fails loses every sandbox of its mount, so reads fail only once all of those have ended.

// abandonAfter is far more than a death takes otherwise.
const abandonAfter = 2 * time.Second

var errAbandoned = errors.New("it kept a sandbox that had ended waiting")

// A User is a sandbox that keeps an image mounted.
type User struct {
	cache   *Cache
	entry   *entry
	isLive  bool // guarded by the cache's mu
	release func()
}

// End says that the sandbox will never need another read, though it may still have processes. It does nothing for nil.
func (u *User) End() {
	if u == nil {
		return
	}
	u.cache.mu.Lock()
	defer u.cache.mu.Unlock()
	if u.isLive {
		u.isLive, u.entry.liveUsers, u.entry.endedAt = false, u.entry.liveUsers-1, time.Now()
		u.entry.dyingUsers++
	}
}

// Release is called once the sandbox is gone.
func (u *User) Release() {
	u.End()
	u.cache.mu.Lock()
	u.entry.dyingUsers--
	u.cache.mu.Unlock()
	u.release()
}

func (c *Cache) abandonReads() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.entries {
		if e.mount == nil || e.Waits == nil || e.liveUsers > 0 || e.dyingUsers == 0 || time.Since(e.endedAt) < abandonAfter {
			continue
		}
		if _, unbroken := e.Waits.Waited(); unbroken > abandonAfter {
			e.cancel()
		}
	}
}

// whyUnusable returns nil unless the image must be mounted again.
func (m *mount) whyUnusable() error {
	if m.ctx.Err() != nil {
		return errAbandoned
	}
	return m.Failure()
}
