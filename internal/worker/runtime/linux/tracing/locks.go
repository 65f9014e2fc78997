// SPDX-License-Identifier: MIT OR GPL-2.0-only

package tracing

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sandboxes share some of the kernel's mutexes, such as the one for moves between the directories of a filesystem, and a
// sandbox can make its own turn long. These programs time each wait that begins while another sandbox has the mutex.
// See journal/shared-locks.md.

const (
	lockWaitsField   = int16(unsafe.Offsetof(account{}.lockWaitsNs))
	lockSpinsField   = int16(unsafe.Offsetof(account{}.lockSpinsNs))
	lockWaitEndField = int16(unsafe.Offsetof(account{}.lastLockWaitEndNs))

	// maxWaiters is how many threads of a host can be timed at once.
	maxWaiters = 1 << 14
	// isSpinning is LCB_F_SPIN. It is kept in the lowest bit of the time at which a wait began.
	isSpinning = 1
	// A wait's key in the map of waiters, and the time at which it began, have these places on the stack.
	waiter, waitBegan = keyNumber - keyBytes, keyNumber - 2*keyBytes
)

func (l *links) attachForLocks(kernel layout, sandboxes Sandboxes, accounts int) error {
	waiters, err := newMap(unix.BPF_MAP_TYPE_HASH, countBytes, maxWaiters, 0)
	if err != nil {
		return err
	}
	defer unix.Close(waiters) // the programs keep it
	// Ends come first, so that none is missed.
	return errors.Join(
		l.attach("contention_end", newProgram(kernel).endLockWait(sandboxes, accounts, waiters).end()),
		l.attach("contention_begin", beginLockWait(kernel, sandboxes, accounts, waiters)))
}

// beginLockWait runs as contention_begin(lock, flags), which comes again whenever the thread changes between spinning and sleeping.
func beginLockWait(kernel layout, sandboxes Sandboxes, accounts, waiters int) *program {
	const lock, flags = 0, 1
	const isMutex, ownerFlags = 1 << 5, 7 // LCB_F_MUTEX, and MUTEX_FLAGS
	const own = 8                         // a register that helpers keep
	p := newProgram(kernel)
	p.argument(flags)
	p.and(isMutex)
	isOtherLock := p.jumpIf(unix.BPF_JEQ, 0)
	p.endLockWait(sandboxes, accounts, waiters)
	p.land(p.toEnd...)
	p.toEnd = []jump{isOtherLock}

	p.call(helperCurrentTask)
	p.readUID()
	p.keepUID(sandboxes)
	p.emit(move, own, value, 0, 0)

	p.argument(lock)
	p.readField("mutex.owner", 8)
	p.emit(unix.BPF_ALU64|unix.BPF_AND|unix.BPF_K, value, 0, 0, ^ownerFlags)
	p.readUID()
	p.keepUID(sandboxes)
	p.toEnd = append(p.toEnd, p.emit(unix.BPF_JMP|unix.BPF_JEQ|unix.BPF_X, value, own, 0, 0))

	p.keepWaiter()
	p.call(helperMonotonicNs)
	p.emit(unix.BPF_ALU64|unix.BPF_AND|unix.BPF_K, value, 0, 0, ^isSpinning)
	p.emit(load|unix.BPF_DW, first, arguments, 8*flags, 0)
	p.emit(unix.BPF_ALU64|unix.BPF_AND|unix.BPF_K, first, 0, 0, isSpinning)
	p.emit(unix.BPF_ALU64|unix.BPF_OR|unix.BPF_X, value, first, 0, 0)
	p.keep(waitBegan)
	p.pointAt(third, waitBegan)
	p.emit(set, fourth, 0, 0, unix.BPF_NOEXIST)
	p.callOnMap(helperUpdate, waiters, waiter)
	return p.end()
}

// endLockWait is all of contention_end(lock). Time in which several of a sandbox's threads have waited counts once, but each one's spinning counts.
func (p *program) endLockWait(sandboxes Sandboxes, accounts, waiters int) *program {
	const began, now = 8, 9 // registers that helpers keep
	p.keepWaiter()
	p.find(waiters, waiter)
	p.emit(load|unix.BPF_DW, began, value, 0, 0)
	p.callOnMap(helperDelete, waiters, waiter)
	p.keepKeyOf(sandboxes, func() { p.call(helperCurrentTask) })
	p.findAccount(accounts)

	p.call(helperMonotonicNs)
	p.emit(move, now, value, 0, 0)
	hasSpun := p.emit(unix.BPF_JMP|unix.BPF_JSET, began, 0, 0, isSpinning)
	p.emit(move, value, began, 0, 0)
	p.land(hasSpun)
	p.emit(unix.BPF_ALU64|unix.BPF_SUB|unix.BPF_X, value, began, 0, 0)
	p.emit(atomicAdd, entry, value, lockSpinsField, 0)

	p.emit(load|unix.BPF_DW, first, entry, lockWaitEndField, 0)
	isApart := p.emit(unix.BPF_JMP|unix.BPF_JGE|unix.BPF_X, began, first, 0, 0)
	p.emit(move, began, first, 0, 0)
	p.land(isApart)
	p.emit(store|unix.BPF_DW, entry, now, lockWaitEndField, 0)
	p.emit(unix.BPF_ALU64|unix.BPF_SUB|unix.BPF_X, now, began, 0, 0)
	p.emit(atomicAdd, entry, now, lockWaitsField, 0)
	return p
}

// keepWaiter mixes the thread's IDs with the lock's address, since a thread that waits for a mutex may also wait for a spinlock.
func (p *program) keepWaiter() {
	const lock = 0
	p.call(helperCurrentIDs)
	p.emit(load|unix.BPF_DW, first, arguments, 8*lock, 0)
	p.emit(unix.BPF_ALU64|unix.BPF_XOR|unix.BPF_X, value, first, 0, 0)
	p.keep(waiter)
}

// LockWaits is how long the sandbox has waited for mutexes that other sandboxes had, whether it slept or spun. It is 0 after End.
func (a *Account) LockWaits() time.Duration { return time.Duration(a.read().lockWaitsNs) }
