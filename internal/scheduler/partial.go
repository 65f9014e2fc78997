package scheduler

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A caller may ask for a partial answer, which leaves out the cells that cannot be reached, and names them.

// keysKeptReads is how many times in each retention a scheduler asks a cell how long it keeps its runs' keys.
const keysKeptReads = 16

func (s *Scheduler) unheardFor(cell uint32) time.Duration {
	knownSince := s.startedAt
	if at, added := s.known.addedAt.Load(cell); added {
		knownSince = at.(time.Time)
	}
	return min(time.Since(s.view.LastHeard(cell).At), time.Since(knownSince))
}

func (s *Scheduler) isAbsent(cell uint32) bool { return s.unheardFor(cell) >= placement.SilentAfter }

func (s *Scheduler) absentCells() (missing *apiv1.Missing) {
	for cell := range uint32(len(s.ledgers())) {
		if s.isAbsent(cell) {
			missing = missing.With(cell, len(s.ledgers()))
		}
	}
	if m := s.Map(); missing != nil && m.GetFeatureLevel() >= topology.ReshapedLevel {
		missing.Homes = make([]byte, len(m.Homes))
		for r, home := range m.Homes {
			if slices.Contains(missing.Cells, home) {
				missing.Homes[r] = 1
			}
		}
	}
	return missing
}

func errAbsent(cell uint32) error {
	return sandbox.Unavailable("this scheduler does not hear from the ledger of cell %d", cell)
}

// askCell spends no time on an absent cell, if the answer may be partial.
func askCell[Req, Resp any](ctx context.Context, s *Scheduler, cell uint32, partial bool, patience time.Duration, method ledgerclient.Method[Req, Resp], req Req) (none Resp, err error) {
	if partial && len(s.ledgers()) > 1 && s.isAbsent(cell) {
		return none, errAbsent(cell)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return ledgerclient.Hedge(ctx, s.ledgers()[cell], patience, method, req)
}

// leaveOut adds a cell that has failed to those missing. It returns the error if the answer cannot do without the cell.
func (s *Scheduler) leaveOut(missing *apiv1.Missing, cell uint32, partial bool, err error) (*apiv1.Missing, error) {
	if err == nil || !partial || !apiv1.ErrorOf(err).Retryable || len(missing.GetCells()) == len(s.ledgers())-1 {
		return missing, err
	}
	return missing.With(cell, len(s.ledgers())), nil
}

// inCells calls the cells side by side, and one that fails does not stop the others. The caller counts them, since one can be added at any moment.
func (s *Scheduler) inCells(count int, partial bool, call func(cell uint32) error) (missing *apiv1.Missing, err error) {
	errs := make([]error, count)
	var calls sync.WaitGroup
	for cell := range errs {
		calls.Go(func() { errs[cell] = call(uint32(cell)) })
	}
	calls.Wait()
	for cell := 0; cell < len(errs) && err == nil; cell++ {
		missing, err = s.leaveOut(missing, uint32(cell), partial, errs[cell])
	}
	return missing, err
}

type keysKept struct {
	*nodev1.KeysKeptResponse
	askedAt time.Time
}

// followKeysKept prepares for a cell's absence. The other cells cannot show that a run is young, since all of its sandboxes may have run in this one.
func (s *Scheduler) followKeysKept(ctx context.Context, cell uint32) {
	for pause := time.Duration(0); ctxtime.Sleep(ctx, pause+rand.N(pause/4+1)); {
		if len(s.ledgers()) == 1 { // no answer is partial, until a cell is added
			pause = time.Second
			continue
		}
		askedAt := time.Now()
		kept, err := askCell(ctx, s, cell, true, readPatience, nodev1.LedgerClient.KeysKept, &apiv1.Empty{})
		switch pause = time.Duration(kept.GetLongestMs()) * time.Millisecond / keysKeptReads; {
		case err != nil:
			pause = rewatchWait
			continue
		case pause == 0: // it has been repaired
			pause = time.Minute
		}
		s.keysKept.Store(cell, keysKept{kept, askedAt})
		pause = max(pause, time.Second)
	}
}

// keysKeptIn returns for how long an absent cell is sure to keep a run's keys.
func (s *Scheduler) keysKeptIn(cell uint32, run string) time.Duration {
	known, ok := s.keysKept.Load(cell)
	if !ok {
		return 0
	}
	kept := known.(keysKept)
	age := max(time.Since(kept.askedAt), time.Since(kept.askedAt.Round(0))) // only the wall clock counts a suspension
	return max(0, kept.Of(feedindex.Fingerprint(run))-age-timing.ClockDrift(age))
}
