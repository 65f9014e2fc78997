package simulation

import (
	"fmt"
	"time"

	"github.com/swarmbox/swarmbox/internal/claim/witness"
	"github.com/swarmbox/swarmbox/internal/platform/wal"
	"github.com/swarmbox/swarmbox/internal/platform/wal/waltest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	slots       = 12
	maxLifetime = 30 * time.Second
	// publishPace is the least time between publishes.
	publishPace = 200 * time.Millisecond
)

// A host is a worker's machine, with what outlasts its process.
type host struct {
	*machine
	cell         *cell
	disk, backup *waltest.Disk
	slowUntil    time.Duration
	previous     uint32 // the last incarnation, if the disk has it
}

func (w *world) addHost(c *cell) {
	h := &host{cell: c, disk: waltest.NewDisk(w.random.Uint64())}
	h.machine = w.addMachine(fmt.Sprintf("worker-%d-%d", c.number, len(w.hosts)), h.runWorker)
	w.hosts = append(w.hosts, h)
	w.schedule(0, h.backUp)
}

func (h *host) fsyncDelay() {
	if h.now < h.slowUntil {
		h.sleep(h.upTo(4 * time.Second))
	}
	h.sleep(h.between(time.Millisecond, 5*time.Millisecond))
}

// A worker stands in for package worker.
type worker struct {
	*process
	host     *host
	info     *nodev1.WorkerInfo
	claimant *claimant
	keeper   *keeper
	spool    *spool

	current   *incarnation
	used      int64
	draining  bool
	stopping  bool
	news      bool
	publisher *task
}

type incarnation struct {
	worker *worker
	number uint32
	lease  *lease.Lease
	// In true time: when the kernel kills its sandboxes, and when it last heard from its ledger.
	fenceAt, heardAt time.Duration
}

// enclosed reports whether its sandboxes can be alive.
func (inc *incarnation) enclosed() bool { return inc.worker.alive() && inc.worker.now < inc.fenceAt }

func (h *host) runWorker(p *process) {
	w := &worker{process: p, host: h, claimant: newClaimant(p), publisher: p.running}
	w.info = &nodev1.WorkerInfo{Name: h.name, Host: h.name, Address: h.address, Boot: p.random.Uint64()}
	h.disk.Delay = h.fsyncDelay
	keys, err := witness.Open(h.disk, "/witness", h.name, w.info.Boot)
	log, spoolErr := wal.Open(h.disk, "/spool", func([]byte) {})
	if err != nil || spoolErr != nil {
		h.process = nil
		h.schedule(time.Second, h.start)
		return
	}
	w.keeper, w.spool = newKeeper(w, keys), newSpool(w, log)
	p.serves = w
	p.spawn(w.keeper.run)
	p.spawn(w.spool.ship)
	for {
		inc := w.join()
		leaving := w.keepLease(inc)
		w.current, inc.fenceAt = nil, min(inc.fenceAt, w.now)
		if leaving {
			w.leave(inc)
			return
		}
		w.note("fenced", "%s, incarnation %d", w.name, inc.number)
		w.require(w.now < faultsFor+calmAfter, "P8", "%s was fenced with no fault", w.name)
	}
}

func (w *worker) tell() {
	w.news = true
	w.publisher.wake(0)
}

func (w *worker) join() *incarnation {
	req := &nodev1.JoinRequest{Worker: w.info, Nonce: w.random.Uint64(), Previous: w.host.previous}
	for {
		joined := query(w.process, w.host.cell.number, func(r *replica) *nodev1.JoinResponse { return r.state.Joined(req) }, &ledgerv1.Command{Join: req})
		if joined != nil {
			w.host.previous = joined.Incarnation
			return &incarnation{worker: w, number: joined.Incarnation, lease: lease.New(w.name, joined), heardAt: w.now}
		}
	}
}

// keepLease publishes until the incarnation is over, and reports whether the worker is to leave.
func (w *worker) keepLease(inc *incarnation) (leaving bool) {
	for !w.stopping {
		req := w.nextPublish(inc)
		resp := w.publish(inc, req)
		if resp == nil || !inc.lease.Acknowledged(resp, w.clock()) {
			return false
		}
		inc.heardAt = w.now
		w.keeper.hear(resp.Panel)
		if !resp.Renewed {
			continue
		}
		if w.current == inc && !inc.enclosed() {
			return false
		}
		if req.Draining && w.drained(inc) {
			return true
		}
		if w.current, inc.fenceAt = inc, w.trueTime(inc.lease.Deadline()); w.Plant == LateFence {
			inc.fenceAt += 4 * time.Second
		}
		w.sleep(w.between(0, publishPace))
		w.await(timing.PublishEvery-publishPace, func() bool { return w.news })
	}
	return true
}

func (w *worker) nextPublish(inc *incarnation) *nodev1.PublishRequest {
	req := inc.lease.Next(w.clock())
	req.Free, req.Draining, req.Stalled = &apiv1.Resources{Slots: slots - w.used}, w.draining, w.spool.stalled()
	w.keeper.report(req)
	w.news = false
	return req
}

func (w *worker) publish(inc *incarnation, req *nodev1.PublishRequest) *nodev1.PublishResponse {
	timeout := timing.Lease
	if w.current == inc {
		timeout = inc.fenceAt - w.now
	}
	return callLedger(w.process, w.host.cell.number, timeout, func(r *replica) *nodev1.PublishResponse {
		if !r.write(r.state.Publish(req, r.clock())) {
			return nil
		}
		return r.state.Published(req)
	})
}

func (w *worker) drained(inc *incarnation) bool {
	return w.used == 0 && !inc.lease.Waiting() && w.spool.empty() && !w.keeper.needed()
}

func (w *worker) leave(inc *incarnation) {
	w.note("left", "%s", w.name)
	w.machine.process = nil
	w.schedule(w.upTo(time.Minute), w.start)
	req := w.nextPublish(inc)
	req.Leaving = true
	ask(w.process, pick(w.world, w.host.cell.machines).address, func(r *replica) *bool {
		return new(r.write(r.state.Publish(req, r.clock())))
	}, func(*bool) {})
}

// place returns the key's sandbox, or nil for a refusal or an unknown outcome.
func (w *worker) place(key sandbox.Key, run string, panel *nodev1.Panel) *nodev1.Binding {
	w.claimant.rounds.Learn(panel)
	inc := w.current
	if inc == nil || !inc.lease.Accepting(w.clock()) || w.draining || w.used == slots {
		return nil
	}
	w.used++
	id := sandbox.ID{Cell: w.host.cell.number, Incarnation: inc.number, Seq: inc.lease.Mint()}
	b := w.minted(id, key, run, inc)
	candidate := &nodev1.Binding{Key: key[:], Id: id.Proto(), Run: run, Worker: w.name}
	winner := w.claimant.resolve(candidate, func() bool { return w.current == inc })
	switch {
	case winner != nil && sandbox.IDOf(winner.Id) != id:
		inc.lease.Void(id.Seq)
		w.voided(b)
	case winner != nil && inc.enclosed():
		w.started(b)
		inc.lease.Note(b.change(apiv1.State_running))
		w.tell()
		w.spawn(func() { w.awaitExit(b) })
		return winner
	default:
		winner = nil
	}
	w.used--
	return winner
}

func (w *worker) awaitExit(b *box) {
	if w.sleep(w.upTo(maxLifetime)); b.inc.enclosed() {
		b.exitedAt = w.now
		exit := b.change(apiv1.State_exited)
		w.spool.record(b, exit)
		b.recordedAt = w.now
		b.inc.lease.Note(exit)
		w.tell()
	}
	w.used--
}

func (b *box) change(state apiv1.State) *nodev1.Change {
	c := &nodev1.Change{Seq: b.id.Seq, Key: b.key[:], Run: b.run, State: state}
	if state == apiv1.State_exited {
		c.ExitCode = b.exitCode
	}
	return c
}
