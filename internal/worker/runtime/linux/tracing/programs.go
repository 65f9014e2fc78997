// SPDX-License-Identifier: MIT OR GPL-2.0-only

package tracing

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The arguments of signal_generate, which runs in the sender of each signal.
const signal, info, victim = 0, 1, 2

// entry is a register that helpers keep, for a pointer into a map.
const entry = 7

// The fields of an account that these programs write.
const (
	signalsField      = int16(unsafe.Offsetof(account{}.signals))
	stoppedField      = int16(unsafe.Offsetof(account{}.stopped))
	stoppedSinceField = int16(unsafe.Offsetof(account{}.stoppedSinceNs))
	longestStopField  = int16(unsafe.Offsetof(account{}.longestStopNs))
	allStopsField     = int16(unsafe.Offsetof(account{}.allStopsNs))
	alarmsField       = int16(unsafe.Offsetof(account{}.alarms))
	disksReadField    = int16(unsafe.Offsetof(account{}.disksRead))
)

// process is the place on the stack of a key in the map of stopped processes: a pid and its sandbox's uid.
const process = keyNumber - keyBytes

// codeOffset is that of si_code in a signal's info.
const codeOffset = 8

// countSignals counts the host's signals in the victim's account, and times each stop until the next SIGCONT, whoever sends that.
// stopped has the processes that are stopped, so that a signal which is repeated counts once.
func countSignals(kernel layout, sandboxes Sandboxes, accounts, stopped int) *program {
	p := newProgram(kernel)
	p.argument(signal)
	fromAnybody := p.jumpIf(unix.BPF_JEQ, uint32(unix.SIGCONT))
	p.endUnlessSentByHost(sandboxes)
	p.land(fromAnybody)
	p.keepKeyOf(sandboxes, func() { p.argument(victim) })
	p.emit(store|unix.BPF_W, stack, value, process+4, 0)
	p.argument(victim)
	p.readField("task_struct.tgid", 4)
	p.emit(store|unix.BPF_W, stack, value, process, 0)
	p.findAccount(accounts)

	p.argument(signal)
	isStop, isContinue := p.jumpIf(unix.BPF_JEQ, uint32(unix.SIGSTOP)), p.jumpIf(unix.BPF_JEQ, uint32(unix.SIGCONT))
	p.addTo(entry, signalsField, 1)
	p.leave()

	p.land(isStop)
	p.pointAt(third, keyNumber)
	p.emit(set, fourth, 0, 0, unix.BPF_NOEXIST)
	p.callOnMap(helperUpdate, stopped, process)
	p.endIf(unix.BPF_JNE, 0)
	p.beginStop()
	p.leave()

	p.land(isContinue)
	p.callOnMap(helperDelete, stopped, process)
	p.endIf(unix.BPF_JNE, 0)
	p.endStop()
	return p.end()
}

// countAlarms runs at each signal. A test runner that runs out of patience gets SIGALRM, or signals its test to end.
func countAlarms(kernel layout, sandboxes Sandboxes, accounts int) *program {
	p := newProgram(kernel)
	p.argument(signal)
	fromAnybody := p.jumpIf(unix.BPF_JEQ, uint32(unix.SIGALRM)) // a timer fires in whatever is running
	var ends []jump
	for _, ending := range []unix.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGQUIT} {
		ends = append(ends, p.jumpIf(unix.BPF_JEQ, uint32(ending)))
	}
	p.endIf(unix.BPF_JNE, uint32(unix.SIGKILL))
	const details, fromKernel = 1, 1 // the kernel kills at a limit, in whatever has reached that
	p.argument(details)
	p.toEnd = append(p.toEnd, p.skipIf(value, unix.BPF_JEQ, fromKernel))
	p.land(ends...)
	p.call(helperCurrentTask)
	p.readUID()
	p.endIf(unix.BPF_JLT, sandboxes.FirstUID)
	p.land(fromAnybody)
	p.keepKeyOf(sandboxes, func() { p.argument(victim) })
	p.findAccount(accounts)
	p.addTo(entry, alarmsField, 1)
	return p.end()
}

// A timer's SIGALRM is sent from an interrupt, where countAlarms has been seen to miss about one in 10,000. So it is also counted
// in its victim. These run as signal_deliver(signal), and as sched_process_exit.

func countHandledAlarms(kernel layout, sandboxes Sandboxes, accounts int) *program {
	p := newProgram(kernel)
	p.argument(signal)
	return p.countOwnAlarm(sandboxes, accounts)
}

func countFatalAlarms(kernel layout, sandboxes Sandboxes, accounts int) *program {
	p := newProgram(kernel)
	p.call(helperCurrentTask)
	p.readField("task_struct.exit_code", 4)
	return p.countOwnAlarm(sandboxes, accounts)
}

// countOwnAlarm takes the value for a signal that the current task has had.
func (p *program) countOwnAlarm(sandboxes Sandboxes, accounts int) *program {
	p.endIf(unix.BPF_JNE, uint32(unix.SIGALRM))
	p.keepKeyOf(sandboxes, func() { p.call(helperCurrentTask) })
	p.findAccount(accounts)
	p.addTo(entry, alarmsField, 1)
	return p.end()
}

// endStopsOfTheDead runs at each signal. A process that dies gets no SIGCONT, and sends its parent SIGCHLD. By then it has left
// its namespace, so stopped has its account's key.
func endStopsOfTheDead(kernel layout, sandboxes Sandboxes, accounts, stopped int) *program {
	const lastCodeOfDeath = 3 // CLD_DUMPED
	p := newProgram(kernel)
	p.argument(signal)
	p.endIf(unix.BPF_JNE, uint32(unix.SIGCHLD))
	p.call(helperCurrentUID)
	p.keepUID(sandboxes)
	p.emit(store|unix.BPF_W, stack, value, process+4, 0)
	p.argument(info)
	p.read(codeOffset, 4)
	p.endIf(unix.BPF_JEQ, 0)
	p.endIf(unix.BPF_JGT, lastCodeOfDeath)
	p.call(helperCurrentTask)
	p.readField("task_struct.tgid", 4)
	p.emit(store|unix.BPF_W, stack, value, process, 0)
	return p.endStopUnder(process, accounts, stopped)
}

// endStopUnder ends the program, and the stop that has this key on the stack, if there is one.
func (p *program) endStopUnder(key int64, accounts, stopped int) *program {
	p.find(stopped, key)
	p.emit(load|unix.BPF_DW, value, value, 0, 0)
	p.emit(store|unix.BPF_DW, stack, value, keyNumber, 0)
	p.callOnMap(helperDelete, stopped, key)
	p.endIf(unix.BPF_JNE, 0) // another CPU has ended it
	p.findAccount(accounts)
	p.endStop()
	return p.end()
}

// findAccount makes entry point to the account of the key that has been kept.
func (p *program) findAccount(accounts int) {
	p.find(accounts, keyNumber)
	p.emit(move, entry, value, 0, 0)
}

// beginStop counts one more stop in the account in entry. The first begins a spell.
func (p *program) beginStop() {
	p.addTo(entry, stoppedField, 1)
	p.emit(load|unix.BPF_DW, value, entry, stoppedSinceField, 0)
	p.toEnd = append(p.toEnd, p.emit(unix.BPF_JMP|unix.BPF_JNE, value, 0, 0, 0))
	p.call(helperMonotonicNs)
	p.emit(store|unix.BPF_DW, entry, value, stoppedSinceField, 0)
}

// endStop counts one less. The last ends the spell.
func (p *program) endStop() {
	p.emit(load|unix.BPF_DW, value, entry, stoppedField, 0)
	p.endIf(unix.BPF_JEQ, 0) // the stop was of an earlier sandbox
	p.addTo(entry, stoppedField, -1)
	p.emit(load|unix.BPF_DW, value, entry, stoppedField, 0)
	p.endIf(unix.BPF_JNE, 0)
	p.call(helperMonotonicNs)
	p.emit(load|unix.BPF_DW, first, entry, stoppedSinceField, 0)
	p.toEnd = append(p.toEnd, p.emit(unix.BPF_JMP|unix.BPF_JEQ, first, 0, 0, 0)) // another CPU has ended it
	p.emit(unix.BPF_ALU64|unix.BPF_SUB|unix.BPF_X, value, first, 0, 0)
	p.emit(atomicAdd, entry, value, allStopsField, 0)
	p.emit(load|unix.BPF_DW, first, entry, longestStopField, 0)
	isShorter := p.emit(unix.BPF_JMP|unix.BPF_JLE|unix.BPF_X, value, first, 0, 0)
	p.emit(store|unix.BPF_DW, entry, value, longestStopField, 0)
	p.land(isShorter)
	p.emit(set, first, 0, 0, 0)
	p.emit(store|unix.BPF_DW, entry, first, stoppedSinceField, 0)
}

// endUnlessSentByHost goes on only for a signal that was sent on purpose, by a process that is neither a sandbox's nor a helper.
func (p *program) endUnlessSentByHost(sandboxes Sandboxes) {
	const byKill, bySigqueue, byTgkill = 0, -1, -6 // SI_USER, SI_QUEUE and SI_TKILL
	p.call(helperCurrentTask)
	p.readUID()
	p.endIf(unix.BPF_JGE, sandboxes.FirstUID)
	p.endIfNamed(sandboxes.HelperName)

	// What the kernel sends by itself, as for a timer or a limit, can come from any process, and a sandbox can cause it.
	// Its info has another code, or cannot be read. A write to cgroup.kill has no info.
	p.argument(info)
	hasNoInfo := p.jumpIfNull()
	p.read(codeOffset, 4)
	isByKill, isBySigqueue := p.jumpIf(unix.BPF_JEQ, byKill), p.jumpIf(unix.BPF_JEQ, 1<<32+bySigqueue)
	p.endIf(unix.BPF_JNE, 1<<32+byTgkill)
	p.land(hasNoInfo, isByKill, isBySigqueue)
}

// keepKeyOf ends the program unless a process is a sandbox's. task makes that process the value. The value is then its Key's Number.
func (p *program) keepKeyOf(sandboxes Sandboxes, task func()) {
	// A sandbox's processes can make no namespace, so the one for their children is their own.
	task()
	p.readField("task_struct.nsproxy", 8)
	p.readField("nsproxy.pid_ns_for_children", 8)
	p.readField("pid_namespace.parent", 8)
	p.emit(add, value, 0, 0, p.offsetOf("pid_namespace.ns"))
	p.readField("ns_common.inum", 4)
	p.keepAsNamespace()

	task()
	p.readUID()
	p.keepUID(sandboxes)
}

// readUID takes the value for a task, and makes it that task's own uid. Inside overlayfs a task acts with another, its mounter's.
func (p *program) readUID() {
	p.readField("task_struct.real_cred", 8)
	p.readField("cred.uid", 4)
}

// keepUID takes the value for a uid, and keeps its sandbox's first. If it is no sandbox's, the program ends.
func (p *program) keepUID(sandboxes Sandboxes) {
	p.endIf(unix.BPF_JLT, sandboxes.FirstUID)
	hasOneUID := p.jumpIf(unix.BPF_JLT, sandboxes.FirstRangeUID)
	p.and(-sandboxes.UIDsPerRange)
	p.land(hasOneUID)
	p.keepAsNumber()
}

// The flags of a request or a bio begin with its operation.
const operationMask, operationRead, operationWrite, loopMajor = 0xff, 0, 1, 7

// countFailedRequests runs as block_rq_error(request), and counts reads and writes under the minor number of a loop device.
// It passes over the other operations, such as a discard, which a sound disk may refuse.
func countFailedRequests(kernel layout, counts int) *program {
	p := newProgram(kernel)
	p.emit(set, value, 0, 0, 0)
	p.keepAsNamespace()
	p.operationOfRequest()
	p.endIf(unix.BPF_JGT, operationWrite)
	p.diskOfRequest()
	p.readField("gendisk.major", 4)
	p.endIf(unix.BPF_JNE, loopMajor)
	p.diskOfRequest()
	p.readField("gendisk.first_minor", 4)
	p.keepAsNumber()
	p.find(counts, keyNumber)
	p.addTo(value, 0, 1)
	return p.end()
}

func (p *program) operationOfRequest() {
	p.argument(0)
	p.readField("request.cmd_flags", 4)
	p.and(operationMask)
}

func (p *program) diskOfRequest() {
	p.argument(0)
	p.readField("request.q", 8)
	p.readField("request_queue.disk", 8)
}

// noteDisksRead runs as block_bio_queue(bio), in the process that reads. A volume passes the read to its disks there too.
// A process that waits for a page which another is reading asks for it again if that read fails, so it is seen as well.
func noteDisksRead(kernel layout, sandboxes Sandboxes, accounts int) *program {
	const bio, disk = 0, 8 // an argument, and a register
	p := newProgram(kernel)
	p.endUnlessBioReads(bio)
	p.keepKeyOf(sandboxes, func() { p.call(helperCurrentTask) })
	p.findAccount(accounts)
	p.diskOfBio(bio)
	p.emit(move, disk, value, 0, 0)
	for place := range int16(maxDisksRead + 1) {
		if place == maxDisksRead {
			p.emit(set, disk, 0, 0, anyDisk)
		}
		// This takes the place if it is empty, and makes the value what was there. Threads read on several CPUs at once.
		p.emit(set, value, 0, 0, 0)
		p.emit(atomicAdd, entry, disk, disksReadField+place*keyBytes, unix.BPF_CMPXCHG) // that operation, in place of adding
		p.toEnd = append(p.toEnd, p.jumpIfNull(), p.emit(unix.BPF_JMP|unix.BPF_JEQ|unix.BPF_X, value, disk, 0, 0))
	}
	return p.end()
}

// noteFailedReadRequests runs as block_rq_error(request).
func noteFailedReadRequests(kernel layout, failures int) *program {
	p := newProgram(kernel)
	p.operationOfRequest()
	p.endIf(unix.BPF_JNE, operationRead)
	p.diskOfRequest()
	return p.noteFailedRead(failures)
}

// noteFailedReadBios runs as block_bio_complete(queue, bio), for volumes, which have no requests.
func noteFailedReadBios(kernel layout, failures int) *program {
	const bio, statusMask, statusOK, statusAgain = 1, 0xff, 0, 12 // the last is for a caller that would not wait
	p := newProgram(kernel)
	p.argument(bio)
	p.readField("bio.bi_status", 4)
	p.and(statusMask)
	p.endIf(unix.BPF_JEQ, statusOK)
	p.endIf(unix.BPF_JEQ, statusAgain)
	p.endUnlessBioReads(bio)
	p.diskOfBio(bio)
	return p.noteFailedRead(failures)
}

// noteFailedRead takes the value for a disk, and writes the time under that and under anyDisk.
func (p *program) noteFailedRead(failures int) *program {
	write := func() {
		p.pointAt(third, buffer)
		p.emit(set, fourth, 0, 0, unix.BPF_ANY)
		p.callOnMap(helperUpdate, failures, keyNumber)
	}
	p.keep(keyNumber)
	p.call(helperMonotonicNs)
	p.keep(buffer)
	write()
	p.put(keyNumber, anyDisk)
	write()
	return p.end()
}

func (p *program) endUnlessBioReads(bio int16) {
	p.argument(bio)
	p.readField("bio.bi_opf", 4)
	p.and(operationMask)
	p.endIf(unix.BPF_JNE, operationRead)
}

func (p *program) diskOfBio(bio int16) {
	p.argument(bio)
	p.readField("bio.bi_bdev", 8)
	p.readField("block_device.bd_disk", 8)
}
