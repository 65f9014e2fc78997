//go:build known && !race

// Known issue (Stalls): A flood that lasts while the workers' links are slow can shut a scheduler's window far too tightly. In a simulation
// with links 200 ms late, under a twentieth of the fleet's best rate started for 10 s, and the rest was refused.

package traffic

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The workers' links are 200 ms late throughout, and the fleet is offered 1.4 times what it can start.
func TestBugAFloodOnSlowLinksStartsWhatTheFleetCanTake(t *testing.T) {
	s := oneMachine(steady(4*second, 1000, 100), steady(20*second, 1.4*bestRate, 100))
	o := s.with(Fault{WorkersLate, 0, 40 * second, 200}).Run(0)
	require.Greater(t, o.StartedPerS(14*second, 24*second), 0.5*bestRate, "BUG: most of the fleet was idle while creates were refused")
}
