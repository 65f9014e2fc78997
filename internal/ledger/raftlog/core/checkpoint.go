package core

import (
	"errors"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// Taking a snapshot stalls the Machine, and workers renew their leases through the leader. So one
// follower takes each checkpoint, and the other replicas fetch the file from it (transfer.go). They
// take their own only if that does not happen.
const (
	// A checkpoint is due when the log since the last is as large as that was, and at least this
	// large. So checkpoints at most double the writes, however large the state.
	minLogBytes = 16 << 20
	// entryOverheadShare of that is added for each entry, so that many small ones count too.
	entryOverheadShare = 4096
	// With a log this many times the size that is due, a replica no longer waits for any other.
	overdueFactor = 3
	// chunkBytes is the most that an append waits behind. It is part of the format of the files.
	chunkBytes = 1 << 20
	// So many entries that a checkpoint covers are kept, for a follower that is a little behind.
	keptEntries, keptBytes = 500, 8 << 20
)

type checkpoints struct {
	logBytes int64 // applied since the latest
	// aside turns new requests away, so that none waits for a snapshot.
	aside         bool
	transfer      *transfer
	changingFiles bool
	retryAt       time.Duration
	servedAt      time.Duration // when a peer last fetched a chunk
	unreadable    *ledgerv1.CheckpointFile

	untidy   bool   // there may be files to remove,
	recorded uint64 // once so many records are durable
}

func checkpointOf(snapshot *raftpb.Snapshot) *ledgerv1.CheckpointFile {
	file := new(ledgerv1.CheckpointFile)
	if file.UnmarshalVT(snapshot.GetData()) != nil {
		return nil
	}
	return file
}

func (r *Replica) weigh(entries []*raftpb.Entry) (bytes int64) {
	for _, entry := range entries {
		bytes += int64(len(entry.Data) + r.cfg.MinLogBytes/entryOverheadShare)
	}
	return bytes
}

func (r *Replica) takingCheckpoint() bool {
	t := r.checkpoints.transfer
	return r.checkpoints.aside || t != nil && t.from == nil
}

func (r *Replica) awaitsCheckpoint() bool {
	return r.checkpoints.transfer != nil && r.checkpoints.transfer.urgent
}

// checkpointDue reports whether it is this replica's turn to take one. The replica after the leader
// goes first. The others step in, the leader last, as the log grows.
func (r *Replica) checkpointDue() bool {
	c := &r.checkpoints
	if r.Lead == 0 || !r.requests.caughtUp || r.now() < c.retryAt || c.transfer != nil && (c.transfer.from == nil || c.transfer.urgent) {
		return false
	}
	due := max(int64(r.cfg.MinLogBytes), r.checkpoint.GetBytes())
	if c.logBytes >= overdueFactor*due || c.unreadable != nil && c.unreadable == r.checkpoint {
		return true
	}
	turn := (r.cfg.Self - int(r.Lead) + r.cfg.Replicas) % r.cfg.Replicas
	if c.logBytes < due+int64(turn)*due/2 || c.transfer != nil || c.servedAt > 0 && r.now()-c.servedAt < r.retryGap() {
		return false
	}
	for _, p := range r.peers {
		if r.heardWithin(outOfTouchAfter)(p) && !p.foreign && (p.pulse.Checkpointing || r.canUse(p.pulse.Checkpoint)) {
			return false
		}
	}
	return true
}

// canUse reports whether a peer's checkpoint would shorten this replica's log.
func (r *Replica) canUse(file *ledgerv1.CheckpointFile) bool {
	at := positionOf(file.GetPosition())
	return file.GetFounding() == r.founding.id && at.index > r.checkpoint.GetPosition().GetIndex() && at.index <= r.requests.applied && r.log.holds(at)
}

func (r *Replica) takeCheckpoint() {
	at := r.log.at(r.requests.applied)
	var snapshot []byte
	began := r.now()
	r.useMachine(func() { snapshot = r.cfg.Machine.Snapshot() }, func() {
		r.checkpoints.aside = false
		if r.awaitsCheckpoint() {
			return
		}
		stalled := r.now() - began
		file := &ledgerv1.CheckpointFile{Id: r.cfg.Random.Uint64() | 1, Position: at.proto(), Bytes: int64(len(snapshot)), Founding: r.founding.id}
		r.fetch(&transfer{file: file, snapshot: snapshot, then: func() {
			r.cfg.Logger.Debug("wrote a checkpoint", "index", at.index, "bytes", file.Bytes, "stalled", stalled, "took", r.now()-began)
			r.adopt(file)
		}})
	})
}

// adopt makes a file the replica's checkpoint, and drops most of the entries that it covers.
func (r *Replica) adopt(file *ledgerv1.CheckpointFile) {
	at := positionOf(file.Position)
	if !r.log.holds(at) || at.index < r.checkpoint.GetPosition().GetIndex() {
		return
	}
	r.checkpoint = file
	r.write(r.checkpointRecord(file, false))
	r.checkpoints.logBytes = r.weigh(r.log.between(at.index, r.requests.applied, math.MaxUint64))
	drop := at.index
	for bytes := 0; drop > r.log.start.index && at.index-drop < uint64(r.cfg.KeptEntries) && bytes < keptBytes; drop-- {
		bytes += len(r.log.between(drop-1, drop, 0)[0].Data)
	}
	r.log.dropThrough(drop)
}

// heedSnapshot reports whether Raft is to hear of the leader's checkpoint now. If the replica needs the
// file, Raft hears once that is durable.
func (r *Replica) heedSnapshot(from *peer, m *raftpb.Message) bool {
	file := checkpointOf(m.Snapshot)
	at := positionOf(file.GetPosition())
	if m.GetTerm() < r.term || at.index <= r.commit || r.log.holds(at) {
		return true
	}
	then := func() {
		_ = r.node.Step(m) // if it is too late, the next leader offers its own
		r.handleReady()
	}
	switch t := r.checkpoints.transfer; {
	case t != nil && t.file.Id == file.Id:
		if t.from != from {
			t.askedAt = 0
		}
		t.from, t.urgent, t.then = from, true, then
	case r.disk.failure == nil:
		r.fetch(&transfer{file: file, from: from, urgent: true, then: then})
	}
	return false
}

func (r *Replica) advanceCheckpoints() {
	c := &r.checkpoints
	if c.transfer != nil && c.transfer.urgent && r.node != nil && c.transfer.file.Position.GetIndex() <= r.commit {
		r.endTransfer() // a new leader had the entries
	}
	if c.transfer == nil && r.node != nil && !c.aside && r.now() >= c.retryAt {
		for _, p := range r.peers {
			if file := p.pulse.GetCheckpoint(); r.heardWithin(silenceLimit)(p) && r.canUse(file) {
				r.fetch(&transfer{file: file, from: p, then: func() { r.adopt(file) }})
				break
			}
		}
	}
	switch {
	case c.changingFiles:
	case c.untidy && c.recorded <= r.disk.durable && r.disk.damage == nil && !r.join.installing:
		r.tidy()
	case c.transfer != nil:
		r.advanceTransfer(c.transfer)
	}
}

// tidy removes the checkpoints that are no longer needed, and the log that the latest covers.
func (r *Replica) tidy() {
	r.checkpoints.untidy = false
	kept := []*ledgerv1.CheckpointFile{r.checkpoint}
	if t := r.checkpoints.transfer; t != nil {
		kept = append(kept, t.file)
	}
	if r.join.copy != nil {
		kept = append(kept, r.join.copy.checkpoint)
	}
	obsolete := r.disk.obsolete(r.checkpoint.GetPosition().GetIndex())
	var err error
	r.changeFiles(func() { err = errors.Join(r.disk.wal.Trim(obsolete), r.files().removeAllBut(kept...)) }, func() {
		if err != nil {
			r.cfg.Logger.Warn("ledger replica cannot remove its old files, and will try again", "error", err)
			r.after(transferRetryGap, func() { r.checkpoints.untidy = true })
		}
	})
}
