package faults

import (
	"fmt"
	"math"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
)

// A scenario requires that every create is accepted, and that each starts in time. No worker can do both on a kernel that
// starts fewer processes than are offered, and a count of cores does not say how many that is. See journal/slow-hosts.md.

const (
	// A host is starved if its hypervisor withholds this much of the CPU that it wants.
	starvedFraction = 0.2
	// A sandbox's first start makes two processes: its init and its program.
	processesPerSandbox = 2
	// A steady scenario offers up to 40 creates a second. With its nodes' work each costs as much as four empty processes,
	// and its deadlines need half of the host to spare.
	processesPerScenario = 40 * 4 * 2
	// A create crosses a slow link so many times. All that are on their way start in the second after it recovers.
	crossings = 4
	// A scaled scenario has a create for so many of the host's processes, and at least a steady one's rate.
	processesPerScaledCreate, leastScaledRate = 16, 40
)

// A host is this machine. A hypervisor can make it several times slower from one minute to the next.
type host struct {
	// These are processes a second: at the last measure, and the fewest since it was last not starved. While it is not starved
	// both are infinite, which leaves the suite as it is.
	latest, fewest float64
	cpu            procfs.CPUStat // at the last measure
}

func newHost(t *testing.T) *host { return &host{math.Inf(1), math.Inf(1), readCPU(t)} }

func readCPU(t *testing.T) procfs.CPUStat {
	proc, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	stat, err := proc.Stat()
	require.NoError(t, err)
	return stat.CPUTotal
}

// measure comes before each round.
func (h *host) measure(t *testing.T) {
	rate, now := processesPerS(t), readCPU(t)
	wanted := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal }
	withheld := (now.Steal - h.cpu.Steal) / (wanted(now) - wanted(h.cpu))
	if h.cpu = now; withheld > starvedFraction {
		h.latest, h.fewest = rate, min(h.fewest, rate)
	} else {
		h.latest, h.fewest = math.Inf(1), math.Inf(1)
	}
	t.Logf("this host starts %.0f processes a second, and was denied %.0f%% of the CPU that it wanted", rate, 100*withheld)
}

// processesPerS counts empty ones, each in namespaces of its own. It runs none of Swarmbox, and the best of its tries counts.
func processesPerS(t *testing.T) (best float64) {
	const tries, length = 2, time.Second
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
		best = max(best, float64(started.Load())/time.Since(began).Seconds())
	}
	return best
}

// sideBySide is how many steady scenarios the host can take.
func (h *host) sideBySide() int {
	return max(outagesAtOnce, int(min(h.fewest/processesPerScenario, math.MaxInt32)))
}

// runsOf returns the scenario as it is, unless it is a heavy one whose slow links end in more processes than the kernel can start.
// Then each of its demands is made where it can be met. Every rule holds at the whole rate with simulated sandboxes, and at
// the host's rate with real ones. With real ones at the whole rate, creates may be refused, and every other rule holds.
func (h *host) runsOf(s scenario) []scenario {
	var burst float64
	for _, f := range s.Faults {
		if f.Do == workload.Delay {
			burst = max(burst, s.peakCreatesPerS()*max(1, crossings*f.Amount/1000))
		}
	}
	if s.variant != "" || waveOf(s.Workload) != "heavy" || burst*processesPerSandbox <= h.latest {
		return []scenario{s}
	}
	scale := max(h.latest/processesPerScaledCreate, leastScaledRate) / s.peakCreatesPerS()
	return []scenario{s.with(simulated, "--runtime=simulated"), s.with("-scaled", fmt.Sprint("--scale-rate=", scale)), s.with(overloaded)}
}

const simulated, overloaded = "-simulated", "-overloaded"

// onlyRefused reports whether a run's only fault was to refuse creates.
func onlyRefused(r *report.Report) bool {
	return len(r.Violations) > 0 && len(r.FaultsNotInjected) == 0 && !slices.ContainsFunc(r.Violations, func(v check.Violation) bool {
		return v.Rule != "P5.room" && (v.Count != 1 || !strings.HasPrefix(v.Summary, "the accepted fraction"))
	})
}
