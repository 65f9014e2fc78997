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

func TestABurstIsSizedByTheCPUThatTheHostGets(t *testing.T) {
	h := Host{Starts: &Starts{}, Cores: 8, Boot: time.Unix(0, 0)}
	burstAfter := func(d time.Duration) int64 {
		more, _ := h.Allows(h.Boot.Add(d), false)
		return more
	}
	require.EqualValues(t, 256, burstAfter(0))
	h.NoteStolen(h.Boot, 0.75)
	require.EqualValues(t, 64, burstAfter(0))
	require.EqualValues(t, 64, burstAfter(time.Second), "until the next measure")
	h.NoteStolen(h.Boot.Add(time.Second), 0)
	require.Less(t, burstAfter(time.Second), int64(128), "a good second does not end the theft")
	require.EqualValues(t, 256, burstAfter(time.Minute))

	h.Cores = 0.125
	require.EqualValues(t, 4, burstAfter(time.Minute))
	h.NoteStolen(h.Boot.Add(time.Minute), 1)
	require.EqualValues(t, 1, burstAfter(time.Minute))
}

func TestAHostWhoseOffersStandInAQueueTakesFewHoweverManyItStarts(t *testing.T) {
	allowedAfter := func(waitIn func(n int) time.Duration) int64 {
		h := Host{Starts: &Starts{}, Cores: 8, Boot: time.Unix(0, 0)}
		now := h.Boot
		for n := range ticks {
			now = now.Add(tick)
			for range 50 {
				h.noteOffer(now, waitIn(n))
				h.done(now, tick)
			}
			h.done(now, 2*lateAfter)
		}
		h.awaitDecision(now.Add(-time.Second), 100)
		more, _ := h.Allows(now, true)
		return more
	}
	always := func(wait time.Duration) func(int) time.Duration { return func(int) time.Duration { return wait } }
	sound := allowedAfter(always(time.Millisecond))
	require.Greater(t, sound, int64(400))
	require.EqualValues(t, 18, allowedAfter(always(2*queuedAfter)))
	require.Equal(t, sound, allowedAfter(func(n int) time.Duration { return time.Duration(n/(ticks-2)) * time.Second }), "it was only paused")
}

func TestAHostWhoseStartsStandInAQueueKeepsNoRoomForABurst(t *testing.T) {
	allowedAfter := func(lateTicks int) int64 {
		h := Host{Starts: &Starts{}, Cores: 8, Boot: time.Unix(0, 0)}
		now := h.Boot
		for range lateTicks {
			now = now.Add(tick)
			for range 50 {
				h.done(now, 2*lateAfter)
			}
		}
		more, _ := h.Allows(now, false)
		return more
	}
	require.EqualValues(t, 8*startsPerCore+200, allowedAfter(standingTicks-1))
	require.EqualValues(t, 8*startsPerSlowCore+200, allowedAfter(standingTicks))
}
