package ledger

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file, reads.go, cancel.go, absent.go, clustermap.go, extend.go and feed.go implement nodev1.LedgerServer. proto/node/v1/ledger.proto says what each call is for.

const bindingsPerChunk = 4096

var errStarting = sandbox.Unavailable("this ledger replica is still starting")

func (l *ledger) Join(ctx context.Context, req *nodev1.JoinRequest) (*nodev1.JoinResponse, error) {
	if req.Worker.GetName() == "" || req.Worker.Address == "" {
		return nil, sandbox.BadRequest("a worker needs a name and an address")
	}
	if err := topology.CheckZone(req.Worker.Zone); err != nil {
		return nil, sandbox.BadRequest("%v", err)
	}
	if err := l.refuseStranger(req); err != nil {
		return nil, err
	}
	if !l.shares.take(wire.PeerOf(ctx), joinCost) {
		return nil, errOverShare
	}
	vouches, err := l.admitJoin(req)
	if err != nil {
		return nil, err
	}
	req.Receipt = l.receiptToLog(req.Receipt)
	if !peek(l, (*state.State).FollowsALoss) {
		req.PreviousExits = nil
	}
	if err := l.leases.Do(ctx, &ledgerv1.Command{Join: req, Retires: true, Vouches: vouches, Certificate: wire.PeerOf(ctx)}); err != nil {
		return nil, err
	}
	receipt, err := l.nextReceipt()
	if err != nil {
		return nil, err
	}
	resp := peek(l, func(s *state.State) *nodev1.JoinResponse { return s.Joined(req) })
	if resp == nil && peek(l, func(s *state.State) bool { return s.HasTooManyWorkers(wire.PeerOf(ctx)) }) {
		return nil, sandbox.Unavailable("cell %d has as many workers with this certificate as it allows", l.cfg.Cell)
	}
	if resp == nil {
		return nil, errStarting
	}
	resp.Receipt, resp.Map = receipt, peek(l, (*state.State).Map)
	return resp, nil
}

func (l *ledger) Publish(ctx context.Context, req *nodev1.PublishRequest) (*nodev1.PublishResponse, error) {
	// A replica that has not caught up cannot tell how late a publish is, and would renew the lease in full.
	if l.log.Generation() == 0 {
		return nil, errStarting
	}
	req.Receipt = l.receiptToLog(req.Receipt)
	command := peek(l, func(s *state.State) *ledgerv1.Command { return s.Publish(req, l.env.Now()) })
	if err := l.renew(ctx, command); err != nil {
		return nil, err
	}
	receipt, err := l.nextReceipt()
	if err != nil {
		return nil, err
	}
	pausesUnknown := l.isRecoveringMaps() // before they are read
	resp := peek(l, func(s *state.State) *nodev1.PublishResponse { return s.Published(req) })
	resp.PausesUnknown = pausesUnknown
	resp.Collectors, resp.Receipt = l.collectors.list(), receipt
	resp.ResultRetentionMs = peek(l, (*state.State).ResultRetention).Milliseconds()
	resp.Suspects = peek(l, func(s *state.State) []uint32 { return s.SuspectsFor(req.Incarnation) })
	m := peek(l, (*state.State).Map)
	resp.FeatureLevel, resp.MapVersion = m.GetFeatureLevel(), m.GetVersion()
	if leader, ok := l.log.Leader(); ok {
		resp.Leader = l.addressOf(leader)
	}
	return resp, nil
}

func (l *ledger) Clock(context.Context, *apiv1.Empty) (*nodev1.Moment, error) {
	return peek(l, func(s *state.State) *nodev1.Moment { return s.Now(l.env.Now()) }), nil
}

func (l *ledger) ListRuns(ctx context.Context, req *apiv1.ListRunsRequest) (*apiv1.ListRunsResponse, error) {
	return read(ctx, l, func(s *state.State) *apiv1.ListRunsResponse {
		resp := s.ListRuns(req)
		resp.Stale = new(s.AnyStale(l.env.Now()))
		return resp
	})
}

func (l *ledger) Now(ctx context.Context, _ *apiv1.Empty) (*nodev1.Moment, error) {
	return read(ctx, l, func(s *state.State) *nodev1.Moment { return s.Now(l.env.Now()) })
}

func (l *ledger) Decide(ctx context.Context, req *nodev1.DecideRequest) (*nodev1.DecideResponse, error) {
	decided := func(s *state.State) *nodev1.DecideResponse { return s.Decided(req) }
	if slices.ContainsFunc(req.Candidates, func(b *nodev1.Binding) bool { return b.Id != nil }) {
		return write(ctx, l, &ledgerv1.Command{Decide: req}, decided)
	}
	return read(ctx, l, decided)
}

func chunks(bindings []*nodev1.Binding) iter.Seq[[]*nodev1.Binding] {
	return slices.Chunk(bindings, bindingsPerChunk)
}

func (l *ledger) Adopt(ctx context.Context, req *nodev1.AdoptRequest) (*apiv1.Empty, error) {
	if req.Fenced { // a witness asks again by itself, but a worker forgets what it has reported
		putOff, err := read(ctx, l, func(s *state.State) bool { return s.PutsOff(req) })
		if err != nil {
			return nil, err
		}
		if putOff {
			return nil, sandbox.Unavailable("cell %d has been repaired, and has yet to read its notes", l.cfg.Cell)
		}
	}
	return &apiv1.Empty{}, l.submit(ctx, &ledgerv1.Command{Adopt: req})
}

func (l *ledger) AcceptKeyLoss(ctx context.Context, req *apiv1.AcceptKeyLossRequest) (*apiv1.Empty, error) {
	var lostAt time.Time
	commands, err := read(ctx, l, func(s *state.State) []*ledgerv1.Command {
		lostAt = l.env.Now().Add(-s.KeysMissingFor())
		return slices.DeleteFunc([]*ledgerv1.Command{s.AbandonUnreadKeys(), s.AbandonBase()}, func(c *ledgerv1.Command) bool { return c == nil })
	})
	if err != nil {
		return nil, err
	}
	if wait := peek(l, (*state.State).OldWitnessesMayVoteFor); wait > 0 {
		return nil, sandbox.Conflict("the witnesses of cell %d may only be cut off, and still deciding keys: "+
			"try again in %d s, or once one of them has restarted at its own address", l.cfg.Cell, int(wait.Seconds())+1)
	}
	if len(commands) == 0 {
		return nil, sandbox.Conflict("cell %d is not missing its witnesses' map, so there is no loss to accept", l.cfg.Cell)
	}
	if err := sandbox.CheckNotOvertaken(req.GetBeganUs(), lostAt.UnixMicro(), l.env.Now()); err != nil {
		return nil, err
	}
	l.cfg.Logger.Warn("an operator has accepted the loss of unpublished keys")
	for _, command := range commands {
		if err := l.submit(ctx, command); err != nil {
			return nil, err
		}
	}
	return &apiv1.Empty{}, nil
}

func (l *ledger) Announce(_ context.Context, req *nodev1.AnnounceRequest) (*nodev1.AnnounceResponse, error) {
	l.collectors.hear(req.Address, req.Zone, l.env.Now())
	l.identity.hearStore(req, l.env.Now())
	newFoundings := l.hearFoundings(req)
	resp := peek(l, func(s *state.State) *nodev1.AnnounceResponse {
		resp := &nodev1.AnnounceResponse{ClockMs: s.ClockMs(l.env.Now()), Folder: s.Folder(), Life: s.Life(), CellId: s.CellID(), StoreMark: s.StoreMark()}
		resp.DrawCellId, resp.FeatureLevel = s.Life() == 0 && l.mayFound(), s.Map().GetFeatureLevel()
		resp.MapVersion = s.Map().GetVersion()
		resp.StoreProof, resp.Owners = s.StoreProof(), s.OwnersUnless(req.OwnersVersion)
		resp.FileAfter, resp.FileThrough = s.DueForFiling()
		resp.Reindex, resp.RecentMs, resp.NotesDue = s.NeedsReindex(), s.Recent().Milliseconds(), s.NotesDue()
		return resp
	})
	resp.Founding, resp.Receipt, resp.Collectors = l.log.Founding(), l.collectorsReceipt(req.Receipts), l.collectors.peers()
	if _, caughtUp := l.log.Leader(); !caughtUp || resp.Founding == 0 {
		return nil, errStarting
	}
	if req.StoreReceiptRead && resp.Receipt != nil && !newFoundings {
		l.identity.storeVouched.Store(true)
	}
	return resp, nil
}

func (l *ledger) Meet(_ context.Context, req *nodev1.MeetRequest) (*nodev1.MeetResponse, error) {
	l.schedulers.hear(req.Address, "", l.env.Now())
	return &nodev1.MeetResponse{Addresses: l.schedulers.list()}, nil
}

func (l *ledger) Commit(ctx context.Context, req *nodev1.CommitRequest) (*nodev1.CommitResponse, error) {
	began := l.env.Now()
	resp, err := write(ctx, l, &ledgerv1.Command{Commit: req}, func(s *state.State) *nodev1.CommitResponse { return s.Committed(req) })
	if err == nil {
		resp.TookUs = uint32(max(l.env.Since(began).Microseconds(), 1))
	}
	return resp, err
}

func (l *ledger) Owner(ctx context.Context, id *nodev1.ID) (*nodev1.WorkerInfo, error) {
	return read(ctx, l, func(s *state.State) *nodev1.WorkerInfo { return &nodev1.WorkerInfo{Name: s.OwnerOf(id.Incarnation)} })
}

func (l *ledger) Garbage(ctx context.Context, req *nodev1.Segments) (*nodev1.Segments, error) {
	return read(ctx, l, func(s *state.State) *nodev1.Segments { return s.Garbage(req) })
}

func (l *ledger) DueNotes(ctx context.Context, _ *apiv1.Empty) (*nodev1.Notes, error) {
	return read(ctx, l, (*state.State).DueNotes)
}

func (l *ledger) Reindex(ctx context.Context, req *nodev1.ReindexRequest) (*nodev1.Segments, error) {
	if req.Done {
		return &nodev1.Segments{}, l.submit(ctx, &ledgerv1.Command{Reindexed: req.Life})
	}
	if req.NotesRead || req.RecentRead || req.DoneInPart {
		return &nodev1.Segments{}, l.submit(ctx, &ledgerv1.Command{PartlyReindexed: req})
	}
	unindexed, err := read(ctx, l, func(s *state.State) *nodev1.Segments {
		if s.Life() != req.Life {
			return nil
		}
		return s.Unindexed(req.Segments)
	})
	if err == nil && unindexed == nil {
		return nil, sandbox.Conflict("cell %d has begun another life", l.cfg.Cell)
	}
	return unindexed, err
}
