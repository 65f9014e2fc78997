package execs

import (
	"sort"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

const (
	// holdFor outlasts a client's move to another scheduler. It also bounds how long a follower that has stalled holds up the others.
	holdFor      = 30 * time.Second
	maxFollowers = 1024
)

// A follower is a reader that has a name, and so can be told from a call that hangs at a scheduler which its client has left.
// It counts among its output's readers, between its calls too. The table's mu guards it.
type follower struct {
	offset   uint64 // the furthest that any of its calls has been sent
	activeAt time.Time
	expiry   *time.Timer
	left     bool // it is remembered for a time, so that a late call does not bring it back
}

// sentToAll returns how many of the first chunks no follower is waiting for.
func (o *output) sentToAll() int {
	offset := o.end
	for _, f := range o.followers {
		if !f.left && !o.killed {
			offset = min(offset, f.offset)
		}
	}
	return sort.Search(len(o.chunks), func(i int) bool { return o.chunks[i].end() > offset })
}

// hold keeps a command's output from an offset, for a follower. The empty name is no follower's.
func (t *Table) hold(e *exec, name string, offset uint64) error {
	return t.withFollower(e, name, func(f *follower) { f.offset = max(f.offset, offset) })
}

func (t *Table) unfollow(e *exec, name string) error {
	return t.withFollower(e, name, func(f *follower) { t.letGo(e, f) })
}

func (t *Table) withFollower(e *exec, name string, change func(*follower)) error {
	if name == "" {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	o := &e.output
	if !o.active {
		return nil
	}
	if o.followers[name] == nil {
		if len(o.followers) == maxFollowers {
			return sandbox.Refused("the command has had %d followers in %v", maxFollowers, holdFor)
		}
		if o.followers == nil {
			o.followers = map[string]*follower{}
		}
		o.followers[name] = &follower{expiry: time.AfterFunc(holdFor, func() { t.forgetIfIdle(e, name) })}
		o.readers++
	}
	o.followers[name].activeAt = time.Now()
	change(o.followers[name])
	return nil
}

func (t *Table) forgetIfIdle(e *exec, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch f := e.output.followers[name]; {
	case f == nil:
	case time.Since(f.activeAt) < holdFor:
		f.expiry.Reset(holdFor - time.Since(f.activeAt))
	default:
		delete(e.output.followers, name)
		t.letGo(e, f)
	}
}

// forgetFollowers stops their timers, which would keep the table in memory.
func (o *output) forgetFollowers() {
	for _, f := range o.followers {
		f.expiry.Stop()
	}
	o.followers = nil
}

// letGo is called with mu held.
func (t *Table) letGo(e *exec, f *follower) {
	if !f.left {
		f.left = true
		e.output.changed.raise() // so that readers which are ahead mark what they have been sent
		t.removeReader(e)
	}
}
