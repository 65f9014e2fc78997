// Package planted shows that the instruments can fail from end to end: real sandboxes, the real
// observer, load and checker, and a proxy that lies about what the cluster did.
package planted

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/lab/bench/load"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
	"github.com/swarmbox/swarmbox/internal/lab/history/observer"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const slots = 400

// Half of the sandboxes outlive the deadlines of the fence and of the lost verdict.
const workloadJSON = `{
  "name": "planted", "seed": 1, "then": "cancel",
  "fleet": {"schedulers": 1, "workers": [{"count": 3, "slots": 400, "cpu_millis": 400000, "memory_mib": 204800}]},
  "phases": [{"seconds": 18, "creates_per_s": 25, "arrivals": "uniform", "batch": 1}],
  "shapes": [{"weight": 1, "cpu_millis": 1000, "memory_mib": 512}],
  "lifetime_s": {"uniform": [0, 30]}, "result_bytes": {"uniform": [100, 3000]}, "nonzero_exit_fraction": 0.2,
  "runs": {"count": 2, "zipf": 1},
  "retries": {"fraction": 0.5, "delay_s": {"fixed": 1}, "concurrent_fraction": 0.5, "zipf": 0},
  "status_reads": {"per_s": 300, "zipf": 0},
  "kills": {"fraction": 0.4, "after_s": {"fixed": 0.5}}
}`

func TestAnHonestProxyPasses(t *testing.T) {
	t.Parallel()
	require.Empty(t, run(t, false).Violations)
}

func TestEveryLieIsCaught(t *testing.T) {
	t.Parallel()
	require.Subset(t, run(t, true).Broken(), []string{
		"P1.accepted-runs", "P3.one-id", "P4.capacity", "P5.refused-is-final", "P5.room", "P6.forward", "P7.lag",
		"P8.fence", "P9.lost-in-time", "P9.explained", "P10.once", "P10.true", "P10.durable", "P10.reaches-feed", "kill",
	})
}

func run(t *testing.T, liar bool) *check.Verdict {
	dir, clock := t.TempDir(), history.NewClock(0)
	w, err := history.NewWriter(dir, "test")
	require.NoError(t, err)
	watcher, err := observer.Start(t.TempDir(), []string{"worker-0", "worker-1", "worker-2"}, w, clock)
	require.NoError(t, err)
	c := clustertest.Start(t, cluster.Config{
		Plan: cluster.Plan{Schedulers: 1, Workers: []cluster.Workers{{Count: 3, Slots: slots, MemoryMiB: 512 * slots}}},
		Prepare: func(n *cluster.Node, cmd *exec.Cmd) error {
			if n.Role == cluster.Worker {
				cmd.Args = append(cmd.Args, "--root", payload.Root+"="+watcher.Root(n.Name))
			}
			return nil
		},
	})
	for _, n := range c.Nodes {
		node := &history.Node{Name: n.Name, Role: string(n.Role), Slots: slots, CPUMillis: 1000 * slots, MemoryMiB: 512 * slots}
		if liar && n.Name == "worker-0" {
			node.Slots = 2 // To the checker, it is a worker that takes more than it was given.
		}
		w.Add(node)
	}

	start := offer(t, c.Role(cluster.Scheduler)[0], liar, load.Config{History: w, Clock: clock, Tag: "planted", Shards: 1})
	if liar { // To the checker, it is a worker that goes on as if it had not been cut off.
		from, until := start.Add(2*time.Second), start.Add(13*time.Second)
		w.Add(&history.Fault{Do: "partition", Nodes: []string{"worker-0"}, From: from, InForce: from, Undoing: until, Until: until})
	}
	w.Add(&history.Meta{Runtime: "linux", Start: start, End: clock.Now(), ClockError: time.Millisecond})
	require.NoError(t, watcher.Close())
	require.NoError(t, w.Close())

	part, err := history.OpenDir(dir)
	require.NoError(t, err)
	verdict, err := check.Whole(t.Context(), part)
	require.NoError(t, err)
	var text strings.Builder
	verdict.Print(&text)
	t.Log(text.String())
	return verdict
}

// offer runs the workload through a proxy, and returns when it began.
func offer(t *testing.T, scheduler *cluster.Node, liar bool, config load.Config) history.Time {
	var err error
	config.Workload, err = workload.Parse([]byte(workloadJSON))
	require.NoError(t, err)
	config.Schedulers = []load.Scheduler{{Name: scheduler.Name, Address: startProxy(t, scheduler.Address, liar)}}
	generator, err := load.New(t.Context(), config)
	require.NoError(t, err)
	defer generator.Close()
	start, noFaults := time.Now(), make(chan struct{})
	close(noFaults)
	require.NoError(t, generator.Run(t.Context(), start, noFaults))
	return config.Clock.At(start)
}
