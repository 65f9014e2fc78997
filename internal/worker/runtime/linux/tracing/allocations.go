// SPDX-License-Identifier: MIT OR GPL-2.0-only

package tracing

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel charges no cgroup for an overlay's listings or for file locks. So these programs keep a sample of those that each
// sandbox holds, and kill a process that allocates while its sandbox holds too much.
// A sample stands for the bytes of all the allocations like it that were passed over.
//
// They leave the kernel's other objects alone, since a process also allocates for others: the events of whoever
// watches its files, or a filesystem's cache. To count those would kill it for memory that is not its own.

const (
	// slabEventSinceLinux61 is a structure that came with the tracepoints' present arguments.
	slabEventSinceLinux61 = "trace_event_raw_kmem_cache_alloc"

	// A sample stands for at least minWeight, so that there are few, and at most maxWeight, so that no few decide anything.
	minWeight, maxWeight = 64 << 10, 1 << 20
	// Only objects at one address in 8 are looked at, which keeps the programs quick.
	addressBits = 3

	// These flags are in linux/gfp_types.h. What may not wait can be for an interrupt, and so for anybody.
	// What may not call a filesystem is usually for a filesystem's own cache.
	gfpReclaimable, gfpMayCallFilesystem, gfpMayWait, gfpCharged = 0x10, 0x80, 0x400, 0x400000
)

const (
	// weight is a register that helpers keep.
	weight = 7

	// A sample is the caller of the allocator, its weight, and a Key. It is built on the stack, below the Key that is kept there.
	sampleCaller, sampleWeight, sampleKey, sampleBytes = 0, 8, 16, 24
	sample                                             = keyNumber - sampleKey
	address                                            = sample - 8

	heldField, maxField, killsField = int16(unsafe.Offsetof(account{}.heldBytes)), int16(unsafe.Offsetof(account{}.maxBytes)), int16(unsafe.Offsetof(account{}.kills))
)

type allocations struct {
	kernel    layout
	sandboxes Sandboxes
	// The maps: samples by their address, the callers whose objects are not counted, and accounts by their Key.
	samples, untracedCallers, accounts int
}

func (a allocations) attach(l *links) error {
	free := newProgram(a.kernel) // kfree(caller, object), and the same for a cache
	free.keepIfSampled()
	a.dropSample(free)
	free.end()
	// Frees come first, so that none is missed.
	if err := errors.Join(l.attach("kfree", free), l.attach("kmem_cache_free", free)); err != nil {
		return err
	}

	plain := a.beginObject() // kmalloc(caller, object, asked, size, flags)
	plain.endUnlessLasting(4)
	plain.endUnlessInOverlay()
	plain.argument(3)

	cached := a.beginObject() // kmem_cache_alloc(caller, object, cache, flags)
	cached.endUnlessLasting(3)
	cached.argument(2)
	cached.readField("kmem_cache.allocflags", 4)
	cached.endIf(unix.BPF_JSET, gfpReclaimable)
	// Caches of one size are merged, so that is all that tells a lock's.
	cached.argument(2)
	cached.readField("kmem_cache.object_size", 4)
	cached.endIf(unix.BPF_JNE, uint32(cached.offsetOf("file_lock"+endOfStructure)))

	return errors.Join(l.attach("kmalloc", a.endObject(plain)), l.attach("kmem_cache_alloc", a.endObject(cached)))
}

// beginObject goes on only for an object that may be sampled.
func (a allocations) beginObject() *program {
	p := newProgram(a.kernel)
	p.keepIfSampled()

	// The kernel frees some objects in batches, with no trace. That shows when one's address is used again, and
	// then its caller's objects are no longer counted. Otherwise a long program would in the end be killed for them.
	p.callOnMap(helperLookup, a.samples, address)
	isNew := p.jumpIfNull()
	a.dropSample(p)
	a.put(p, a.untracedCallers, sample+sampleCaller)
	p.land(isNew)
	return p
}

// endObject takes the value for the object's size. It samples the object by chance, and kills a process whose sandbox then holds too much.
func (a allocations) endObject(p *program) *program {
	p.compute(unix.BPF_LSH, addressBits)
	p.emit(move, weight, value, 0, 0)
	p.call(helperRandom)
	p.and(minWeight - 1)
	p.toEnd = append(p.toEnd, p.emit(unix.BPF_JMP|unix.BPF_JGE|unix.BPF_X, value, weight, 0, 0))
	for _, bound := range []struct {
		within uint8
		bytes  int64
	}{{unix.BPF_JGE, minWeight}, {unix.BPF_JLE, maxWeight}} {
		isWithin := p.emit(unix.BPF_JMP|bound.within, weight, 0, 0, bound.bytes)
		p.emit(set, weight, 0, 0, bound.bytes)
		p.land(isWithin)
	}
	p.emit(store|unix.BPF_DW, stack, weight, sample+sampleWeight, 0)

	// This takes the process's real uid. An overlay acts with that of whoever mounted it.
	p.keepKeyOf(a.sandboxes, func() { p.call(helperCurrentTask) })
	p.find(a.accounts, keyNumber)
	p.argument(0)
	p.keep(sample + sampleCaller)
	p.callOnMap(helperLookup, a.untracedCallers, sample+sampleCaller)
	p.toEnd = append(p.toEnd, p.emit(unix.BPF_JMP|unix.BPF_JNE, value, 0, 0, 0))
	a.put(p, a.samples, address)
	p.endIf(unix.BPF_JNE, 0)
	p.find(a.accounts, keyNumber)
	p.emit(atomicAdd, value, weight, heldField, 0)

	p.emit(load|unix.BPF_DW, first, value, heldField, 0)
	p.emit(load|unix.BPF_DW, second, value, maxField, 0)
	p.toEnd = append(p.toEnd, p.emit(unix.BPF_JMP|unix.BPF_JSLE|unix.BPF_X, first, second, 0, 0))
	p.emit(set, first, 0, 0, 1)
	p.emit(atomicAdd, value, first, killsField, 0)
	p.emit(set, first, 0, 0, int64(unix.SIGKILL))
	p.call(helperSendSignal)
	return p.end()
}

// dropSample takes the kept address's sample off its account, and leaves it on the stack. If there is none, the program ends.
func (a allocations) dropSample(p *program) {
	p.find(a.samples, address)
	for at := int16(0); at < sampleBytes; at += 8 {
		p.emit(load|unix.BPF_DW, first, value, at, 0)
		p.emit(store|unix.BPF_DW, stack, first, sample+at, 0)
	}
	p.callOnMap(helperDelete, a.samples, address)
	p.endIf(unix.BPF_JNE, 0)
	p.callOnMap(helperLookup, a.accounts, keyNumber)
	hasEnded := p.jumpIfNull()
	p.emit(load|unix.BPF_DW, first, stack, sample+sampleWeight, 0)
	p.emit(unix.BPF_ALU64|unix.BPF_NEG, first, 0, 0, 0)
	p.emit(atomicAdd, value, first, heldField, 0)
	p.land(hasEnded)
}

// put adds the sample that is on the stack to a map, or as much of it as that takes.
func (a allocations) put(p *program, table int, key int64) {
	p.pointAt(third, sample)
	p.emit(set, fourth, 0, 0, unix.BPF_NOEXIST)
	p.callOnMap(helperUpdate, table, key)
}

func (p *program) keep(place int16) { p.emit(store|unix.BPF_DW, stack, value, place, 0) }

// keepIfSampled keeps a slab tracepoint's address, and ends the program unless that is one of those that are looked at.
func (p *program) keepIfSampled() {
	const object = 1
	p.argument(object)
	p.toEnd = append(p.toEnd, p.jumpIfNull())
	p.keep(address)
	p.compute(unix.BPF_MUL, goldenRatio)
	p.endIf(unix.BPF_JGE, 1<<(32-addressBits))
}

// endUnlessInOverlay knows an overlay's work by its acting with other credentials than the process's own.
func (p *program) endUnlessInOverlay() {
	const realCredentials = weight // which is not yet in use
	p.call(helperCurrentTask)
	p.readField("task_struct.real_cred", 8)
	p.emit(move, realCredentials, value, 0, 0)
	p.call(helperCurrentTask)
	p.readField("task_struct.cred", 8)
	p.toEnd = append(p.toEnd, p.emit(unix.BPF_JMP|unix.BPF_JEQ|unix.BPF_X, value, realCredentials, 0, 0))
}

// endUnlessLasting looks at an allocator's flags. It passes over what may be another's, what a cgroup counts, and what the kernel can take back.
func (p *program) endUnlessLasting(flags int16) {
	p.argument(flags)
	p.and(gfpCharged | gfpReclaimable | gfpMayCallFilesystem | gfpMayWait)
	p.endIf(unix.BPF_JNE, gfpMayCallFilesystem|gfpMayWait)
}
