package collector

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// No context ends a read of a filesystem. So one that stands still is left behind, and its caller goes on without it.

// A hung read keeps a thread and a buffer. It counts as at least minHungBytes, and one that would pass maxHungBytes keeps its caller.
const maxHungBytes, minHungBytes = 256 << 20, 1 << 20

// hungReads has the reads that were left behind.
type hungReads struct {
	mu    sync.Mutex
	reads []*storeRead
}

// add reports whether there is room for another.
func (h *hungReads) add(r *storeRead) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	bytes := max(int64(r.length), minHungBytes)
	for _, other := range h.reads {
		bytes += max(int64(other.length), minHungBytes)
	}
	if bytes > maxHungBytes {
		return false
	}
	h.reads = append(h.reads, r)
	return true
}

// ahead returns a hung read that must end before an extent is read: its own, or one of too many in its object.
func (h *hungReads) ahead(key extentKey) *storeRead {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reads = slices.DeleteFunc(h.reads, (*storeRead).isDone)
	ofObject := 0
	for _, r := range h.reads {
		if r.name == key.name {
			ofObject++
		}
		if r.extentKey == key || ofObject == maxReadsOfObject {
			return r
		}
	}
	return nil
}

func (r *storeRead) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// getInTime returns progress.ErrStalled once a read has stood still for too long. That read may yet write to into.
func (c *collector) getInTime(ctx context.Context, key extentKey, into []byte) ([]byte, error) {
	patience := readTimeout + time.Duration(key.length/bufferedBytesPerS)*time.Second
	watched, stop := progress.Watch(context.WithoutCancel(ctx), env.Env{}, patience) // the read may outlast ctx too
	defer stop()
	reading, cancel := context.WithCancelCause(watched)
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { cancel(ctx.Err()) })()

	for hung := c.reads.hung.ahead(key); hung != nil; hung = c.reads.hung.ahead(key) {
		got, err := hung.wait(reading)
		if reading.Err() != nil {
			return nil, context.Cause(reading)
		}
		if err == nil && hung.extentKey == key {
			return into[:copy(into, got.Data)], nil
		}
	}
	r := &storeRead{extentKey: key, done: make(chan struct{}), got: &nodev1.ReadResponse{}}
	go func() {
		defer close(r.done)
		r.got.Data, r.err = c.get(reading, key.name, int64(key.offset), into)
	}()
	select {
	case <-r.done:
	case <-watched.Done():
		if c.reads.hung.add(r) {
			return nil, progress.ErrStalled
		}
		<-r.done
	}
	return r.got.Data, progress.Explain(reading, r.err)
}
