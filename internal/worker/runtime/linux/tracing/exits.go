// SPDX-License-Identifier: MIT OR GPL-2.0-only

package tracing

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Only its parent hears how a process has ended, and not even that if it ignores SIGCHLD. These programs run as
// sched_process_exit, in each thread that ends, and keep what the worker needs in its sandbox's account.

// failedPids has the host's pids of the last processes to fail, each at its remainder.
type failedPids [64]uint32

// noteFailures keeps the processes that exit with a code other than 0, or abort.
func noteFailures(kernel layout, sandboxes Sandboxes, accounts int) *program {
	const signalMask, pid = 0x7f, 8 // the second is a register that helpers keep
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
	p.readField("task_struct.tgid", 4)
	p.emit(move, pid, value, 0, 0)
	p.index(len(failedPids{}), 4)
	p.emit(store|unix.BPF_W, entry, pid, int16(unsafe.Offsetof(account{}.failed)), 0)
	return p.end()
}

// index moves entry on to the element of an array that the value's remainder names. The length is a power of two.
func (p *program) index(length int, elementBytes uintptr) {
	p.and(uint32(length - 1))
	p.compute(unix.BPF_MUL, uint32(elementBytes))
	p.emit(unix.BPF_ALU64|unix.BPF_ADD|unix.BPF_X, entry, value, 0, 0)
}

// HasFailed reports whether one of the sandbox's processes has lately exited with a code other than 0, or aborted.
func (a *Account) HasFailed(pid int) bool {
	failed := a.read().failed
	return failed[pid%len(failed)] == uint32(pid)
}
