package linux_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	goruntime "runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

var sandboxes = flag.Int("sandboxes", min(100_000, 3600*goruntime.NumCPU()), "how many TestLeaksNothing runs")

const leakSlots = 12

// A census counts what a worker could leak.
type census struct {
	Processes, Descriptors, HelperDescriptors, Mounts, Cgroups, Goroutines int
}

// It takes minutes and about one core, so the other tests run beside it.
func TestLeaksNothing(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	earlierGoroutines = goroutines()
	pristine := steadyCensus("")
	r := open(t, linux.Config{Slots: leakSlots})
	h, mark := runtimetest.Enclose(t, r, time.Hour), marker()
	s := h.Begin(runtimetest.Command("sleep", mark))
	cgroups := ""
	if os.Geteuid() == 0 {
		cgroups = filepath.Dir(memoryCgroup(awaitSleepers(t, mark, 1)[0]))
	}
	s.Kill()
	s.Wait()

	fillScratchPool(h)
	churn(t, h, 1000)
	time.Sleep(7 * time.Second) // for the pools to be restocked, and idle inits and views to go
	warm, warmKB := steadyCensus(cgroups), memoryKB()
	churn(t, h, *sandboxes)
	requireCensus(t, warm, cgroups)
	t.Logf("after %d sandboxes: %+v, and memory went from %d to %d KB", *sandboxes, warm, warmKB, memoryKB())
	require.Less(t, memoryKB(), warmKB+2048, "Go's threads and timers grow by 500 KB; 16 bytes for each of 100,000 would show")

	require.NoError(t, h.Close())
	require.NoError(t, r.Close())
	requireCensus(t, pristine, "")
}

// fillScratchPool uses as many disks at once as churn ever can, since the pool keeps them.
func fillScratchPool(h *runtimetest.Harness) {
	for range leakSlots {
		spec := runtimetest.Command("sleep", "1000")
		spec.WritableRoot, spec.MemoryMib = true, 64
		s := h.Begin(spec)
		defer s.Wait()
		defer s.Kill()
	}
}

// churn ends sandboxes in every way there is.
func churn(t *testing.T, h *runtimetest.Harness, count int) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range leakSlots {
		all.Go(func() {
			for n := next.Add(1); n <= int64(count) && !t.Failed(); n = next.Add(1) {
				spec, want := runtimetest.Command("/bin/busybox", "true"), apiv1.Reason_completed
				switch n % 200 {
				case 1:
					_, err := h.Try(runtimetest.Command("missing"))
					assert.Error(t, err)
				case 2:
					spec.Command, spec.TimeoutS, want = []string{"sleep", "1000"}, 0.001, apiv1.Reason_timeout
				case 3:
					spec.Command, want = []string{"sleep", "1000"}, apiv1.Reason_killed
				case 4:
					spec.Command = []string{"bash", "-c", "sleep 1000 & cat > out; echo > /dev/udp/127.0.0.1/9"}
					spec.Stdin, spec.OutputFiles = []byte("in"), []string{"out"}
				case 5:
					spec.WritableRoot, spec.MemoryMib = true, 64
				}
				if s, err := h.Try(spec); assert.NoError(t, err) {
					if want == apiv1.Reason_killed {
						s.Output("true")
						s.Kill()
					}
					assert.Equal(t, want, s.Wait().GetReason())
				}
			}
		})
	}
	all.Wait()
}

func requireCensus(t *testing.T, want census, cgroups string) {
	got := takeCensus(cgroups)
	for deadline := time.Now().Add(20 * time.Second); got != want && time.Now().Before(deadline); got = takeCensus(cgroups) {
		time.Sleep(pollInterval)
	}
	require.Equal(t, want, got)
}

// steadyCensus is for what later ones must equal, and so leaves out whatever is only passing.
func steadyCensus(cgroups string) census {
	last := takeCensus(cgroups)
	for same := 0; same < 10; same++ {
		time.Sleep(pollInterval)
		if now := takeCensus(cgroups); now != last {
			last, same = now, -1
		}
	}
	return last
}

// earlierGoroutines are not counted: one of another test's that ended would hide one of ours.
var earlierGoroutines []string

func goroutines() []string {
	stacks := make([]byte, 1<<20)
	var ids []string
	for _, id := range regexp.MustCompile(`(?m)^goroutine \d+`).FindAll(stacks[:goruntime.Stack(stacks, true)], -1) {
		ids = append(ids, string(id))
	}
	return ids
}

func takeCensus(cgroups string) census {
	count := func(pattern string) int {
		matches, _ := filepath.Glob(pattern)
		return len(matches)
	}
	pids := family(os.Getpid())
	c := census{
		Processes: len(pids), Descriptors: count("/proc/self/fd/*"),
		// Other tests mount things on this host too.
		Mounts: strings.Count(procFile(os.Getpid(), "mountinfo"), "TestLeaksNothing"),
	}
	for _, id := range goroutines() {
		if !slices.Contains(earlierGoroutines, id) {
			c.Goroutines++
		}
	}
	for _, pid := range pids[1:] {
		c.HelperDescriptors += count(fmt.Sprint("/proc/", pid, "/fd/*"))
	}
	if cgroups != "" {
		c.Cgroups = count(cgroups + "/*/cgroup.procs")
	}
	return c
}

// memoryKB is our live heap and the helpers' private memory.
func memoryKB() int {
	var stats goruntime.MemStats
	goruntime.GC()
	goruntime.GC()
	goruntime.ReadMemStats(&stats)
	total := int(stats.HeapAlloc >> 10)
	for _, pid := range family(os.Getpid())[1:] {
		_, rest, _ := strings.Cut(procFile(pid, "status"), "RssAnon:")
		var kb int
		_, _ = fmt.Sscan(rest, &kb)
		total += kb
	}
	return total
}
