package meter

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

func timesOf(number int, c procfs.CPUStat) CPUTimes {
	return CPUTimes{number, sandbox.Seconds(c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ), sandbox.Seconds(c.Idle + c.Iowait), sandbox.Seconds(c.Steal)}
}

// oneSecondOf returns an interval in which the host's counters moved by so much, and each thread did the same.
func oneSecondOf(cpus []procfs.CPUStat, threads int, each threadTimes) cpuInterval {
	before := &cpuSample{at: time.Now()}
	after := &cpuSample{at: before.at.Add(time.Second)}
	for cpu, stat := range cpus {
		before.Cpus, after.Cpus = append(before.Cpus, CPUTimes{number: cpu}), append(after.Cpus, timesOf(cpu, stat))
	}
	return cpuInterval{
		length: time.Second, used: time.Duration(threads) * each.ran, limitCores: 1, host: after.loadSince(before, time.Second),
		threads: slices.Repeat([]busyThread{{each, unix.CPUSet{1<<len(cpus) - 1}}}, threads), isRunnable: func() bool { return true },
	}
}

func TestTheHostsCountersSayWhoHadTheCPU(t *testing.T) {
	const ms = time.Millisecond
	type cpus = []procfs.CPUStat
	idle, busy := procfs.CPUStat{Idle: 1}, procfs.CPUStat{User: 1}
	crowd := threadTimes{ms / 2, 20 * ms, 20}
	for name, test := range map[string]struct {
		cpuInterval
		stall time.Duration
	}{
		"a loop with half stolen":                {oneSecondOf(cpus{{User: 0.47, Steal: 0.53}}, 1, threadTimes{ran: 470 * ms}), 530 * ms},
		"the same, among CPUs that lost nothing": {oneSecondOf(cpus{{User: 0.47, Steal: 0.53}, busy, busy, idle}, 1, threadTimes{ran: 470 * ms}), 530 * ms},
		"a loop beside a CPU with half stolen":   {oneSecondOf(cpus{{User: 0.47, Steal: 0.53}, busy}, 1, threadTimes{ran: 1000 * ms}), 0},
		"a sleeper with half stolen":             {oneSecondOf(cpus{{User: 0.5, Steal: 0.5}}, 1, threadTimes{ran: 10 * ms}), 10 * ms},
		"two that talk, on a full CPU":           {oneSecondOf(cpus{busy}, 2, threadTimes{50 * ms, 500 * ms, 10_000}), 900 * ms},
		"two that talk, and wake idle CPUs":      {oneSecondOf(cpus{{User: 0.1, Idle: 0.9}, {User: 0.1, Idle: 0.9}, busy}, 2, threadTimes{100 * ms, 400 * ms, 10_000}), 0},
		"a crowd that is alone":                  {oneSecondOf(cpus{{User: 0.1, Idle: 0.9}, idle, idle, idle}, 200, crowd), 0},
		"a crowd on a host that is mostly idle":  {oneSecondOf(append(cpus{{User: 0.1, Idle: 0.9}, busy}, slices.Repeat(cpus{idle}, 18)...), 200, crowd), 100 * ms},
		"a crowd on a full host":                 {oneSecondOf(cpus{busy, busy, busy, busy}, 200, crowd), 900 * ms},
	} {
		stall, _ := test.cpuInterval.stall()
		require.InDelta(t, test.stall, min(stall, test.takenByOthers()), float64(ms), name)
	}
}

func TestAnExtensionThatCameAfterTheKillMakesUpForNothing(t *testing.T) {
	began := time.Now()
	m := &Meter{lookedAt: began, rate: 0.75}
	require.True(t, m.CutShort(&Timeout{length: time.Second, began: began, extended: time.Second}, began.Add(time.Second)))
}

func TestACPUThatWasStoppedStallsOnlyWhatWasRunnableThroughout(t *testing.T) {
	const ms = time.Millisecond
	for wasRunnable, want := range map[bool]time.Duration{true: 980 * ms, false: 78 * ms} {
		interval := oneSecondOf([]procfs.CPUStat{{User: 0.02, Steal: 0.98}, {Idle: 1}}, 1, threadTimes{ran: 20 * ms})
		interval.wasRunnable = wasRunnable
		stall, _ := interval.stall()
		require.InDelta(t, want, min(stall, interval.takenByOthers()), float64(ms))
	}
}

// A command's ending is read only after its output, and by then its sandbox may have been stalled at something else.
func TestAStallAfterAProgramHasHadItsTimeExcusesNothing(t *testing.T) {
	now := time.Now()
	m, limit := &Meter{lookedAt: now, stalled: time.Second}, &Timeout{length: 3 * time.Second, began: now.Add(-3 * time.Second)}
	require.False(t, limit.settleDeadline(m, now))
	limit.began = limit.began.Add(-time.Second)
	require.True(t, limit.settleDeadline(m, now))
	m.stalled += time.Hour
	require.False(t, m.CutShort(limit, time.Now().Add(time.Millisecond)))
}

func TestThreadsThatWakeTogetherOnAFullHostDoNotStarveTheirProgram(t *testing.T) {
	const ms = time.Millisecond
	full := slices.Repeat([]procfs.CPUStat{{User: 1}}, 4)
	for name, test := range map[string]struct {
		waited   time.Duration
		runnable int
		stall    time.Duration
	}{
		"asleep between bursts": {20 * ms, 0, 0},
		"caught in a burst":     {20 * ms, 100, 0},
		"taking turns":          {20 * ms, 1, 900 * ms},
		"all waiting all along": {1000 * ms, 200, 900 * ms},
	} {
		interval := oneSecondOf(full, 200, threadTimes{ms / 2, test.waited, 20})
		require.InDelta(t, test.stall, interval.surestStall(new(runnableCounts), func() int { return test.runnable }), float64(ms), name)
	}

	limit := &Timeout{began: time.Now().Add(-time.Minute)}
	m := &Meter{timeouts: []*Timeout{limit}, lookedAt: limit.began.Add(30 * time.Second), stalled: 27 * time.Second, rate: 0.9}
	m.doubt(m.stalled, 30*time.Second)
	require.False(t, m.Starved(limit))
}

func TestASlowStartUsesUpNoTimeout(t *testing.T) {
	now := time.Now()
	m, limit := &Meter{lookedAt: now}, &Timeout{length: 4 * time.Second, began: now.Add(-5 * time.Second)}
	m.NoteSlowStart(limit, now.Add(-2*time.Second))
	require.False(t, limit.settleDeadline(m, now))
	m.stalled = time.Second
	require.True(t, m.WasOwed(limit, now.Add(2500*time.Millisecond)))
	require.True(t, limit.settleDeadline(m, now.Add(3*time.Second)))
}

func TestAPoolThatTakesTurnsIsStalledAlsoWhenALookFindsItAsleep(t *testing.T) {
	const ms = time.Millisecond
	full, none := slices.Repeat([]procfs.CPUStat{{User: 1}}, 4), func() int { return 0 }
	pool, crowd := oneSecondOf(full, 16, threadTimes{5 * ms, 25 * ms, 2}), oneSecondOf(full, 200, threadTimes{ms / 2, 20 * ms, 20})
	var counts runnableCounts
	require.InDelta(t, 400*ms, pool.surestStall(&counts, func() int { return 1 }), float64(ms))
	require.InDelta(t, 400*ms, pool.surestStall(&counts, none), float64(ms))
	require.Zero(t, crowd.surestStall(&counts, none), "its waits overlap")
}

func TestAProgramThatEndsLateUnwatchedIsNotOwedWhatMayHaveBeenASleep(t *testing.T) {
	const ms = time.Millisecond
	began := time.Now()
	m, end := &Meter{lookedAt: began}, began.Add(4200*ms)
	for name, test := range map[string]struct {
		waited, stolen time.Duration
		owed           bool
	}{"it slept": {}, "it waited": {waited: 2 * time.Second, owed: true}, "its CPU was stolen": {stolen: 2 * time.Second, owed: true}} {
		limit, u := &Timeout{length: 3 * time.Second, began: began}, unwatched{from: began, used: 1700 * ms, stolen: test.stolen}
		limit.leastStall, limit.mostStall = u.stallUntil(end, LastThreads{Ran: 500 * ms, Waited: test.waited, Runnable: 1}, 1)
		require.Equal(t, test.owed, m.WasOwed(limit, end), name)
		require.True(t, m.CutShort(limit, end), "%s, and is blamed", name)
	}
}

func TestAPoolIsStarvedWhicheverLooksFindItAwake(t *testing.T) {
	const ms = time.Millisecond
	pool := oneSecondOf(slices.Repeat([]procfs.CPUStat{{User: 1}}, 4), 16, threadTimes{5 * ms, 25 * ms, 2})
	stall, _ := pool.stall()
	for name, test := range map[string]struct {
		runnable [9]int
		starved  bool
	}{
		"only late ones":              {[9]int{6: 1}, true},
		"some, during a handover":     {[9]int{1, 2, 0, 2, 0, 2}, true},
		"all, with four tasks each":   {[9]int{5, 5, 5, 5, 5, 5, 5, 5, 5}, true},
		"none":                        {[9]int{}, false},
		"one, with all of it at once": {[9]int{6: 16}, false},
	} {
		limit := &Timeout{began: time.Now()}
		m := &Meter{timeouts: []*Timeout{limit}}
		for look, runnable := range test.runnable {
			m.weigh(pool, stall, pool.length, func() int { return runnable })
			m.stalled += stall
			limit.noteStall(m.stalled, limit.began.Add(time.Duration(look+1)*pool.length))
		}
		require.Equal(t, test.starved, limit.starved, name)
	}
}

func TestAPoolWithTwoTasksIsStarvedThoughMostLooksFindItAsleep(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		each    threadTimes
		starved bool
	}{
		"two tasks wait for half of the time": {threadTimes{3 * ms, 66 * ms, 2}, true},
		"all its threads wake together":       {threadTimes{3 * ms, 200 * ms, 2}, false},
	} {
		pool, limit := oneSecondOf(slices.Repeat([]procfs.CPUStat{{User: 1}}, 4), 16, test.each), &Timeout{began: time.Now()}
		m := &Meter{timeouts: []*Timeout{limit}, runnable: runnableCounts{1, 2}, check: stallChecks{whole: waitCheck{4}}}
		pool.isRunnable = func() bool { return false }
		for look := range 5 {
			stall, _ := pool.stall()
			if stall = m.check.believed(pool, stall, pool.length, m.runnable); stall > 0 {
				m.weigh(pool, stall, pool.length, func() int { return 0 })
			}
			m.stalled += stall
			limit.noteStall(m.stalled, limit.began.Add(time.Duration(look+1)*pool.length))
		}
		require.Equal(t, test.starved, limit.starved, name)
	}
}
