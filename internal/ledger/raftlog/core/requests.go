package core

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/swarmbox/swarmbox/internal/timing"
)

const (
	// requestTimeout ends the wait for a request that was lost on its way to the leader.
	// A follower's takes two round trips.
	requestTimeout = 2*timing.SlowRoundTrip + time.Second
	// leaderWait, and a round trip, is how long a request waits for an election to end.
	leaderWait = 2 * tick
	// unheardAfter is the age of a peer's echo at which a replica is no longer ready.
	unheardAfter = outOfTouchAfter
	// idBytes go before each entry, so that the replica which proposed it knows it again.
	idBytes = 8
)

var (
	// ErrCatchingUp means that this replica cannot answer yet. Another may.
	ErrCatchingUp = errors.New("ledger replica is catching up")
	// ErrNoLeader means that this replica knows no leader, or lost the one that it had asked.
	ErrNoLeader = errors.New("ledger replica has no leader")

	errTimeout = errors.New("the ledger's leader did not answer")
)

// requests are the appends and barriers under way, and the Machine that they wait for.
type requests struct {
	waiting []*request
	lastID  uint64

	applied            uint64
	machineBusy        bool
	caughtUp, catching bool
}

type request struct {
	id    uint64
	entry []byte // nil for a barrier
	done  func(error)
	// A request of Unapplied waits only for the log to hold the entries.
	logOnly bool

	began, sentAt time.Duration
	sentInTerm    uint64
	// It has succeeded once the Machine has applied this index. Zero means that it is not known yet.
	index uint64
}

// Append calls done with nil once the entry is committed and this replica's Machine has applied it.
// After an error the entry may still commit, but never twice.
func (r *Replica) Append(entry []byte, done func(error)) {
	q := r.newRequest(done)
	q.entry = append(binary.BigEndian.AppendUint64(make([]byte, 0, idBytes+len(entry)), q.id), entry...)
	r.serve(q)
}

// Barrier calls done with nil once this replica's Machine has applied all that committed before the call.
func (r *Replica) Barrier(done func(error)) { r.serve(r.newRequest(done)) }

// Unapplied is a barrier that needs no leader and no commit. All that committed before the call has been applied, or is among the
// entries that done is given. Those may never commit. A new leader passes no Barrier until it has committed, which takes disks.
func (r *Replica) Unapplied(done func(entries [][]byte, err error)) {
	q := r.newRequest(func(err error) {
		var entries [][]byte
		if err == nil {
			for _, entry := range r.log.between(r.requests.applied, r.log.last().index, math.MaxUint64) {
				if isRequest(entry) {
					entries = append(entries, entry.Data[idBytes:])
				}
			}
		}
		done(entries, err)
	})
	q.logOnly = true
	r.serve(q)
}

// holdsAllCommittedBy applies Raft's rule for votes: a log that is as up to date as a majority's holds every committed entry.
// A pulse that echoes a later time was sent after it.
func (r *Replica) holdsAllCommittedBy(t time.Duration) bool {
	return r.current() && r.majority(func(p *peer) bool { return p.echo > t && positionOf(p.pulse.Last).compare(r.log.last()) <= 0 })
}

func (r *Replica) newRequest(done func(error)) *request {
	r.requests.lastID++
	return &request{id: r.requests.lastID, done: done, began: r.now()}
}

// serve refuses a request that would have to wait for this replica, so that it goes to another. A barrier waits for no disk.
func (r *Replica) serve(q *request) {
	if !r.current() || r.checkpoints.aside || q.entry != nil && r.diskHangs() {
		q.done(ErrCatchingUp)
		return
	}
	r.requests.waiting = append(r.requests.waiting, q)
	r.advance()
}

// current reports whether the replica can follow the log as it grows.
func (r *Replica) current() bool {
	return r.requests.caughtUp && r.requests.applied >= r.log.start.index && !r.awaitsCheckpoint()
}

func (r *Replica) diskHangs() bool { return r.diskWait() >= outOfTouchAfter }

func (r *Replica) hasLeader() bool {
	return r.leads() || r.Lead != raft.None && !r.silent(r.peer(int(r.Lead)-1))
}

// Leader returns the replica that leads. ok is false if none is known, or if this replica is behind.
func (r *Replica) Leader() (replica int, ok bool) {
	if !r.hasLeader() || !r.current() || r.diskHangs() || !r.inTouch() {
		return 0, false
	}
	return int(r.Lead) - 1, true
}

// Ready returns nil if the replica counts towards its group's majority, and otherwise says why it does not.
func (r *Replica) Ready() error {
	_, ok := r.Leader()
	switch loss := r.pendingLoss(); {
	case loss.Name != "":
		return loss
	case r.node == nil && r.join.waitingFor != nil:
		return r.join.waitingFor
	case !ok:
		return errors.New("it has not caught up, or knows no leader")
	}
	// Any peer that the leader has not given up may be the one that this replica has to make a majority with.
	leader := r.peer(int(r.Lead) - 1)
	for _, p := range r.peers {
		givenUp := leader == nil && r.silent(p) || leader != nil && leader.findsSilent(p.replica)
		if !givenUp && (p.echo == 0 || r.now()-p.echo > unheardAfter) {
			return fmt.Errorf("replica %d does not hear it, or is not heard", p.replica)
		}
	}
	if leader != nil && leader.findsSilent(r.cfg.Self) {
		return errors.New("the leader does not hear it")
	}
	return nil
}

func (r *Replica) advanceRequests() {
	s := &r.requests
	if !s.caughtUp && !s.catching && r.Lead != raft.None && r.founding.bound {
		s.catching = true
		s.waiting = append(s.waiting, r.newRequest(func(err error) {
			s.caughtUp, s.catching = err == nil, false
			if s.caughtUp {
				r.cfg.Logger.Info("ledger replica has caught up")
			}
		}))
	}
	inTouch := r.inTouch()
	s.waiting = slices.DeleteFunc(s.waiting, func(q *request) bool {
		over, err := r.advanceRequest(q, inTouch)
		if over {
			q.done(err)
		}
		return over
	})
}

func (r *Replica) advanceRequest(q *request, inTouch bool) (over bool, err error) {
	now := r.now()
	switch {
	case q.index > 0 && q.index <= r.requests.applied:
		return true, nil
	case now-q.began > requestTimeout:
		return true, errTimeout
	case q.index > 0:
	case !inTouch:
		return true, ErrNoLeader
	case q.logOnly:
		return r.holdsAllCommittedBy(q.began), nil
	case q.entry != nil && q.sentAt > 0:
		return q.sentInTerm != r.term, ErrNoLeader
	case !r.hasLeader():
		return now-q.began > leaderWait+r.roundTrip(), ErrNoLeader
	case q.entry != nil:
		q.sentAt, q.sentInTerm = now, r.term
		err := r.node.Propose(q.entry)
		return err != nil, err
	case len(r.peers) == 0 && r.log.at(r.commit).term != r.term:
		// Raft would answer for a group of one before it had committed all of its log again.
	case q.sentInTerm != r.term || r.mayAsk(q.sentAt):
		q.sentAt, q.sentInTerm = now, r.term
		r.node.ReadIndex(binary.BigEndian.AppendUint64(nil, q.id))
	}
	return false, nil
}

func (r *Replica) confirmRead(read raft.ReadState) { r.confirm(read.RequestCtx, read.Index) }

// confirm gives a request its index, if data begins with the ID of one that waits here.
func (r *Replica) confirm(data []byte, index uint64) {
	if len(data) < idBytes {
		return
	}
	for _, q := range r.requests.waiting {
		if q.id == binary.BigEndian.Uint64(data) && q.index == 0 {
			q.index = index
		}
	}
}

// applyNext gives the Machine its next job, if it has none.
func (r *Replica) applyNext() {
	s, c := &r.requests, &r.checkpoints
	if s.machineBusy {
		return
	}
	c.aside = s.applied >= r.log.start.index && r.checkpointDue()
	switch {
	case s.applied < r.log.start.index:
		r.restore()
	case c.aside && len(s.waiting) == 0:
		r.takeCheckpoint()
	case s.applied < r.commit:
		entries := r.log.between(s.applied, r.commit, batchBytes)
		for _, entry := range entries {
			r.confirm(entry.Data, entry.GetIndex())
		}
		r.useMachine(func() {
			for _, entry := range entries {
				if isRequest(entry) {
					r.cfg.Machine.Apply(entry.Data[idBytes:])
				}
			}
		}, func() {
			s.applied += uint64(len(entries))
			c.logBytes += r.weigh(entries)
		})
	}
}

func (r *Replica) useMachine(work, then func()) {
	r.requests.machineBusy = true
	r.host.Compute(work, r.thenAdvance(func() {
		r.requests.machineBusy = false
		then()
	}))
}

func (r *Replica) restore() {
	file := r.checkpoint
	var err error
	r.useMachine(func() {
		snapshot := make([]byte, 0, file.Bytes)
		err = r.files().read(file, func(chunk []byte) { snapshot = append(snapshot, chunk...) })
		if err == nil {
			err = r.cfg.Machine.Restore(snapshot)
		}
	}, func() {
		switch {
		case err == nil:
			r.requests.applied, r.checkpoints.logBytes = file.Position.GetIndex(), 0
			r.cfg.Logger.Info("restored a checkpoint", "index", r.requests.applied, "bytes", file.Bytes)
		case file == r.checkpoint: // or else a later one has taken its place
			r.requests.machineBusy = true
			r.host.Fail(fmt.Errorf("restoring the checkpoint of entry %d: %w", file.Position.GetIndex(), err))
		}
	})
}
