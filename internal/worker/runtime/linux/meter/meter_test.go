package meter

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
)

func TestOnlyNeighboursMakeAStall(t *testing.T) {
	const ms = time.Millisecond
	threads := func(count, cpus int, ran, waited time.Duration) []busyThread {
		return slices.Repeat([]busyThread{{threadTimes{ran: ran, waited: waited}, unix.CPUSet{1<<cpus - 1}}}, count)
	}
	for name, test := range map[string]struct {
		cpuInterval
		stall time.Duration
	}{
		"a quarter of a core":             {cpuInterval{used: 250 * ms, limitCores: 1, threads: threads(1, 8, 250*ms, 750*ms)}, 750 * ms},
		"the same, under a higher limit":  {cpuInterval{used: 250 * ms, limitCores: 4, threads: threads(1, 8, 250*ms, 750*ms)}, 750 * ms},
		"half of its limit":               {cpuInterval{used: 250 * ms, limitCores: 0.5, threads: threads(1, 8, 250*ms, 750*ms)}, 500 * ms},
		"half of four cores":              {cpuInterval{used: 2000 * ms, limitCores: 4, threads: threads(4, 8, 500*ms, 500*ms)}, 500 * ms},
		"threads that take turns":         {cpuInterval{used: 200 * ms, limitCores: 1, threads: threads(10, 4, 20*ms, 80*ms)}, 800 * ms},
		"processes that have ended":       {cpuInterval{used: 200 * ms, limitCores: 1, threads: threads(1, 8, 50*ms, 150*ms)}, 600 * ms},
		"its own quota":                   {cpuInterval{used: 100 * ms, limitCores: 0.1, throttled: true, threads: threads(1, 8, 100*ms, 900*ms)}, 0},
		"its own quota, and then a sleep": {cpuInterval{used: 400 * ms, limitCores: 1, throttled: true, threads: threads(8, 8, 50*ms, 350*ms)}, 0},
		"its own threads":                 {cpuInterval{used: 4000 * ms, limitCores: 8, threads: threads(8, 4, 500*ms, 500*ms)}, 0},
		"its own threads, pinned":         {cpuInterval{used: 400 * ms, limitCores: 4, threads: threads(8, 1, 50*ms, 350*ms)}, 0},
		"a sleep":                         {cpuInterval{used: 10 * ms, limitCores: 1, threads: threads(1, 8, 10*ms, 0)}, 0},
	} {
		test.length, test.isRunnable = time.Second, func() bool { return false }
		stall, _ := test.cpuInterval.stall()
		require.InDelta(t, test.stall, stall, float64(ms), name)
	}
}

func TestAnExtensionIsBoundedAndATimeoutBeyondItIsNotThePrograms(t *testing.T) {
	began := time.Now()
	m, limit := &Meter{lookedAt: began, rate: 0.999, recentRate: 0.999}, &Timeout{length: time.Second, began: began}
	at := began.Add(limit.length + minStallAllowed)
	limit.extended = limit.extension(m, at, UsualLookGap)
	require.Equal(t, minStallAllowed, limit.extended)
	require.True(t, m.CutShort(limit, at))

	m.rate, at = 0.75, began.Add(4*time.Second)
	limit.extended = limit.extension(m, at, UsualLookGap)
	require.Equal(t, 3*time.Second, limit.extended)
	require.False(t, m.CutShort(limit, at))
}

func TestOnlyANeighboursRequestsStallADisk(t *testing.T) {
	const s = time.Second
	require.Zero(t, new(diskWait).advance(queueTimes{s, 8 * s}, queueTimes{s, 8 * s}), "it is alone")
	require.Zero(t, new(diskWait).advance(queueTimes{}, queueTimes{s, 8 * s}), "it does not use the disk")
	require.Equal(t, s*3/8, new(diskWait).advance(queueTimes{s / 2, s}, queueTimes{s, 8 * s}))
}

func TestThreadsThatCrowdOneCPUAreNotStalledBecauseOthersCouldRunElsewhere(t *testing.T) {
	const ms = time.Millisecond
	spinners := slices.Repeat([]busyThread{{threadTimes{ran: 250 * ms, waited: 750 * ms}, unix.CPUSet{1}}}, 4)
	sleepers := slices.Repeat([]busyThread{{threadTimes{ran: ms / 10}, unix.CPUSet{0xff}}}, 4)
	interval := cpuInterval{length: time.Second, used: time.Second, limitCores: 4, threads: slices.Concat(spinners, sleepers), isRunnable: func() bool { return true }}
	stall, rest := interval.stall()
	require.InDelta(t, 0, stall, float64(ms))
	require.Zero(t, rest, "or the next interval would count it as a stall")
}

func TestASandboxThatIsAsleepAtEachLookIsNotBelievedToBeStalled(t *testing.T) {
	asleep, runnable := func() bool { return false }, func() bool { return true }
	var check waitCheck
	for range 3 {
		require.True(t, check.believes(1, asleep))
	}
	require.False(t, check.believes(1, asleep))
	require.True(t, check.believes(1, runnable))

	check = waitCheck{}
	for range 100 {
		require.True(t, check.believes(0.5, asleep), "it sleeps for the other half")
		require.True(t, check.believes(0.5, runnable))
	}
}

func TestAThrottledSandboxLosesOnePeriodOfItsStallsAndNotOneAtEachLook(t *testing.T) {
	var own, shared quotaBalance
	var stalled time.Duration
	for range 10 {
		require.Zero(t, own.settle(cgroup.CPUPeriod*9/10)+own.settle(-cgroup.CPUPeriod*9/10))
		stalled += shared.settle(cgroup.CPUPeriod / 2)
	}
	require.Equal(t, 4*cgroup.CPUPeriod, stalled)
}

func TestATimeoutIsExtendedByAWaitThatIsNotOverAndAheadOfARecentStall(t *testing.T) {
	began := time.Now()
	limit, now := &Timeout{length: time.Second, began: began}, began.Add(time.Second)
	m := &Meter{lookedAt: now, uncounted: 400 * time.Millisecond, recentRate: 1}
	require.Equal(t, m.uncounted+minLookGap+lateLook, limit.extension(m, now, minLookGap))
}

func TestThreadsThatOutnumberTheirCPUsAndAreStillRunnableHaveTakenTurns(t *testing.T) {
	const ms = time.Millisecond
	stallOf := func(count int, ran, waited time.Duration) time.Duration {
		threads := slices.Repeat([]busyThread{{threadTimes{ran: ran, waited: waited}, unix.CPUSet{3}}}, count)
		stall, _ := cpuInterval{
			length: time.Second, used: time.Duration(count) * ran, limitCores: 2, threads: threads, isRunnable: func() bool { return true },
		}.stall()
		return stall
	}
	require.InDelta(t, 800*ms, stallOf(4, 50*ms, 200*ms), float64(ms))
	require.InDelta(t, 800*ms, stallOf(40, 5*ms, 20*ms), float64(ms))
	require.InDelta(t, 0, stallOf(4, 500*ms, 500*ms), float64(ms), "they had both CPUs throughout")
}

func TestAProgramIsStarvedByItsWorstStretchAndNotByItsTotal(t *testing.T) {
	limit := &Timeout{began: time.Now()}
	limit.noteStall(15*time.Minute, limit.began.Add(time.Hour))
	require.False(t, limit.starved)
	limit.noteStall(15*time.Minute+time.Second, limit.began.Add(time.Hour+time.Second))
	require.True(t, limit.starved)
}

func TestASlowRootStallsOnlyTheSandboxesThatWaitForIO(t *testing.T) {
	slow, sound := scratch.DeviceWork{Requests: 2, Busy: time.Second}, scratch.DeviceWork{Requests: 200, Busy: time.Second}
	waits, computes := func() bool { return true }, func() bool { return false }
	require.Equal(t, time.Second-2*scratch.SlowestRequest, new(rootWait).advance(slow, waits))
	require.Zero(t, new(rootWait).advance(slow, computes))
	require.Zero(t, new(rootWait).advance(sound, waits))
}

func TestAskingDuringAPauseStarvesNobody(t *testing.T) {
	m, limit := &Meter{paused: true}, &Timeout{began: time.Now().Add(-time.Minute)}
	require.False(t, m.Starved(limit))
	m.paused, limit.began = false, time.Now() // as its resume does
	require.False(t, m.Starved(limit))
}

func TestAStallOfAThirdStarvesThoughAFifthOfItIsMissed(t *testing.T) {
	const length, promised = 12 * time.Second, 4500 * time.Millisecond
	limit := &Timeout{began: time.Now()}
	limit.noteStall(promised*4/5, limit.began.Add(length))
	require.True(t, limit.starved)
}
