// SPDX-License-Identifier: MIT OR GPL-2.0-only

package tracing

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Only its parent hears how a process has ended, and not even that if it ignores SIGCHLD. These programs run as
// sched_process_exit, in each thread that ends, and keep what the worker needs in its sandbox's account.

// failedPids has the last processes to fail, each at its remainder. The pids are those in the sandbox, since a worker may not see the host's.
type failedPids [64]uint32

// A process that fails within briefLife is taken for a step of a script, as a grep that finds nothing is.
const briefLife = 500 * time.Millisecond

// noteFailures keeps the processes that exit with a code other than 0, or abort.
func noteFailures(kernel layout, sandboxes Sandboxes, accounts int) *program {
	const signalMask = 0x7f
	const pid, born = 8, 9 // registers that helpers keep
	p := newProgram(kernel)
	p.call(helperCurrentTask)
	p.readField("task_struct.exit_code", 4)
	p.endIf(unix.BPF_JEQ, 0)
	p.and(signalMask)
	hasExited := p.jumpIf(unix.BPF_JEQ, 0)
	p.endIf(unix.BPF_JNE, uint32(unix.SIGABRT))
	p.land(hasExited)
	p.keepKeyOf(sandboxes, func() { p.call(helperCurrentTask) })
	p.findAccount(accounts)

	p.call(helperCurrentTask)
	p.readField("task_struct.group_leader", 8)
	p.readField("task_struct.start_time", 8)
	p.emit(move, born, value, 0, 0)
	p.call(helperMonotonicNs)
	p.emit(unix.BPF_ALU64|unix.BPF_SUB|unix.BPF_X, value, born, 0, 0)
	wasBrief := p.emit(unix.BPF_JMP|unix.BPF_JSLT, value, 0, 0, briefLife.Nanoseconds())
	p.addTo(entry, int16(unsafe.Offsetof(account{}.lateFailures)), 1)
	p.land(wasBrief)

	p.call(helperCurrentTask)
	p.readInnermostPid(pid)
	p.emit(move, pid, value, 0, 0)
	p.index(len(failedPids{}), 4)
	p.emit(store|unix.BPF_W, entry, pid, int16(unsafe.Offsetof(account{}.failed)), 0)
	return p.end()
}

// readInnermostPid takes the value for a task, and makes it the pid that its process sees. It overwrites a register that helpers keep.
func (p *program) readInnermostPid(kept uint8) {
	p.readField("task_struct.group_leader", 8)
	p.readField("task_struct.thread_pid", 8)
	p.emit(move, kept, value, 0, 0)
	p.readField("pid.level", 4)
	p.compute(unix.BPF_MUL, uint32(p.offsetOf("upid"+endOfStructure)))
	p.emit(unix.BPF_ALU64|unix.BPF_ADD|unix.BPF_X, value, kept, 0, 0)
	p.read(p.offsetOf("pid.numbers")+p.offsetOf("upid.nr"), 4)
}

// index moves entry on to the element of an array that the value's remainder names. The length is a power of two.
func (p *program) index(length int, elementBytes uintptr) {
	p.and(uint32(length - 1))
	p.compute(unix.BPF_MUL, uint32(elementBytes))
	p.emit(unix.BPF_ALU64|unix.BPF_ADD|unix.BPF_X, entry, value, 0, 0)
}

// HasFailed reports whether one of the sandbox's processes has lately exited with a code other than 0, or aborted. The pid is that in the sandbox.
func (a *Account) HasFailed(pid int) bool {
	failed := a.read().failed
	return pid > 0 && failed[pid%len(failed)] == uint32(pid)
}

// EndedTimes is the CPU time of a sandbox's threads that have ended, by the helper that they descend from.
type EndedTimes struct {
	// byHelper has each helper at its pid's remainder, until another needs the place. The pid is that in the sandbox.
	byHelper [32]helperTime
	tooDeep  time.Duration // of those with over maxAncestors
}

type helperTime struct {
	pid    int64
	ran    time.Duration
	lastNs int64 // when it last grew
}

const maxAncestors = 64

// countEndedTimes leaves out the descendants of the init alone.
func countEndedTimes(kernel layout, sandboxes Sandboxes, accounts int) *program {
	const ran, kept = 8, 9 // registers that helpers keep
	const table = int16(unsafe.Offsetof(account{}.ended))
	const pidField, ranField = table, table + int16(unsafe.Offsetof(helperTime{}.ran))
	p := newProgram(kernel)
	p.keepKeyOf(sandboxes, func() { p.call(helperCurrentTask) })
	p.findAccount(accounts)
	p.call(helperCurrentTask)
	p.emit(move, kept, value, 0, 0)
	p.read(p.offsetOf("task_struct.se")+p.offsetOf("sched_entity.sum_exec_runtime"), 8)
	p.emit(move, ran, value, 0, 0)
	var isHelper []jump
	for range maxAncestors {
		p.emit(move, value, kept, 0, 0)
		p.readField("task_struct.real_parent", 8)
		p.emit(move, kept, value, 0, 0)
		p.readUID()
		isHelper = append(isHelper, p.jumpIf(unix.BPF_JLT, sandboxes.FirstUID))
	}
	p.emit(atomicAdd, entry, ran, table+int16(unsafe.Offsetof(EndedTimes{}.tooDeep)), 0)
	p.leave()

	p.land(isHelper...)
	p.emit(move, value, kept, 0, 0)
	p.readInnermostPid(kept)
	p.endIf(unix.BPF_JEQ, 1)
	p.emit(move, kept, value, 0, 0)
	p.index(len(EndedTimes{}.byHelper), unsafe.Sizeof(helperTime{}))
	p.emit(load|unix.BPF_DW, value, entry, pidField, 0)
	hasThePlace := p.emit(unix.BPF_JMP|unix.BPF_JEQ|unix.BPF_X, value, kept, 0, 0)
	p.emit(set, value, 0, 0, 0)
	p.emit(store|unix.BPF_DW, entry, value, ranField, 0)
	p.emit(store|unix.BPF_DW, entry, kept, pidField, 0)
	p.land(hasThePlace)
	p.call(helperMonotonicNs)
	p.emit(store|unix.BPF_DW, entry, value, table+int16(unsafe.Offsetof(helperTime{}.lastNs)), 0)
	p.emit(atomicAdd, entry, ran, ranField, 0)
	return p.end()
}

// EndedTimes returns them as they are now.
func (a *Account) EndedTimes() EndedTimes { return a.read().ended }

// Since is the least that a helper's descendants which have ended since an earlier reading have used. Threads that were too deep to
// trace count for every helper, so that depth hides nothing.
func (t EndedTimes) Since(earlier EndedTimes, helperPid uint32) (used, sinceLastEnded time.Duration) {
	of := func(times EndedTimes) helperTime {
		if place := times.byHelper[int(helperPid)%len(times.byHelper)]; place.pid == int64(helperPid) {
			return place
		}
		return helperTime{}
	}
	return max(of(t).ran-of(earlier).ran, 0) + max(t.tooDeep-earlier.tooDeep, 0), sinceNs(of(t).lastNs)
}
