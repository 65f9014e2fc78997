// Package budget holds a real worker to counts of what it does and holds, which are steady where times are not.
// A host has hundreds of workers and tens of thousands of sleeping sandboxes, so each count is multiplied by that.
// journal/sleepers.md has the counts and their floors. Raise a budget only for something that is worth its cost.
package budget

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	sleepers = 60
	// A busy machine can add to a count, as when a late answer makes a worker ask again. What the code costs is in every window.
	windows, patience = 6, 2 * time.Minute
	// Each of an init's looks at its children takes the host's one lock on its processes, and a virtual machine's CPUs can queue for that.
	looksAtAnEnd = 4
)

type budget struct {
	flags []string
	// eachSecond is for a worker whose sandboxes all sleep. eachCreate is beyond that, for a sandbox that sleeps and then exits.
	eachSecond, eachCreate        work
	superblocks, initsDescriptors int // for one sandbox
	workersDescriptors            int // with all its sleepers
}

var budgets = map[string]budget{
	"lean":    {[]string{"--lean", "--shared-cpu-millis=500"}, work{5, 50}, work{13, 220}, 0, 15, 250},
	"default": {nil, work{9, 65}, work{16, 235}, 6, 16, 250},
}

func TestAWorkerKeepsToItsBudget(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	for name, allowed := range budgets {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, mark := startWorker(t, allowed.flags), fmt.Sprint("3600.", rand.Uint64())
			for range sleepers {
				w.create("sleep", mark)
			}
			var pids []string
			require.Eventually(t, func() bool { pids = findSleepers(mark); return len(pids) == sleepers }, patience, 100*time.Millisecond)

			const window = 4 * time.Second
			asleep := requireWork(t, "each second", allowed.eachSecond, func() work {
				done, took := trace(t, w.pid, func() { time.Sleep(window) })
				return done.over(took.Seconds())
			})
			superblocks, initsDescriptors := countOwnSuperblocks(t, pids[0], pids[1]), countDescriptors(t, parentOf(t, pids[0]))
			workersDescriptors := countDescriptors(t, w.pid)
			t.Logf("a sandbox has %d superblocks, its init %d descriptors, and the worker %d", superblocks, initsDescriptors, workersDescriptors)
			assert.LessOrEqual(t, superblocks, allowed.superblocks, "superblocks")
			assert.LessOrEqual(t, workersDescriptors, allowed.workersDescriptors, "descriptors in the worker")
			assert.LessOrEqual(t, initsDescriptors, allowed.initsDescriptors, "descriptors in the init")

			const creates = 4
			requireWork(t, "each create", allowed.eachCreate, func() work {
				done, took := trace(t, w.pid, func() {
					for range creates {
						_, err := w.WaitResult(t.Context(), w.create("busybox", "sleep", "1")) // which opens no library
						require.NoError(t, err)
					}
				})
				return done.minus(asleep.over(1 / took.Seconds())).over(creates)
			})

			looks, _ := record(t, parentOf(t, pids[0]), "waitid,wait4,kill,vfork", func() {
				sleeper, err := strconv.Atoi(pids[0])
				require.NoError(t, err)
				require.NoError(t, syscall.Kill(sleeper, syscall.SIGTERM))
				require.Eventually(t, func() bool { return syscall.Kill(sleeper, 0) != nil }, patience, 100*time.Millisecond)
				time.Sleep(100 * time.Millisecond) // for its last look. If that is missed, the count is only lower.
			})
			assert.NotEmpty(t, call.FindAllString(looks, -1))
			assert.LessOrEqual(t, len(call.FindAllString(looks, -1)), looksAtAnEnd, looks)
		})
	}
}

// requireWork returns the first measure that is within the budget, or else fails and returns the last.
func requireWork(t *testing.T, what string, allowed work, measure func() work) (done work) {
	for range windows {
		done = measure()
		t.Logf("%s: %.1f wake-ups and %.0f system calls", what, done.wakeups, done.calls)
		if done.wakeups <= allowed.wakeups && done.calls <= allowed.calls {
			return done
		}
	}
	t.Errorf("%s is over its budget of %+v", what, allowed)
	return done
}

// A worker is the only one of its cluster that has room for a sandbox, and is no witness.
type worker struct {
	*client.Client
	t   *testing.T
	pid string
}

func startWorker(t *testing.T, flags []string) worker {
	const witnesses, slots = 3, sleepers + 2
	c := clustertest.Start(t, cluster.Config{
		Plan: cluster.Plan{Schedulers: 1, Workers: []cluster.Workers{{Count: witnesses, Slots: 1, MemoryMiB: 16}, {Count: 1, Slots: slots, CPUMillis: slots * 1000}}},
		Prepare: func(node *cluster.Node, cmd *exec.Cmd) error {
			if node.Role == cluster.Worker && node.Index < witnesses {
				cmd.Args = append(cmd.Args, "--preferred-witness")
			} else if node.Role == cluster.Worker { // with one thread, it waits only in its poller
				cmd.Args, cmd.Env = append(cmd.Args, flags...), append(cmd.Environ(), "GOMAXPROCS=1")
			}
			return nil
		},
	})
	node := c.Role(cluster.Worker)[witnesses]
	api, err := client.New(client.Config{URLs: c.URLs(), RetryFor: patience, RetryRefusedFor: patience})
	require.NoError(t, err)
	t.Cleanup(api.Close)
	require.Eventually(t, func() bool {
		fleet, err := api.Fleet(t.Context())
		return err == nil && len(fleet.Cells[0].Witnesses) == witnesses && !slices.Contains(fleet.Cells[0].Witnesses, node.Name)
	}, patience, 100*time.Millisecond)
	return worker{api, t, fmt.Sprint(node.PID())}
}

func (w worker) create(command ...string) (id string) {
	sb, err := w.Create(w.t.Context(), &apiv1.CreateRequest{Run: "budget", Command: command, MemoryMib: 32, TimeoutS: 3600})
	require.NoError(w.t, err)
	return sb.Id
}

func findSleepers(mark string) (pids []string) {
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range files {
		if command, _ := os.ReadFile(file); string(command) == "sleep\x00"+mark+"\x00" { // the others may have ended
			pids = append(pids, strings.Split(file, "/")[2])
		}
	}
	return pids
}
