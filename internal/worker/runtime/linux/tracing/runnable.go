// SPDX-License-Identifier: MIT OR GPL-2.0-only

package tracing

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These programs run at each wake-up and each switch of the host, and as it charges a thread for its time. They keep the counts of stallcount.go. The kernel checks their
// loads against its own types, so those need no helper, and a thread that is not counted costs two failed lookups.

// A tally is one cgroup's entry in the map of tallies.
type tally struct {
	beganNs                       int64
	limitMillis, cpus, starvingNs int64
	lastNs                        int64  // of the last event
	threads                       uint64 // the sum of its threads' states
	hasHadQuota                   int64  // for this period, as of the last event
	// backlogNs is its stall less a quarter of the time, over the worst stretch that ends at lastNs. 0 ≤ backlogNs ≤ starvingNs.
	backlogNs              int64
	stalledNs, starvedAtNs int64
}

// A thread's state is 0 while it sleeps, and otherwise one of these. A crowded thread waits behind one of its own sandbox, or has
// narrowed its affinity and so may be doing that. A thread that is held up waits behind a stranger.
const (
	stateBits                = 20
	running, heldUp, crowded = 1, 1 << stateBits, 1 << (2 * stateBits)
)

// A countedThread is an entry in the map of threads, by the address of its task. It lasts until the thread dies or its tally does.
type countedThread struct {
	cgroup  uint64
	beganNs int64 // of its tally, since a cgroup serves one sandbox after another
	state   uint64
	// As of its last event: the time, and all that had been stolen from its CPU.
	lastNs, cpuStolenNs int64
}

// An occupant is what a CPU is running. Each has a cache line.
type occupant struct {
	_ uint64 // its cgroup, or 0 if it is idle; only BPF reads it
	_ [56]byte
}

const (
	maxCPUs = 1 << 12
	// maxCountedThreads is more than the threads of a host's sandboxes that have run of late. Others go uncounted.
	maxCountedThreads = 1 << 18

	// These are registers that helpers keep, besides entry, which points to a tally.
	thread, task = 8, 9
	fifth        = 5

	// These are on the stack.
	taskKey, cgroupKey, newState, eventNs, stolenNs, cpuKey = -8, -16, -24, -32, -40, -48
	newThread                                               = cpuKey - int16(unsafe.Sizeof(countedThread{}))

	helperCPU = 8
)

const (
	beganField       = int16(unsafe.Offsetof(tally{}.beganNs))
	limitField       = int16(unsafe.Offsetof(tally{}.limitMillis))
	cpusField        = int16(unsafe.Offsetof(tally{}.cpus))
	starvingField    = int16(unsafe.Offsetof(tally{}.starvingNs))
	lastField        = int16(unsafe.Offsetof(tally{}.lastNs))
	threadsField     = int16(unsafe.Offsetof(tally{}.threads))
	hasHadQuotaField = int16(unsafe.Offsetof(tally{}.hasHadQuota))
	backlogField     = int16(unsafe.Offsetof(tally{}.backlogNs))
	stalledField     = int16(unsafe.Offsetof(tally{}.stalledNs))
	starvedAtField   = int16(unsafe.Offsetof(tally{}.starvedAtNs))

	threadCgroupField = int16(unsafe.Offsetof(countedThread{}.cgroup))
	threadBeganField  = int16(unsafe.Offsetof(countedThread{}.beganNs))
	threadStateField  = int16(unsafe.Offsetof(countedThread{}.state))
	threadLastField   = int16(unsafe.Offsetof(countedThread{}.lastNs))
	threadStolenField = int16(unsafe.Offsetof(countedThread{}.cpuStolenNs))
)

// runnableTypes are what these programs need of the kernel's layout.
var runnableTypes = []string{
	"task_group", "cfs_bandwidth", "cgroup_subsys_state", "kernfs_node", "sched_entity", "cfs_rq", "rq", typeOfTracepoint + "sched_stat_runtime",
	typeOfTracepoint + "sched_switch", typeOfTracepoint + "sched_wakeup", typeOfTracepoint + "sched_wakeup_new",
}

const typeOfTracepoint = "btf_trace_"

// stolenFromCPU is missing from a kernel that charges stolen time to its threads, as if they had run.
const stolenFromCPU = "rq.prev_steal_time_rq"

func (l layout) showsSteal() bool { return l[stolenFromCPU] != 0 }

// runnableMaps are the maps of these programs.
type runnableMaps struct{ tallies, threads, occupants int }

// attachForStalls returns the map of tallies.
func (l *links) attachForStalls(kernel layout) (tallies int, err error) {
	var m runnableMaps
	if m.threads, err = newMap(unix.BPF_MAP_TYPE_HASH, int(unsafe.Sizeof(countedThread{})), maxCountedThreads, unix.BPF_F_NO_PREALLOC); err != nil {
		return -1, err
	}
	defer unix.Close(m.threads) // the programs keep it
	const indexBytes = 4
	m.occupants, err = bpf(unix.BPF_MAP_CREATE, &mapAttributes{kind: unix.BPF_MAP_TYPE_ARRAY, keyBytes: indexBytes, valueBytes: uint32(unsafe.Sizeof(occupant{})), entries: maxCPUs})
	if err != nil {
		return -1, err
	}
	defer unix.Close(m.occupants)
	m.tallies, err = newMap(unix.BPF_MAP_TYPE_HASH, int(unsafe.Sizeof(tally{})), maxAccounts, unix.BPF_F_NO_PREALLOC)
	if err == nil {
		err = l.attachTyped("sched_switch", countSwitch(kernel, m))
	}
	for _, tracepoint := range []string{"sched_wakeup", "sched_wakeup_new"} {
		if err == nil {
			err = l.attachTyped(tracepoint, countWakeup(kernel, m))
		}
	}
	if err == nil && kernel.showsSteal() {
		err = l.attachTyped("sched_stat_runtime", countRunning(kernel, m))
	}
	return m.tallies, err
}

// countRunning runs as sched_stat_runtime(task), which comes at each tick. So no stolen stretch is averaged over a long turn.
func countRunning(kernel layout, m runnableMaps) *program {
	p := newProgram(kernel)
	p.put(eventNs, 0)
	p.takeTask(0)
	p.find(m.tallies, cgroupKey)
	p.put(newState, running)
	p.changeState(m)
	return p.end()
}

// countSwitch runs as sched_switch(preempted, previous, next).
func countSwitch(kernel layout, m runnableMaps) *program {
	const preempted, previous, next = 0, 1, 2
	const taskDead = 0x80
	p := newProgram(kernel)
	p.put(eventNs, 0)
	p.takeTask(next)
	p.call(helperCPU)
	p.findOccupant(m)
	p.get(first, stack, cgroupKey)
	p.loadField(second, task, "task_struct.pid", unix.BPF_W)
	isBusy := p.skipIf(second, unix.BPF_JNE, 0)
	p.emit(set, first, 0, 0, 0)
	p.land(isBusy)
	p.emit(store|unix.BPF_DW, value, first, 0, 0)
	p.put(newState, running)
	p.changeState(m)

	p.get(thread, stack, cgroupKey) // the next one's
	p.takeTask(previous)
	p.put(newState, 0)
	p.argument(preempted)
	wasPreempted := p.jumpIf(unix.BPF_JNE, 0)
	p.loadField(value, task, "task_struct.__state", unix.BPF_W)
	sleeps := p.jumpIf(unix.BPF_JNE, 0)
	p.land(wasPreempted)
	p.waitBehind(thread)
	p.land(sleeps)
	p.changeState(m)

	p.loadField(value, task, "task_struct.__state", unix.BPF_W)
	p.endIf(unix.BPF_JNE, taskDead)
	p.callOnMap(helperDelete, m.threads, taskKey)
	return p.end()
}

// countWakeup runs as sched_wakeup(task), and for a new one. The time that an idle CPU takes to wake is no stall.
func countWakeup(kernel layout, m runnableMaps) *program {
	p := newProgram(kernel)
	p.put(eventNs, 0)
	p.takeTask(0)
	p.loadField(value, task, "task_struct.on_cpu", unix.BPF_B)
	p.endIf(unix.BPF_JNE, 0) // it was about to sleep
	p.find(m.tallies, cgroupKey)
	p.loadField(value, task, "task_struct.wake_cpu", unix.BPF_W)
	p.findOccupant(m)
	p.get(thread, value, 0)
	p.put(newState, running)
	isIdle := p.skipIf(thread, unix.BPF_JEQ, 0)
	p.waitBehind(thread)
	p.land(isIdle)
	p.changeState(m)
	return p.end()
}

// takeTask makes an argument the task, and keeps its keys.
func (p *program) takeTask(argument int16) {
	p.get(task, arguments, 8*argument)
	p.emit(store|unix.BPF_DW, stack, task, taskKey, 0)
	p.loadField(value, task, "task_struct.sched_task_group", unix.BPF_DW)
	p.get(value, value, int16(p.offsetOf("task_group.css")+p.offsetOf("cgroup_subsys_state.cgroup")))
	p.loadField(value, value, "cgroup.kn", unix.BPF_DW)
	p.loadField(value, value, "kernfs_node.id", unix.BPF_DW)
	hasCgroup := p.skipIf(value, unix.BPF_JNE, 0)
	p.emit(set, value, 0, 0, 1) // a session's own group belongs to the root
	p.land(hasCgroup)
	p.keep(cgroupKey)
}

// findOccupant takes the value for a CPU's number.
func (p *program) findOccupant(m runnableMaps) {
	p.emit(store|unix.BPF_W, stack, value, cpuKey, 0)
	p.find(m.occupants, cpuKey)
}

// waitBehind sets newState for a task that waits for a CPU, which the cgroup in a register has. changeState sees to its affinity.
func (p *program) waitBehind(cgroup uint8) {
	p.put(newState, heldUp)
	p.get(first, stack, cgroupKey)
	isStranger := p.emit(unix.BPF_JMP|unix.BPF_JNE|unix.BPF_X, first, cgroup, 0, 0)
	p.putCrowded()
	p.land(isStranger)
}

func (p *program) putCrowded() {
	p.emit(set, first, 0, 0, 1)
	p.calculate(unix.BPF_LSH, first, 2*stateBits)
	p.emit(store|unix.BPF_DW, stack, first, newState, 0)
}

// changeState gives the task newState, if its cgroup has a tally or had one when the task was last counted.
func (p *program) changeState(m runnableMaps) {
	p.callOnMap(helperLookup, m.threads, taskKey)
	isKnown := p.skipIf(value, unix.BPF_JNE, 0)
	p.callOnMap(helperLookup, m.tallies, cgroupKey)
	done := []jump{p.jumpIfNull()}
	p.get(first, value, beganField)
	p.emit(store|unix.BPF_DW, stack, first, newThread+threadBeganField, 0)
	p.get(first, stack, cgroupKey)
	p.emit(store|unix.BPF_DW, stack, first, newThread+threadCgroupField, 0)
	for _, field := range []int16{threadStateField, threadLastField, threadStolenField} {
		p.put(newThread+field, 0)
	}
	p.pointAt(third, int64(newThread))
	p.emit(set, fourth, 0, 0, unix.BPF_ANY)
	p.callOnMap(helperUpdate, m.threads, taskKey)
	p.callOnMap(helperLookup, m.threads, taskKey)
	done = append(done, p.jumpIfNull())

	p.land(isKnown)
	p.emit(move, thread, value, 0, 0)
	p.get(first, thread, threadCgroupField)
	p.emit(store|unix.BPF_DW, stack, first, newThread, 0)
	p.callOnMap(helperLookup, m.tallies, int64(newThread))
	forget := []jump{p.jumpIfNull()}
	p.emit(move, entry, value, 0, 0)
	forget = append(forget, p.skipUnlessEqual(entry, beganField, thread, threadBeganField))
	hasMoved := p.skipUnlessEqual(stack, cgroupKey, thread, threadCgroupField)
	p.get(first, stack, newState)
	notHeldUp := p.skipIf(first, unix.BPF_JNE, heldUp)
	p.loadField(first, task, "task_struct.nr_cpus_allowed", unix.BPF_W)
	p.get(second, entry, cpusField)
	isFree := p.emit(unix.BPF_JMP|unix.BPF_JGE|unix.BPF_X, first, second, 0, 0)
	p.putCrowded()
	stays := p.emit(unix.BPF_JMP|unix.BPF_JA, 0, 0, 0, 0)
	p.land(hasMoved)
	p.put(newState, 0)
	p.land(notHeldUp, isFree, stays)
	p.advance()
	p.get(first, stack, cgroupKey)
	p.get(second, thread, threadCgroupField)
	done = append(done, p.emit(unix.BPF_JMP|unix.BPF_JEQ|unix.BPF_X, first, second, 0, 0))

	p.land(forget...)
	p.callOnMap(helperDelete, m.threads, taskKey)
	p.land(done...)
}

// advance counts the time since the last event of the tally in entry, and then changes the thread's state. It takes no lock.
// Events that race can give a few nanoseconds to the wrong state, but the sum of states stays exact.
func (p *program) advance() {
	const elapsed, threads, wanted, stall, scrap = first, second, third, fourth, fifth
	const mostBits = 40 // of elapsed, so that nothing overflows
	p.get(value, stack, eventNs)
	hasTime := p.skipIf(value, unix.BPF_JNE, 0)
	p.call(helperMonotonicNs)
	p.keep(eventNs)
	p.land(hasTime)
	p.noteStolen()
	p.emit(move, scrap, value, 0, 0)
	p.emit(atomicAdd, entry, scrap, lastField, unix.BPF_XCHG)
	p.emit(move, elapsed, value, 0, 0)
	p.combine(unix.BPF_SUB, elapsed, scrap)

	p.get(threads, stack, newState)
	p.get(scrap, thread, threadStateField)
	p.emit(store|unix.BPF_DW, thread, threads, threadStateField, 0)
	p.combine(unix.BPF_SUB, threads, scrap)
	p.emit(atomicAdd, entry, threads, threadsField, unix.BPF_ADD|unix.BPF_FETCH)
	done := []jump{p.skipIf(elapsed, unix.BPF_JSLE, 0)}
	p.emit(set, scrap, 0, 0, 1)
	p.calculate(unix.BPF_LSH, scrap, mostBits)
	p.lowerTo(elapsed, scrap)

	// The stall is elapsed × (1 − running / wanted) + stolen / wanted, where wanted is min(max(running + heldUp, 1), limit).
	p.emit(set, stall, 0, 0, 0)
	p.get(scrap, entry, hasHadQuotaField)
	noStall := []jump{p.skipIf(threads, unix.BPF_JEQ, 0), p.skipIf(scrap, unix.BPF_JNE, 0)}
	p.emit(move, wanted, threads, 0, 0)
	p.calculate(unix.BPF_RSH, wanted, stateBits)
	p.calculate(unix.BPF_AND, wanted, heldUp-1)
	p.calculate(unix.BPF_AND, threads, heldUp-1)
	p.combine(unix.BPF_ADD, wanted, threads)
	isWanted := p.skipIf(wanted, unix.BPF_JNE, 0)
	p.emit(set, wanted, 0, 0, 1)
	p.land(isWanted)
	p.calculate(unix.BPF_MUL, wanted, 1000)
	p.get(scrap, entry, limitField)
	p.lowerTo(wanted, scrap)
	p.calculate(unix.BPF_MUL, threads, 1000)
	p.combine(unix.BPF_MUL, threads, elapsed)
	p.combine(unix.BPF_DIV, threads, wanted)
	p.emit(move, stall, elapsed, 0, 0)
	p.combine(unix.BPF_SUB, stall, threads)
	p.get(scrap, stack, stolenNs)
	p.calculate(unix.BPF_MUL, scrap, 1000)
	p.combine(unix.BPF_DIV, scrap, wanted)
	p.combine(unix.BPF_ADD, stall, scrap)
	p.land(noStall...)

	// A burst beyond its limit makes up for a stall, but only for one that is still in the backlog.
	const backlog = threads
	p.get(backlog, entry, backlogField)
	p.emit(move, scrap, backlog, 0, 0)
	p.combine(unix.BPF_ADD, backlog, stall)
	p.raiseToZero(backlog)
	p.emit(move, wanted, backlog, 0, 0)
	p.combine(unix.BPF_SUB, wanted, scrap)
	p.emit(atomicAdd, entry, wanted, stalledField, 0)
	p.calculate(unix.BPF_DIV, elapsed, StarvedFraction)
	p.combine(unix.BPF_SUB, backlog, elapsed)
	p.raiseToZero(backlog)
	p.get(scrap, entry, starvingField)
	isFed := p.emit(unix.BPF_JMP|unix.BPF_JLE|unix.BPF_X, backlog, scrap, 0, 0)
	p.emit(move, backlog, scrap, 0, 0)
	p.emit(store|unix.BPF_DW, entry, value, starvedAtField, 0)
	p.land(isFed)
	p.emit(store|unix.BPF_DW, entry, backlog, backlogField, 0)
	p.land(done...)
	p.noteQuota()
}

// noteStolen takes the value for the time, and leaves it. It sets stolenNs to what the thread has lost since its last event,
// if it has been running or waiting for an idle CPU to wake.
func (p *program) noteStolen() {
	const stolen, elapsed, scrap = first, second, third
	p.put(stolenNs, 0)
	if !p.kernel.showsSteal() {
		return
	}
	p.get(stolen, task, int16(p.offsetOf("task_struct.se")+p.offsetOf("sched_entity.cfs_rq")))
	p.loadField(stolen, stolen, "cfs_rq.rq", unix.BPF_DW)
	p.loadField(stolen, stolen, stolenFromCPU, unix.BPF_DW)
	p.emit(move, elapsed, value, 0, 0)
	sinceLast := func(register uint8, field int16) {
		p.get(scrap, thread, field)
		p.emit(store|unix.BPF_DW, thread, register, field, 0)
		p.combine(unix.BPF_SUB, register, scrap)
		p.raiseToZero(register)
	}
	sinceLast(stolen, threadStolenField)
	sinceLast(elapsed, threadLastField)
	p.lowerTo(stolen, elapsed) // it may have woken on another CPU
	p.get(scrap, thread, threadStateField)
	wasNotRunning := p.skipIf(scrap, unix.BPF_JNE, running)
	p.emit(store|unix.BPF_DW, stack, stolen, stolenNs, 0)
	p.land(wasNotRunning)
}

// noteQuota keeps whether the task's cgroup has drawn all of its quota for this period. It is then owed no more.
func (p *program) noteQuota() {
	const unlimited = -1
	bandwidth := p.offsetOf("task_group.cfs_bandwidth")
	p.emit(set, second, 0, 0, 0)
	p.loadField(value, task, "task_struct.sched_task_group", unix.BPF_DW)
	p.get(first, value, int16(bandwidth+p.offsetOf("cfs_bandwidth.quota")))
	hasNone := p.skipIf(first, unix.BPF_JEQ, unlimited)
	p.get(first, value, int16(bandwidth+p.offsetOf("cfs_bandwidth.runtime")))
	hasMore := p.skipIf(first, unix.BPF_JNE, 0)
	p.emit(set, second, 0, 0, 1)
	p.land(hasNone, hasMore)
	p.emit(store|unix.BPF_DW, entry, second, hasHadQuotaField, 0)
}
