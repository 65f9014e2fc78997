package core

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/simulation/timeline"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

const (
	entryBytes  = 1500 // so that an entry does not fit in one packet
	packetBytes = 1400
	// deadAfter is how long TCP keeps what it cannot deliver, as in package rpc.
	deadAfter = 3 * time.Second
)

// A world runs real replicas on simulated disks, links and time, and checks every answer that they give.
type world struct {
	random   *rand.Rand
	now      time.Duration
	events   timeline.Timeline
	machines []*machine
	trace    hash.Hash // of every envelope
	logs     bytes.Buffer
	failure  string

	list        []byte // every entry's ID, in the one order in which any replica may apply them
	committedAt time.Duration
	acked       int // the length of the list that holds every acknowledged entry
	lastID      uint64
	restores    int
	leaders     map[uint64]uint64 // the boot that has led in each term
}

// A machine outlives its processes.
type machine struct {
	*world
	number  int
	disk    *waltest.Disk
	memory  *waltest.Disk // has its watermark
	process *process      // nil while it is down
	links   []link        // to each machine

	pausedUntil, frozenUntil         time.Duration
	diskLatency, clockAhead          time.Duration
	read                             bool // its last request was a read
	diskGood                         bool // it has joined since its disk was last new or spoiled
	diskFails, diskFull, diskForeign bool
	doubled                          bool // two processes have run as its replica
	resumed                          bool // from a snapshot
}

// A link carries two ordered streams in one direction.
type link struct {
	delay      time.Duration
	cutUntil   time.Duration
	loss       float64
	losesLarge bool
	stale      *machine         // a replaced machine, which gets all that is sent for as long as its process runs
	arrives    [2]time.Duration // the latest envelope on each
}

func (l *link) reachesReplaced() bool { return l.stale != nil && l.stale.process != nil }

// A process is a replica's Host and Machine.
type process struct {
	*machine
	*Replica
	applied []byte
	backlog []func() // what came while it was paused
}

func newWorld(seed uint64, replicas int) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 23)), trace: sha256.New(), leaders: map[uint64]uint64{}}
	for i := range replicas {
		w.machines = append(w.machines, &machine{world: w, number: i, disk: waltest.NewDisk(w.random.Uint64()), memory: waltest.NewDisk(0), links: make([]link, replicas)})
	}
	for _, m := range w.machines {
		w.later(w.upTo(time.Second), m.start)
		m.request()
	}
	return w
}

func (w *world) later(wait time.Duration, f func()) { w.events.Add(w.now+wait, f) }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

func (w *world) run(d time.Duration) {
	w.events.Run(&w.now, w.now+d, func() bool { return w.failure != "" })
}

func (w *world) note(format string, args ...any) {
	fmt.Fprintf(&w.logs, "%v %s\n", w.now, fmt.Sprintf(format, args...))
}

func (w *world) require(ok bool, format string, args ...any) {
	if ok || w.failure != "" {
		return
	}
	for _, m := range w.machines {
		if m.process != nil {
			w.note("replica %d: %s", m.number, m.process.Describe())
		}
	}
	lines := strings.SplitAfter(w.logs.String(), "\n")
	w.failure = fmt.Sprintf("at %v: %s\n%s", w.now, fmt.Sprintf(format, args...), strings.Join(lines[max(0, len(lines)-40):], ""))
}

func (w *world) leader() *machine {
	for _, m := range w.machines {
		if m.process != nil && m.process.leads() {
			return m
		}
	}
	return nil
}

func (m *machine) start() {
	if m.process != nil {
		return
	}
	p := &process{machine: m}
	stamp := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.String("at", m.now.String())
		}
		return a
	}
	m.process = p
	var err error
	p.Replica, err = Open(Config{
		Self: m.number, Replicas: len(m.machines), Name: "test", FS: m.disk, Dir: "dir", Machine: p, Random: m.random,
		Logger:     slog.New(slog.NewTextHandler(&m.logs, &slog.HandlerOptions{ReplaceAttr: stamp})).With("replica", m.number),
		Watermarks: m.memory, WatermarksDir: "memory",
		MinLogBytes: 100 << 10, ChunkBytes: 4 << 10, KeptEntries: 10,
	}, p)
	if err != nil {
		m.process = nil
		m.require(m.diskFails, "replica %d does not start: %v", m.number, err)
		m.later(tick, m.start)
	}
}

func (m *machine) cutPower() {
	m.process, m.disk, m.memory = nil, m.disk.PowerLoss(), waltest.NewDisk(0)
	m.disk.SetFailing(m.diskFails)
}

// replace gives the address to a new machine with an empty disk, which is yet to start. It returns the old one, which runs on.
func (m *machine) replace() *machine {
	m.doubled = true
	old := *m
	old.links = slices.Clone(m.links)
	if old.process != nil {
		old.process.machine = &old
	}
	old.request()
	m.process, m.disk, m.memory = nil, waltest.NewDisk(m.random.Uint64()), waltest.NewDisk(0)
	return &old
}

// foreignDisk returns this replica's disk from a later founding of the same group, which has left its watermark on this machine.
func (m *machine) foreignDisk() *waltest.Disk {
	other := newWorld(m.random.Uint64(), len(m.machines))
	for _, o := range other.machines {
		o.clockAhead = time.Hour
	}
	other.machines[m.number].memory = m.memory
	other.run(3 * time.Second)
	return other.machines[m.number].disk.PowerLoss()
}

// request appends or reads on this machine, about ten times a second.
func (m *machine) request() {
	m.later(m.upTo(200*time.Millisecond), m.request)
	p := m.process
	if p == nil || m.now < m.pausedUntil {
		return
	}
	m.read = !m.read && m.random.IntN(2) == 0 // never twice in a row, so that gaps between commits are the group's own
	if m.read {
		acked := m.acked
		p.Barrier(func(err error) {
			m.require(err != nil || len(p.applied) >= acked, "replica %d answered a read without an acknowledged entry", m.number)
		})
		p.Unapplied(func(entries [][]byte, err error) {
			known := len(p.applied)
			for _, entry := range entries { // the Machine may be at work on the first of them
				if known < acked && bytes.Equal(m.list[known:known+idBytes], entry[:idBytes]) {
					known += idBytes
				}
			}
			m.require(err != nil || known >= acked, "replica %d gave the end of its log without an acknowledged entry", m.number)
		})
		return
	}
	m.lastID++
	entry := make([]byte, entryBytes)
	binary.BigEndian.PutUint64(entry, m.lastID)
	p.Append(entry, func(err error) {
		if err == nil {
			m.require(holds(p.applied, entry[:idBytes]), "replica %d acknowledged an entry that it had not applied", m.number)
			m.acked = max(m.acked, len(p.applied))
		}
	})
}

func holds(list, id []byte) bool {
	for end := len(list); end > 0; end -= idBytes {
		if bytes.Equal(list[end-idBytes:end], id) {
			return true
		}
	}
	return false
}

func (p *process) Apply(entry []byte) {
	id, w := entry[:idBytes], p.world
	if len(p.applied) == len(w.list) {
		w.require(!holds(w.list, id), "an entry was committed twice")
		w.list, w.committedAt = append(w.list, id...), w.now
	}
	w.require(bytes.HasPrefix(w.list[len(p.applied):], id), "replica %d disagrees about entry %d", p.number, len(p.applied)/idBytes)
	p.applied = append(p.applied, id...)
}

func (p *process) Snapshot() []byte { return slices.Clone(p.applied) }

func (p *process) Restore(snapshot []byte) error {
	p.require(bytes.HasPrefix(p.list, snapshot), "replica %d restored a state that never was", p.number)
	p.applied = snapshot
	p.restores++
	return nil
}

func (p *process) Now() time.Time { return time.Unix(1_800_000_000, 0).Add(p.world.now + p.clockAhead) }

func (p *process) Fail(err error) {
	p.require(errors.Is(err, ErrReplaced) && p.doubled || errors.Is(err, ErrResumed) && p.resumed, "replica %d failed: %v", p.number, err)
	p.note("a process of replica %d exits: %v", p.number, err)
	p.process = nil
	if slices.Contains(p.machines, p.machine) {
		p.later(tick, p.start)
	}
}

func (p *process) After(wait time.Duration, then func()) {
	p.later(wait, func() {
		p.backlog = append(p.backlog, then)
		if len(p.backlog) == 1 {
			p.wake()
		}
	})
}

func (p *process) wake() {
	if p.world.now < p.pausedUntil {
		p.later(p.pausedUntil-p.world.now, p.wake)
		return
	}
	for ; len(p.backlog) > 0 && p.process == p; p.backlog = p.backlog[1:] {
		p.backlog[0]()
	}
}

func (p *process) Compute(work, then func()) {
	p.After(p.upTo(time.Millisecond), func() { work(); p.After(0, then) })
}

func (p *process) Disk(work, then func()) {
	p.After(max(0, p.frozenUntil-p.world.now)+p.diskLatency+p.upTo(3*time.Millisecond), func() { work(); p.After(p.upTo(time.Millisecond), then) })
}

func (p *process) Send(to int, stream Connection, e *ledgerv1.Envelope) {
	w, l := p.world, &p.links[to]
	encoded, _ := e.MarshalVT()
	w.trace.Write(encoded)
	if e.Pulse.GetLeads() {
		w.leaders[e.Pulse.Term] = cmp.Or(w.leaders[e.Pulse.Term], e.Pulse.Boot)
		w.require(w.leaders[e.Pulse.Term] == e.Pulse.Boot, "term %d has had two leaders", e.Pulse.Term)
	}
	receiver := w.machines[to].process
	if l.reachesReplaced() {
		receiver = l.stale.process
	}
	if receiver == nil || l.cutUntil-w.now > deadAfter || l.losesLarge && len(encoded) > packetBytes || w.random.Float64() < l.loss {
		return
	}
	l.arrives[stream] = max(l.arrives[stream], max(w.now, l.cutUntil)+l.delay+w.upTo(2*time.Millisecond))
	receiver.After(l.arrives[stream]-w.now, func() {
		copied := new(ledgerv1.Envelope)
		w.require(copied.UnmarshalVT(encoded) == nil, "an envelope cannot be read")
		receiver.Receive(p.number, copied)
	})
}
