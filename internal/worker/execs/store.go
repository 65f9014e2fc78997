package execs

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

const (
	// A sandbox's table is kept for a while after its end, for a reader whose call broke just then.
	keptAfterEnd = time.Minute
	// maxEndedBytes is for all such tables together. Beyond it the oldest go early.
	maxEndedBytes = 128 << 20
	// A request's stdin outlives its call, so a worker has a budget for those over smallStdinBytes.
	maxStdinBytes, smallStdinBytes = 4 * sandbox.MaxFileBytes, 64 << 10
)

// A Store makes a worker's tables, and keeps those of sandboxes that have lately ended.
type Store struct {
	stdin *semaphore.Weighted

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

// NewStore returns an empty store.
func NewStore() *Store { return &Store{stdin: semaphore.NewWeighted(maxStdinBytes)} }

// NewTable returns the table for a live sandbox.
func (s *Store) NewTable(start Starter, memoryMiB uint32) *Table {
	limit := max(int(memoryMiB)<<20/keptFraction, minKeptBytes)
	return &Table{store: s, start: start, byKey: map[digest]*exec{}, sessions: map[digest]*session{}, log: outputLog{limitBytes: limit}}
}

func (s *Store) holdStdin(bytes int) (release func(), err error) {
	if bytes <= smallStdinBytes {
		return func() {}, nil
	}
	if !s.stdin.TryAcquire(int64(bytes)) {
		return func() {}, sandbox.Refused("the worker holds all the stdin that it can: retry, or use open_stdin")
	}
	return func() { s.stdin.Release(int64(bytes)) }, nil
}

// Retire is for the table of a sandbox that has ended.
func (s *Store) Retire(id sandbox.ID, t *Table) {
	ended := &endedTable{Table: t, id: id, bytes: t.close()}
	if ended.bytes > maxEndedBytes {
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
