package e2e

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// datedKill returns the path of a call that begins now.
func datedKill(run, key string) string {
	return fmt.Sprintf("/v1/runs/%s?key=%s&began_us=%d", run, key, time.Now().UnixMicro())
}

// The test stands in for schedulers that have lost touch with a cell.
func TestAKillThatAnotherCellKeptIsCarriedOutAndSparesLaterSandboxes(t *testing.T) {
	c, a := start(t, cluster.Plan{Cells: 3, Workers: workers(3, 64)})
	sleeper := func() sandbox {
		return a.waitForState(a.create(object{"run": "r", "command": []string{"sleep", "600"}, "cpu_request_millis": 10, "memory_mib": 16}).ID, "running")
	}
	old := sleeper()
	cell := c.Node(old.Worker).Cell
	ledgers, err := cluster.DialLedgers(c.Ledgers, "")
	require.NoError(t, err)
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
	call := sha256.Sum256([]byte("r/call"))
	attempt := func() *nodev1.KeptKills {
		first := await(cell, func(*nodev1.Digest) bool { return true })
		last := await(cell, func(d *nodev1.Digest) bool { return d.SteadyMs >= first.SteadyMs+time.Second.Milliseconds() })
		kill := &nodev1.KeptKill{Cell: uint32(cell), Run: "r", Nonce: binary.BigEndian.Uint64(call[:]), Life: first.Panel.Life, SteadyMs: last.SteadyMs}
		return &nodev1.KeptKills{Kills: []*nodev1.KeptKill{kill}}
	}
	keepAndAwait := func(keeper int, kills *nodev1.KeptKills) {
		ledger := ledgers[(cell+keeper)%len(ledgers)].Replica(0)
		_, err := ledger.KeepKills(t.Context(), kills)
		require.NoError(t, err)
		within(t, patience, "the kill to be carried out", func() bool {
			found, err := ledger.FindKills(t.Context(), kills)
			return err == nil && found.Kills[0].Done
		})
	}

	returned := attempt()
	next := sleeper()
	for next.Worker != old.Worker {
		next = sleeper()
	}
	keepAndAwait(1, returned)
	require.Equal(t, "killed", a.result(old.ID).Reason)

	// Attempts that the caller had abandoned come late: to the same keeper, to another, and to a scheduler that reaches every cell.
	abandoned := attempt()
	keepAndAwait(1, abandoned)
	keepAndAwait(2, abandoned)
	answer := ok[object](a, "DELETE", datedKill("r", "call")+"&partial=true&first_attempt=true", nil)
	require.Contains(t, answer, "missing")
	ok[object](a, "GET", "/v1/sandboxes/"+next.ID+"/details", nil) // only a live sandbox's worker answers

	// A paused run's kill reaches only the other cells.
	a.confirm("/v1/runs/paused/pause", object{})
	for _, other := range []int{1, 2} {
		ledger := ledgers[(cell+other)%len(ledgers)].Replica(0)
		within(t, patience, "a cancellation", func() bool {
			began, err := ledger.Now(t.Context(), &apiv1.Empty{})
			if err == nil {
				_, err = ledger.CancelRun(t.Context(), &nodev1.CancelRunRequest{Run: "paused", Nonce: 1, Began: began})
			}
			return err == nil
		})
	}
	keepAndAwait(1, &nodev1.KeptKills{Kills: []*nodev1.KeptKill{{Cell: uint32(cell), Run: "paused", Nonce: 1}}})
	require.False(t, a.isPaused(a.idleInCell(c, "paused", cell)), "the name can be used anew")
}
