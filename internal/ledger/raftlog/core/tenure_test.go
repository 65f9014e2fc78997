package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Both of its peers reboot, and reach only the replaced process. One of them then reaches its successor, which splits the group in two.
func TestAReplacedProcessDoesNotCountAgainAfterItsPeersReboot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, first, replaced, second := startedGroup(seed)
		old := replaced.replace()
		replaced.start()
		require.True(t, w.commits(t, 3*time.Second))
		require.NotNil(t, replaced.process.node)

		w.cut(8*time.Second, replaced.outward())
		for _, m := range []*machine{first, second} {
			m.cutPower()
			m.links[replaced.number].stale = old
			m.start()
		}
		w.run(8 * time.Second)

		first.links[replaced.number].stale = nil
		w.cut(10*time.Second, []*link{
			&first.links[second.number], &second.links[first.number], &replaced.links[second.number], &old.links[first.number],
		})
		require.True(t, w.commits(t, 20*time.Second))
		require.Nil(t, old.process, "it is told to stop")
	}
}
