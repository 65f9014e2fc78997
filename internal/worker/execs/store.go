package execs

import (
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

const (
	// A sandbox's table is kept for a while after its end, for a reader whose call broke just then.
	keptAfterEnd = time.Minute
	// maxEndedBytes is for all such tables together. Beyond it the oldest go early.
	maxEndedBytes    = 128 << 20
	borrowAgainAfter = 100 * time.Millisecond
)

// A Store makes a worker's tables, and keeps those of sandboxes that have lately ended.
type Store struct {
	lender runtime.Lender

	mu         sync.Mutex
	ended      []*endedTable // oldest first
	endedBytes int
}

type endedTable struct {
	*Table
	id     sandbox.ID
	bytes  int
	expiry *time.Timer
}

// NewStore returns an empty store, which borrows the memory for output. It calls the lender with no lock held.
func NewStore(lender runtime.Lender) *Store {
	return &Store{lender: lender}
}

// NewTable returns the table for a live sandbox.
func (s *Store) NewTable(queue Queue, memoryMiB uint32) *Table {
	log := outputLog{limitBytes: minKeptBytes, mostBytes: int(memoryMiB) << 20 / keptFraction}
	return &Table{store: s, queue: queue, byKey: map[digest]*exec{}, sessions: map[digest]*session{}, log: log}
}

// borrowFor raises the log's limit before more output would make a command wait or drop the oldest, if the host has the memory.
func (t *Table) borrowFor(bytes int) {
	t.borrowing.Lock()
	defer t.borrowing.Unlock()
	t.mu.Lock()
	l := &t.log
	step, isNeeded := min(minKeptBytes, l.mostBytes-l.limitBytes), max(l.keptBytes, 2*l.unsentBytes)+2*(bytes+chunkBytes) > l.limitBytes
	t.mu.Unlock()
	loan := admission.Supplies{MemoryMiB: int64(step+1<<20-1) >> 20}
	if step <= 0 || !isNeeded || time.Since(t.refusedAt) < borrowAgainAfter {
		return
	}
	if !t.store.lender.Borrow(loan) {
		t.refusedAt = time.Now()
		return
	}
	t.loan.MemoryMiB += loan.MemoryMiB
	t.mu.Lock()
	defer t.mu.Unlock()
	l.limitBytes += step
	l.room.raise()
}

// repay is for a table that has been forgotten.
func (t *Table) repay() {
	t.borrowing.Lock()
	defer t.borrowing.Unlock()
	if t.loan.MemoryMiB > 0 {
		t.store.lender.Repay(t.loan)
	}
	t.loan, t.log.mostBytes = admission.Supplies{}, 0
}

// Retire is for the table of a sandbox that has ended.
func (s *Store) Retire(id sandbox.ID, t *Table) {
	ended := &endedTable{Table: t, id: id, bytes: t.close()}
	if ended.bytes > maxEndedBytes {
		go t.repay()
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	ended.expiry = time.AfterFunc(keptAfterEnd, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.forget(ended)
	})
	s.ended, s.endedBytes = append(s.ended, ended), s.endedBytes+ended.bytes
	for s.endedBytes > maxEndedBytes {
		s.forget(s.ended[0])
	}
}

// forget is called with mu held.
func (s *Store) forget(ended *endedTable) {
	if i := slices.Index(s.ended, ended); i >= 0 {
		ended.expiry.Stop()
		go ended.repay()
		s.ended, s.endedBytes = slices.Delete(s.ended, i, i+1), s.endedBytes-ended.bytes
	}
}

// Ended returns the table of a sandbox that has lately ended, or nil.
func (s *Store) Ended(id sandbox.ID) *Table {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.ended, func(ended *endedTable) bool { return ended.id == id }); i >= 0 {
		return s.ended[i].Table
	}
	return nil
}

// Awaited reports whether a client may yet come for the output of a sandbox that has ended. Having been sent is no sign that it has arrived.
func (s *Store) Awaited() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.ended, func(ended *endedTable) bool {
		ended.mu.Lock()
		defer ended.mu.Unlock()
		return len(ended.byKey) > 0
	})
}

// close lets the commands of a sandbox that has ended finish unread, and returns the table's size.
func (t *Table) close() (bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.log.active {
		e.output.killed = true
	}
	t.log.room.raise()
	return t.log.keptBytes + (1+len(t.byKey)+len(t.sessions))*keyBytes
}
