package collector

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A commit has its results' exits, and reaches the ledger under the collector's certificate, which has no share of the log.
// So the collector holds each worker's certificate to the share that a ledger replica gives it.
const (
	shareBytesPerS, shareBurstBytes = 2 << 20, 8 << 20
	// exitCost is what the ledger keeps for an exit, beyond its bytes.
	exitCost = 192
	// maxShareWait is well within a worker's patience.
	maxShareWait = time.Second
)

// shares has a *rate.Limiter for each name that wire.PeerOf has given.
type shares struct{ byPeer sync.Map }

// take waits briefly for room in a peer's share.
func (s *shares) take(ctx context.Context, peer string, bytes int) error {
	ctx, cancel := context.WithTimeout(ctx, maxShareWait)
	defer cancel()
	limiter, _ := s.byPeer.LoadOrStore(peer, rate.NewLimiter(shareBytesPerS, shareBurstBytes))
	if bytes > 0 && limiter.(*rate.Limiter).WaitN(ctx, bytes) != nil {
		return sandbox.Unavailable("this worker's results are over its share of the ledger's log")
	}
	return nil
}
