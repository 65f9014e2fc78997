package ledger

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// What a worker writes outlives its call, so the budget for calls cannot bound it. Each worker's certificate
// has a share of the log instead: a rate of bytes, counting what the state will keep for them.
const (
	shareBytesPerS, shareBurstBytes = 2 << 20, 8 << 20
	// A machine's hundreds of workers can join at once, and it can report 4,000 sandboxes a second.
	joinCost, changeCost = 16 << 10, 192
	// A publish of this size with no changes is a bare renewal, which takes nothing from that share.
	renewalBytes = 1 << 10
	// Publishes are counted too, apart from their bytes. This is several for each of the most workers that a certificate may have.
	publishesPerS, publishBurst = 8 << 10, 16 << 10
)

var errOverShare = sandbox.Unavailable("this worker is over its share of the ledger's log")

// shares has a *share for each name that wire.PeerOf has given.
type shares struct{ byPeer sync.Map }

type share struct{ bytes, publishes *rate.Limiter }

func (s *shares) of(peer string) *share {
	found, ok := s.byPeer.Load(peer)
	if !ok {
		found, _ = s.byPeer.LoadOrStore(peer, &share{rate.NewLimiter(shareBytesPerS, shareBurstBytes), rate.NewLimiter(publishesPerS, publishBurst)})
	}
	return found.(*share)
}

// take reports whether a peer's share had room. One that is trusted has no name, and no limit.
func (s *shares) take(peer string, bytes int) bool {
	return peer == "" || s.of(peer).bytes.AllowN(time.Now(), bytes)
}

// takePublish is take for one publish, of whatever size.
func (s *shares) takePublish(peer string) bool { return peer == "" || s.of(peer).publishes.Allow() }
