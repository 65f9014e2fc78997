package tracing

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/sys/unix"
)

// The arguments of signal_generate, which runs in the sender of each signal.
const signal, info, victim = 0, 1, 2

// onKillByHost begins a program that goes on only for a signal that is sent to end a process, from one that is neither a sandbox's nor a helper.
func onKillByHost(kernel layout, sandboxes Sandboxes) *program {
	const (
		codeOffset       = 8     // of si_code
		byKill, byTgkill = 0, -6 // SI_USER and SI_TKILL
	)
	p := newProgram(kernel)
	p.argument(signal)
	var isKill []jump
	for _, other := range []unix.Signal{unix.SIGKILL, unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGABRT} {
		isKill = append(isKill, p.jumpIf(unix.BPF_JEQ, uint32(other)))
	}
	p.endIf(unix.BPF_JNE, uint32(unix.SIGTERM))
	p.land(isKill...)

	p.call(helperCurrentUID)
	p.endIf(unix.BPF_JGE, sandboxes.FirstUID)
	p.endIfNamed(sandboxes.HelperName)

	// What the kernel sends by itself, as for a timer or a limit, can come from any process, and a sandbox can cause it.
	// Its info has another code, or cannot be read. A write to cgroup.kill has no info.
	p.argument(info)
	hasNoInfo := p.jumpIfNull()
	p.read(codeOffset, 4)
	isByKill := p.jumpIf(unix.BPF_JEQ, byKill)
	p.endIf(unix.BPF_JNE, 1<<32+byTgkill)
	p.land(hasNoInfo, isByKill)
	return p
}

// countKills counts the host's kills under the victim's Key.
func countKills(kernel layout, sandboxes Sandboxes, counts int) *program {
	p := onKillByHost(kernel, sandboxes)
	p.keepKeyOf(sandboxes, func() { p.argument(victim) })
	return p.countAndEnd(counts)
}

// keepKeyOf ends the program unless a process is a sandbox's. task makes that process the value.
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
	p.readField("task_struct.real_cred", 8)
	p.readField("cred.uid", 4)
	p.keepUID(sandboxes)
}

// markVictims and countMarkedExits stand in for countKills on a kernel that does not describe its types. A program can then
// read no uid but the current process's. So the first puts the victim's address in a map, and the second, which runs as
// sched_process_exit(task), counts it when it exits.
func markVictims(sandboxes Sandboxes, victims int) *program {
	p := onKillByHost(nil, sandboxes)
	p.argument(victim)
	p.emit(store|unix.BPF_DW, stack, value, keyNumber, 0)
	p.pointAt(third, keyNumber) // any value will do
	p.emit(set, fourth, 0, 0, unix.BPF_ANY)
	p.callOnMap(helperUpdate, victims, keyNumber)
	return p.end()
}

// beginUnmark begins a program that takes its first argument out of the victims. The value is then 0 if it was one.
func beginUnmark(victims int) *program {
	const task = 0
	p := newProgram(nil)
	p.argument(task)
	p.emit(store|unix.BPF_DW, stack, value, keyNumber, 0)
	p.callOnMap(helperDelete, victims, keyNumber)
	return p
}

// unmarkNewProcesses runs as task_newtask(task). A process that was killed after it had exited has left its address marked.
func unmarkNewProcesses(victims int) *program { return beginUnmark(victims).end() }

func countMarkedExits(sandboxes Sandboxes, victims, counts int) *program {
	p := beginUnmark(victims)
	p.endIf(unix.BPF_JNE, 0)
	p.keepAsNamespace()
	p.call(helperCurrentUID)
	p.keepUID(sandboxes)
	return p.countAndEnd(counts)
}

// keepUID takes the value for a uid, and keeps its sandbox's first. If it is no sandbox's, the program ends.
func (p *program) keepUID(sandboxes Sandboxes) {
	p.endIf(unix.BPF_JLT, sandboxes.FirstUID)
	hasOneUID := p.jumpIf(unix.BPF_JLT, sandboxes.FirstRangeUID)
	p.and(-sandboxes.UIDsPerRange)
	p.land(hasOneUID)
	p.keepAsNumber()
}

// countFailedRequests runs as block_rq_error(request), and counts reads and writes under the minor number of a loop device.
// It passes over the other operations, such as a discard, which a sound disk may refuse.
func countFailedRequests(kernel layout, counts int) *program {
	const request, operationMask, operationWrite, loopMajor = 0, 0xff, 1, 7
	p := newProgram(kernel)
	p.emit(set, value, 0, 0, 0)
	p.keepAsNamespace()
	p.argument(request)
	p.readField("request.cmd_flags", 4)
	p.and(operationMask)
	p.endIf(unix.BPF_JGT, operationWrite) // a read is 0

	readOfDisk := func(field string) {
		p.argument(request)
		p.readField("request.q", 8)
		p.readField("request_queue.disk", 8)
		p.readField(field, 4)
	}
	readOfDisk("gendisk.major")
	p.endIf(unix.BPF_JNE, loopMajor)
	readOfDisk("gendisk.first_minor")
	p.keepAsNumber()
	return p.countAndEnd(counts)
}

// A program works on one value, in register 0. Comparisons are of its low 32 bits.
type program struct {
	kernel layout
	code   []instruction
	toEnd  []jump
	err    error
}

type instruction struct {
	operation uint8
	registers uint8 // the source's number times 16, plus the destination's
	offset    int16
	immediate uint32
}

// A jump is the index of an instruction whose target is yet to come.
type jump int

const (
	value, first, second, third, fourth = 0, 1, 2, 3, 4 // a helper's result and its arguments
	arguments, stack                    = 6, 10         // the tracepoint's, and the end of the stack

	// These are on the stack.
	buffer, bufferBytes     = -16, 16
	keyNumber, keyNamespace = -24, -20

	helperLookup, helperUpdate, helperDelete, helperRandom = 1, 2, 3, 7
	helperCurrentUID, helperCurrentName, helperCurrentTask = 15, 16, 35
	helperSendSignal, helperReadKernel                     = 109, 113

	move      = unix.BPF_ALU64 | unix.BPF_MOV | unix.BPF_X
	set       = unix.BPF_ALU64 | unix.BPF_MOV | unix.BPF_K
	add       = unix.BPF_ALU64 | unix.BPF_ADD | unix.BPF_K
	load      = unix.BPF_LDX | unix.BPF_MEM
	store     = unix.BPF_STX | unix.BPF_MEM
	atomicAdd = unix.BPF_STX | unix.BPF_XADD | unix.BPF_DW
)

func newProgram(kernel layout) *program {
	p := &program{kernel: kernel}
	p.emit(move, arguments, first, 0, 0)
	return p
}

func (p *program) emit(operation, to, from uint8, offset int16, immediate int64) jump {
	p.code = append(p.code, instruction{operation, from<<4 | to, offset, uint32(immediate)})
	return jump(len(p.code) - 1)
}

func (p *program) argument(index int16) { p.emit(load|unix.BPF_DW, value, arguments, 8*index, 0) }

func (p *program) call(helper int64) { p.emit(unix.BPF_JMP|unix.BPF_CALL, 0, 0, 0, helper) }

func (p *program) and(mask uint32) { p.compute(unix.BPF_AND, mask) }

// compute leaves 32 bits of the value.
func (p *program) compute(operation uint8, number uint32) {
	p.emit(unix.BPF_ALU|operation, value, 0, 0, int64(number))
}

func (p *program) jumpIf(comparison uint8, number uint32) jump {
	return p.emit(unix.BPF_JMP32|comparison, value, 0, 0, int64(number))
}

func (p *program) jumpIfNull() jump { return p.emit(unix.BPF_JMP|unix.BPF_JEQ, value, 0, 0, 0) }

func (p *program) endIf(comparison uint8, number uint32) {
	p.toEnd = append(p.toEnd, p.jumpIf(comparison, number))
}

// land makes the next instruction the target of the jumps.
func (p *program) land(jumps ...jump) {
	for _, j := range jumps {
		p.code[j].offset = int16(len(p.code) - int(j) - 1)
	}
}

func (p *program) pointAt(register uint8, place int64) {
	p.emit(move, register, stack, 0, 0)
	p.emit(add, register, 0, 0, place)
}

// read takes the value for an address, and replaces it with the 4 or 8 bytes at an offset from there. If it cannot, the program ends.
func (p *program) read(offset, bytes int64) {
	p.emit(move, third, value, 0, 0)
	p.emit(add, third, 0, 0, offset)
	p.emit(set, second, 0, 0, bytes)
	p.pointAt(first, buffer)
	p.call(helperReadKernel)
	p.endIf(unix.BPF_JNE, 0)
	if bytes == 8 {
		p.emit(load|unix.BPF_DW, value, stack, buffer, 0)
	} else {
		p.emit(load|unix.BPF_W, value, stack, buffer, 0)
	}
}

func (p *program) readField(name string, bytes int64) { p.read(p.offsetOf(name), bytes) }

func (p *program) offsetOf(name string) int64 {
	offset, found := p.kernel[name]
	if !found {
		p.err = fmt.Errorf("this kernel has no %s", name)
	}
	return offset
}

// endIfNamed ends the program if the current process has that name.
func (p *program) endIfNamed(name string) {
	p.pointAt(first, buffer)
	p.emit(set, second, 0, 0, bufferBytes)
	p.call(helperCurrentName)
	var padded [bufferBytes]byte
	copy(padded[:], name)
	var differs []jump
	for at := int16(0); at < bufferBytes; at += 4 {
		p.emit(load|unix.BPF_W, value, stack, buffer+at, 0)
		differs = append(differs, p.jumpIf(unix.BPF_JNE, binary.NativeEndian.Uint32(padded[at:])))
	}
	p.toEnd = append(p.toEnd, p.emit(unix.BPF_JMP|unix.BPF_JA, 0, 0, 0, 0))
	p.land(differs...)
}

func (p *program) keepAsNamespace() { p.emit(store|unix.BPF_W, stack, value, keyNamespace, 0) }

func (p *program) keepAsNumber() { p.emit(store|unix.BPF_W, stack, value, keyNumber, 0) }

// find makes the value point to a key's entry in a map. If there is none, the program ends.
func (p *program) find(table int, key int64) {
	p.callOnMap(helperLookup, table, key)
	p.toEnd = append(p.toEnd, p.jumpIfNull())
}

// countAndEnd adds 1 to the count of the key that has been kept, if the map has one.
func (p *program) countAndEnd(counts int) *program {
	p.find(counts, keyNumber)
	p.emit(set, first, 0, 0, 1)
	p.emit(atomicAdd, value, first, 0, 0)
	return p.end()
}

// callOnMap calls a helper with a map, and a key that is on the stack.
func (p *program) callOnMap(helper int64, table int, key int64) {
	p.emit(unix.BPF_LD|unix.BPF_IMM|unix.BPF_DW, first, unix.BPF_PSEUDO_MAP_FD, 0, int64(table))
	p.emit(0, 0, 0, 0, 0) // the upper half of that number
	p.pointAt(second, key)
	p.call(helper)
}

func (p *program) end() *program {
	p.land(p.toEnd...)
	p.emit(set, value, 0, 0, 0)
	p.emit(unix.BPF_JMP|unix.BPF_EXIT, 0, 0, 0, 0)
	return p
}
