package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// longestWaitAfterAStall floods a host of 32 cores. Its witnesses stall for 3 s, and then all its candidates win at once.
func longestWaitAfterAStall(startsPerTick, offersPerTick int64) (longest time.Duration, refused int64) {
	h := Host{Starts: &Starts{}, Cores: 32, Boot: time.Unix(0, 0)}
	var undecided, waiting []time.Time
	for n := range 8 * ticks {
		now := h.Boot.Add(time.Duration(n) * tick)
		for ; len(undecided) > 0 && n/ticks != 4; undecided = undecided[1:] {
			h.awaitDecision(undecided[0], -1)
			h.Wait(now, 1)
			waiting = append(waiting, now)
		}
		for range min(startsPerTick, int64(len(waiting))) {
			h.Wait(waiting[0], -1)
			h.done(now, now.Sub(waiting[0]))
			longest, waiting = max(longest, now.Sub(waiting[0])), waiting[1:]
		}
		more, _ := h.Allows(now, false)
		more = min(max(more, 0), offersPerTick)
		h.awaitDecision(now, more)
		for range more {
			undecided = append(undecided, now)
		}
		refused += offersPerTick - more
	}
	return longest, refused
}

func TestASlowHostTakesNoMoreCandidatesThanItCouldStartInTime(t *testing.T) {
	longest, _ := longestWaitAfterAStall(25, 170)
	require.Less(t, longest, 3*time.Second)
	_, refused := longestWaitAfterAStall(600, 100)
	require.Less(t, refused, int64(500), "a sound host goes on through the stall")
}
