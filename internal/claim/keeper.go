package claim

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/claim/round"
	"github.com/swarmbox/swarmbox/internal/claim/witness"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/process/autogroup"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	auditEvery       = 2 * time.Second
	auditTimeout     = 3 * time.Second
	followLivesEvery = 10 * time.Second
	retryAfter       = 200 * time.Millisecond
)

// A Keeper serves a worker's Witness, and does the chores that come with a seat.
type Keeper struct {
	nodev1.UnimplementedWitnessServer
	// BeforeRelay may be set, before the keeper is used, to hold up each call to Relay.
	BeforeRelay func(context.Context)

	witness  *witness.Witness
	relay    *round.Relay // guarded by the claimant
	claimant *Claimant
	ledgers  *ledgerclient.Directory
	env      env.Env
	cell     uint32
	logger   *slog.Logger
	news     func() // asks for a publish

	panel      atomic.Pointer[nodev1.Panel] // as the ledger last gave it
	changed    chan struct{}
	lastSeated atomic.Pointer[nodev1.Panel] // the last that had any seats
	// lives has each cell's life, as of livesAt. Only the audits use them.
	lives   []uint64
	livesAt time.Time
	health  health
	// The last panels in which it has done these.
	settled, handedOver atomic.Pointer[nodev1.Panel]
}

// NewKeeper returns a keeper that calls news when it has something to publish. Its audits and catch-ups are large, so
// ledgers should not be the clients that renew the lease.
func NewKeeper(w *witness.Witness, claimant *Claimant, ledgers *ledgerclient.Directory, cell uint32, logger *slog.Logger, news func()) *Keeper {
	k := &Keeper{witness: w, claimant: claimant, ledgers: ledgers, env: claimant.env, cell: cell, logger: logger, news: news, changed: make(chan struct{}, 1)}
	k.relay = round.NewRelay(claimant.machine, w.Boot(), func(req *nodev1.ClaimRequest) *nodev1.ClaimResponse { return w.Claim(req, k.env.Now()) })
	claimant.keeper = k
	return k
}

// Relay implements nodev1.WitnessServer.
func (k *Keeper) Relay(ctx context.Context, req *nodev1.RelayRequest) (*nodev1.RelayResponse, error) {
	if k.BeforeRelay != nil {
		k.BeforeRelay(ctx)
	}
	if err := ctx.Err(); err != nil {
		return nil, err // it waited too long, perhaps while this process was paused
	}
	// A panel would spread from here to every claimant, so a relay takes none from its callers.
	own := k.panel.Load()
	if own == nil || req.Panel.GetCell() != own.Cell || req.Panel.GetLife() != own.Life {
		return &nodev1.RelayResponse{}, nil
	}
	if round.Later(req.Panel, own) {
		k.news()
		req = &nodev1.RelayRequest{Panel: own, Boot: req.Boot, Claims: req.Claims}
	}
	reply := make(chan *nodev1.RelayResponse, 1)
	k.claimant.serial.Do(func() {
		queued := wire.Queued(ctx)
		k.relay.Take(req, func(resp *nodev1.RelayResponse) {
			resp.QueuedUs = uint32(queued.Microseconds())
			reply <- resp
		})
	})
	return env.Receive(ctx, k.env, reply)
}

// Claim implements nodev1.WitnessServer.
func (k *Keeper) Claim(_ context.Context, req *nodev1.ClaimRequest) (*nodev1.ClaimResponse, error) {
	resp := k.witness.Claim(req, k.env.Now())
	panel := k.panel.Load()
	if round.Later(panel, &nodev1.Panel{Epoch: req.Epoch, Fast: req.Base == req.Epoch, Term: req.Term}) {
		resp.Panel = panel
	} else if req.Epoch > panel.GetEpoch() {
		k.news() // the acknowledgement will bring the new panel
	}
	if resp.Standing == nodev1.ClaimResponse_VOTES {
		if err := k.witness.Sync(); err != nil {
			return nil, sandbox.Unavailable("the witness cannot write: %v", err)
		}
	}
	return resp, nil
}

// Copy implements nodev1.WitnessServer.
func (k *Keeper) Copy(req *nodev1.CopyRequest, stream grpc.ServerStreamingServer[nodev1.CopyChunk]) error {
	if req.Epoch > k.panel.Load().GetEpoch() {
		k.news() // it yields nothing until the acknowledgement has brought the new panel
	}
	for chunk := range k.witness.Copy(req) {
		if err := stream.Send(chunk); err != nil {
			return err
		}
	}
	return nil
}

// Hear takes the panel from a ledger's acknowledgement.
func (k *Keeper) Hear(panel *nodev1.Panel) {
	old := k.panel.Load()
	if panel == nil || panel.Life == old.GetLife() && round.Later(old, panel) {
		return
	}
	k.witness.Hear(panel, k.env.Now())
	k.panel.Store(panel)
	if len(panel.Seats) > 0 {
		k.lastSeated.Store(panel)
	}
	k.claimant.LearnFromLedger(panel)
	if round.Replaces(panel, old) {
		k.connect(panel)
		env.Wake(k.changed)
	}
}

// connect dials every seat ahead of the first claim, so that a stall of the relay sets off no dials.
func (k *Keeper) connect(panel *nodev1.Panel) {
	for _, seat := range panel.Seats {
		if !k.witness.Holds(seat) {
			k.claimant.peers.Conn(targetOf(panel, seat)).Connect()
		}
	}
}

// Introduce fills in the witness's part of a join: what a new life needs to know of the last one.
func (k *Keeper) Introduce(req *nodev1.JoinRequest) {
	req.HasMap = k.witness.HasMap()
	if p := k.lastSeated.Load(); p != nil {
		req.LastPanel = &nodev1.Panel{Life: p.Life, Epoch: p.Epoch, Base: p.Base, Seats: p.Seats, Sources: p.Sources}
	}
}

// Report fills in the witness's part of a publish.
func (k *Keeper) Report(req *nodev1.PublishRequest) {
	life := k.panel.Load().GetLife()
	req.SettledEpoch, req.HandedOverEpoch = k.settled.Load().EpochIn(life), k.handedOver.Load().EpochIn(life)
	durable, end := k.witness.Written()
	req.WitnessWritten = int64(durable)
	req.DiskFailing, req.CatchingUp = k.health.diskStuck(durable, end, k.env.Now()), k.health.catchingUp(k.env.Now())
}

// Needed reports whether the worker must stay, for its seat or for its map.
func (k *Keeper) Needed() bool {
	panel := k.panel.Load()
	return panel == nil || k.seated(panel) || k.witness.Needed(panel)
}

func (k *Keeper) seated(panel *nodev1.Panel) bool {
	return slices.ContainsFunc(panel.GetSeats(), k.witness.Holds)
}

// Run follows the panel until ctx ends. A worker with no seat does nothing here.
func (k *Keeper) Run(ctx context.Context) {
	var served *nodev1.Panel
	stop, wait := func() {}, func() {}
	for {
		if _, err := env.Receive(ctx, k.env, k.changed); err != nil {
			stop()
			wait()
			return
		}
		panel := k.panel.Load()
		if panel.Epoch == served.EpochIn(panel.Life) && (panel.Base == served.Base || k.seated(panel)) {
			continue
		}
		served = panel
		stop()
		wait()
		epochCtx, cancel := context.WithCancel(ctx)
		stop, wait = cancel, k.env.Start(func() { k.serve(epochCtx, panel) })
	}
}

// serve does one epoch's duties, until ctx ends.
func (k *Keeper) serve(ctx context.Context, panel *nodev1.Panel) {
	if !k.seated(panel) {
		k.persist(ctx, "freeing its map", func() error { return k.witness.Retire(panel) })
		k.persist(ctx, "writing its log", k.witness.Sync) // until it has, it says that its disk is failing
		return
	}
	defer autogroup.BoostSelf()() // every create of the cell waits for it
	catchUp := catchUp{keeper: k, began: k.env.Now()}
	settled := k.persist(ctx, "catching up", func() error { return catchUp.try(ctx, panel) })
	catchUp.close()
	if !settled {
		return
	}
	k.logger.Info("witness settled", "epoch", panel.Epoch, "took", k.env.Since(catchUp.began))
	k.settled.Store(panel)
	k.news()

	if panel.Closing && k.persist(ctx, "handing over", func() error { return k.handOver(ctx, panel) }) {
		k.handedOver.Store(panel)
		k.news()
	}
	for ctx.Err() == nil { // at once, since epochs can be shorter than auditEvery
		k.audit(ctx)
		k.sweep(ctx, panel)
		k.env.Sleep(ctx, auditEvery)
	}
}

// persist repeats a chore until it works, and reports false if ctx ended first.
func (k *Keeper) persist(ctx context.Context, what string, chore func() error) bool {
	var warnedAt time.Time
	for {
		err := chore()
		if err == nil {
			return true
		}
		if !k.env.Sleep(ctx, retryAfter) {
			return false
		}
		if k.env.Since(warnedAt) > 10*time.Second {
			warnedAt = k.env.Now()
			k.logger.Warn("witness is still "+what, "error", err)
		}
	}
}

// handOver logs the whole map with the ledger, so that the cell's last worker can leave.
func (k *Keeper) handOver(ctx context.Context, panel *nodev1.Panel) error {
	for chunk := range k.witness.Copy(&nodev1.CopyRequest{Life: panel.Life}) {
		// A closing epoch has no fast path for a late request to contradict, so any term will do.
		req := &nodev1.DecideRequest{Life: panel.Life, Epoch: panel.Epoch, Term: math.MaxInt32, Candidates: chunk.Bindings}
		resp, err := ledgerclient.Call(ctx, k.ledgers.Cell(k.cell), nodev1.LedgerClient.Decide, req)
		if err != nil {
			return err
		}
		if resp.Panel.EpochIn(panel.Life) != panel.Epoch {
			return witness.ErrOvertaken
		}
	}
	return nil
}

func (k *Keeper) audit(ctx context.Context) {
	auditor := k.ledgers.Cells().Auditor(auditTimeout)
	k.followLives(ctx, auditor)
	next := k.witness.Due(k.env.Now())
	for audit := next(); audit != nil; audit = next() {
		fates, keptFor, retention := auditor.Fates(ctx, audit.Bindings)
		audit.KeptFor = keptFor
		k.adopt(ctx, auditor, audit, fates)
		k.witness.Audited(audit, fates, retention, k.env.Now())
	}
}

// followLives has a cell's sandboxes audited again when it begins a new life, which may not know those that the last one did.
func (k *Keeper) followLives(ctx context.Context, auditor *ledgerclient.Auditor) {
	k.lives = append(k.lives, make([]uint64, len(k.ledgers.Cells())-len(k.lives))...)
	if k.env.Since(k.livesAt) < followLivesEvery && !slices.Contains(k.lives, 0) {
		return
	}
	k.livesAt = k.env.Now()
	for cell, life := range auditor.Lives(ctx) {
		if life == 0 {
			continue
		}
		if k.lives[cell] != 0 && k.lives[cell] != life {
			k.witness.AuditAgain(uint32(cell))
		}
		k.lives[cell] = life
	}
}

// sweep frees the keys that audits have found expired. Whatever fails is left to the next.
func (k *Keeper) sweep(ctx context.Context, settledIn *nodev1.Panel) {
	if panel := k.panel.Load(); panel.EpochIn(settledIn.Life) == settledIn.Epoch {
		k.witness.Sweep(panel, func(req *nodev1.DecideRequest) *nodev1.DecideResponse {
			ctx, cancel := k.env.WithTimeout(ctx, auditTimeout)
			defer cancel()
			resp, _ := ledgerclient.Call(ctx, k.ledgers.Cell(k.cell), nodev1.LedgerClient.Decide, req)
			return resp
		})
	}
	if err := k.witness.Compact(settledIn.Epoch); err != nil {
		k.logger.Warn("witness cannot compact its log", "error", err)
	}
}

// adopt gets the orphans that won their keys into their runs' feeds. A client may have been told of
// them, and nobody else knows that they exist.
func (k *Keeper) adopt(ctx context.Context, auditor *ledgerclient.Auditor, audit *witness.Audit, fates []nodev1.AuditResponse_Fate) {
	bindings := audit.Bindings
	var orphans []int
	var lookups, winners []*nodev1.Binding
	for i, b := range bindings {
		if fates[i] == nodev1.AuditResponse_ORPHANED {
			orphans, lookups = append(orphans, i), append(lookups, &nodev1.Binding{Key: b.Key})
		}
	}
	if len(orphans) == 0 {
		return
	}
	resolveCtx, cancel := k.env.WithTimeout(ctx, auditTimeout)
	defer cancel()
	_ = k.claimant.Resolve(resolveCtx, k.cell, lookups, func(j int, winner *nodev1.Binding) { // the rest are audited again
		switch i := orphans[j]; {
		case round.Same(winner, bindings[i]):
			winners = append(winners, bindings[i])
		case winner.Id != nil:
			fates[i] = nodev1.AuditResponse_EXPIRED // it lost, so nobody was told of it
			if !winner.Expired {
				audit.KeptFor[i] = -1 // it must be gone before the winner is, or it would win after all
			}
		case sandbox.KeyFrom(bindings[i].Key).Home(k.ledgers.Homes()) != k.cell:
			fates[i] = nodev1.AuditResponse_EXPIRED // its key has moved without it
		}
	})
	auditor.Adopt(ctx, winners)
}
