//go:build known && !race

// Known issue (Stalls): If links get slower in the middle of a surge, creates are refused for about four of their round trips although the
// fleet has room.

package traffic

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The load rises tenfold on links that are 100 ms late, and a second later they are 600 ms late. Most slots are free.
func TestBugLinksThatGetSlowerInASurgeCauseNoRefusals(t *testing.T) {
	s := Scenario{Schedulers: 1, Cells: 1, Workers: []Group{{6, 4000}}, Hosts: 6, Lifetime: second}
	s.Phases = []Phase{steady(10*second, 200, 1), steady(20*second, 2000, 1)}
	o := s.with(Fault{WorkersLate, 0, 11 * second, 100}, Fault{WorkersLate, 11 * second, 30 * second, 600}).Run(0)
	require.Equal(t, 1.0, accepted(o.Jobs), "BUG: creates were refused with room to spare")
}
