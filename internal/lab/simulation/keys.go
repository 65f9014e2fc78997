package simulation

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/claim"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file stands in for claim.Claimant and claim.Keeper. Its waits are random, since no answer
// may depend on them.

const (
	roundTimeout = time.Second
	auditEvery   = 2 * time.Second
	retryAfter   = 250 * time.Millisecond
)

type claimant struct {
	*process
	panels []*nodev1.Panel
}

func newClaimant(p *process) *claimant {
	return &claimant{process: p, panels: make([]*nodev1.Panel, len(p.cells))}
}

func (c *claimant) learn(panel *nodev1.Panel) {
	if panel != nil && claim.Later(panel, c.panels[panel.Cell]) {
		c.panels[panel.Cell] = panel
	}
}

// resolve returns the winner of a claim's key, or nil once that is no longer wanted.
func (c *claimant) resolve(b *nodev1.Binding, wanted func() bool) *nodev1.Binding {
	home := sandbox.KeyFrom(b.Key).Home(len(c.cells))
	for backoff := 5 * time.Millisecond; wanted(); backoff = min(2*backoff, 2*time.Second) {
		if panel := c.panels[home]; panel == nil {
			c.askLedger(home, &nodev1.DecideRequest{})
		} else if winner := c.round(panel, b); winner != nil {
			return winner
		}
		c.sleep(backoff)
	}
	return nil
}

func (c *claimant) round(panel *nodev1.Panel, b *nodev1.Binding) *nodev1.Binding {
	if c.Plant == Majority && len(panel.Seats) == 3 {
		panel = panel.CloneVT()
		i := c.random.IntN(3)
		panel.Seats = slices.Delete(panel.Seats, i, i+1)
	}
	ballot, silent := claim.NewBallot(panel, []*nodev1.Binding{b}), len(panel.Seats)
	for _, seat := range panel.Seats {
		req := ballot.Request(seat)
		ask(c.process, seat.Address, func(w *worker) *nodev1.ClaimResponse { return w.keeper.vote(req) }, func(resp *nodev1.ClaimResponse) {
			silent--
			c.learn(resp.GetPanel())
			ballot.Count(resp)
		})
	}
	over := func() bool { return silent == 0 || ballot.Winner(0) != nil }
	c.await(roundTimeout, func() bool { return over() || ballot.CanPropose() })
	c.await(c.between(0, 50*time.Millisecond), over)

	if ballot.Winner(0) == nil {
		req := &nodev1.DecideRequest{Epoch: panel.Epoch, Fast: panel.Fast}
		if ballot.CanPropose() {
			req.Candidates = append(req.Candidates, ballot.Proposal(0))
		}
		if winners := c.askLedger(panel.Cell, req).GetWinners(); len(winners) == 1 {
			c.note("slow path", "%s finds %s in epoch %d", sandbox.IDOf(b.Id), sandbox.IDOf(winners[0].Id), panel.Epoch)
			return winners[0]
		}
	}
	if winner := ballot.Winner(0); winner != nil {
		c.note("fast path", "%s finds %s in epoch %d", sandbox.IDOf(b.Id), sandbox.IDOf(winner.Id), panel.Epoch)
	}
	return ballot.Winner(0)
}

func (c *claimant) askLedger(home uint32, req *nodev1.DecideRequest) *nodev1.DecideResponse {
	resp := callLedger(c.process, home, roundTimeout, func(r *replica) *nodev1.DecideResponse {
		if c.Plant == NoEpochCheck {
			req = &nodev1.DecideRequest{Epoch: r.state.Panel().Epoch, Fast: r.state.Panel().Fast, Candidates: req.Candidates}
		}
		var commands []*ledgerv1.Command
		if slices.ContainsFunc(req.Candidates, func(b *nodev1.Binding) bool { return b.Id != nil }) {
			commands = append(commands, &ledgerv1.Command{Decide: req})
		}
		if !r.write(commands...) {
			return nil
		}
		return r.state.Decided(req)
	})
	c.learn(resp.GetPanel())
	return resp
}

type keeper struct {
	*worker
	witness             *claim.Witness
	writing             mutex // the log's own lock would block the whole simulation
	panel               *nodev1.Panel
	settled, handedOver uint32
	duty                *task
}

func (k *keeper) vote(req *nodev1.ClaimRequest) *nodev1.ClaimResponse {
	resp := k.witness.Claim(req, k.clock())
	if claim.Later(k.panel, &nodev1.Panel{Epoch: req.Epoch, Fast: req.Base == req.Epoch}) {
		resp.Panel = k.panel
	}
	if resp.Standing == nodev1.ClaimResponse_VOTES && k.Plant != NoVoteSync && k.holding(&k.writing, k.witness.Sync) != nil {
		return nil
	}
	return resp
}

func (k *keeper) hear(panel *nodev1.Panel) {
	if !claim.Later(k.panel, panel) {
		k.witness.Hear(panel, k.clock())
		k.panel = panel
		k.claimant.learn(panel)
		k.duty.wake(0)
	}
}

func (k *keeper) report(req *nodev1.PublishRequest) {
	req.SettledEpoch, req.HandedOverEpoch, req.WantsEpoch = k.settled, k.handedOver, k.witness.WantsEpoch(k.clock())
}

func (k *keeper) seated() bool {
	return slices.ContainsFunc(k.panel.GetSeats(), func(seat *nodev1.Seat) bool { return seat.Boot == k.info.Boot })
}

func (k *keeper) needed() bool { return k.panel == nil || k.seated() || k.witness.Needed(k.panel) }

func (k *keeper) run() {
	for k.duty = k.running; ; {
		panel, pause := k.panel, retryAfter
		switch {
		case panel == nil:
		case !k.seated():
			if k.holding(&k.writing, func() error { return k.witness.Retire(panel) }) == nil {
				pause = auditEvery
			}
		case k.settled != panel.Epoch:
			k.settle(panel)
		case panel.Closing && k.handedOver != panel.Epoch:
			k.handOver(panel)
		default:
			k.audit()
			pause = auditEvery
		}
		k.await(pause, func() bool { return claim.Later(k.panel, panel) })
	}
}

func (k *keeper) settle(panel *nodev1.Panel) {
	if !k.witness.Has(panel) {
		merge := k.findBase(panel)
		if merge == nil {
			return
		}
		k.witness.Install(merge)
	}
	logged := query(k.process, panel.Cell, func(r *replica) *nodev1.CopyChunk {
		if k.Plant == NoOverlay {
			return &nodev1.CopyChunk{}
		}
		return &nodev1.CopyChunk{Bindings: sorted(r.state.Logged())}
	})
	if logged != nil && k.holding(&k.writing, func() error { return k.witness.Settle(panel.Epoch, logged.Bindings) }) == nil {
		k.note("settled", "%s in epoch %d", k.name, panel.Epoch)
		k.settled = panel.Epoch
		k.tell()
	}
}

func (k *keeper) findBase(panel *nodev1.Panel) *claim.Merge {
	if panel.Rebuild {
		return k.readPublished(panel)
	}
	if merge := k.copySources(panel); merge.Complete() {
		return merge
	}
	if published := k.readPublished(panel); published != nil {
		k.note("answers from published", "%s in epoch %d", k.name, panel.Epoch)
		k.witness.AnswerFrom(published)
	}
	k.await(k.upTo(10*time.Second), func() bool { return claim.Later(k.panel, panel) })
	return nil
}

func (k *keeper) copySources(panel *nodev1.Panel) *claim.Merge {
	merge := claim.NewMerge(panel)
	req := merge.Request()
	if k.Plant == NoSeal {
		req.Epoch = 0
	}
	silent, reading := len(merge.Sources()), !merge.Complete()
	for _, source := range merge.Sources() {
		ask(k.process, source.Address, func(w *worker) *[]*nodev1.CopyChunk { return new(slices.Collect(w.keeper.witness.Copy(req))) },
			func(chunks *[]*nodev1.CopyChunk) {
				if silent--; reading && chunks != nil && len(*chunks) > 0 && merge.Useful((*chunks)[0]) {
					k.take(merge, *chunks)
					reading = !merge.Complete()
				}
			})
	}
	k.await(2*time.Second, func() bool { return !reading || silent == 0 })
	reading = false
	return merge
}

func (k *keeper) take(merge *claim.Merge, chunks []*nodev1.CopyChunk) {
	header := chunks[0]
	for _, chunk := range chunks {
		merge.Add(chunk.Bindings)
	}
	if header.Live {
		k.note("copied a live map", "%s from %s, stamped %d", k.name, header.Name, header.Stamp)
	} else {
		k.note("copied a disk", "%s from %s, stamped %d", k.name, header.Name, header.Stamp)
	}
	header.Live = header.Live || k.Plant == OneDisk
	merge.Finish(header)
}

func (k *keeper) readPublished(panel *nodev1.Panel) *claim.Merge {
	merge := claim.NewMerge(panel)
	for _, c := range k.cells {
		published := query(k.process, c.number, func(r *replica) *nodev1.CopyChunk {
			chunk := &nodev1.CopyChunk{}
			for _, number := range r.state.Incarnations() {
				chunk.Bindings = append(chunk.Bindings, r.state.PublishedBindings(number, panel.Cell)...)
			}
			return chunk
		})
		if published == nil {
			return nil
		}
		merge.Add(published.Bindings)
	}
	return merge
}

func (k *keeper) handOver(panel *nodev1.Panel) {
	for _, chunk := range slices.Collect(k.witness.Copy(&nodev1.CopyRequest{CellUid: panel.CellUid})) {
		req := &nodev1.DecideRequest{Epoch: panel.Epoch, Candidates: chunk.Bindings}
		if k.Plant != NoHandOver && k.claimant.askLedger(panel.Cell, req).GetPanel().GetEpoch() != panel.Epoch {
			return
		}
	}
	k.note("handed over", "%s in epoch %d", k.name, panel.Epoch)
	k.handedOver = panel.Epoch
	k.tell()
}

func (k *keeper) audit() {
	next := k.witness.Due(k.clock())
	for audit := next(); audit != nil; audit = next() {
		fates := k.fates(audit.Bindings)
		deadline := k.now + ledgerTimeout
		for i, b := range audit.Bindings {
			if fates[i] == nodev1.AuditResponse_KEPT && k.Plant == EarlyExpiry {
				fates[i] = nodev1.AuditResponse_EXPIRED
			}
			if fates[i] != nodev1.AuditResponse_ORPHANED {
				continue
			}
			switch winner := k.claimant.resolve(&nodev1.Binding{Key: b.Key}, func() bool { return k.now < deadline }); {
			case sandbox.IDOf(winner.GetId()) == sandbox.IDOf(b.Id):
				k.adopt([]*nodev1.Binding{b})
			case winner.GetId() != nil:
				fates[i] = nodev1.AuditResponse_EXPIRED
			}
		}
		k.witness.Audited(audit, fates, k.retention, k.clock())
	}
}
