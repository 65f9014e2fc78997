package state

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// gapWindowMs outlasts the time between two scrapes of metrics.
const gapWindowMs = 60_000

// renewalGaps has the longest time from a publish's arrival to its worker's next renewal, in this window and in the last.
type renewalGaps struct{ window, longestMs, lastLongestMs int64 }

func (s *State) noteRenewalGap(inc *incarnation, now time.Time) {
	if !s.HasCaughtUp() {
		return
	}
	g, nowMs := &s.renewalGaps, s.ClockMs(now)
	if window := nowMs / gapWindowMs; window != g.window {
		*g = renewalGaps{window, 0, g.longestMs}
	}
	g.longestMs = max(g.longestMs, nowMs-inc.Arrivals[len(inc.Arrivals)-1].AtMs)
}

// addHealth gives a digest what only operators need.
func (s *State) addHealth(d *nodev1.Digest, serving []*incarnation) {
	d.LeastLeaseMs = max(0, timing.Lease.Milliseconds()-max(s.renewalGaps.longestMs, s.renewalGaps.lastLongestMs))
	if len(serving) == 0 {
		d.MissingWorkers = s.missingWorkers()
		d.Vacated = len(d.MissingWorkers) == 0 && !s.Recovering()
	}
	for _, inc := range serving {
		d.BacklogAgeS = max(d.BacklogAgeS, int64(inc.Last.SpoolAgeS))
		if inc.Last.Draining {
			d.Draining++
		}
	}
}
