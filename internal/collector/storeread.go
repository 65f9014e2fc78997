package collector

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/store"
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
	// A record is given up once it has kept failing for this long, while the store took writes. It is tried every retryDamagedAfter.
	damagedAfter, retryDamagedAfter = 10 * time.Second, 2 * time.Second
	// A verdict is repeated only if the store lets it be checked within recheckTimeout, which is less than a reader waits.
	// A record that was slow to fail need only stand still for recheckPatience, since its error would come too late.
	recheckTimeout, recheckPatience = 5 * time.Second, 2 * time.Second
	// Until a reader has been told of such a record, its object is tried every watchEvery.
	watchEvery = time.Minute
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
	done  chan struct{} // closed once data and err are set
	data  []byte
	err   error
	// salvaging is called when the extent has failed, and a verdict on it will take longer than a reader waits.
	salvaging func()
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
		if r.err == nil && len(r.data) == int(r.length) {
			time.AfterFunc(keptFor, drop)
		} else {
			drop()
		}
	}()
	return true
}

func (r *storeRead) wait(ctx context.Context) ([]byte, error) {
	select {
	case <-r.done:
		return r.data, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// readStore returns as much of an extent as the store has, with zeros for the records that it cannot give.
func (c *collector) readStore(ctx context.Context, key extentKey, lengths []uint32) ([]byte, error) {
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
	r.salvaging = stopWaiting
	readCtx, cancel := context.WithCancel(c.ctx)
	go func() {
		defer close(r.done)
		defer leave()
		defer cancel()
		r.data, r.err = c.readAndJudge(readCtx, r, lengths)
	}()
	data, err := r.wait(ctx)
	goesOn := time.Since(began) >= slowRead || c.reads.failing.errorFor(key) != nil
	if ctx.Err() != nil && !(goesOn && c.reads.toBackground(r)) {
		cancel()
	}
	return data, err
}

// readAndJudge reads an extent, and looks into any part that the store lacks or fails.
func (c *collector) readAndJudge(ctx context.Context, r *storeRead, lengths []uint32) ([]byte, error) {
	if v := c.reads.failing.takeVerdict(r.extentKey); v != nil {
		if data, holds := c.recheck(ctx, r.extentKey, lengths, v); holds {
			c.keepVerdict(r.extentKey, v)
			return data, nil
		}
	}
	data, err := c.getInTime(ctx, r.extentKey, make([]byte, r.length))
	if err == nil && len(data) < int(r.length) {
		err = c.confirmShort(ctx, r.extentKey, len(data))
	}
	if err == nil {
		c.reads.failing.forget(r.extentKey)
	}
	hangsAlone := errors.Is(err, progress.ErrStalled) && c.storeAnswers(ctx)
	if !store.MayBeDamage(err) && !errors.Is(err, errNeverHad) && !hangsAlone {
		return data, err
	}
	failedFor := c.reads.failing.note(r.extentKey, err)
	c.reads.seldom.Do(func() {
		c.Logger.Error("the store does not give an object; its results wait, and their feeds go on", "object", r.name, "error", err)
	})
	looksDamaged := store.IsIOError(err) || store.MayBeDamage(err) && failedFor >= serverErrorsFor
	if looksDamaged && c.reads.toBackground(r) {
		r.salvaging()
		return c.salvage(c.ctx, r.extentKey, lengths)
	}
	return nil, err
}

func (c *collector) storeAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return c.store.check(ctx) == nil
}

// salvage reads an extent that has just failed, record by record. It is slow to give a record up, since readers then pass
// that for good: the store must read other segments, take a write after each failure, and fail in no other way.
func (c *collector) salvage(ctx context.Context, whole extentKey, lengths []uint32) ([]byte, error) {
	if err := c.ruleOutOutage(ctx, whole.name); err != nil {
		ctxtime.Sleep(ctx, retryDamagedAfter) // readers try again at once, and the store is ailing
		return nil, err
	}
	data, failing := make([]byte, whole.length), recordsOf(whole, lengths)
	var firstFailedAt time.Time
	if len(failing) == 1 {
		firstFailedAt = time.Now()
	}
	for {
		if err := c.probe(); err != nil {
			return nil, err
		}
		if !ctxtime.Sleep(ctx, retryDamagedAfter) {
			return nil, ctx.Err()
		}
		var slowest time.Duration
		var err error
		began := time.Now()
		failing, slowest, err = c.readRecords(ctx, failing, data, whole.offset)
		tookLong := time.Since(began) >= recheckPatience
		switch {
		case err != nil:
			return nil, err
		case len(failing) == 0:
			return data, nil
		case firstFailedAt.IsZero():
			firstFailedAt = time.Now()
		case time.Since(firstFailedAt) >= damagedAfter:
			if err := c.probe(); err != nil {
				return nil, err
			}
			c.Logger.Error("the store is up, and keeps failing to read part of an object", "object", whole.name, "records", len(failing))
			c.keepVerdict(whole, &verdict{damaged: failing, tookLong: tookLong, failSlowly: slowest >= recheckPatience})
			return data, nil
		}
	}
}

// recheck is for a reader that was away when some of an extent's records were given up. It returns the other records,
// if nothing has changed: those can be read, the damaged ones cannot, and the store is up.
func (c *collector) recheck(ctx context.Context, whole extentKey, lengths []uint32, v *verdict) (data []byte, holds bool) {
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	if !c.stillFail(ctx, v) {
		return nil, false
	}
	data = make([]byte, whole.length)
	sound := slices.DeleteFunc(recordsOf(whole, lengths), func(record extentKey) bool { return slices.Contains(v.damaged, record) })
	failing, _, err := c.readRecords(ctx, sound, data, whole.offset)
	if err != nil || len(failing) > 0 || c.ruleOutOutage(ctx, whole.name) != nil || c.probeWithin(recheckTimeout) != nil {
		return nil, false
	}
	return data, ctx.Err() == nil
}

// stillFail reports whether a verdict's records fail as they did. If that is slow, there is time for only as many as can be read at once.
func (c *collector) stillFail(ctx context.Context, v *verdict) bool {
	records := v.damaged
	if v.tookLong {
		records = spread(records, maxReadsOfObject-1) // one more hung read would keep the sound records waiting
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReadsOfObject)
	for _, record := range records {
		group.Go(func() error {
			_, err := c.getWithin(ctx, record, make([]byte, record.length), recheckPatience)
			if store.MayBeDamage(err) || v.failSlowly && errors.Is(err, progress.ErrStalled) {
				return nil
			}
			return errors.New("it no longer fails as it did")
		})
	}
	return group.Wait() == nil
}

// spread picks at most count records, evenly from the first to the last, since a disk fails and heals in stretches.
func spread(records []extentKey, count int) []extentKey {
	if len(records) <= count {
		return records
	}
	picked := make([]extentKey, count)
	for i := range picked {
		picked[i] = records[i*(len(records)-1)/(count-1)]
	}
	return picked
}

func (c *collector) keepVerdict(key extentKey, v *verdict) {
	c.reads.failing.swapVerdict(key, v)
	if v.failSlowly && c.reads.failing.beginWatch(key.name) {
		go c.watchSlowVerdicts(key.name)
	}
}

// watchSlowVerdicts drops an object's verdicts once it no longer fails. A reader has no time to wait for a slow error,
// so its recheck cannot tell one from a slow success.
func (c *collector) watchSlowVerdicts(name string) {
	for ctxtime.Sleep(c.ctx, watchEvery) {
		record, found := c.reads.failing.nextToWatch(name)
		if !found {
			return
		}
		_, err := c.getInTime(c.ctx, record, make([]byte, record.length))
		if !store.MayBeDamage(err) {
			c.reads.failing.dropVerdicts(name)
		}
	}
}

// recordsOf divides an extent. One with no valid lengths, as an index's is, stays whole.
func recordsOf(whole extentKey, lengths []uint32) (records []extentKey) {
	var total uint64
	for _, length := range lengths {
		records = append(records, extentKey{whole.name, whole.offset + uint32(total), length})
		total += uint64(length)
	}
	if total != uint64(whole.length) || slices.Contains(lengths, 0) {
		return []extentKey{whole}
	}
	return records
}

// readRecords reads records into data, which begins at an offset of their object. It returns those that may be damaged, and leaves them zero.
// It also returns the longest that one of those took to fail.
func (c *collector) readRecords(ctx context.Context, records []extentKey, data []byte, offset uint32) (failing []extentKey, slowest time.Duration, err error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReadsOfObject)
	for _, record := range records {
		group.Go(func() error {
			into := data[record.offset-offset:][:record.length]
			began := time.Now()
			got, err := c.getInTime(ctx, record, into)
			if err == nil && len(got) < len(into) {
				err = errors.New("the object has gone or shrunk meanwhile")
			}
			if !store.MayBeDamage(err) {
				return errors.Join(err, ctx.Err())
			}
			clear(into)
			mu.Lock()
			defer mu.Unlock()
			failing, slowest = append(failing, record), max(slowest, time.Since(began))
			return nil
		})
	}
	err = group.Wait()
	return failing, slowest, err
}
