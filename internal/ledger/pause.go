package ledger

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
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

func (l *ledger) ReadPauses(ctx context.Context, _ *apiv1.Empty) (*nodev1.PauseCalls, error) {
	return read(ctx, l, (*state.State).PauseCalls)
}

// pausesToInherit returns the commands that pause the runs which any other of the first so many cells has paused.
// They keep their orders, so none undoes a later call.
func (l *ledger) pausesToInherit(ctx context.Context, cells int) (commands []*ledgerv1.Command, _ error) {
	latest := map[string]uint64{}
	for number := range cells {
		if number == l.cfg.Cell {
			continue
		}
		reading, cancel := l.env.WithTimeout(ctx, compareTimeout)
		paused, err := ledgerclient.Call(reading, l.cells.Cell(uint32(number)), nodev1.LedgerClient.ReadPauses, &apiv1.Empty{})
		if cancel(); err != nil {
			return nil, err
		}
		for _, call := range paused.Calls {
			if call.Order > latest[call.Run] {
				latest[call.Run], commands = call.Order, append(commands, &ledgerv1.Command{SetRunPaused: call})
			}
		}
	}
	now := peek(l, func(s *state.State) int64 { return s.ClockMs(l.env.Now()) })
	for _, c := range commands {
		c.SetRunPaused.BeganMs, c.SetRunPaused.Inherited = now, true
	}
	return commands, nil
}
