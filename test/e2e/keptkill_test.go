package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The test stands in for a scheduler that has lost touch with a cell.
func TestAKillThatAnotherCellKeptIsCarriedOutAndSparesLaterSandboxes(t *testing.T) {
	c, a := start(t, cluster.Plan{Cells: 2, Workers: workers(2, 16)})
	sleeper := func() sandbox {
		return a.waitForState(a.create(object{"run": "r", "command": []string{"sleep", "600"}, "cpu_request_millis": 10}).ID, "running")
	}
	old := sleeper()
	cell := c.Node(old.Worker).Cell
	ledgers := ledgerclient.New(rpc.Network{Cluster: c.Ledgers.Fingerprint()}, c.Ledgers)
	defer ledgers.Close()
	await := func(cell int, done func(*nodev1.Digest) bool) *nodev1.Digest {
		digests, err := ledgers[cell].Replica(0).Watch(t.Context(), &nodev1.WatchRequest{})
		require.NoError(t, err)
		for {
			d, err := digests.Recv()
			require.NoError(t, err)
			if done(d) {
				return d
			}
		}
	}
	first := await(cell, func(*nodev1.Digest) bool { return true })
	last := await(cell, func(d *nodev1.Digest) bool { return d.SteadyMs >= first.SteadyMs+time.Second.Milliseconds() })
	next := sleeper()
	for next.Worker != old.Worker {
		next = sleeper()
	}

	kill := &nodev1.KeptKill{Cell: uint32(cell), Run: "r", Life: first.Panel.Life, SteadyMs: last.SteadyMs}
	_, err := ledgers[1-cell].Replica(0).KeepKills(t.Context(), &nodev1.KeptKills{Kills: []*nodev1.KeptKill{kill}})
	require.NoError(t, err)
	require.Equal(t, "killed", a.result(old.ID).Reason)
	await(1-cell, func(d *nodev1.Digest) bool { return len(d.KeepsKillsFor) == 0 })
	ok[object](a, "GET", "/v1/sandboxes/"+next.ID+"/details", nil) // only a live sandbox's worker answers
}
