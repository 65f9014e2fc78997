package scheduler

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A hedge is a second candidate for a key. It may split the witnesses' votes, and only the home
// ledger can settle that. So while that ledger is silent, a slow attempt is given longer to finish.
const (
	silentLedgerDelay = time.Second
	pingPatience      = 25 * time.Millisecond
	pingTimeout       = 250 * time.Millisecond
)

// pingLedger finds out whether a cell's ledger has a quorum. All callers share one read at a time.
func (s *Scheduler) pingLedger(cell uint32) <-chan singleflight.Result {
	return s.pings.DoChan(strconv.Itoa(int(cell)), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
		defer cancel()
		return ledgerclient.Hedge(ctx, s.ledgers[cell], pingPatience, nodev1.LedgerClient.Status, &nodev1.StatusRequest{})
	})
}

// hedgeSlow offers elsewhere what slow workers have not decided.
func (p *placing) hedgeSlow(ledgerAnswers bool) {
	due := time.Now()
	if !ledgerAnswers {
		due = due.Add(-silentLedgerDelay)
	}
	for len(p.awaited) > 0 && !p.awaited[0].hedgeAt.After(due) {
		a := p.awaited[0]
		a.offer.Slow()
		if p.hedges.spend() {
			p.moveOn(a)
		} else {
			a.hedgeAt = time.Now().Add(maxHedge)
			p.awaited = append(p.awaited[1:], a)
		}
	}
}

// hedgeDelay follows how long workers take, so that a fleet which is slow all over is not sent
// everything twice.
type hedgeDelay struct{ usual atomic.Int64 }

const minHedge, maxHedge = 50 * time.Millisecond, time.Second

func (h *hedgeDelay) get() time.Duration {
	return min(max(4*time.Duration(h.usual.Load()), minHedge), maxHedge)
}

func (h *hedgeDelay) observe(took time.Duration) {
	usual := h.usual.Load() // a lost update is only a lost sample
	h.usual.Store(usual + (int64(min(took, h.get()))-usual)/16)
}
