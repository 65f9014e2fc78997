package ledger

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A call that waits for the workers looks at them every pauseLookFraction of its wait so far, within these bounds.
const pauseLookFraction, minPauseLook, maxPauseLook = 16, 20 * time.Millisecond, 250 * time.Millisecond

func (l *ledger) DatePause(ctx context.Context, req *nodev1.SetRunPausedRequest) (*nodev1.PauseDate, error) {
	date, err := read(ctx, l, func(s *state.State) *nodev1.PauseDate { return s.DatePause(req, l.env.Now()) })
	if date == nil && err == nil {
		return nil, sandbox.Conflict("too many runs are paused, or have lately been: at most %d can be paused at once, and %d of one tenant's",
			state.MaxPausedRuns, state.MaxPausedRuns/state.TenantPauseShares)
	}
	return date, err
}

func (l *ledger) SetRunPaused(ctx context.Context, req *nodev1.SetRunPausedRequest) (*nodev1.SetRunPausedResponse, error) {
	isLogged := func(s *state.State) bool { return s.PauseOrder(req) != 0 }
	logged, err := read(ctx, l, isLogged)
	if !logged && err == nil {
		logged, err = write(ctx, l, &ledgerv1.Command{SetRunPaused: req}, isLogged)
	}
	if err != nil {
		return nil, err
	}
	if !logged {
		return nil, sandbox.Conflict("the request was held up on its way to the ledger of cell %d", l.cfg.Cell)
	}
	for began := l.env.Now(); ctx.Err() == nil; {
		outcome, err := inTurn(ctx, l, func(s *state.State) *nodev1.SetRunPausedResponse { return s.PauseOutcome(req) })
		if outcome != nil || err != nil {
			return outcome, err
		}
		l.env.Sleep(ctx, min(max(l.env.Now().Sub(began)/pauseLookFraction, minPauseLook), maxPauseLook))
	}
	return nil, ctx.Err()
}
