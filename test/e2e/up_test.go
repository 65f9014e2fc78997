package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/process/stop"
)

type node struct {
	Name, Role, URL string
	PID             int
}

// alive is false for a zombie too, since an orphan may have nobody to reap it.
func (n node) alive() bool {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.PID))
	return strings.Contains(string(line), n.Name)
}

// An up is a cluster that the command started, as cluster.json describes it.
type up struct {
	*command
	api   api
	nodes []node
}

// beginUp oversells, so that this machine's cores do not decide how many sandboxes a test can run.
func beginUp(t *testing.T, dir string, flags ...string) *command {
	return swarmbox(t, append([]string{"up", "--dir", dir, "--cpu-millis", "64000"}, flags...)...).begin()
}

func (c *command) ready(dir string) up {
	c.t.Helper()
	c.waitToPrint("\n")
	require.Regexp(c.t, "^ready", c.stdout.String())
	u := up{command: c, nodes: readNodes(c.t, dir)}
	var urls []string
	for _, n := range u.role("scheduler") {
		urls = append(urls, n.URL)
	}
	u.api = newAPI(c.t, urls)
	return u
}

func readNodes(t *testing.T, dir string) []node {
	text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	require.NoError(t, err)
	return parse[struct{ Nodes []node }](t, string(text)).Nodes
}

func (u up) role(role string) []node {
	return slices.DeleteFunc(slices.Clone(u.nodes), func(n node) bool { return n.Role != role })
}

func signalAll(t *testing.T, nodes []node, signal syscall.Signal) {
	for _, n := range nodes {
		sendSignal(t, n.PID, signal)
	}
}

// sendSignal waits for a stop to be in place.
func sendSignal(t *testing.T, pid int, signal syscall.Signal) {
	if signal == syscall.SIGSTOP {
		require.NoError(t, stop.Process(pid))
	} else {
		require.NoError(t, syscall.Kill(pid, signal))
	}
}

func TestUpAfterKillingEverythingKeepsEveryKeyAndRecordedResult(t *testing.T) {
	t.Parallel()
	dir, s := clustertest.Dir(t), newSleepers()
	flags := []string{"--workers", "4", "--slots", "8", "--cells", "2"}
	u := beginUp(t, dir, flags...).ready(dir)
	stored := u.api.createAll(echo, "r", 0, 20)
	cursor := u.api.feed("r", "", len(stored)).Cursor

	signalAll(t, u.role("collector"), syscall.SIGSTOP)
	spooled := u.api.createAll(echo, "r", 20, 40)
	for _, id := range spooled {
		u.api.waitForState(id, "exited")
	}
	live := u.api.createAll(s.request, "live", 0, 5)
	u.api.waitForState(live[4], "running")
	signalAll(t, u.role("ledger"), syscall.SIGSTOP)
	live = append(live, u.api.createAll(s.request, "live", 5, 10)...) // only witnesses know these

	signalAll(t, u.nodes, syscall.SIGKILL)
	u.signal(syscall.SIGKILL).exits(-1)
	a := beginUp(t, dir, flags...).ready(dir).api

	echoes := slices.Concat(stored, spooled)
	for key, id := range echoes {
		require.Equal(t, id, a.createAtOnce(echo("r", key)).ID)
		require.Equal(t, "exited", a.get(id).State)
		require.Equal(t, fmt.Sprint(key), string(a.result(id).Stdout))
	}
	require.Equal(t, live, a.createAll(s.request, "live", 0, len(live)))
	require.Empty(t, s.scan())
	require.ElementsMatch(t, live, a.feed("live", "", len(live)).Lost)
	requireEchoes(t, a.resultsOnly("r", cursor), spooled)

	fresh := a.createAll(echo, "r", 40, 60)
	for _, id := range fresh {
		a.result(id)
	}
	requireEchoes(t, a.resultsOnly("r", ""), slices.Concat(echoes, fresh))
}

// resultsOnly reads a feed to its present end. The feed may also say result_lost of a result that
// was out of reach for a while.
func (a api) resultsOnly(run, cursor string) page {
	all := page{Cursor: cursor}
	for a.extend(&all, run, "") > 0 {
	}
	require.Empty(a.t, all.Lost)
	return all
}

func TestUpStaysUpStopsCleanlyAndCarriesOn(t *testing.T) {
	t.Parallel()
	dir, s := clustertest.Dir(t), newSleepers()
	u := beginUp(t, dir, "--workers", "3", "--slots", "2", "--schedulers", "3").ready(dir)
	for role, count := range map[string]int{"worker": 3, "scheduler": 3, "ledger": 3, "collector": 2} {
		require.Len(t, u.role(role), count, role)
	}
	u.api.createAll(s.request, "live", 0, 6)
	beginUp(t, dir).failsWith(1, "in use")
	require.Equal(t, u.nodes, readNodes(t, dir))

	victim := u.role("collector")[0]
	signalAll(t, []node{victim}, syscall.SIGKILL)
	within(t, patience, "a report", func() bool { return strings.Contains(u.stderr.String(), victim.Name+" ended") })
	ok[object](u.api, "DELETE", "/v1/runs/live", nil)
	old := u.api.result(u.api.create(echo("r", 0)).ID)
	time.Sleep(time.Second)
	_, err := net.Dial("tcp", strings.TrimPrefix(victim.URL, "http://"))
	require.Error(t, err, "it was started again")

	u.api.create(s.request("live", 6))
	s.waitFor(t, 1)
	u.signal(syscall.SIGTERM).exits(0)
	require.False(t, slices.ContainsFunc(u.nodes, node.alive))
	require.Empty(t, s.scan())
	swarmbox(t, "ls", "--dir", dir).failsWith(1, "no cluster")

	beginUp(t, dir, "--cells", "2").failsWith(1, "cells")
	beginUp(t, dir, "--workers", "2").failsWith(1, "3 workers")
	again := beginUp(t, dir, "--workers", "4").ready(dir)
	require.Equal(t, u.api.urls, again.api.urls)
	require.Equal(t, old.ID, again.api.createAtOnce(echo("r", 0)).ID)
	require.Equal(t, old, again.api.result(old.ID))

	again.signal(syscall.SIGKILL)
	within(t, patience, "nodes to die with their parent", func() bool { return !slices.ContainsFunc(again.nodes, node.alive) })
}

func TestReadyMeansEverySlotCanBeHadAlsoAfterACrash(t *testing.T) {
	t.Parallel()
	dir, s := clustertest.Dir(t), newSleepers()
	for life := range 5 {
		u := beginUp(t, dir, "--workers", "6", "--slots", "1").ready(dir)
		run := fmt.Sprint("life-", life)
		for key := range 6 {
			u.api.createAtOnce(s.request(run, key))
		}
		// The ledger is left believing that these workers are empty and well.
		ok[object](u.api, "DELETE", "/v1/runs/"+run, nil)
		u.api.feed(run, "", 6)
		u.signal(syscall.SIGKILL).exits(-1)
	}
	beginUp(t, dir).ready(dir) // to clear up after the last
}

func TestTwoClustersSideBySide(t *testing.T) {
	t.Parallel()
	dirs, s := []string{clustertest.Dir(t), clustertest.Dir(t)}, newSleepers()
	first, second := beginUp(t, dirs[0]), beginUp(t, dirs[1])
	one, two := first.ready(dirs[0]), second.ready(dirs[1])

	one.api.create(s.request("r", 0))
	survivor := two.api.create(s.request("r", 0)).ID
	s.waitFor(t, 2)
	one.signal(syscall.SIGTERM).exits(0)

	require.Len(t, s.scan(), 1)
	two.api.waitForState(survivor, "running")
	echoes := two.api.createAll(echo, "r", 1, 10)
	requireEchoes(t, two.api.feed("r", "", len(echoes)), echoes)
}

func TestUpSaysWhyItCannotStart(t *testing.T) {
	t.Parallel()
	beginUp(t, t.TempDir(), "--store", "carrier-pigeon://loft").failsWith(1, "carrier-pigeon")
	beginUp(t, t.TempDir(), "--runtime", "docker").failsWith(1, "linux or simulated")
	beginUp(t, t.TempDir(), "--slots", "0").failsWith(1, "at least 1")
	beginUp(t, t.TempDir(), "--root", "a=/no/such/dir").failsWith(1, "/no/such/dir")
}
