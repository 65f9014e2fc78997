package core

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swarmbox/swarmbox/internal/wal"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// A replica's directory holds its log, as records (ledgerv1.Record), and its checkpoint beside that.
//
// Raft reads what it stores back from memory at once. Only acknowledgements wait until that is durable. So a slow
// disk holds up neither heartbeats, nor elections, nor entries that the other replicas have committed.
//
// A vote need not be durable if its term is at most maxUnsyncedTerms beyond the one that is. A replica that starts with no leader
// and no watermark takes each starting replica to have voted in all of those terms (join.go). So no term has two leaders.
const (
	logDir = "log"
	// etcdDir is where versions up to 0.2 kept a log, which this one cannot read.
	etcdDir = "etcd"

	// syncRetryGap paces a disk that is full or failing. Nothing is lost meanwhile.
	syncRetryGap = 500 * time.Millisecond
	// maxHeldResponses bounds those that wait for a disk that has stopped. Raft asks again for the rest.
	maxHeldResponses = 4096
	// maxUnsyncedTerms covers the elections that can fail within one slow write.
	maxUnsyncedTerms = 8
)

type disk struct {
	wal *wal.Log
	// Until it has joined, a replica's disk may hold nothing usable. damage says why, unless it is simply empty.
	blank  bool
	damage error

	written, durable uint64        // counts of records
	syncBegan        time.Duration // zero unless a sync is under way, or is failing
	failure          error
	// The terms in the latest record, and in the latest that is durable.
	writtenTerm, durableTerm uint64
	waiting                  []afterSync
	marks                    []mark
	ownerAt                  wal.Pos // of the latest record that names the owner and the checkpoint
	// tenures are those in the latest record that has any. Until it has joined, that is a record of an earlier run.
	tenures []*ledgerv1.Tenure
}

type afterSync struct {
	records uint64
	then    func()
}

// A mark says where in the log on disk the entries from an index on begin.
type mark struct {
	index uint64
	at    wal.Pos
}

// readDisk needs no free space, so that a replica with a full disk can still help the others start.
func (r *Replica) readDisk() (err error) {
	var found recovery
	r.disk.wal, err = wal.Open(r.cfg.FS, filepath.Join(r.cfg.Dir, logDir), found.replay)
	if err != nil {
		return err
	}
	names, err := r.cfg.FS.List(r.cfg.Dir)
	if err != nil {
		return err
	}
	owner, sameFormat := strings.CutSuffix(found.owner, FormatSuffix)
	if slices.Contains(names, etcdDir) || owner != "" && !sameFormat {
		return fmt.Errorf("%s was written by an earlier version, whose log this one cannot read: see CHANGELOG.md", r.cfg.Dir)
	}
	if own := r.cfg.Identity(r.cfg.Self); owner != "" && owner != own {
		return fmt.Errorf("wrong ledger group: %s belongs to %s, but this is %s", r.cfg.Dir, owner, own)
	}
	log, damage := found.tail()
	if r.disk.wal.Damaged() {
		damage = errors.New("its log fails a checksum")
	}
	if damage == nil {
		damage = r.files().read(found.checkpoint, func([]byte) {})
	}
	if damage == nil && found.checkpoint.GetBytes() > 0 {
		if err := wal.SyncFiles(r.cfg.FS, r.cfg.Dir, checkpointName(found.checkpoint.Id)); err != nil {
			return err
		}
	}
	r.disk.blank, r.disk.damage = damage != nil || found.owner == "", damage
	switch {
	case damage != nil && r.cfg.Replicas == 1:
		return fmt.Errorf("%s is damaged, and there is no other replica: %w", r.cfg.Dir, damage)
	case damage != nil:
		r.cfg.Logger.Warn("ledger disk is damaged, and will be replaced from a peer", "damage", damage)
	case !r.disk.blank:
		r.log, r.checkpoint, r.term, r.disk.tenures = log, found.checkpoint, found.term, found.tenures
		r.commit = min(max(found.commit, log.start.index), log.last().index)
		r.founding = findFounding(r.checkpoint, r.log, r.commit)
	}
	if found.founding != 0 {
		r.founding = founding{found.founding, true}
	}
	r.readWatermark(found.boot)
	return nil
}

// recovery is what the records on a disk add up to.
type recovery struct {
	records        int
	unreadable     error
	owner          string
	term, commit   uint64
	founding, boot uint64
	checkpoint     *ledgerv1.CheckpointFile
	tenures        []*ledgerv1.Tenure
	// The term of its start is unknown, since the oldest records have been trimmed.
	log tail
}

func (c *recovery) replay(encoded []byte) {
	var record ledgerv1.Record
	c.records++
	if err := record.UnmarshalVT(encoded); err != nil {
		c.unreadable = err
		return
	}
	c.term, c.commit, c.founding = record.Term, record.Commit, record.Founding
	if record.Owner != "" {
		c.owner, c.boot, c.checkpoint = record.Owner, record.Boot, record.Checkpoint
	}
	if record.Tenures != nil {
		c.tenures = record.Tenures
	}
	if record.Restart {
		c.log = tail{start: positionOf(record.Checkpoint.GetPosition())}
	}
	if record.FirstIndex > 0 {
		after := record.FirstIndex - 1
		if !c.log.reaches(after) {
			c.log = tail{start: position{index: after}}
		}
		c.log.replaceAfter(after, decodeEntries(after, record.Entries))
	}
}

// tail returns the entries that follow the checkpoint, or what is wrong with them.
func (c *recovery) tail() (tail, error) {
	start := positionOf(c.checkpoint.GetPosition())
	switch {
	case c.unreadable != nil:
		return tail{}, c.unreadable
	case c.records > 0 && c.owner == "" || c.log.start.index > start.index:
		return tail{}, errors.New("its log has lost its start")
	case !c.log.reaches(start.index):
		return tail{start: start}, nil
	}
	c.log.dropThrough(start.index)
	return tail{start, c.log.entries}, nil
}

// store carries out one of Raft's writes.
func (r *Replica) store(m *raftpb.Message) {
	record := new(ledgerv1.Record)
	voted := m.Term != nil && (m.GetTerm() != r.term || m.GetVote() != r.vote)
	if m.Term != nil {
		r.term, r.vote, r.commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	if m.Snapshot != nil {
		r.checkpoint = checkpointOf(m.Snapshot)
		r.log = tail{start: positionOf(r.checkpoint.Position)}
		record = r.checkpointRecord(r.checkpoint, true)
	}
	if len(m.Entries) > 0 {
		record.FirstIndex, record.Entries = m.Entries[0].GetIndex(), encodeEntries(m.Entries)
		r.log.replaceAfter(record.FirstIndex-1, m.Entries)
	}
	wasBound := r.founding.bound
	if !wasBound {
		r.founding = findFounding(r.checkpoint, r.log, r.commit)
	}
	if voted || wasBound != r.founding.bound || record.Restart || record.FirstIndex > 0 { // a new commit index alone goes with the next record
		record.Term, record.Vote, record.Commit = r.term, r.vote, r.commit
		r.write(record)
	}
	if voted {
		r.writeWatermark()
	}
	mayVoteAtOnce := len(r.peers) > 0 && r.term <= r.disk.durableTerm+maxUnsyncedTerms
	for _, response := range m.Responses {
		isVote := response.GetType() == raftpb.MsgVoteResp || response.GetType() == raftpb.MsgPreVoteResp
		switch {
		case response.GetType() == raftpb.MsgStorageAppendResp || isVote && mayVoteAtOnce:
			r.route(response)
		case len(r.disk.waiting) < maxHeldResponses || response.GetTo() == raftID(r.cfg.Self):
			r.whenDurable(func() { r.route(response) })
		}
	}
}

// checkpointRecord names a checkpoint whose file is durable. With restart, the log begins again from there.
func (r *Replica) checkpointRecord(file *ledgerv1.CheckpointFile, restart bool) *ledgerv1.Record {
	return &ledgerv1.Record{
		Term: r.term, Vote: r.vote, Commit: r.commit,
		Owner: r.cfg.Identity(r.cfg.Self) + FormatSuffix, Boot: r.boot, Checkpoint: file, Restart: restart,
	}
}

func (r *Replica) write(record *ledgerv1.Record) {
	d := &r.disk
	if record.Restart {
		d.marks = []mark{{0, d.wal.Rotate()}}
	}
	if r.founding.bound {
		record.Founding = r.founding.id
	}
	if record.Owner != "" || !slices.EqualFunc(d.tenures, r.tenures, sameBoot) {
		record.Tenures, d.tenures = r.tenures, r.tenures
	}
	encoded, _ := record.MarshalVT() // it cannot fail
	at := d.wal.Append(encoded)
	d.written++
	d.writtenTerm = record.Term
	if record.FirstIndex > 0 {
		d.marks = append(d.marks, mark{record.FirstIndex, at})
	}
	if record.Owner != "" {
		d.ownerAt, r.checkpoints.recorded, r.checkpoints.untidy = at, d.written, true
	}
}

// obsolete returns the place in the log on disk before which a checkpoint at this index covers all.
func (d *disk) obsolete(index uint64) wal.Pos {
	for i, m := range slices.Backward(d.marks) {
		if m.index <= index+1 {
			d.marks = slices.Clone(d.marks[i:])
			return min(m.at, d.ownerAt)
		}
	}
	return 0
}

// whenDurable waits for all that has been written so far.
func (r *Replica) whenDurable(then func()) {
	if d := &r.disk; d.durable < d.written {
		d.waiting = append(d.waiting, afterSync{d.written, then})
	} else {
		then()
	}
}

func (r *Replica) syncIfNeeded() {
	if d := &r.disk; d.syncBegan == 0 && d.durable < d.written {
		d.syncBegan = r.now()
		r.sync()
	}
}

func (r *Replica) sync() {
	d, records, term := &r.disk, r.disk.written, r.disk.writtenTerm
	var err error
	r.host.Disk(func() { err = d.wal.Sync() }, r.thenAdvance(func() {
		d.failure = err
		if err != nil {
			r.after(syncRetryGap, r.sync)
			return
		}
		d.durable, d.durableTerm, d.syncBegan = records, term, 0
		_, r.watermark.end, _ = d.wal.Bounds()
		r.watermark.boot = r.boot
		r.writeWatermark()
		for len(d.waiting) > 0 && d.waiting[0].records <= records {
			then := d.waiting[0].then
			d.waiting = d.waiting[1:]
			then()
		}
	}))
}

// diskWait is how long the sync that is under way has taken so far.
func (r *Replica) diskWait() time.Duration {
	if r.disk.syncBegan == 0 {
		return 0
	}
	return r.now() - r.disk.syncBegan
}
