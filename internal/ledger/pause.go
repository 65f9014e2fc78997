package ledger

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A call that waits for the workers looks at them every pauseLookFraction of its wait so far, within these bounds.
const pauseLookFraction, minPauseLook, maxPauseLook = 16, 20 * time.Millisecond, 250 * time.Millisecond

const (
	// A leader compares less often with each cell when there are many.
	comparePausesEvery, pauseComparisonsPerS = time.Second, 20
	// agreementLasts is less than any resume is remembered.
	agreementLasts = 45 * time.Second
)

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

// ReadPauses gives pauses that may be out of date only to a cell that has been repaired too, or each would wait for the other.
func (l *ledger) ReadPauses(ctx context.Context, req *nodev1.ReadPausesRequest) (*nodev1.PauseCalls, error) {
	doubt := l.whyMapMayBeOld()
	if doubt != nil && !req.Repaired {
		return nil, doubt
	}
	return read(ctx, l, func(s *state.State) *nodev1.PauseCalls { return s.ComparePauses(req, doubt == nil) })
}

// copyPauses logs the calls on runs that another cell has, and this one lacks. It reports whether the two had the same runs paused.
func (l *ledger) copyPauses(ctx context.Context, from int) (agreed bool, _ error) {
	ctx, cancel := l.env.WithTimeout(ctx, compareTimeout)
	defer cancel()
	req := &nodev1.ReadPausesRequest{Cell: uint32(l.cfg.Cell), Paused: peek(l, (*state.State).PauseCalls).Calls, Repaired: l.isRecoveringMaps()}
	theirs, err := ledgerclient.Call(ctx, l.cells.Cell(uint32(from)), nodev1.LedgerClient.ReadPauses, req)
	if err != nil {
		return false, err
	}
	news := peek(l, func(s *state.State) (commands []*ledgerv1.Command) {
		for _, call := range theirs.Calls {
			if call.BeganMs, call.Inherited = s.ClockMs(l.env.Now()), true; s.TakesPause(call) {
				commands = append(commands, &ledgerv1.Command{SetRunPaused: call})
			}
		}
		for _, k := range theirs.LeftOut {
			if !s.KnowsOfKill(k) {
				commands = append(commands, &ledgerv1.Command{KeepKills: noticeOf(k)})
			}
		}
		return commands
	})
	if len(news) > 0 {
		err = l.append(ctx, news)
	}
	return len(theirs.Calls) == 0, err
}

// inheritPauses copies those of the first so many cells. It asks each twice, since one may have ended a pause that a later one still has.
func (l *ledger) inheritPauses(ctx context.Context, cells int) error {
	for turn := range 2 * cells {
		if from := turn % cells; from != l.cfg.Cell {
			if _, err := l.copyPauses(ctx, from); err != nil && !l.isBeingAdded(ctx, from) {
				return err
			}
		}
	}
	return nil
}

// followPauses has the leader compare its pauses with each other cell's. One that is silent holds up no other.
func (l *ledger) followPauses(ctx context.Context) {
	for followed := 0; l.env.Sleep(ctx, comparePausesEvery); {
		for ; followed < l.cells.CellCount(); followed++ {
			if cell := followed; cell != l.cfg.Cell {
				l.env.Go(func() { l.followPausesOf(ctx, cell) })
			}
		}
	}
}

func (l *ledger) followPausesOf(ctx context.Context, cell int) {
	for l.env.Sleep(ctx, max(comparePausesEvery, time.Duration(l.cells.CellCount())*time.Second/pauseComparisonsPerS)) {
		if !l.leads() || l.refusal("") != nil || l.whyMapMayBeOld() != nil {
			continue
		}
		askedAt := l.env.Now()
		if agreed, _ := l.copyPauses(ctx, cell); agreed { // the next turn tries again
			l.pausesAgreedAt.Store(cell, askedAt)
		}
	}
}

// cellsAgreeOnPauses reports whether every other cell has lately had the same runs paused. One that has missed a resume would
// bring the pause back everywhere, if that were forgotten.
func (l *ledger) cellsAgreeOnPauses() bool {
	for cell := range l.cells.CellCount() {
		if at, ok := l.pausesAgreedAt.Load(cell); cell != l.cfg.Cell && (!ok || l.env.Since(at.(time.Time)) > agreementLasts) {
			return false
		}
	}
	return true
}
