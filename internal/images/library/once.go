package library

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A call that removes or replaces a record may be retried while its first attempt is held up. That attempt must not undo a later
// pull or build, so the store remembers the keys of such calls.
const (
	donePrefix, doneLasts = "done-", 24 * time.Hour
	maxUnwritten          = 64 << 10
)

// unwritten has the records of those calls that the store has yet to take. A full store must still take removals.
type unwritten struct {
	mu      sync.Mutex
	records map[string]*nodev1.ImageRecord // nil unless writeDoneLoop is running
}

// once makes a change to a record, unless a call with the same key has been answered. Without a key it always does.
func (l *Library) once(ctx context.Context, record, key string, change func() error) (err error) {
	if key == "" {
		return change()
	}
	name := fmt.Sprintf("%s%x", donePrefix, sha256.Sum256([]byte(record+" "+key)))
	l.unwritten.mu.Lock()
	done, count := l.unwritten.records[name], len(l.unwritten.records)
	l.unwritten.mu.Unlock()
	if done == nil {
		done, err = l.shelf.readRecord(ctx, name)
	}
	switch {
	case done.GetError() != nil:
		return done.Error
	case done != nil || err != nil:
		return unavailable(err)
	case count >= maxUnwritten:
		return sandbox.Unavailable("the store has taken no write during the last %d changes to images", count)
	}
	if err = change(); err != nil && apiv1.ErrorOf(err).Code != apiv1.Error_not_found {
		return err
	}
	done = &nodev1.ImageRecord{Error: apiv1.ErrorOf(err), UntilS: time.Now().Add(doneLasts).Unix()}
	if insist(ctx, func() error { return l.shelf.writeRecord(ctx, name, done) }) != nil {
		l.writeDoneLater(name, done)
	}
	return err
}

func (l *Library) writeDoneLater(name string, done *nodev1.ImageRecord) {
	u := &l.unwritten
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.records == nil {
		u.records = map[string]*nodev1.ImageRecord{}
		go l.writeDoneLoop()
	}
	u.records[name] = done
}

func (l *Library) writeDoneLoop() {
	u := &l.unwritten
	for pauses := recordPauses; pauses.Wait(l.ctx); {
		u.mu.Lock()
		maps.DeleteFunc(u.records, func(_ string, done *nodev1.ImageRecord) bool { return !isLive(done) })
		due := maps.Clone(u.records)
		if len(due) == 0 {
			u.records = nil
			u.mu.Unlock()
			return
		}
		u.mu.Unlock()
		for name, done := range due {
			if l.shelf.writeRecord(l.ctx, name, done) != nil {
				break
			}
			u.mu.Lock()
			delete(u.records, name)
			u.mu.Unlock()
		}
	}
}
