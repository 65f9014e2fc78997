package claim

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/async/serial"
	"github.com/swarmbox/swarmbox/internal/claim/round"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A Claimant runs a round.Claimant on the real network and clock. It is safe for concurrent use.
type Claimant struct {
	ledgers *ledgerclient.Directory
	peers   *rpc.Peers
	env     env.Env
	keeper  *Keeper // this process's own, if it is a worker

	serial  serial.Executor
	machine *round.Claimant
}

// NewClaimant returns a claimant that knows no panels yet.
func NewClaimant(ledgers *ledgerclient.Directory, peers *rpc.Peers) *Claimant {
	c := &Claimant{ledgers: ledgers, peers: peers, env: peers.Network().Env()}
	c.serial.Env = c.env
	c.machine = round.NewClaimant(world{c}, ledgers.FirstCells())
	c.machine.Map = ledgers.Map
	return c
}

// Learn takes a panel from any node.
func (c *Claimant) Learn(panel *nodev1.Panel) { c.serial.Do(func() { c.machine.Learn(panel) }) }

// LearnFromLedger takes a panel from its own cell's ledger.
func (c *Claimant) LearnFromLedger(panel *nodev1.Panel) {
	c.serial.Do(func() { c.machine.LearnFromLedger(panel) })
}

// Panel returns the latest panel of a cell that the claimant has heard of, or nil.
func (c *Claimant) Panel(cell uint32) (panel *nodev1.Panel) {
	c.serial.Do(func() { panel = c.machine.Panel(cell) })
	return panel
}

// Home returns where to begin a claim, given the panel that a scheduler sent with it, if any. Either's map may be the older.
func (c *Claimant) Home(key sandbox.Key, offered *nodev1.Panel) uint32 {
	if offered != nil && int(offered.Cell) < len(c.ledgers.Cells()) {
		return offered.Cell
	}
	return key.Home(c.ledgers.Homes())
}

// Stuck reports whether claims are waiting on a cell none of whose witnesses will vote.
func (c *Claimant) Stuck(cell uint32) (stuck bool) {
	c.serial.Do(func() { stuck = c.machine.Stuck(cell) })
	return stuck
}

// Queued is how long the latest claim in a cell waited for a CPU.
func (c *Claimant) Queued(cell uint32) (queued time.Duration) {
	c.serial.Do(func() { queued = c.machine.Queued(cell) })
	return queued
}

// Resolve finds the winner of each claim's key, and calls decided with it, once and as soon as it
// can. It fails only when ctx ends, and then the fate of the undecided claims is unknown.
func (c *Claimant) Resolve(ctx context.Context, home uint32, claims []*nodev1.Binding, decided func(i int, winner *nodev1.Binding)) error {
	return c.resolve(ctx, c.machine.Resolve, home, claims, decided)
}

// ResolveDirectly is Resolve, but its first round needs no relay.
func (c *Claimant) ResolveDirectly(ctx context.Context, home uint32, claims []*nodev1.Binding, decided func(i int, winner *nodev1.Binding)) error {
	return c.resolve(ctx, c.machine.ResolveDirectly, home, claims, decided)
}

type decidedFunc = func(i int, winner *nodev1.Binding)

func (c *Claimant) resolve(ctx context.Context, begin func(uint32, []*nodev1.Binding, decidedFunc) func(), home uint32, claims []*nodev1.Binding, decided decidedFunc) error {
	type outcome struct {
		index  int
		winner *nodev1.Binding
	}
	outcomes := make(chan outcome, len(claims))
	var giveUp func()
	c.serial.Do(func() {
		giveUp = begin(home, claims, func(i int, winner *nodev1.Binding) { outcomes <- outcome{i, winner} })
	})
	for range claims {
		o, err := env.Receive(ctx, c.env, outcomes)
		if err != nil {
			c.serial.Do(giveUp)
			return sandbox.Unavailable("the witnesses of cell %d have not decided the key", home)
		}
		decided(o.index, o.winner)
	}
	return nil
}

// world implements round.World.
type world struct{ *Claimant }

func (w world) Now() time.Time { return w.env.Now() }

func (w world) After(d time.Duration, then func()) (stop func()) { return w.serial.After(d, then) }

func (w world) Relay(seat *nodev1.Seat, req *nodev1.RelayRequest, then func(*nodev1.RelayResponse)) {
	began := w.env.Now()
	call(w, then, func(ctx context.Context) (*nodev1.RelayResponse, error) {
		if w.isOwn(seat) {
			return w.keeper.Relay(ctx, req)
		}
		var arrivedAt time.Time
		unsent := w.env.Now().Sub(began)
		resp, err := nodev1.NewWitnessClient(w.peers.Conn(targetOf(req.Panel, seat))).Relay(ctx, req, wire.Dated{}, wire.Arrival{At: &arrivedAt})
		if err == nil && !arrivedAt.IsZero() { // a simulated network has no stamps
			resp.QueuedUs += uint32((unsent + w.env.Now().Sub(arrivedAt)).Microseconds())
		}
		return resp, err
	})
}

func (w world) Vote(seat *nodev1.Seat, req *nodev1.ClaimRequest, then func(*nodev1.ClaimResponse)) {
	call(w, then, func(ctx context.Context) (*nodev1.ClaimResponse, error) {
		if w.isOwn(seat) {
			return w.keeper.Claim(ctx, req)
		}
		target := targetOf(&nodev1.Panel{Cell: req.Cell, Life: req.Life}, seat)
		return nodev1.NewWitnessClient(w.peers.Conn(target)).Claim(ctx, req, wire.Dated{})
	})
}

func (w world) Decide(cell uint32, req *nodev1.DecideRequest, then func(*nodev1.DecideResponse)) {
	call(w, then, func(ctx context.Context) (*nodev1.DecideResponse, error) {
		return ledgerclient.Hedge(ctx, w.ledgers.Cell(cell), retry.MinPatience, nodev1.LedgerClient.Decide, req)
	})
}

func targetOf(panel *nodev1.Panel, seat *nodev1.Seat) rpc.Target {
	return rpc.Target{Address: seat.Address, Cell: panel.Cell, Life: panel.Life, Worker: seat.Name}
}

func (w world) isOwn(seat *nodev1.Seat) bool {
	return w.keeper != nil && w.keeper.witness.Holds(seat)
}

func call[Resp any](w world, then func(*Resp), do func(context.Context) (*Resp, error)) {
	w.env.Go(func() {
		ctx, cancel := w.env.WithTimeout(context.Background(), timing.CreateWithin)
		defer cancel()
		resp, _ := do(ctx) // any error is no answer
		w.serial.Do(func() { then(resp) })
	})
}
