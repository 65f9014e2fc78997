package worker

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The start budget: a worker accepts only what it can start within a fraction of a second. Each of
// its three limits catches what the others miss.
//
//   - A late start closes the worker. That is the true measure, but it comes after the fact.
//   - The host's count stops a burst over many workers, before any start can be late.
//   - maxStarting stops a burst at one large worker, even if its runtime keeps no count.
//
// The first two tell the scheduler that the host is behind, so that it looks at other hosts and soon
// gives up. The third does not: one large offer is enough for it, and the next worker may be idle.
// All of this is called with mu held.

const maxStarting = 512

func (w *worker) startsAreLate(now time.Time) bool {
	for b := range w.starting {
		if now.Sub(b.acceptedAt) > runtime.MaxStartWait {
			return true
		}
	}
	return false
}

// reserveStart takes a place in the budget for a box, after so many others of its offer, or says why not.
func (w *worker) reserveStart(b *box, admitted int, resp *nodev1.PlaceResponse) (refusal string) {
	if len(w.starting)+admitted >= maxStarting {
		return "it has too many starts waiting"
	}
	if b.releaseStart = w.runtime.ReserveStart(); b.releaseStart == nil {
		resp.Behind = nodev1.PlaceResponse_STARTS
		return "its host has too many starts waiting"
	}
	return ""
}
