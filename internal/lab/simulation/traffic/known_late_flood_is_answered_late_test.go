//go:build known && !race

// Known issue (Stalls): A flood that the fleet can take until its sandboxes begin to exit is sometimes still answered late after 10 s: in 2
// simulated runs of 12 the p99 was 0.3 to 0.5 s, and the aim is 250 ms.

package traffic

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The fleet takes a flood until its sandboxes begin to exit. Ten seconds into it, answers should take at most 250 ms.
func TestBugAFloodThatOnlyLaterIsTooMuchIsAnsweredInTime(t *testing.T) {
	s := oneMachine(flood(1000, 1.45*bestRate, 100)...)
	s.Lifetime = 3 * second
	for _, seed := range []uint64{3, 2} {
		require.Less(t, s.Run(seed).Sent(12*second, 21*second).ToAnswer(99), 250*ms, "BUG: answers were late, with seed %d", seed)
	}
}
