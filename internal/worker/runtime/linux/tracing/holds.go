// SPDX-License-Identifier: MIT OR GPL-2.0-only

package tracing

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A host can stop a process without a signal: with a freezer, or a debugger. Each counts as a stop in the sandbox's account.
// Only the freezer of cgroup v2 tells when it lets go. The other holds last until EndHolds finds them over, so they are never too short.

const (
	holdsField     = int16(unsafe.Offsetof(account{}.holds))
	firstHoldField = int16(unsafe.Offsetof(account{}.firstHoldNs))
)

// holdSpells times the holds whose end cannot be traced.
type holdSpells struct {
	ended        int64 // the account's count of holds when the last spell ended
	sinceNs      int64 // when the present spell began; between spells, a time before the next
	longest, all time.Duration
}

// note takes an account that was read no sooner than readNs, and returns the length of the present spell, or 0.
func (h *holdSpells) note(now account, readNs int64) time.Duration {
	if now.holds == h.ended {
		h.sinceNs = readNs
		return 0
	}
	if h.ended == 0 {
		h.sinceNs = now.firstHoldNs
	}
	return max(sinceNs(h.sinceNs), 1)
}

// EndHolds ends the spell of a debugger or of cgroup v1's freezer, unless isHeld finds a thread that one of those may still stop.
// It calls isHeld only during a spell.
func (a *Account) EndHolds(isHeld func() bool) {
	readNs := nowNs()
	now := a.read()
	if a == nil || a.holds.note(now, readNs) == 0 || isHeld() {
		return
	}
	h := &a.holds
	spell := sinceNs(h.sinceNs)
	h.longest, h.all = max(h.longest, spell), h.all+spell
	h.ended, h.sinceNs = now.holds, readNs // a hold that began during the look begins the next spell
}

// beginHold counts one in the account in entry. Its time is written first, so that no reader finds a hold without one.
func (p *program) beginHold() {
	p.emit(load|unix.BPF_DW, value, entry, firstHoldField, 0)
	isNotFirst := p.emit(unix.BPF_JMP|unix.BPF_JNE, value, 0, 0, 0)
	p.call(helperMonotonicNs)
	p.emit(store|unix.BPF_DW, entry, value, firstHoldField, 0)
	p.land(isNotFirst)
	p.addTo(entry, holdsField, 1)
}

func (l *links) attachForHolds(kernel layout, sandboxes Sandboxes, accounts, stopped int) error {
	err := errors.Join(
		l.attach("cgroup_notify_frozen", beginCompleteFreezes(kernel, sandboxes, accounts, stopped)),
		l.attach("cgroup_freeze", beginFreezes(kernel, sandboxes, accounts, stopped)),
		l.attach("cgroup_unfreeze", endFreezes(kernel, accounts, stopped)),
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

// While a cgroup is frozen, the map of stopped processes has its sandbox's key under its address, which has this place on the stack.
const cgroupAddress = keyNumber - keyBytes

// beginFreezes runs as cgroup_freeze(cgroup, path), in the freezer. It finds the sandbox by one of the cgroup's threads.
// The kernel never calls a freeze complete while one of those waits for its broker.
func beginFreezes(kernel layout, sandboxes Sandboxes, accounts, stopped int) *program {
	// A cgroup's threads are in sets, by their other cgroups. A set that has only zombies lists none.
	const setsTried, link, threads = 4, 8, 9 // the last two are registers that helpers keep
	p := newCgroupProgram(kernel)
	p.callOnMap(helperDelete, stopped, cgroupAddress) // of an earlier cgroup, which was removed while frozen
	p.argument(0)
	p.emit(add, value, 0, 0, p.offsetOf("cgroup.cset_links"))
	var found []jump
	for range setsTried {
		p.read(0, 8)
		p.emit(move, link, value, 0, 0)
		p.read(p.offsetOf("cgrp_cset_link.cset")-p.offsetOf("cgrp_cset_link.cset_link"), 8)
		p.emit(add, value, 0, 0, p.offsetOf("css_set.tasks"))
		p.emit(move, threads, value, 0, 0)
		p.read(0, 8)
		found = append(found, p.emit(unix.BPF_JMP|unix.BPF_JNE|unix.BPF_X, value, threads, 0, 0))
		p.emit(move, value, link, 0, 0)
	}
	p.leave()
	p.land(found...)
	p.emit(add, value, 0, 0, -p.offsetOf("task_struct.cg_list"))
	p.emit(move, threads, value, 0, 0)
	p.keepKeyOf(sandboxes, func() { p.emit(move, value, threads, 0, 0) })
	return p.beginFreeze(accounts, stopped)
}

// beginCompleteFreezes runs as cgroup_notify_frozen(cgroup, path, frozen), in the last process to freeze. That may have entered the cgroup since it was frozen.
func beginCompleteFreezes(kernel layout, sandboxes Sandboxes, accounts, stopped int) *program {
	const frozen = 2
	p := newCgroupProgram(kernel)
	p.argument(frozen)
	p.endIf(unix.BPF_JEQ, 0)
	p.keepKeyOf(sandboxes, func() { p.call(helperCurrentTask) })
	return p.beginFreeze(accounts, stopped)
}

// endFreezes runs as cgroup_unfreeze(cgroup, path).
func endFreezes(kernel layout, accounts, stopped int) *program {
	return newCgroupProgram(kernel).endStopUnder(cgroupAddress, accounts, stopped)
}

// newCgroupProgram keeps its first argument as cgroupAddress, and leaves that the value.
func newCgroupProgram(kernel layout) *program {
	p := newProgram(kernel)
	p.argument(0)
	p.emit(store|unix.BPF_DW, stack, value, cgroupAddress, 0)
	return p
}

// beginFreeze ends the program. It begins a stop in the account of the key that has been kept, unless the cgroup has one.
func (p *program) beginFreeze(accounts, stopped int) *program {
	p.pointAt(third, keyNumber)
	p.emit(set, fourth, 0, 0, unix.BPF_NOEXIST)
	p.callOnMap(helperUpdate, stopped, cgroupAddress)
	p.endIf(unix.BPF_JNE, 0)
	p.findAccount(accounts)
	p.beginStop()
	return p.end()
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
	p.readUID()
	p.endIf(unix.BPF_JGE, sandboxes.FirstUID)
	p.call(helperCurrentTask) // a program can ask to be traced by its helper
	p.readField("task_struct.real_parent", 8)
	p.toEnd = append(p.toEnd, p.emit(unix.BPF_JMP|unix.BPF_JEQ|unix.BPF_X, value, tracer, 0, 0))
	p.keepKeyOf(sandboxes, func() { p.call(helperCurrentTask) })
	p.findAccount(accounts)
	p.beginHold()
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
	p.beginHold()
	return p.end()
}
