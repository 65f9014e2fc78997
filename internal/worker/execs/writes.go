package execs

import (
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
	forgotten time.Time // the latest date that has been dropped
	commanded time.Time // when a command with a key was last started
}

// CommandStartedSince reports whether a command with a key has been started after a time.
func (t *Table) CommandStartedSince(since time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.writes.commanded.After(since)
}

// DateWrite notes that a write to a path is about to be done. It fails if one that was sent later has been.
func (t *Table) DateWrite(name string, sent time.Time) error {
	key := digestOf([]byte(path.Clean(name)))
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
