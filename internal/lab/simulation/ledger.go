package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/ledger"
	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/ledger/raftlog/core"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	replicas  = 3
	ledgerDir = "/ledger"
	// Replicas' states are compared after every so many entries.
	compareEvery = 128
)

// A cell is a ledger and a collector, and a record of what that ledger has committed.
type cell struct {
	*world
	number    uint32
	machines  []*machine
	collector *machine
	store     map[string][]byte
	// The cell IDs and the marks of lives that the store has.
	storedIDs   []string
	storedMarks []uint64
	founded     bool // of cell 0: the cluster has been

	// log has each entry from when the first replica applies it, and latest has applied them all. Only faults
	// and promises may look at these.
	log          [][]byte
	latest       *state.State
	checkpoints  map[int][]byte // by the number of entries applied
	lastCompared int            // one more such number, at the end of the run
	fed          []fedEntry     // the whole feed

	disturbedUntil          time.Duration // when the last fault on a replica ended
	collectorDisturbedUntil time.Duration
	stalledUntil            time.Duration // all its disks are, but that of the replica which is spared
	spared                  int
	// startedAt is when each replica's process did, and heardWorkerAt when a join or a publish was last committed.
	startedAt     [replicas]time.Duration
	heardWorkerAt time.Duration
	// lastPublisher is the incarnation that was heard last, and keptOutAt when a sound ledger has since refused its worker.
	lastPublisher uint32
	keptOutAt     time.Duration
	oldDiskAtBase uint32
	disowns       bool // the results of the next commit are to be refused

	// life is zero from a loss of the ledger's disks until a new life begins.
	life        uint64
	lastOrigins []uint64
	backups     []*waltest.Disk // of the first replica, oldest first, without those whose entries were lost
	losses      int
	// After a loss, the replicas apply again what is left of the log. kept counts those entries. It can grow while
	// replaying is set, which is until the first new entry. The checks in onceReplayed wait for that.
	replaying    bool
	kept         int
	onceReplayed []func()
}

func (w *world) addCell() *cell {
	c := &cell{world: w, number: uint32(len(w.cells)), checkpoints: map[int][]byte{}, store: map[string][]byte{}}
	var addresses []string
	for i := range replicas {
		m := w.addMachine(fmt.Sprintf("ledger-%d-%d", c.number, i), func(p *process) { c.runReplica(p, i) })
		c.machines, addresses = append(c.machines, m), append(addresses, m.address)
	}
	c.collector = w.addMachine(fmt.Sprint("collector-", c.number), c.runCollector)
	w.cells, w.ledgerAddresses = append(w.cells, c), append(w.ledgerAddresses, addresses)
	w.schedule(0, func() { c.latest = state.New(c.config()) })
	if w.Losses {
		w.schedule(time.Second, c.backUpLedger)
	}
	return c
}

func (c *cell) config() state.Config {
	return state.Config{Cell: int(c.number), Cells: len(c.cells) - c.addedCells, Retention: c.retention, ResultRetention: c.resultRetention}
}

// disturbed reports whether a fault can still explain a read that fails.
func (c *cell) disturbed() bool { return c.now < max(c.disturbedUntil, c.network.noisyUntil)+calmAfter }

// lacksItsWorkers reports whether every replica has restarted since the cell last heard a worker, though some have not retired.
// Only they can show that it has not been rolled back, so it must answer no read. That excuse ends once it has kept the last of them out.
func (c *cell) lacksItsWorkers() bool {
	return c.heardWorkerAt < slices.Min(c.startedAt[:]) && len(c.latest.Digest().Joined) > 0 && c.keptOutAt == 0
}

// refusedJoin is for a worker that has tried in vain for a whole fence, while the ledger had no fault.
func (c *cell) refusedJoin(req *nodev1.JoinRequest, err error) {
	serves := slices.ContainsFunc(c.latest.Digest().Joined, func(w *nodev1.WorkerInfo) bool { return w.Incarnation == req.Previous })
	if serves && req.Previous == c.lastPublisher && c.latest.Signed(req.Receipt) && strings.Contains(err.Error(), "rolled back") {
		c.keptOutAt = c.now
	}
}

func (c *cell) commit(entry []byte) {
	c.endReplay()
	c.log = append(c.log, entry)
	panel := c.latest.Panel()
	c.applyToLatest(entry)
	if life := c.latest.Life(); life != panel.Life {
		c.life = life
	}
	c.copyFeed()
	if n := len(c.log); n%compareEvery == 0 || n == c.lastCompared {
		c.checkpoints[n] = c.latest.Checkpoint()
	}
	if next := c.latest.Panel(); next != panel {
		c.panelChanged(panel, next)
	}
}

func (c *cell) applyToLatest(entry []byte) {
	var batch ledgerv1.Batch
	must(batch.UnmarshalVT(entry))
	c.latest.Apply(&batch, time.Unix(0, int64(c.now)))
	if slices.ContainsFunc(batch.Commands, func(c *ledgerv1.Command) bool { return c.Join != nil || c.Publish != nil }) {
		c.heardWorkerAt, c.keptOutAt = c.now, 0
	}
	for _, command := range batch.Commands {
		if p := command.Publish; p != nil && p.LateMs == 0 && c.latest.WorkerOf(p.Request.Incarnation) != nil {
			c.lastPublisher = p.Request.Incarnation
		}
	}
}

func (c *cell) pathOf(key []byte) string {
	if slices.ContainsFunc(c.latest.Logged(), func(b *nodev1.Binding) bool { return bytes.Equal(b.Key, key) }) {
		return "slow path"
	}
	return "fast path"
}

// A replica runs package ledger on a core.Replica. It is the core's Machine, so that it sees every entry.
type replica struct {
	*process
	cell    *cell
	service nodev1.LedgerServer
	admit   grpc.UnaryServerInterceptor
	machine raftlog.Machine
	log     *raftLog
	applied int
}

func (c *cell) runReplica(p *process, self int) {
	c.startedAt[self] = c.now
	r := &replica{process: p, cell: c, log: &raftLog{process: p, cell: c, self: self}}
	r.service, r.admit = ledger.Simulate(forever, ledger.Config{
		Ledgers: c.ledgerAddresses, AddedCells: c.addedCells, Cell: int(c.number), Replica: self,
		Retention: c.retention, ResultRetention: c.resultRetention, Network: p.node, Logger: p.logger(),
	}, func(m raftlog.Machine) ledger.Log {
		r.machine = m
		return r.log
	})
	var err error
	r.log.Replica, err = core.Open(core.Config{
		Self: self, Replicas: replicas, Name: fmt.Sprint(c.number), FS: p.disk, Dir: ledgerDir, Machine: r, Random: p.random, Logger: p.logger(),
		MinLogBytes: 64 << 10, ChunkBytes: 4 << 10, KeptEntries: 20,
	}, raftHost{r.log})
	must(err)
	p.serves = r
}

func (r *replica) Apply(entry []byte) {
	c := r.cell
	if r.applied < len(c.log) && !bytes.Equal(entry, c.log[r.applied]) {
		r.require(c.replaying && r.applied == c.kept, "replicas agree", "%s has another entry %d", r.name, r.applied+1)
		c.truncate(r.applied)
	}
	if r.applied == len(c.log) {
		c.commit(entry)
	}
	r.machine.Apply(entry)
	r.stirred = true
	r.applied++
	c.noteReplayed(r.applied)
	if want := c.checkpoints[r.applied]; want != nil {
		r.require(bytes.Equal(r.machine.Snapshot(), want), "replicas agree", "%s differs at entry %d", r.name, r.applied)
	}
}

func (r *replica) Snapshot() []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(r.applied)), r.machine.Snapshot()...)
}

func (r *replica) Restore(snapshot []byte) error {
	r.applied, r.stirred = int(binary.BigEndian.Uint64(snapshot)), true
	r.cell.noteReplayed(r.applied)
	r.note("restored", "%s at %d", r.name, r.applied)
	return r.machine.Restore(snapshot[8:])
}
