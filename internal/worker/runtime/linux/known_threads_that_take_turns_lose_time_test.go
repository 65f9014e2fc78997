//go:build known

// Known issue (Verdicts): If a sandbox's `cpu_millis` covers all the CPUs that it may use, and it has more threads than that which take turns, as Python's do,
// only part of its wait for neighbours is seen. Beside five busy loops on two CPUs, such a program had 60 to 80% of its time when it read `timeout`.

package linux

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBugThreadsThatTakeTurnsOnFewCPUsAreTakenToWaitForEachOther(t *testing.T) {
	const ms = time.Millisecond
	threads := slices.Repeat([]busyThread{{threadTimes{ran: 50 * ms, waited: 200 * ms}, unix.CPUSet{3}}}, 4)
	stall, _ := cpuInterval{length: time.Second, used: 200 * ms, limitCores: 2, threads: threads}.stall()
	require.InDelta(t, 800*ms, stall, float64(ms))
}
