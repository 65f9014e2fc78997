package execs

import (
	"context"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// maxDatedWrites is for one sandbox. Beyond it the older half is forgotten, and whatever was sent before those is refused.
const maxDatedWrites = 10_000

var errOvertaken = sandbox.Conflict("the write was held up on its way, and one that was sent later may have overtaken it")

// writeDates has when the last write to each path was sent, for callers that cannot number their calls.
type writeDates struct {
	byPath    map[digest]time.Time
	writing   map[digest]chan struct{} // closed when the path's write has ended
	forgotten time.Time                // the latest date that has been dropped
	commanded time.Time                // when a command with a key was last started
}

// CommandStartedSince reports whether a command with a key has been started after a time.
func (t *Table) CommandStartedSince(since time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.writes.commanded.After(since)
}

// WriteDated does a write to a path, unless one that was sent later has been done. Writes to one path take turns, or
// the earlier could end last.
func (t *Table) WriteDated(ctx context.Context, name string, sent time.Time, write func() error) error {
	key := digestOf([]byte(path.Clean(name)))
	for other := t.beginWrite(key); other != nil; other = t.beginWrite(key) {
		select {
		case <-other:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer t.endWrite(key)
	if err := t.dateWrite(key, sent); err != nil {
		return err
	}
	return write()
}

// beginWrite takes a path's turn and returns nil, or else returns what to wait for.
func (t *Table) beginWrite(key digest) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if other := t.writes.writing[key]; other != nil {
		return other
	}
	if t.writes.writing == nil {
		t.writes.writing = map[digest]chan struct{}{}
	}
	t.writes.writing[key] = make(chan struct{})
	return nil
}

func (t *Table) endWrite(key digest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	close(t.writes.writing[key])
	delete(t.writes.writing, key)
}

func (t *Table) dateWrite(key digest, sent time.Time) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	dates := &t.writes
	if sent.Before(dates.byPath[key]) || sent.Before(dates.forgotten) {
		return errOvertaken
	}
	if dates.byPath == nil {
		dates.byPath = map[digest]time.Time{}
	}
	dates.byPath[key] = sent
	if len(dates.byPath) > maxDatedWrites {
		dates.forgotten = slices.SortedFunc(maps.Values(dates.byPath), time.Time.Compare)[maxDatedWrites/2]
		maps.DeleteFunc(dates.byPath, func(_ digest, date time.Time) bool { return !date.After(dates.forgotten) })
	}
	return nil
}
