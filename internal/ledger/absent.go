package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// These calls let schedulers do without a cell that is out of their reach.

// Every scheduler asks for the kills that are kept for a cell. One gets so many of them, and the others none for so long.
const killsPerLoan, killsLentFor = 64, 5 * time.Second

type killLoans struct {
	mu    sync.Mutex
	until map[uint32]time.Time // by cell
}

func (k *killLoans) begin(cell uint32, now time.Time) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if now.Before(k.until[cell]) {
		return false
	}
	k.until[cell] = now.Add(killsLentFor)
	return true
}

// KeepKills tells the absent cells at once, in case only the scheduler is cut off from them. Otherwise they learn it from ReadPauses.
func (l *ledger) KeepKills(ctx context.Context, req *nodev1.KeptKills) (*apiv1.Empty, error) {
	if err := l.submit(ctx, &ledgerv1.Command{KeepKills: req}); err != nil {
		return nil, err
	}
	for _, k := range req.Kills {
		if k.Done || int(k.Cell) >= l.cells.CellCount() {
			continue
		}
		l.env.Go(func() {
			ctx, cancel := l.env.WithTimeout(context.Background(), compareTimeout)
			defer cancel()
			_, _ = ledgerclient.Call(ctx, l.cells.Cell(k.Cell), nodev1.LedgerClient.KeepKills, noticeOf(k))
		})
	}
	return &apiv1.Empty{}, nil
}

// noticeOf returns what a cell logs of a kill that has left it out. It is not the one to carry that out.
func noticeOf(k *nodev1.KeptKill) *nodev1.KeptKills {
	k = k.CloneVT()
	k.Done = true
	return &nodev1.KeptKills{Kills: []*nodev1.KeptKill{k}}
}

// TakeKills begins anywhere, so that a kill which keeps failing holds up no other.
func (l *ledger) TakeKills(ctx context.Context, req *nodev1.TakeKillsRequest) (*nodev1.KeptKills, error) {
	kills, err := inTurn(ctx, l, func(s *state.State) []*nodev1.KeptKill { return s.KillsKeptFor(req.Cell) })
	if len(kills) == 0 || !l.killLoans.begin(req.Cell, l.env.Now()) {
		return &nodev1.KeptKills{}, err
	}
	first := l.env.Uint64() % uint64(len(kills))
	return &nodev1.KeptKills{Kills: slices.Concat(kills[first:], kills[:first])[:min(len(kills), killsPerLoan)]}, nil
}

func (l *ledger) DropKills(ctx context.Context, req *nodev1.KeptKills) (*apiv1.Empty, error) {
	return &apiv1.Empty{}, l.submit(ctx, &ledgerv1.Command{DropKills: req})
}

func (l *ledger) FindKills(ctx context.Context, calls *nodev1.KeptKills) (*nodev1.FoundKills, error) {
	return read(ctx, l, func(s *state.State) *nodev1.FoundKills { return s.DateKills(calls.Kills, l.env.Now()) })
}

func (l *ledger) KeysKept(ctx context.Context, _ *apiv1.Empty) (*nodev1.KeysKeptResponse, error) {
	kept, err := read(ctx, l, (*state.State).KeysKept)
	slices.Sort(kept.GetRuns()) // outside the turn
	return kept, err
}
