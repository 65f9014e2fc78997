package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/topology"
)

// These tests use shell scripts as nodes. Package e2e starts real ones.
func script(t *testing.T, body string) string {
	path := filepath.Join(t.TempDir(), "node")
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"+body), 0o755))
	return path
}

func open(t *testing.T, dir string, plan Plan) *Cluster {
	c, err := New(Config{Plan: plan, Dir: dir})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func small() Plan { return Plan{Cells: 1, Schedulers: 1, Workers: []Workers{{Count: 1, Slots: 1}}} }

func TestKindsOfWorkerAreStripedOverCells(t *testing.T) {
	c := open(t, t.TempDir(), Plan{Cells: 2, Schedulers: 1, Workers: []Workers{{Count: 3, Slots: 4}, {Count: 2, Slots: 9, MemoryMiB: 64}}})
	for i, want := range []string{"--cell 0 .* --slots 4$", "--cell 1 .* --slots 4$", "--cell 0 .* --slots 4$", "--cell 1 .* --slots 9 --memory-mib 64$"} {
		require.Regexp(t, want, strings.Join(c.Role(Worker)[i].Command, " "))
	}
	require.Len(t, c.Ledgers[1], 3)
	require.Len(t, c.Role(Collector), 4)
}

func TestClustersLaidOutAtOnceShareNoPort(t *testing.T) {
	clusters, errs := make([]*Cluster, 4), make([]error, 4)
	var all sync.WaitGroup
	for i := range clusters {
		plan := Plan{Cells: 2, Schedulers: 10, Workers: []Workers{{Count: 200, Slots: 1}}}
		all.Go(func() { clusters[i], errs[i] = New(Config{Plan: plan, Dir: t.TempDir()}) })
	}
	all.Wait()
	_, ephemeral := portRange()
	seen := map[string]bool{}
	for i, c := range clusters {
		require.NoError(t, errs[i])
		defer c.Close()
		for _, n := range c.Nodes {
			require.False(t, seen[n.Address], n.Address)
			require.Less(t, int(netip.MustParseAddrPort(n.Address).Port()), ephemeral)
			seen[n.Address] = true
		}
	}
}

func TestANodeWithAHostOfItsOwnServesItsMetricsThere(t *testing.T) {
	c, err := New(Config{Binary: "unused", Dir: t.TempDir(), Plan: small(), Metrics: true, Host: func(*Node) string { return "127.0.0.9" }})
	require.NoError(t, err)
	defer c.Close()
	require.Regexp(t, `^127\.0\.0\.9:`, c.Role(Worker)[0].MetricsAddress)
}

func TestACellCanHaveFiveLedgersButNotChangeTheirNumber(t *testing.T) {
	dir, plan := t.TempDir(), Plan{Cells: 2, LedgersPerCell: 5, Schedulers: 1, Workers: []Workers{{Count: 2, Slots: 1}}}
	c := open(t, dir, plan)
	require.Len(t, c.Ledgers[1], 5)
	require.Contains(t, strings.Join(c.Node("ledger-9").Command, " "), "--replica 4")
	c.Close()

	for count, complaint := range map[int]string{0: "cannot change", 4: "not 4"} {
		plan.LedgersPerCell = count
		_, err := New(Config{Plan: plan, Dir: dir})
		require.ErrorContains(t, err, complaint)
	}
}

func TestOnlyALedgerMustKeepItsAddress(t *testing.T) {
	dir := t.TempDir()
	first := open(t, dir, small())
	squat := func(name string) {
		listener, err := net.Listen("tcp", first.Node(name).Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
	}
	squat("worker-0")
	first.Close()

	second := open(t, dir, small())
	require.NotEqual(t, first.Node("worker-0").Address, second.Node("worker-0").Address)
	require.Equal(t, first.Ledgers, second.Ledgers)
	second.Close()

	squat("ledger-1")
	_, err := New(Config{Plan: small(), Dir: dir})
	require.ErrorContains(t, err, "ledger-1 must listen on")
}

func TestAStoppedClusterFindsItsClientsAddressesFree(t *testing.T) {
	dir, plan := t.TempDir(), small()
	plan.Schedulers = 200
	first := open(t, dir, plan)
	first.Close()
	plan.Workers[0].Count = 1000 // of which about nine would draw a scheduler's port
	open(t, t.TempDir(), plan)
	again := open(t, dir, plan)
	require.Equal(t, first.URLs(), again.URLs())
	require.Equal(t, first.ProxyAddress, again.ProxyAddress)
}

func TestADirectoryOf040KeepsTheAddressThatUpPrinted(t *testing.T) {
	dir := t.TempDir()
	old := open(t, dir, small())
	printed := old.Role(Scheduler)[0].Address
	delete(old.layout.Addresses, "proxy")
	require.NoError(t, writeJSON(filepath.Join(dir, layoutFile), old.layout))
	old.Close()
	for range 2 {
		c := open(t, dir, small())
		require.Equal(t, printed, c.ProxyAddress)
		require.NotEqual(t, printed, c.Role(Scheduler)[0].Address)
		c.Close()
	}
}

func TestStartFailsWithTheLogOfANodeThatDies(t *testing.T) {
	binary := script(t, `[ "$1" = collector ] && { echo "no such bucket"; exit 3; }; exec sleep 600`)
	c, err := New(Config{Plan: small(), Dir: t.TempDir(), Binary: binary})
	require.NoError(t, err)
	require.Regexp(t, `(?s)collector-\d ended \(exit status 3\).*no such bucket`, c.Start(t.Context()).Error())

	c.Node("worker-0").Pause()
	c.Close()
	require.Regexp(t, "^signal: (interrupt|terminated)$", c.Node("worker-0").Outcome())
}

func testFleet(t *testing.T, role Role, count int, body string) Fleet {
	ledgers, err := topology.Parse("a:6000,b:6000,c:6000/b:6002,c:6002,d:6002/c:6004,d:6004,a:6004")
	require.NoError(t, err)
	return Fleet{Binary: script(t, body), Role: role, Count: count, Ledgers: ledgers, Dir: t.TempDir(), AdvertiseHost: "a"}
}

func TestFleetCommands(t *testing.T) {
	command := func(f Fleet, i int) string {
		nodes, err := f.nodes("/d", 0)
		require.NoError(t, err)
		return strings.Replace(strings.Join(nodes[i].Command[1:], " "), f.Ledgers.String(), "L", 1)
	}
	workers := testFleet(t, Worker, 5, "")
	workers.CellOffset, workers.ListenHost, workers.Flags = 4, "0.0.0.0", []string{"--root", "r=/{name}/{index}/{cell}"}
	require.Equal(t, "worker --name a-4 --listen 0.0.0.0:10004 --ledgers L --cell 2 --dir /d/a-4 --advertise a:10004 --host a --root r=/a-4/4/2",
		command(workers, 4))
	require.Equal(t, "ledger --name ledger-2-2 --listen a:6004 --ledgers L --cell 2 --dir /d/ledger-2-2 --replica 2",
		command(testFleet(t, Ledger, 0, ""), 1))
}

func runFleet(t *testing.T, f Fleet) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := f.Run(ctx, slog.New(slog.DiscardHandler))
	require.NoError(t, ctx.Err())
	return err
}

func TestFleetRestartsFailuresButNotCleanExits(t *testing.T) {
	// Worker i fails i times, and then exits cleanly.
	f := testFleet(t, Worker, 3, `echo life >>"$(dirname $0)/$3"; [ $(wc -l <"$(dirname $0)/$3") -gt ${3#a-} ]`)
	require.NoError(t, runFleet(t, f))
	for i := range f.Count {
		lives, err := os.ReadFile(filepath.Join(filepath.Dir(f.Binary), fmt.Sprint("a-", i)))
		require.NoError(t, err)
		require.Equal(t, strings.Repeat("life\n", i+1), string(lives))
	}
}

func TestFleetGivesUpWhenNoNodeCanStart(t *testing.T) {
	require.ErrorContains(t, runFleet(t, testFleet(t, Scheduler, 3, "echo unknown flag; exit 1")), "unknown flag")
}

func TestFleetNeverStrandsAWorkersDisk(t *testing.T) {
	f := testFleet(t, Worker, 2, `mkdir -p "${11}"`)
	require.NoError(t, runFleet(t, f))
	fewer, moved, renamed, more := f, f, f, f
	fewer.Count, moved.CellOffset, renamed.Machine, more.Count = 1, 1, "z", 3
	for _, changed := range []Fleet{fewer, moved, renamed} {
		require.ErrorContains(t, runFleet(t, changed), "would leave behind")
	}
	require.NoError(t, os.Remove(filepath.Join(f.Dir, "worker", "a-1")))
	require.NoError(t, runFleet(t, fewer))
	require.NoError(t, runFleet(t, more))
}

func TestFleetNeverStrandsALedgersDisk(t *testing.T) {
	f := testFleet(t, Ledger, 1, "true")
	nodes, err := f.nodes(filepath.Join(f.Dir, "ledger"), 0)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Join(nodes[0].Dir, "log"), 0o700))
	require.NoError(t, runFleet(t, f))
	require.NoError(t, os.Rename(nodes[0].Dir, filepath.Join(f.Dir, "ledger", "ledger-7-2")))
	require.ErrorContains(t, runFleet(t, f), "would leave behind")
}
