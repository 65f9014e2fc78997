// Package spool keeps a worker's results on its own disk until a collector has stored them.
package spool

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/memory/buffers"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/wal"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A busy spool shares each fsync among many results, rather than syncing as fast as it can.
	syncsPerS, syncBurst = 10, 4
	stalledAfter         = 2 * time.Second
	retryWriteAfter      = 200 * time.Millisecond
	// minFreeBytes leaves room for the largest result, and for a witness on the same disk.
	minFreeBytes   = 32 << 20
	checkFreeEvery = 250 * time.Millisecond
)

// A Spool is safe for concurrent use.
type Spool struct {
	fs  wal.FS
	env env.Env
	dir string
	log *wal.Log

	appended    chan struct{} // wakes the writer
	syncWanted  chan struct{} // ends its wait for company
	recorded    chan struct{} // wakes the shipper
	inLine      chan struct{} // wakes ShipAhead
	stopWriter  context.CancelFunc
	awaitWriter func()

	shipped      atomic.Int64 // the position before which everything is acknowledged, or postponed
	writeFailing atomic.Bool
	nearlyFull   atomic.Bool
	hasRefused   atomic.Bool
	// postponedBytes grows before shipped does.
	postponedBytes atomic.Int64

	mu sync.Mutex
	// waiting has the results that are not yet durable. Each still holds a slot of the worker, which bounds them.
	waiting []waiter
	// unshipped lists the exits that this process has recorded and not yet shipped, without their results, so that it can
	// report any that it cannot read back. An earlier process's need no report: their incarnations have ended.
	unshipped     []exit
	postponed     []postponed        // in the order of their turns
	backlogs      map[string]backlog // unshipped, by tenant
	backlogFrom   wal.Pos            // what is before this has left them
	inherited     inherited
	sendsAhead    bool
	ends          []endMark
	freeCheckedAt time.Time
	checkingFree  bool
	writes, reads failure
	writeSeenAt   time.Time // when the write under way was last looked at; zero if there is none
	writeHeld     time.Duration
	durableSeen   wal.Pos
	// The worker's present incarnation, and the position before which the results of its earlier ones are.
	incarnation uint32
	earlierEnd  wal.Pos
	// The results that were set aside are to be offered again, or are being.
	offerRefused, offering bool
	// For Flush: the end of what is awaited, what hurries the batch that is on its way, and what is closed when shipped grows.
	awaitedEnd   wal.Pos
	hurryBatch   func()
	shippedMoved chan struct{}
}

type waiter struct {
	since    time.Time
	recorded func()
}

type exit struct {
	at          wal.Pos
	incarnation uint32
	change      *nodev1.Change // nil for a postponed result that this process did not record
	bytes       int
	recordedAt  time.Time
}

// Open returns the spool in dir, with whatever earlier runs left unshipped.
func Open(fs wal.FS, dir string) (*Spool, error) {
	log, err := wal.OpenQueue(fs, dir)
	if err != nil {
		return nil, err
	}
	if log.Damaged() {
		slog.Error("the spool is damaged, or has holes after results that were postponed; its intact results will be shipped", "dir", dir)
	}
	s := &Spool{
		fs: fs, env: fs.Env(), dir: dir, log: log,
		appended: make(chan struct{}, 1), syncWanted: make(chan struct{}, 1), recorded: make(chan struct{}, 1),
		shippedMoved: make(chan struct{}), inLine: make(chan struct{}, 1), backlogs: map[string]backlog{},
	}
	first, durable, end := log.Bounds()
	s.durableSeen = durable
	s.inherited = inherited{next: first, end: end}
	s.shipped.Store(int64(first))
	s.checkFree()
	open, stop := context.WithCancel(context.Background())
	s.stopWriter, s.awaitWriter = stop, s.env.Start(func() { s.writeLoop(open) })
	return s, nil
}

// Record does not block. It calls recorded, on another goroutine and in order, once the shipment
// is fsynced, however long the disk takes to allow that. It keeps no reference to sh.
func (s *Spool) Record(sh *nodev1.Shipment, recorded func()) {
	record := buffers.Pool.Get(sh.SizeVT())
	defer buffers.Pool.Put(record)
	_, _ = sh.MarshalToSizedBufferVT(*record) // fails only on a bug in the generated code
	change := sh.Exit.CloneVT()
	s.mu.Lock()
	e := exit{s.log.Append(*record), sh.Incarnation, change, len(*record), s.env.Now()}
	s.unshipped, s.waiting = append(s.unshipped, e), append(s.waiting, waiter{e.recordedAt, recorded})
	s.addToBacklog(e.entry())
	if sh.Incarnation != s.incarnation {
		_, _, s.earlierEnd = s.log.Bounds()
	}
	s.mu.Unlock()
	env.Wake(s.appended)
}

// Bytes returns the size of what has not been shipped.
func (s *Spool) Bytes() int64 {
	_, _, end := s.log.Bounds()
	return int64(end) - s.shipped.Load() + s.postponedBytes.Load()
}

// Healthy is false while writes fail or the filesystem is nearly full. It never waits for the disk.
func (s *Spool) Healthy() bool {
	s.mu.Lock()
	if !s.checkingFree && s.env.Since(s.freeCheckedAt) >= checkFreeEvery {
		s.checkingFree = true
		s.env.Go(s.checkFree)
	}
	s.mu.Unlock()
	return !s.writeFailing.Load() && !s.nearlyFull.Load()
}

func (s *Spool) checkFree() {
	free, err := s.fs.FreeBytes(s.dir)
	s.nearlyFull.Store(err != nil || free < minFreeBytes)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkingFree, s.freeCheckedAt = false, s.env.Now()
}

// Stalled reports whether some Record has been waiting for over 2 seconds.
func (s *Spool) Stalled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.waiting) > 0 && s.env.Since(s.waiting[0].since) > stalledAfter
}

// Close tries once more to write what is waiting, and closes the spool. Ship must have returned.
func (s *Spool) Close() {
	s.stopWriter()
	s.awaitWriter()
}

func (s *Spool) writeLoop(open context.Context) {
	var retryAt time.Time
	syncLimiter := syncLimiter{env: s.env, wanted: s.syncWanted, limiter: rate.NewLimiter(syncsPerS, syncBurst)}
	for open.Err() == nil {
		if _, err := env.ReceiveBy(open, s.env, s.appended, retryAt); err == nil {
			syncLimiter.wait(open, s.Unsynced)
		}
		retryAt = time.Time{}
		if !s.write() {
			retryAt = s.env.Now().Add(retryWriteAfter)
		}
	}
	s.write()
	_ = s.log.Close() // write has logged any failure
}

// A syncLimiter holds a spool to syncsPerS. A result that comes alone waits for less, since it has none to share an fsync
// with, and one that is wanted does not wait.
type syncLimiter struct {
	env     env.Env
	limiter *rate.Limiter
	wanted  <-chan struct{}
	loneAt  time.Time // when one result may be synced by itself; zero unless the last was
}

func (p *syncLimiter) wait(ctx context.Context, waiting func() int) {
	if !p.limiter.AllowN(p.env.Now(), 1) && (p.loneAt.IsZero() || p.sleepUntil(ctx, p.loneAt) && waiting() > 1) {
		now := p.env.Now()
		if turn := p.limiter.ReserveN(now, 1); !p.sleepUntil(ctx, now.Add(turn.DelayFrom(now))) {
			turn.CancelAt(p.env.Now())
		}
	}
	p.loneAt = time.Time{}
	if waiting() <= 1 {
		p.loneAt = p.env.Now().Add(shipment.LoneEvery)
	}
}

// sleepUntil returns false if a sync is wanted sooner, or ctx ends.
func (p *syncLimiter) sleepUntil(ctx context.Context, t time.Time) bool {
	_, err := env.ReceiveBy(ctx, p.env, p.wanted, t)
	return err == env.ErrDeadline
}

// Unsynced counts the results that are waiting for the disk.
func (s *Spool) Unsynced() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.waiting)
}

// write syncs the log, and tells those who were waiting for it.
func (s *Spool) write() (ok bool) {
	s.mu.Lock()
	batch := s.waiting[:len(s.waiting):len(s.waiting)]
	s.writeSeenAt = s.env.Now()
	s.mu.Unlock()

	err := s.log.Sync()
	s.mu.Lock()
	s.writeSeenAt, s.writeHeld = time.Time{}, 0
	s.mu.Unlock()
	s.note(&s.writes, err)
	wasFailing := s.writeFailing.Swap(err != nil)
	if err != nil {
		if !wasFailing {
			slog.Error("cannot write the spool; results wait in memory", "error", err)
		}
		return false
	}
	for _, w := range batch {
		w.recorded()
	}
	s.mu.Lock()
	s.waiting = s.waiting[len(batch):] // only now, so that it is Stalled until all have been told
	s.mu.Unlock()
	clear(batch)
	env.Wake(s.recorded)
	return true
}
