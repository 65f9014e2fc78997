package ledger

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const maxTailWait = 10 * time.Second

// Feed needs a round trip to the leader only to say that there is nothing more. Any entries that a
// replica has are right, however far behind it is. A feed has no end while the store is being indexed again.
func (l *ledger) Feed(ctx context.Context, req *nodev1.FeedRequest) (*nodev1.FeedResponse, error) {
	if _, ok := l.log.Leader(); !ok {
		return nil, raftlog.ErrNoLeader
	}
	var reindexing bool
	feed := func(s *state.State) *nodev1.FeedResponse {
		reindexing = s.NeedsReindex()
		return s.Feed(req)
	}
	if resp, err := inTurn(ctx, l, feed); err != nil || len(resp.Entries) > 0 && !req.Linearizable || resp.More || resp.Expired {
		return resp, err
	}
	resp, err := founded(read(ctx, l, feed))
	if err == nil && reindexing && !resp.More && !resp.Foreign && !resp.Expired {
		if len(resp.Entries) == 0 {
			return nil, sandbox.Unavailable("cell %d has been repaired, and is still reading its earlier results from the store", l.cfg.Cell)
		}
		resp.More = true
	}
	return resp, err
}

// Tail answers with at least all that was committed before the call.
func (l *ledger) Tail(ctx context.Context, req *nodev1.TailRequest) (*nodev1.FeedResponse, error) {
	var grew <-chan struct{}
	tail := func(s *state.State) *nodev1.FeedResponse {
		grew = l.feedGrew
		return s.Tail(req)
	}
	resp, err := founded(read(ctx, l, tail))
	timeUp := l.env.Now().Add(min(time.Duration(req.WaitMs)*time.Millisecond, maxTailWait))
	for err == nil && resp.Position == req.After && !resp.Foreign {
		_, err = env.ReceiveBy(ctx, l.env, grew, timeUp)
		if err == env.ErrDeadline {
			return resp, nil
		}
		if err == nil {
			resp, err = inTurn(ctx, l, tail)
		}
	}
	return resp, err
}

func founded(resp *nodev1.FeedResponse, err error) (*nodev1.FeedResponse, error) {
	if err == nil && resp.Origin == 0 {
		return nil, errStarting
	}
	return resp, err
}

func (l *ledger) File(ctx context.Context, req *nodev1.IndexFile) (*apiv1.Empty, error) {
	return &apiv1.Empty{}, l.submit(ctx, &ledgerv1.Command{File: req})
}

// NoteDamage writes nothing for results that are sound and already read so, since a reader reports whole pages.
func (l *ledger) NoteDamage(ctx context.Context, req *nodev1.Damage) (*apiv1.Empty, error) {
	if len(req.Ids) == 0 {
		repaired := false
		err := l.barrier(ctx)
		if err == nil {
			err = l.inTurns(ctx, req.Sound, func(s *state.State, ids []*nodev1.ID) { repaired = repaired || s.AnyDamaged(ids) })
		}
		if err != nil || !repaired {
			return &apiv1.Empty{}, err
		}
	}
	return &apiv1.Empty{}, l.submit(ctx, &ledgerv1.Command{Damage: req})
}
