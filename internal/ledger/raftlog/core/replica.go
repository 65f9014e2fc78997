// Package core is one replica of a replicated log. Consensus is go.etcd.io/raft's. This package
// gives it storage (disk.go, checkpoint.go), tells it when to hold an election (election.go), and
// brings a disk that may be old, empty or damaged up to date before it can vote (join.go).
//
// It has no goroutines, sockets or clock of its own, and its files are a wal.FS. Package raftlog runs
// it on real ones, and simulation_test.go runs the same code from a seed.
package core

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/wal"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

const (
	tick = 50 * time.Millisecond
	// batchBytes closes a batch of entries, for a message or for the Machine.
	batchBytes = 1 << 20
	// A follower is sent only so much that it has not made durable.
	maxInflightMessages, maxInflightBytes = 4096, 32 << 20
	// maxUncommittedBytes bounds the log of a leader that cannot commit.
	maxUncommittedBytes = 64 << 20
)

// Machine is the state that the log builds. Its methods are called one at a time, in log order.
type Machine interface {
	Apply(entry []byte)
	Snapshot() []byte
	// Restore replaces the whole state. It is called at the start, and whenever the replica has
	// fallen behind the entries that the group still keeps.
	Restore(snapshot []byte) error
}

// Host is a replica's world. It calls the replica, and the functions named then, one at a time.
type Host interface {
	Now() time.Time
	After(wait time.Duration, then func())
	// Disk and Compute run work beside the replica. The first is for work that uses files.
	Disk(work, then func())
	Compute(work, then func())
	// Send does not wait, and may lose the envelope. Those on one connection arrive in order.
	Send(to int, on Connection, e *ledgerv1.Envelope)
	// Fail says that the replica cannot go on.
	Fail(err error)
}

// Config describes one replica of a group.
type Config struct {
	Self, Replicas int
	Name           string // of the group; a directory or a peer of another name is refused
	FS             wal.FS
	Dir            string
	Machine        Machine
	Random         *rand.Rand
	Logger         *slog.Logger
	// Watermarks, if set, is a filesystem in memory that a reboot empties. See watermark.go.
	Watermarks    wal.FS
	WatermarksDir string

	// A simulation makes these small. Zero means the default, in checkpoint.go.
	MinLogBytes, ChunkBytes, KeptEntries int
}

// Identity names a replica of the group, and all that the replicas must agree on.
func (c Config) Identity(replica int) string {
	return fmt.Sprintf("replica %d of %q (%d replicas)", replica, c.Name, c.Replicas)
}

// FormatSuffix ends an identity on a disk or in a greeting. Versions up to 0.3 have none.
const FormatSuffix = " in format 2"

// A Replica is not safe for concurrent use. Its times are durations since it was opened.
type Replica struct {
	cfg    Config
	host   Host
	boot   uint64
	opened time.Time
	peers  []*peer // all but itself

	tenures             []*ledgerv1.Tenure // by replica
	hadTenure, replaced bool

	// What Raft has stored, whether or not that is durable yet.
	log                tail
	checkpoint         *ledgerv1.CheckpointFile // nil until there is one
	term, vote, commit uint64
	founding           founding

	node *raft.RawNode // nil while it is joining
	raft.SoftState

	join        join
	consent     consent
	watermark   watermark
	disk        disk
	election    election
	checkpoints checkpoints
	requests    requests
	health      health
}

// Open reads the replica's directory, and begins to join its group. It returns an error only for what
// waiting cannot cure, such as another group's directory.
func Open(cfg Config, host Host) (*Replica, error) {
	cfg.MinLogBytes, cfg.ChunkBytes = cmp.Or(cfg.MinLogBytes, minLogBytes), cmp.Or(cfg.ChunkBytes, chunkBytes)
	cfg.KeptEntries = cmp.Or(cfg.KeptEntries, keptEntries)
	r := &Replica{cfg: cfg, host: host, boot: cfg.Random.Uint64() | 1, opened: host.Now()}
	r.requests.lastID = cfg.Random.Uint64()
	for replica := range cfg.Replicas {
		r.tenures = append(r.tenures, new(ledgerv1.Tenure))
		if replica != cfg.Self {
			r.peers = append(r.peers, &peer{replica: replica})
		}
	}
	if err := r.readDisk(); err != nil {
		return nil, err
	}
	r.after(0, r.tick)
	return r, nil
}

// Close closes the replica's files. Its host must have no work of its under way, and make no more calls.
func (r *Replica) Close() {
	if t := r.checkpoints.transfer; t != nil {
		t.writing = false
		t.close()
	}
	if r.watermark.file != nil {
		_ = r.watermark.file.Close() // it is in memory
	}
	_ = r.disk.wal.Close() // nothing that has been acknowledged depends on it
}

// now is never zero, which stands for "never".
func (r *Replica) now() time.Duration { return r.host.Now().Sub(r.opened) + time.Microsecond }

func (r *Replica) after(wait time.Duration, then func()) { r.host.After(wait, r.thenAdvance(then)) }

func (r *Replica) thenAdvance(then func()) func() {
	return func() {
		then()
		r.advance()
	}
}

func raftID(replica int) uint64 { return uint64(replica + 1) }

func (r *Replica) leads() bool { return r.RaftState == raft.StateLeader }

// startRaft makes a follower of what has been stored, in place of any node that there was.
func (r *Replica) startRaft() {
	r.SoftState = raft.SoftState{}
	r.node, _ = raft.NewRawNode(&raft.Config{ // it panics rather than fail
		ID: raftID(r.cfg.Self), Storage: storage{r}, Applied: r.commit, AsyncStorageWrites: true,
		// Only a leader is ticked, for its heartbeats. Raft's own timeouts never run out: see election.go.
		HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2,
		// With these two, a replica that has a leader helps nobody to replace it.
		PreVote: true, CheckQuorum: true,
		MaxSizePerMsg: batchBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
}

func (r *Replica) tick() {
	r.after(tick, r.tick)
	r.countSilence()
	if r.leads() {
		r.tickLeader()
	}
	r.lookForConsent()
	r.reportHealth()
	for _, p := range r.peers {
		if r.now()-p.sentAt >= tick*3/4 {
			p.envelope()
		}
	}
}

// Receive takes an envelope from another replica.
func (r *Replica) Receive(from int, e *ledgerv1.Envelope) {
	p := r.peer(from)
	if p == nil || r.replaced {
		return
	}
	if e.Pulse != nil {
		if !r.heeds(p, e.Pulse) {
			r.advance()
			return
		}
		r.hear(p, e.Pulse)
	}
	for _, encoded := range e.Raft {
		m := new(raftpb.Message)
		if r.node != nil && proto.Unmarshal(encoded, m) == nil && m.GetFrom() == raftID(from) && r.mayHear(p, m) {
			r.step(p, m)
			r.handleReady()
		}
	}
	if e.LogRequest != nil {
		r.serveLog(p, e.LogRequest)
	}
	if e.LogAnswer != nil {
		r.takeLog(e.LogAnswer)
	}
	if e.ChunkRequest != nil {
		r.serveChunk(p, e.ChunkRequest)
	}
	if e.Chunk != nil {
		r.takeChunk(e.Chunk)
	}
	r.advance()
}

func (r *Replica) step(from *peer, m *raftpb.Message) {
	heed := true
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		heed = !r.shunned(from) // or it would put off the election
		skipCommitted(m, r.commit)
	case raftpb.MsgProp, raftpb.MsgReadIndex:
		heed = r.leads() && r.founding.bound // a follower would pass it on, long after its sender had given up
	case raftpb.MsgPreVote, raftpb.MsgVote:
		heed = r.heedCandidate(from, m)
	case raftpb.MsgPreVoteResp:
		heed = m.GetReject() || !r.holdingBack()
	case raftpb.MsgSnap:
		heed = !r.shunned(from) && r.heedSnapshot(from, m)
	}
	if heed {
		_ = r.node.Step(m) // Raft recovers from any message that is dropped
	}
}

// skipCommitted makes a leader's entries begin after those that are known to be committed, as if it had sent
// only the rest. Raft ignores them all if they begin earlier, as they do after acknowledgements that a slow
// disk has held up. It would then refuse those that follow, and a round trip would be lost.
func skipCommitted(m *raftpb.Message, commit uint64) {
	if m.GetIndex() < commit && commit < m.GetIndex()+uint64(len(m.Entries)) {
		known := commit - m.GetIndex()
		m.Index, m.LogTerm, m.Entries = new(commit), new(m.Entries[known-1].GetTerm()), m.Entries[known:]
	}
}

// advance follows every event, and does all that has become possible.
func (r *Replica) advance() {
	if r.node == nil {
		r.advanceJoin()
	} else {
		r.handleReady()
		r.campaignIfDue()
		r.handleReady()
		r.presumeSupport()
		r.handleReady()
		r.found()
		r.proveLead()
		r.advanceRequests()
		r.handleReady()
		r.applyNext()
	}
	r.advanceCheckpoints()
	r.syncIfNeeded()
	for _, p := range r.peers {
		r.flushIfDue(p)
	}
}

func (r *Replica) handleReady() {
	for r.node.HasReady() {
		ready := r.node.Ready()
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				r.store(m)
			case raft.LocalApplyThread: // applyNext reads the log at its own pace
				r.route(m.Responses...)
			default:
				r.route(m)
			}
		}
		if ready.SoftState != nil {
			r.changeRole(*ready.SoftState)
		}
		for _, read := range ready.ReadStates {
			r.confirmRead(read)
		}
	}
}

// route delivers messages that Raft has made.
func (r *Replica) route(messages ...*raftpb.Message) {
	for _, m := range messages {
		p := r.peer(int(m.GetTo()) - 1)
		switch {
		case p == nil:
			_ = r.node.Step(m) // its own acknowledgement, which a node that has stepped down has no use for
		case !p.pulse.GetJoining() && !p.foreign:
			r.queue(p, m)
		}
	}
}
