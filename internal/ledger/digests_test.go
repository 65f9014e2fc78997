package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestADeltaLeavesOutOnlyWhatTheWatcherKnows(t *testing.T) {
	workers := func(incarnations ...uint32) (infos []*nodev1.WorkerInfo) {
		for _, n := range incarnations {
			infos = append(infos, &nodev1.WorkerInfo{Incarnation: n})
		}
		return infos
	}
	d := &nodev1.Digest{Joined: workers(2, 4, 5), Panel: &nodev1.Panel{Epoch: 1}, Map: &nodev1.ClusterMap{Version: 1}, Collectors: []string{"a"}, Backlog: 7}
	whole := d.CloneVT()

	want := &nodev1.Digest{Joined: workers(5), Left: []uint32{1, 3}, Collectors: []string{"a"}, Backlog: 7}
	require.True(t, proto.Equal(want, delta(d, &nodev1.Digest{Joined: workers(1, 2, 3, 4), Panel: d.Panel, Map: d.Map})))
	require.True(t, proto.Equal(whole, delta(d, nil)), "the digest is shared, and must not change")
}
