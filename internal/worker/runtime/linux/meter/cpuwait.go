package meter

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// The kernel counts how long each thread has waited for a CPU, but not who had it. So a sandbox's stall is worked out from
// what it could have had: the time for which it was busy, less the time that the same work would have taken with its limit
// and its own CPUs to itself. journal/stalls.md has the measures that were rejected.

const (
	// wakeTime is how long a thread may take to get a CPU that is idle.
	wakeTime = 50 * time.Microsecond
	// Threads that have ended are taken to have waited like the live ones, which can stand for up to so many times their own work.
	maxUnseenRatio = 8
)

// threadTimes are a line of /proc/PID/schedstat, or the difference of two.
type threadTimes struct {
	ran, waited time.Duration
	turns       int64
}

// A busyThread has run since the last look.
type busyThread struct {
	threadTimes
	cpus unix.CPUSet // its affinity
}

// A cpuInterval is what a sandbox did between two looks.
type cpuInterval struct {
	length, used time.Duration
	carried      time.Duration // the part of length from before the first look, which a wait may have spanned
	limitCores   float64
	throttled    bool // by its own quota
	threads      []busyThread
	host         hostLoad
	// earlierWait is the recent intervals' waitRatio. The threads that are alive at one look are a poor sample of those that were not.
	earlierWait float64
	wasRunnable bool        // at the first look
	isRunnable  func() bool // at the second look
}

// wait leaves out the time that idle CPUs took to wake, which cannot be more than they were idle.
func (i cpuInterval) wait(t busyThread) time.Duration {
	idle := i.host.idle(t.cpus, i.length) / time.Duration(max(t.cpus.Count(), 1))
	return max(t.waited-min(time.Duration(t.turns)*wakeTime, idle), 0)
}

// stolen is what a hypervisor has taken from each live thread, and from all threads together.
func (i cpuInterval) stolen() (each []time.Duration, all time.Duration) {
	// A CPU that did little work says little about what was stolen from a sandbox that may have slept. But one that was
	// stopped for most of the interval looks the same, and so does a sandbox that was runnable on it throughout.
	cpus, unseen := unionOf(i.demand()), i.used
	ratio := i.host.stealRatio(cpus, max(i.used, i.length/4, 1))
	if ratio > 0 && i.used < i.length/4 && !i.throttled && i.wasRunnable && i.isRunnable() {
		ratio = i.host.stealRatio(cpus, max(i.used, 1))
	}
	for _, t := range i.threads {
		stolen := max(min(time.Duration(ratio*float64(t.ran)), i.length-t.ran-i.wait(t)), 0)
		each, all, unseen = append(each, stolen), all+stolen, unseen-t.ran
	}
	return each, all + time.Duration(ratio*float64(max(unseen, 0)))
}

// demand is how many of its threads have each affinity.
func (i cpuInterval) demand() map[unix.CPUSet]int {
	demand := map[unix.CPUSet]int{}
	for _, t := range i.threads {
		demand[t.cpus]++
	}
	return demand
}

// takenByOthers is the longest stall that others can have caused, by what they used or stole of the sandbox's CPUs.
func (i cpuInterval) takenByOthers() (most time.Duration) {
	// Threads that outnumber their CPUs wait for each other. Others add to that only while they fill every CPU, give or take
	// this much imbalance between CPUs.
	const imbalance = 2
	if len(i.threads) == 0 {
		return i.length
	}
	var ran time.Duration
	ranOn := map[unix.CPUSet]time.Duration{}
	for _, t := range i.threads {
		ran += t.ran
		ranOn[t.cpus] += t.ran
	}
	stretch := float64(i.length) / float64(max(i.length-i.carried, 1)) // as the host's load has been stretched
	for cpus, threads := range i.demand() {
		count := time.Duration(cpus.Count())
		own := time.Duration(float64(i.used) * stretch * float64(ranOn[cpus]) / float64(ran))
		others := count*i.length - i.host.idle(cpus, i.length) - own
		if threads > cpus.Count() {
			others = min(others, others*imbalance/max(count, 1))
		}
		most = max(most, others)
	}
	_, stolen := i.stolen()
	return most + stolen
}

// waitRatio is how long its live threads have waited for each second that they ran.
func (i cpuInterval) waitRatio() float64 {
	var ran, waited time.Duration
	for _, t := range i.threads {
		ran, waited = ran+t.ran, waited+i.wait(t)
	}
	return float64(waited) / float64(max(ran, i.used/maxUnseenRatio, 1))
}

// stall is how much sooner the work would have been done, had no neighbour wanted a CPU. It is negative for a sandbox that is ahead
// of its quota. rest is the part of the interval in which the sandbox is not known to have wanted one.
func (i cpuInterval) stall() (stall, rest time.Duration) { return i.stallIfAwakeTogether(1) }

// surestStall is for threads that outnumber their CPUs, whose waits may be for each other. They are taken to be awake together in
// the number that the look found runnable, or else that earlier looks did.
func (i cpuInterval) surestStall(earlier *runnableCounts, countRunnable func() int) time.Duration {
	const inAHandover = 2 // the thread that has woken another is runnable too
	cpus := usableCPUs(i.demand())
	if len(i.threads) <= cpus {
		return i.length
	}
	together := len(i.threads)
	if found := countRunnable(); found > 0 {
		together, earlier.looks, earlier.threads = found, earlier.looks+1, earlier.threads+found
	} else if earlier.looks > 0 && i.mayHaveTakenTurns() {
		together = earlier.threads / earlier.looks
	} else if usual := (earlier.threads + earlier.looks - 1) / max(earlier.looks, 1); usual > 0 && i.wanted() <= time.Duration(usual)*i.length {
		together = usual
	}
	// A pool has a few of its threads awake at a time, and a crowd has most.
	if together < len(i.threads) && together <= max(cpus, inAHandover, len(i.threads)/2) && i.mayHaveTakenTurns() {
		together = 1
	}
	stall, _ := i.stallIfAwakeTogether(together)
	return max(stall, 0)
}

// runnableCounts are sums over the looks that found any thread of a sandbox runnable, while they outnumbered its CPUs.
type runnableCounts struct{ looks, threads int }

// mayHaveTakenTurns reports whether its threads' times fit in it one after another.
func (i cpuInterval) mayHaveTakenTurns() bool { return i.wanted() <= i.length }

func (i cpuInterval) wanted() (wanted time.Duration) {
	for _, t := range i.threads {
		wanted += t.ran + i.wait(t)
	}
	return wanted
}

func (i cpuInterval) stallIfAwakeTogether(threads int) (stall, rest time.Duration) {
	var ran, waited, longest float64
	demand, wantedOf := i.demand(), map[unix.CPUSet]float64{}
	stolenFrom, stolen := i.stolen()
	for n, t := range i.threads {
		wait := i.wait(t)
		wanted := float64(t.ran + wait + stolenFrom[n])
		ran, waited, longest = ran+float64(t.ran), waited+float64(wait), max(longest, wanted)
		wantedOf[t.cpus] += wanted
	}
	used := float64(i.used)
	waited += max(used-ran, 0)*max(i.waitRatio(), i.earlierWait) + float64(stolen)
	if waited == 0 {
		return 0, max(i.length-i.used, 0)
	}
	wanted := used + waited
	cpus := float64(usableCPUs(demand))

	// Threads may have taken turns, so their times add up. But not if they were waiting for each other or for their quota.
	// Threads that crowd their CPUs and then sleep leave the same counts as threads that take turns behind a neighbour.
	// Only the second kind are still runnable at each look.
	busy := max(wanted/float64(threads), min(longest, wanted))
	if i.throttled || cpus < float64(len(i.threads)) && cpus <= i.limitCores && !i.isRunnable() {
		busy = longest
	} else if cpus >= float64(len(i.threads)) {
		cpus = i.limitCores // those that have ended may have had more
	}
	busy = min(busy, float64(i.length))
	if busy == 0 {
		return 0, i.length
	}
	atOnce := wanted / busy
	for set, theirs := range wantedOf { // threads that crowd their own CPUs gain nothing by another thread's
		atOnce -= max(theirs/busy-float64(set.Count()), 0)
	}
	return time.Duration(busy - used/min(atOnce, i.limitCores, cpus)), i.length - time.Duration(busy)
}

// A quotaBalance evens out the stalls of a sandbox that is throttled. At any look it may be up to a period ahead of its quota
// or behind it, so a period is held back, but only once.
type quotaBalance time.Duration

func (b *quotaBalance) settle(stall time.Duration) time.Duration {
	sum := max(time.Duration(*b)+stall, -cgroup.CPUPeriod)
	*b = quotaBalance(min(sum, cgroup.CPUPeriod))
	return max(sum-cgroup.CPUPeriod, 0)
}

// A waitCheck tests a sandbox's stalls against what it is doing at each look. Threads that wake together wait for each other,
// and those waits add up as if they had taken turns behind a neighbour. But a sandbox that is stalled for most of its time
// has a runnable thread at most looks.
type waitCheck struct {
	doubt float64 // how many more looks should have found one than did
}

// believes takes the fraction of the last interval that seems to have been a stall. Once it doubts a sandbox, it believes only
// the looks that find it runnable. That is noisy, but on average still covers a real stall.
func (c *waitCheck) believes(rate float64, isRunnable func() bool) bool {
	const slack, tooMuchDoubt = 0.1, 3 // so it takes four looks, since a program may just have gone to sleep
	if rate < slack {
		return true
	}
	if isRunnable() {
		c.doubt = max(c.doubt+rate-slack-1, 0)
		return true
	}
	c.doubt = min(c.doubt+rate-slack, tooMuchDoubt+1)
	return c.doubt < tooMuchDoubt
}

// stallChecks have a waitCheck for the whole of an estimate, and one for its surest part. A pool with several tasks at a time fails
// the first, since their waits are added up. The few looks that find it runnable are then too noisy a measure of its real stall.
type stallChecks struct{ whole, surest waitCheck }

// believed returns the part of an estimate that counts.
func (c *stallChecks) believed(i cpuInterval, stall, length time.Duration, earlier runnableCounts) time.Duration {
	if stall <= 0 {
		return 0
	}
	surest := min(stall, i.surestStall(&earlier, func() int { return 0 }))
	believesSurest := c.surest.believes(float64(surest)/float64(length), i.isRunnable)
	switch {
	case c.whole.believes(float64(stall)/float64(length), i.isRunnable):
		return stall
	case believesSurest:
		return surest
	}
	return 0
}

// usableCPUs is how many CPUs some threads could use at once, given how many of them have each affinity.
func usableCPUs(demand map[unix.CPUSet]int) (usable int) {
	for cpus, threads := range demand {
		usable += min(threads, cpus.Count())
	}
	union := unionOf(demand)
	return max(min(usable, union.Count()), 1)
}

func unionOf(demand map[unix.CPUSet]int) (union unix.CPUSet) {
	for cpus := range demand {
		for word := range cpus {
			union[word] |= cpus[word]
		}
	}
	return union
}

// ThreadsSince returns the times of a slot's threads, and what those that have run have done since the earlier ones were read.
func ThreadsSince(c *cgroup.Group, earlier map[int]threadTimes) (all map[int]threadTimes, busy []busyThread) {
	all = map[int]threadTimes{}
	for _, tid := range c.Threads() {
		var now threadTimes
		text, _ := kernel.ReadStart(fmt.Sprint("/proc/", tid, "/schedstat"))
		if _, err := fmt.Sscan(text, &now.ran, &now.waited, &now.turns); err != nil {
			continue // it has ended
		}
		all[tid] = now
		last := earlier[tid]
		t := busyThread{threadTimes: threadTimes{now.ran - last.ran, now.waited - last.waited, now.turns - last.turns}}
		if t.ran > 0 && unix.SchedGetaffinity(tid, &t.cpus) == nil {
			busy = append(busy, t)
		}
	}
	return all, busy
}

// threadStates has a letter for each thread, up to the first that is runnable. So it sees a wait that is not over, which the kernel has yet to count.
func threadStates(c *cgroup.Group) string {
	var states []byte
	for _, tid := range c.Threads() {
		if states = append(states, kernel.StateOf(tid)); states[len(states)-1] == 'R' {
			break
		}
	}
	return string(states)
}

func countRunnableThreads(c *cgroup.Group) int {
	return len(slices.DeleteFunc(c.Threads(), func(tid int) bool { return !kernel.IsInState(tid, "R") }))
}
