//go:build known && !race

// Known issue (Stalls): A flood that begins while the witnesses are stalled, or links are slow, is held back late: after a stall of 2 s,
// creates can take up to 5 s for about 4 s more, and up to 2 s after that.

package traffic

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A flood that begins while the witnesses are paused for 2 s is taken for a rise on slow links, and is let in until the
// hosts say that they are behind. Creates that come after the pause should be accepted or refused within 1.5 s.
func TestBugAFloodThatBeginsInAStallIsHeldBack(t *testing.T) {
	s := oneMachine(steady(2*second, 1000, 100), steady(8*second, 3*bestRate, 100))
	o := s.with(Fault{WitnessesPaused, 1800 * ms, 2 * second, 0}).Run(0)
	require.Less(t, o.Sent(4*second, 10*second).ToAnswer(99), 1500*ms, "BUG: creates waited for seconds after the stall")
}
