package e2e

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
)

// Three loopback addresses stand for three machines.
func TestOneCommandPerMachineAndRoleMakesACluster(t *testing.T) {
	t.Parallel()
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	ledgers := fmt.Sprintf("%[1]s1:6000,%[1]s2:6000,%[1]s3:6000/%[1]s1:6002,%[1]s2:6002,%[1]s3:6002", subnet)
	store := filepath.Join(t.TempDir(), "store")
	var dirs, urls []string
	var workerFleets, schedulerFleets []*command
	for i := range 3 {
		dir, host := clustertest.Dir(t), fmt.Sprint(subnet, i+1)
		fleet := func(role string, args ...string) *command {
			return swarmbox(t, append([]string{"fleet", role, "--ledgers", ledgers, "--dir", dir,
				"--advertise-host", host, "--machine", fmt.Sprint("m", i), "--cell-offset", fmt.Sprint(i)}, args...)...).begin()
		}
		fleet("ledger")
		fleet("collector", "--", "--store", store)
		schedulerFleets = append(schedulerFleets, fleet("scheduler"))
		workerFleets = append(workerFleets, fleet("worker", "--count", "2", "--", "--slots", "2", "--cpu-millis", "2000"))
		dirs, urls = append(dirs, dir), append(urls, "http://"+host+":7000")
	}
	swarmbox(t, "init", "--ledgers", ledgers).succeeds()
	for _, url := range urls {
		within(t, 2*patience, "a scheduler", func() bool { return newAPI(t, []string{url}).send("GET", "/readyz", nil).status == 200 })
	}
	a, s := newAPI(t, urls), newSleepers()
	fill := func(run string) {
		ids := a.createAll(s.request, run, 0, 12)
		ok[object](a, "DELETE", "/v1/runs/"+run, nil)
		require.ElementsMatch(t, ids, a.feed(run, "", len(ids)).resultIDs())
	}
	fill("before")

	crashed := readNodes(t, filepath.Join(dirs[0], "worker"))[0]
	signalAll(t, []node{crashed}, syscall.SIGKILL)
	fill("after") // which takes the crashed worker's slots too

	swarmbox(t, "drain", "--url", urls[0], "m2-0", "m2-1").succeeds()
	workerFleets[2].exits(0)

	// Stopping a machine's service waits for its sandboxes, of which it must have some when the fleet is full.
	ids := a.createAll(s.request, "stopped", 0, 8)
	workerFleets[1].signal(syscall.SIGTERM)
	within(t, patience, "the fleet to drain", func() bool { return strings.Contains(workerFleets[1].stderr.String(), "draining") })
	time.Sleep(statusLag)
	require.True(t, workerFleets[1].running())
	ok[object](a, "DELETE", "/v1/runs/stopped", nil)
	workerFleets[1].exits(0)
	require.ElementsMatch(t, ids, a.feed("stopped", "", len(ids)).resultIDs())

	echoes := a.createAll(echo, "drained", 0, 10)
	requireEchoes(t, a.feed("drained", "", len(echoes)), echoes)

	// Other roles have nothing to drain.
	schedulerFleets[0].signal(syscall.SIGTERM)
	schedulerFleets[0].exits(0)
}
