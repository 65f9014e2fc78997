package faults

import (
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
)

// A scenario requires that every create is accepted, and that each starts in time. No worker can do both on a kernel that
// starts fewer processes than are offered, and a count of cores does not say how many that is. See journal/slow-hosts.md.

const (
	// A sandbox's first start makes two processes: its init and its program.
	processesPerSandbox = 2
	// A steady scenario offers up to 40 creates a second, and its nodes cost the host half as much again.
	processesPerScenario = 40 * processesPerSandbox * 3 / 2
	// A create crosses a slow link so many times. All that are on their way start in the second after it recovers.
	crossings = 4
	// A scaled scenario has a create for so many of the host's processes, and at least a steady one's rate.
	processesPerScaledCreate, leastScaledRate = 8, 40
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

// runsOf returns the scenario as it is, unless it is a heavy one whose slow links end in more processes than the kernel can start.
// Then each of its demands is made where it can be met. Every rule holds at the whole rate with simulated sandboxes, and at
// the host's rate with real ones. With real ones at the whole rate, creates may be refused, and every other rule holds.
func (h host) runsOf(s scenario) []scenario {
	var burst float64
	for _, f := range s.Faults {
		if f.Do == workload.Delay {
			burst = max(burst, s.peakCreatesPerS()*max(1, crossings*f.Amount/1000))
		}
	}
	if waveOf(s.Workload) != "heavy" || burst*processesPerSandbox <= float64(h) {
		return []scenario{s}
	}
	scale := max(float64(h)/processesPerScaledCreate, leastScaledRate) / s.peakCreatesPerS()
	return []scenario{s.with("-simulated", "--runtime=simulated"), s.with("-scaled", fmt.Sprint("--scale-rate=", scale)), s.with(overloaded)}
}

const overloaded = "-overloaded"

// onlyRefused reports whether a run's only fault was to refuse creates.
func onlyRefused(r *report.Report) bool {
	return len(r.Violations) > 0 && len(r.FaultsNotInjected) == 0 && !slices.ContainsFunc(r.Violations, func(v check.Violation) bool {
		return v.Rule != "P5.room" && (v.Count != 1 || !strings.HasPrefix(v.Summary, "the accepted fraction"))
	})
}
