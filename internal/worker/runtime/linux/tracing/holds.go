// SPDX-License-Identifier: MIT OR GPL-2.0-only

package tracing

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A host can stop a process without a signal: with a freezer, or a debugger. Each counts as a stop in the sandbox's account.
// Only the freezer of cgroup v2 tells when it lets go. The other stops are never taken to end, so they are never too short.

func (l *links) attachForHolds(kernel layout, sandboxes Sandboxes, accounts, stopped int) error {
	err := errors.Join(
		l.attach("cgroup_notify_frozen", timeFreezes(kernel, sandboxes, accounts, stopped)),
		l.attach("signal_generate", noteDebuggers(kernel, sandboxes, accounts)))
	if hierarchy := oldFreezerHierarchy(); hierarchy != 0 {
		err = errors.Join(err, l.attach("cgroup_attach_task", noteOldFreezers(kernel, sandboxes, accounts, hierarchy)))
	}
	return err
}

// oldFreezerHierarchy returns the ID of cgroup v1's freezer, or 0 if there is none.
func oldFreezerHierarchy() (id uint32) {
	own, _ := os.ReadFile("/proc/self/cgroup") // a kernel with no cgroups has no freezer
	for line := range strings.Lines(string(own)) {
		if fields := strings.Split(line, ":"); slices.Contains(strings.Split(fields[1], ","), "freezer") {
			_, _ = fmt.Sscan(fields[0], &id)
		}
	}
	return id
}

// timeFreezes runs as cgroup_notify_frozen(cgroup, path, frozen): in the last process to freeze, and later in the first to thaw.
// Meanwhile stopped has the sandbox's key under the cgroup's address.
func timeFreezes(kernel layout, sandboxes Sandboxes, accounts, stopped int) *program {
	const cgroup, frozen, address = 0, 2, keyNumber - keyBytes
	p := newProgram(kernel)
	p.argument(cgroup)
	p.emit(store|unix.BPF_DW, stack, value, address, 0)
	p.argument(frozen)
	hasThawed := p.jumpIf(unix.BPF_JEQ, 0)
	p.keepKeyOf(sandboxes, func() { p.call(helperCurrentTask) })
	p.pointAt(third, keyNumber)
	p.emit(set, fourth, 0, 0, unix.BPF_NOEXIST)
	p.callOnMap(helperUpdate, stopped, address)
	p.endIf(unix.BPF_JNE, 0)
	p.findAccount(accounts)
	p.beginStop()
	p.leave()

	p.land(hasThawed)
	return p.endStopUnder(address, accounts, stopped)
}

// noteDebuggers runs at each signal. A process that stops for its tracer sends it SIGCHLD, and has it for a parent meanwhile.
func noteDebuggers(kernel layout, sandboxes Sandboxes, accounts int) *program {
	const tracer = 8 // a register that helpers keep
	p := newProgram(kernel)
	p.argument(signal)
	p.endIf(unix.BPF_JNE, uint32(unix.SIGCHLD))
	p.call(helperCurrentTask)
	p.readField("task_struct.ptrace", 4)
	p.endIf(unix.BPF_JEQ, 0)
	p.call(helperCurrentTask)
	p.readField("task_struct.parent", 8)
	p.emit(move, tracer, value, 0, 0)
	p.readField("task_struct.real_cred", 8)
	p.readField("cred.uid", 4)
	p.endIf(unix.BPF_JGE, sandboxes.FirstUID)
	p.call(helperCurrentTask) // a program can ask to be traced by its helper
	p.readField("task_struct.real_parent", 8)
	p.toEnd = append(p.toEnd, p.emit(unix.BPF_JMP|unix.BPF_JEQ|unix.BPF_X, value, tracer, 0, 0))
	p.keepKeyOf(sandboxes, func() { p.call(helperCurrentTask) })
	p.findAccount(accounts)
	p.beginStop()
	return p.end()
}

// noteOldFreezers runs as cgroup_attach_task(cgroup, path, task). No helper moves a process in that hierarchy.
func noteOldFreezers(kernel layout, sandboxes Sandboxes, accounts int, hierarchy uint32) *program {
	const cgroup, task = 0, 2
	p := newProgram(kernel)
	p.argument(cgroup)
	p.readField("cgroup.root", 8)
	p.readField("cgroup_root.hierarchy_id", 4)
	p.endIf(unix.BPF_JNE, hierarchy)
	p.keepKeyOf(sandboxes, func() { p.argument(task) })
	p.findAccount(accounts)
	p.beginStop()
	return p.end()
}
