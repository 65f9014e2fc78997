package supplies

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlaceholdersStandForAllThatSparesWillHave(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	const spares = 4
	g := &Gauge{MaxLive: 2 * spares, SpareSlots: spares}
	var p Placeholders
	g.HoldSuperblocks(&p, true)
	require.Len(t, p.fds, spares*superblocksOfSandbox, "though no init has been made")
	for range spares {
		p.Release(SuperblocksOfInit)
	}
	require.Len(t, p.fds, spares, "one for each scratch space")
	p.ReleaseAll()
	require.Empty(t, p.fds)
}
