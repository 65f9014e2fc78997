package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/claim"
	"github.com/swarmbox/swarmbox/internal/claim/witness"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/wal"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	"github.com/swarmbox/swarmbox/internal/worker/renewal"
	"github.com/swarmbox/swarmbox/internal/worker/spool"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	maxLifetime = 30 * time.Second
	// publishPace is the least time between publishes.
	publishPace = 200 * time.Millisecond
)

var capacity = sandbox.Resources{Slots: 12, CPUMillis: 12, MemoryMiB: 12}

// A host is a worker's machine, with what outlasts its process.
type host struct {
	*machine
	cell      *cell
	backup    *waltest.Disk
	slowUntil time.Duration
	previous  uint32 // the last incarnation, if the disk has it
	receipt   []byte // no fault here rolls a ledger back unasked, so showing it must never stop one
}

func (w *world) addHost(c *cell) {
	h := &host{cell: c}
	h.machine = w.addMachine(fmt.Sprintf("worker-%d-%d", c.number, len(w.hosts)), h.runWorker)
	w.hosts = append(w.hosts, h)
	w.schedule(0, h.backUp)
}

func (h *host) fsyncDelay() {
	if h.now < h.slowUntil {
		h.process.sleep(h.upTo(4 * time.Second))
	}
	h.process.sleep(h.between(time.Millisecond, 5*time.Millisecond))
}

// A mountedDisk is a disk as one process uses it.
type mountedDisk struct {
	*waltest.Disk
	env env.Env
}

func (d mountedDisk) Env() env.Env { return d.env }

// A worker stands in for package worker: it joins, publishes, and runs timers in place of sandboxes.
type worker struct {
	*process
	host     *host
	info     *nodev1.WorkerInfo
	desk     *admission.Desk
	ledger   *ledgerclient.Cell
	claimant *claim.Claimant
	witness  *witness.Witness
	keeper   *claim.Keeper
	spool    *spool.Spool

	// As its ledger last gave them.
	life       uint64
	collectors []string

	current  *incarnation
	draining bool
	stopping bool
	news     bool

	leaseCalls []time.Duration // when it made the latest of those that countCall counts
}

type incarnation struct {
	worker *worker
	number uint32
	life   uint64          // of the cell that it joined
	ctx    context.Context // ends with it
	caller *renewal.Caller
	lease  *lease.Lease
	// In true time: when the kernel kills its sandboxes, and when it last heard from its ledger.
	fenceAt, heardAt time.Duration
	expiresAt        time.Duration // when it stops publishing
	answers          []answer
	paused           *nodev1.PausedRuns
	hasOpened        bool // to sandboxes
}

type answer struct {
	req  *nodev1.PublishRequest
	resp *nodev1.PublishResponse
}

// enclosed reports whether its sandboxes can be alive.
func (inc *incarnation) enclosed() bool { return inc.worker.alive() && inc.worker.now < inc.fenceAt }

func (h *host) runWorker(p *process) {
	peers := rpc.NewPeers(p.node)
	w := &worker{process: p, host: h, ledger: p.ledgers.Cell(h.cell.number), claimant: claim.NewClaimant(p.ledgers, peers)}
	w.info = &nodev1.WorkerInfo{Name: h.name, Host: h.name, Address: h.address, Boot: p.random.Uint64(), Capacity: capacity.Proto()}
	w.desk = admission.New(admission.Config{
		Cell: h.cell.number, Kind: sandbox.Kind{Capacity: capacity}, SpoolBytes: 1, Host: admission.Host{Starts: new(admission.Starts), Cores: 1, Boot: p.clock()},
	})
	h.disk.Delay = h.fsyncDelay
	if w.openDisk(mountedDisk{h.disk, p.env}) != nil {
		h.process = nil
		h.schedule(time.Second, h.start)
		return
	}
	w.keeper = claim.NewKeeper(w.witness, w.claimant, p.ledgers, h.cell.number, w.logger(), w.tell)
	p.serves = w
	p.Go(func() { w.keeper.Run(forever) })
	p.Go(func() {
		w.spool.Ship(forever, spool.Shipping{
			Worker: h.name, Cell: h.cell.number, Peers: peers,
			Collectors: func() (uint64, []string) { return w.life, w.collectors },
			Unreadable: func(uint32, *nodev1.Change) {
				w.require(false, "P10", "%s cannot read back a result from a sound disk", h.name)
			},
		})
	})
	for {
		inc := w.join()
		ctx, end := context.WithCancel(forever)
		inc.ctx, inc.caller = ctx, renewal.New(ctx, w.env, w.ledger)
		leaving := w.keepLease(inc)
		end()
		w.current, inc.fenceAt = nil, min(inc.fenceAt, w.now)
		if leaving {
			w.leave(inc)
			return
		}
		w.note("fenced", "%s, incarnation %d", w.name, inc.number)
		w.require(!w.OnlyLedgerDisksStall, "P8", "%s was fenced, and only disks had stalled", w.name)
		w.require(w.now < w.faultsFor+calmAfter, "P8", "%s was fenced with no fault", w.name)
	}
}

func (w *worker) openDisk(disk wal.FS) (err error) {
	w.witness, err = witness.Open(w.plantInDisk(disk, NoVoteSync), "/witness", w.name, w.info.Boot)
	if err != nil {
		return err
	}
	w.spool, err = spool.Open(w.plantInDisk(disk, NoSpoolSync), "/spool")
	return err
}

func (w *worker) tell() { w.news = true }

func (w *worker) join() *incarnation {
	req := &nodev1.JoinRequest{Worker: w.info, Nonce: w.random.Uint64(), Previous: w.host.previous, Receipt: w.host.receipt, Secret: []byte(w.name)}
	if w.Plant == SameLife { // receipts, and first sequence numbers that come from the nonce, would each hide that bug
		req.Nonce, req.Receipt = req.Nonce%(1<<30), nil
	}
	w.keeper.Introduce(req)
	for began := w.clock(); ; {
		ctx, cancel := w.env.WithTimeout(forever, timing.FenceWithin)
		wasDisturbed := w.host.cell.disturbed()
		joined, err := renewal.Join(ctx, w.env, w.ledger, req, began)
		cancel()
		if err != nil && !wasDisturbed && !w.host.cell.disturbed() {
			w.host.cell.refusedJoin(req, err)
		}
		if err == nil {
			w.host.previous, w.life = joined.Incarnation, joined.Panel.Life
			must(w.ledgers.Hear(joined.Map))
			w.keeper.Hear(joined.Panel)
			w.spool.Joined(joined.Incarnation)
			inc := &incarnation{worker: w, number: joined.Incarnation, life: w.life, lease: lease.New(w.name, joined), heardAt: w.now}
			if w.FullPublishes {
				// One change nearly fills a publish. An exit is a little larger than a start, and may fill it.
				start := nodev1.Change{Seq: joined.FirstSeq, Key: make([]byte, len(sandbox.Key{})), Run: runs[0], State: apiv1.State_running}
				inc.lease.FullBytes, inc.lease.SmallBytes = start.SizeVT()+1, start.SizeVT()+1
			}
			return inc
		}
	}
}

// keepLease publishes until the incarnation is over, and reports whether the worker is to leave.
func (w *worker) keepLease(inc *incarnation) (leaving bool) {
	inc.expiresAt = w.now + timing.Lease
	for !w.stopping && w.now < inc.expiresAt {
		w.publish(inc)
		for due := false; !due; {
			w.sleep(w.between(0, publishPace))
			wait := min(w.trueTime(inc.lease.Due()), inc.expiresAt) - w.now
			due = !w.await(wait, func() bool { return len(inc.answers) > 0 || w.news && !inc.lease.Unanswered() }) || len(inc.answers) == 0
			for ; len(inc.answers) > 0; inc.answers = inc.answers[1:] {
				if !w.hear(inc, inc.answers[0].resp) {
					return false
				}
				if inc.answers[0].req.Draining && w.drained(inc) {
					return true
				}
			}
		}
	}
	return w.now < inc.expiresAt
}

// hear reports whether the incarnation goes on.
func (w *worker) hear(inc *incarnation, resp *nodev1.PublishResponse) bool {
	before := inc.lease.Deadline()
	if !inc.lease.Acknowledged(resp, w.clock()) || w.current == inc && !inc.enclosed() {
		return false
	}
	inc.heardAt, w.host.receipt = w.now, resp.Receipt
	if len(resp.Collectors) > 0 {
		w.collectors = resp.Collectors
	}
	w.ledger.Follow(resp.Leader)
	w.cancelRuns(inc, resp.CancelledRuns)
	w.keeper.Hear(resp.Panel)
	w.hearMapVersion(resp.MapVersion)
	w.moveFence(inc, before)
	if w.hearPauses(inc, resp.PausedRuns); inc.enclosed() {
		w.checkPauses(inc)
	}
	return true
}

func (w *worker) moveFence(inc *incarnation, before time.Time) {
	if deadline := inc.lease.Deadline(); deadline.After(before) {
		w.current, inc.fenceAt = inc, w.trueTime(deadline)
		if w.Plant == LateFence {
			inc.fenceAt += 4 * time.Second
		}
		inc.expiresAt = inc.fenceAt
	}
}

func (w *worker) nextPublish(inc *incarnation, next func(time.Time) *nodev1.PublishRequest) *nodev1.PublishRequest {
	req := next(w.clock())
	w.desk.Report(w.conditions(), req)
	req.Draining, req.Stalled = w.draining, w.spool.Stalled()
	req.EarlierNews = w.spool.HasEarlier()
	if inc.paused != nil {
		req.Pauses = &nodev1.PauseProgress{Version: inc.paused.Version}
	}
	w.keeper.Report(req)
	inc.caller.Stamp(req)
	w.news = false
	if w.Plant != SameLife {
		req.Receipt = w.host.receipt
	}
	return req
}

// publish does not wait for the answer, nor for those to earlier publishes.
func (w *worker) publish(inc *incarnation) {
	patience := renewal.Patience(inc.lease, w.clock())
	inc.caller.Guard(inc.lease, w.clock(), func(askedAt time.Time) { w.extend(inc, askedAt) })
	req := w.nextPublish(inc, inc.lease.NextOrBare)
	if req.Bulk {
		w.Go(func() { w.publishBulk(inc, req) })
		return
	}
	w.Go(func() {
		if resp, _ := inc.caller.Publish(req, patience); resp != nil {
			inc.answers = append(inc.answers, answer{req, resp})
		}
	})
}

// publishBulk is often slow enough to be overtaken, though the simulated network takes no longer over a large message.
func (w *worker) publishBulk(inc *incarnation, req *nodev1.PublishRequest) {
	ctx, cancel := w.env.WithTimeout(inc.ctx, timing.BulkTimeout)
	defer cancel()
	if w.now < w.faultsFor && w.chance(0.1) {
		w.note("slow bulk publish", "%s", w.name)
		w.sleep(w.upTo(3 * time.Second))
	}
	resp, err := ledgerclient.Insist(ctx, w.ledger, ledgerclient.Patience, nodev1.LedgerClient.Publish, req)
	if err != nil {
		resp = &nodev1.PublishResponse{Ended: true}
	}
	inc.answers = append(inc.answers, answer{req, resp})
}

func (w *worker) extend(inc *incarnation, askedAt time.Time) {
	if w.current != inc || !inc.enclosed() {
		return
	}
	before := inc.lease.Deadline()
	inc.lease.Extended(askedAt, w.clock())
	inc.heardAt = w.now
	if inc.lease.Deadline().After(before) {
		w.note("extended", "%s", w.name)
	}
	w.moveFence(inc, before)
}

// countCall bounds what a worker adds to its publishes while its ledger stalls, or a ledger that fell behind would stay behind.
func (w *worker) countCall(method string) {
	const seconds = 10
	if !w.OnlyLedgerDisksStall || method != nodev1.Ledger_Extend_FullMethodName && method != nodev1.Ledger_Clock_FullMethodName &&
		(method != nodev1.Ledger_Publish_FullMethodName || w.current == nil || !w.current.lease.InDanger(w.clock())) {
		return
	}
	w.leaseCalls = append(w.leaseCalls, w.now)
	for w.now-w.leaseCalls[0] > seconds*time.Second {
		w.leaseCalls = w.leaseCalls[1:]
	}
	most := 2 * seconds * (1 + len(w.ledger.Addresses()))
	w.require(len(w.leaseCalls) <= most, "P8", "%s made %d calls for its lease in %d s", w.name, len(w.leaseCalls), seconds)
}

func (w *worker) drained(inc *incarnation) bool {
	return w.desk.Used().Slots == 0 && inc.lease.AllTaken() && w.spool.Bytes() == 0 && !w.keeper.Needed()
}

func (w *worker) leave(inc *incarnation) {
	w.note("left", "%s", w.name)
	req := w.nextPublish(inc, inc.lease.Next)
	req.Leaving = true
	ctx, cancel := w.env.WithTimeout(forever, time.Second)
	defer cancel()
	_, _ = ledgerclient.Call(ctx, w.ledger, nodev1.LedgerClient.Publish, req) // or else it is declared lost
	w.machine.process = nil
	w.schedule(w.upTo(time.Minute), w.start)
}

func (w *worker) conditions() admission.Conditions {
	c := admission.Conditions{Now: w.clock(), Draining: w.draining}
	if inc := w.current; inc != nil {
		c.Lease, c.Incarnation = inc.lease, inc.number
	}
	return c
}

func (w *worker) place(home uint32, req *nodev1.PlaceRequest, age time.Duration) *nodev1.PlaceResponse {
	w.claimant.Learn(req.Panel)
	conditions := w.conditions()
	conditions.OfferAge = age
	tickets, resp := w.desk.Admit(conditions, req, w.claimant.Stuck(home))
	undecided := 0
	for i, ticket := range tickets {
		if ticket != nil {
			undecided++
			b := w.minted(ticket.ID, req.Specs[i], w.current)
			w.Go(func() {
				resp.Placements[i] = w.claim(b, ticket)
				undecided--
			})
		}
	}
	w.await(createTimeout, func() bool { return undecided == 0 })
	w.desk.Reply(w.conditions(), resp)
	return resp.CloneVT()
}

// resolve returns the winner of a claim's key, or nil if ctx ends first.
func (w *world) resolve(ctx context.Context, claimant *claim.Claimant, b *nodev1.Binding) (winner *nodev1.Binding) {
	home := w.cells[claimant.Home(sandbox.KeyFrom(b.Key), nil)]
	resolve := claimant.Resolve
	if w.Direct && b.Id.GetSeq()%2 == 1 {
		resolve = claimant.ResolveDirectly
	}
	_ = resolve(ctx, home.number, []*nodev1.Binding{b}, func(_ int, found *nodev1.Binding) {
		winner = found
		w.note(home.pathOf(b.Key), "%s finds %s", sandbox.IDOf(b.Id), sandbox.IDOf(winner.Id))
	})
	return winner
}

// claim starts a candidate if it wins its key.
func (w *worker) claim(b *box, ticket *admission.Ticket) *nodev1.Placement {
	began := w.clock()
	ctx, cancel := w.env.WithTimeout(b.inc.ctx, timing.DecideWithin)
	defer cancel()
	if w.Plant == EndlessClaim {
		ctx = b.inc.ctx
	}
	claim := &nodev1.Binding{Key: b.key[:], Id: b.id.Proto(), Run: b.run, Worker: w.name}
	winner := w.resolve(ctx, w.claimant, claim.Sealed([]byte(w.name)))
	conditions := w.conditions()
	if w.Plant == EndlessClaim && b.inc.enclosed() {
		conditions.Now = began
	}
	placed := w.desk.Decide(conditions, ticket, winner)
	if !placed.Fresh {
		w.desk.Release(ticket)
		if placed.Winner != nil && !placed.Winner.Expired && !placed.Winner.Doubtful {
			w.voided(b)
		} else {
			w.abandoned(b)
		}
		w.tell()
		return placed
	}
	w.require(b.inc.enclosed(), "P8", "%s was started after its fence", b.id)
	w.desk.Started(w.clock(), ticket, true)
	w.started(b)
	b.inc.lease.Note(b.change(apiv1.State_running))
	w.tell()
	w.Go(func() {
		w.awaitExit(b)
		w.desk.Release(ticket)
	})
	return placed
}

func (w *worker) awaitExit(b *box) {
	w.await(w.upTo(maxLifetime), func() bool { return b.killed })
	if b.inc.enclosed() {
		b.exitedAt = w.now
		exit := b.change(apiv1.State_exited)
		w.record(b, exit)
		b.recordedAt = w.now
		b.inc.lease.Note(exit)
		w.tell()
	}
}

// record returns once the result is durable.
func (w *worker) record(b *box, exit *nodev1.Change) {
	result, err := (&apiv1.Result{Id: b.id.String(), Run: b.run, ExitCode: exit.ExitCode}).MarshalVT()
	must(err)
	recorded := false
	w.spool.Record(&nodev1.Shipment{Incarnation: b.id.Incarnation, Exit: exit, Result: result}, func() { recorded = true })
	w.Await(func() bool { return recorded })
}

func (b *box) change(state apiv1.State) *nodev1.Change {
	c := &nodev1.Change{Seq: b.id.Seq, Key: b.key[:], Run: b.run, State: state}
	if state == apiv1.State_exited {
		c.ExitCode = b.exitCode
	}
	return c
}
