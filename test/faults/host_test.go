package faults

import (
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
)

// A scenario requires that every create is accepted, and that each starts in time. No worker can do both on a kernel that
// starts fewer processes than are offered, and a count of cores does not say how many that is. See journal/slow-hosts.md.

const (
	// A sandbox's first start makes two processes: its init and its program.
	processesPerSandbox = 2
	// A steady scenario offers up to 40 creates a second, and its nodes cost the host half as much again.
	processesPerScenario = 40 * processesPerSandbox * 3 / 2
	// Slow links hold up to so many seconds of creates, which must all start in the second after the links recover.
	heldSeconds = 4
)

// A host is how many empty processes a second this machine starts, each in namespaces of its own.
type host float64

// measureHost runs none of Swarmbox, so no fault of the product can lighten the suite. The best of its tries counts.
func measureHost(t *testing.T) (best host) {
	const tries, length = 3, time.Second
	program, err := exec.LookPath("true")
	require.NoError(t, err)
	for range tries {
		var group errgroup.Group
		var started atomic.Int64
		began := time.Now()
		for range runtime.NumCPU() {
			group.Go(func() (err error) {
				for ; err == nil && time.Since(began) < length; started.Add(1) {
					cmd := exec.Command(program)
					cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNS}
					err = cmd.Run()
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
		best = max(best, host(float64(started.Load())/time.Since(began).Seconds()))
	}
	return best
}

// sideBySide is how many steady scenarios the host can take.
func (h host) sideBySide() int { return max(outagesAtOnce, int(h/processesPerScenario)) }

// runsOf returns the scenario as it is, unless the kernel could not start the processes of its busiest second.
// Then it runs twice, under the same rules: at its whole rate with simulated sandboxes, and with real ones at the host's limit.
func (h host) runsOf(s scenario) []scenario {
	busiest := s.peakCreatesPerS() * processesPerSandbox
	if s.Does(workload.Delay) {
		busiest *= heldSeconds
	}
	if busiest <= float64(h) {
		return []scenario{s}
	}
	return []scenario{s.with("simulated", "--runtime", "simulated"), s.with("real", "--scale-rate", float64(h)/busiest)}
}
