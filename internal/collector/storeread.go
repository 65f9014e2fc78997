package collector

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A store can take longer to give an extent, or to fail it, than any reader waits. So a slow or failing read goes on in the
// background, and the reader's next try finds it there.

const (
	// Reads of the store at once. An object whose reads hang leaves most of them to the others.
	maxReads, maxReadsOfObject = 32, 8
	// A read whose caller leaves after this long goes on without it.
	slowRead = 2 * time.Second
	// A read may stand still for this long, and another second for each bufferedBytesPerS, since some stores fetch all of a range
	// before they send any. One that moves can take any time.
	readTimeout, bufferedBytesPerS = 25 * time.Second, 256 << 10
	// A read in the background counts as at least minBackgroundBytes, until keptFor after it has succeeded.
	maxBackgroundBytes, minBackgroundBytes = 128 << 20, 8 << 20
	keptFor                                = 20 * time.Second
)

// reads bounds a collector's reads of the store.
type reads struct {
	places, backgroundBytes *semaphore.Weighted
	failing                 failures
	hung                    hungReads
	seldom                  rate.Sometimes

	mu         sync.Mutex
	objects    map[string]*objectPlaces
	background map[extentKey]*storeRead
}

type objectPlaces struct {
	*semaphore.Weighted
	users int
}

type extentKey struct {
	name           string
	offset, length uint32
}

// A storeRead is of one extent.
type storeRead struct {
	extentKey
	leave func()        // gives its place up
	done  chan struct{} // closed once got and err are set
	got   *nodev1.ReadResponse
	err   error
}

func newReads() *reads {
	return &reads{
		places: semaphore.NewWeighted(maxReads), backgroundBytes: semaphore.NewWeighted(maxBackgroundBytes),
		objects: map[string]*objectPlaces{}, background: map[extentKey]*storeRead{}, seldom: rate.Sometimes{Interval: warnEvery},
	}
}

// enter waits for a place to read an object.
func (rs *reads) enter(ctx context.Context, name string) (leave func(), err error) {
	rs.mu.Lock()
	object := rs.objects[name]
	if object == nil {
		object = &objectPlaces{Weighted: semaphore.NewWeighted(maxReadsOfObject)}
		rs.objects[name] = object
	}
	object.users++
	rs.mu.Unlock()
	forget := func() {
		rs.mu.Lock()
		defer rs.mu.Unlock()
		object.users--
		if object.users == 0 {
			delete(rs.objects, name)
		}
	}
	if err := object.Acquire(ctx, 1); err != nil {
		forget()
		return nil, err
	}
	if err := rs.places.Acquire(ctx, 1); err != nil {
		object.Release(1)
		forget()
		return nil, err
	}
	return sync.OnceFunc(func() {
		rs.places.Release(1)
		object.Release(1)
		forget()
	}), nil
}

func (rs *reads) inBackground(key extentKey) *storeRead {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.background[key]
}

// toBackground reports whether a read may go on without its caller. It then needs no place.
func (rs *reads) toBackground(r *storeRead) bool {
	bytes := max(int64(r.length), minBackgroundBytes)
	rs.mu.Lock()
	other := rs.background[r.extentKey]
	moved := other == nil && rs.backgroundBytes.TryAcquire(bytes)
	if moved {
		rs.background[r.extentKey] = r
	}
	rs.mu.Unlock()
	if !moved {
		return other == r
	}
	r.leave()
	drop := func() {
		rs.mu.Lock()
		defer rs.mu.Unlock()
		delete(rs.background, r.extentKey)
		rs.backgroundBytes.Release(bytes)
	}
	go func() {
		<-r.done
		if r.err == nil && len(r.got.Data) == int(r.length) {
			time.AfterFunc(keptFor, drop)
		} else {
			drop()
		}
	}()
	return true
}

func (r *storeRead) wait(ctx context.Context) (*nodev1.ReadResponse, error) {
	select {
	case <-r.done:
		return r.got, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// readStore returns as much of an extent as the store has and gives.
func (c *collector) readStore(ctx context.Context, key extentKey, lengths []uint32) (*nodev1.ReadResponse, error) {
	if r := c.reads.inBackground(key); r != nil {
		return r.wait(ctx)
	}
	leave, err := c.reads.enter(ctx, key.name)
	if err != nil {
		return nil, err
	}
	r, began, lengths := &storeRead{extentKey: key, leave: leave, done: make(chan struct{})}, time.Now(), slices.Clone(lengths)
	ctx, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	readCtx, cancel := context.WithCancel(c.ctx)
	go func() {
		defer close(r.done)
		defer leave()
		defer cancel()
		r.got, r.err = c.readOrSalvage(readCtx, key, lengths, func() { time.AfterFunc(failingPatience, stopWaiting) })
	}()
	got, err := r.wait(ctx)
	goesOn := time.Since(began) >= slowRead || c.reads.failing.errorFor(key) != nil
	if ctx.Err() != nil && !(goesOn && c.reads.toBackground(r)) {
		cancel()
	}
	return got, err
}

// readOrSalvage reads an extent. If the store fails that and is otherwise up, it notes so, calls failing, and reads what parts it can.
func (c *collector) readOrSalvage(ctx context.Context, key extentKey, lengths []uint32, failing func()) (*nodev1.ReadResponse, error) {
	data, err := c.readExtent(ctx, key)
	hung := errors.Is(err, progress.ErrStalled)
	if err != nil && !store.MayBeDamage(err) && !errors.Is(err, errOldCopy) {
		if !c.storeAnswers(ctx) {
			return nil, err
		}
		if !hung { // the whole store may just have come back
			data, err = c.readExtent(ctx, key)
		}
	}
	if err == nil {
		c.reads.failing.forget(key)
		return &nodev1.ReadResponse{Data: data}, nil
	}
	if ctx.Err() != nil {
		return nil, err
	}
	c.reads.seldom.Do(func() {
		c.Logger.Error("the store does not give an object; its results wait, and their feeds go on", "object", key.name, "error", err)
	})
	if !hung && !errors.Is(err, errOldCopy) {
		c.reads.failing.note(key, err, false)
		failing()
		if got := c.salvage(ctx, key, lengths); got != nil {
			return got, nil
		}
	}
	c.reads.failing.note(key, err, true)
	return nil, err
}

// readExtent returns fewer bytes than the extent has only if the store has lost the rest.
func (c *collector) readExtent(ctx context.Context, key extentKey) ([]byte, error) {
	data, err := c.getInTime(ctx, key, make([]byte, key.length))
	if err == nil && len(data) < int(key.length) {
		err = c.confirmShort(ctx, key, len(data))
	}
	return data, err
}

func (c *collector) storeAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return ctx.Err() == nil && c.store.check(ctx) == nil
}
