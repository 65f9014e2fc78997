package core

import (
	"encoding/binary"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// A founding is the start of a group on empty disks. Its first leader draws a random ID for it, and
// logs that before any request. The ID binds a replica once it knows that entry to be committed.
//
// Positions and terms of different foundings mean nothing to each other. So a bound replica takes
// no log, entry or term from a peer whose log lacks its ID, and counts that peer's disk as empty.
type founding struct {
	id    uint64 // zero if the log has none
	bound bool
}

func foundingOf(p *ledgerv1.Pulse) founding { return founding{p.GetFounding(), p.GetBound()} }

// follows reports whether a replica of this founding may take the log of one of the other.
func (f founding) follows(other founding) bool { return !f.bound || f.id == other.id }

// sharedWith reports whether one founding binds both.
func (f founding) sharedWith(other founding) bool { return f.bound && f == other }

// foreignTo reports whether the two can never share a log.
func (f founding) foreignTo(other founding) bool { return f.bound && other.bound && f.id != other.id }

// foundingEntry begins with a request ID of zero, which no request has.
func foundingEntry(id uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, idBytes), id) }

// isRequest is false for a leader's own entries, which the Machine does not see.
func isRequest(entry *raftpb.Entry) bool {
	return len(entry.Data) >= idBytes && binary.BigEndian.Uint64(entry.Data) != 0
}

// findFounding reads the founding from a checkpoint and the log that follows it.
func findFounding(checkpoint *ledgerv1.CheckpointFile, log tail, commit uint64) founding {
	if checkpoint.GetFounding() != 0 {
		return founding{checkpoint.Founding, true}
	}
	for _, entry := range log.between(log.start.index, log.last().index, math.MaxUint64) {
		if len(entry.Data) > idBytes && !isRequest(entry) {
			return founding{binary.BigEndian.Uint64(entry.Data[idBytes:]), entry.GetIndex() <= commit}
		}
	}
	return founding{}
}

// found has the first leader draw the ID.
func (r *Replica) found() {
	if r.leads() && r.founding.id == 0 && r.node.Propose(foundingEntry(r.cfg.Random.Uint64()|1)) == nil {
		r.handleReady()
	}
}

// mayHear reports whether Raft may have a message from a peer. One that is not bound yet, and lacks the
// founding, may only answer: that is how it gets the log.
func (r *Replica) mayHear(from *peer, m *raftpb.Message) bool {
	isAnswer := m.GetType() == raftpb.MsgAppResp || m.GetType() == raftpb.MsgHeartbeatResp ||
		m.GetType() == raftpb.MsgVoteResp || m.GetType() == raftpb.MsgPreVoteResp
	return r.founding.follows(foundingOf(from.pulse)) || isAnswer && !from.foreign
}

// Founding returns the ID of the group's founding. It is zero until the replica has caught up.
func (r *Replica) Founding() uint64 {
	if !r.requests.caughtUp {
		return 0
	}
	return r.founding.id
}
