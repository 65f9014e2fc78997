package linux

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A scratch disk's file is sparse, and anything on the host could take the room that it was promised. So the room for a
// sandbox's request is allocated before the sandbox is accepted. See journal/disk-requests.md.

// reservationLasts is how long an unused disk keeps its room, in case another sandbox wants as much.
const reservationLasts = time.Second

func (r *linuxRuntime) ShareDisk(account *diskspace.Account) {
	account.Demand.Store(r.containers.scratch.demand)
	r.containers.scratch.shared.Store(account)
}

func (p *scratchPool) account() *diskspace.Account {
	return cmp.Or(p.shared.Load(), &diskspace.Account{Dir: p.dir})
}

// canReserve is false for a filesystem that cannot allocate ahead, and for one in memory, where that is as costly as writing.
func canReserve(dir string, disk *unix.Statfs_t) bool {
	file, err := os.CreateTemp(dir, "scratch-")
	if err != nil {
		return true // the disk is full, which says nothing
	}
	defer file.Close()
	_ = os.Remove(file.Name())
	return disk.Type != unix.TMPFS_MAGIC && unix.Fallocate(int(file.Fd()), 0, 0, 1) != unix.EOPNOTSUPP
}

func (r *linuxRuntime) ReserveDisk(spec *sandbox.Spec) (release func(), err error) {
	p := &r.containers.scratch
	if !p.reserves {
		return func() {}, nil
	}
	d, err := p.takeReserved(spec)
	if err != nil {
		return nil, err
	}
	p.held.Store(spec, d)
	return func() {
		if d, _ := p.held.LoadAndDelete(spec); d != nil { // it was never started
			p.give(d.(*scratchDisk), true)
		}
	}, nil
}

// takeFor returns the disk that was reserved for a sandbox. It has none if its worker reserves nothing.
func (p *scratchPool) takeFor(spec *sandbox.Spec) (*scratchDisk, error) {
	d, reserved := p.held.Swap(spec, nil)
	switch {
	case d != nil:
		return d.(*scratchDisk), nil
	case reserved: // and has turned out to be unsound
		return p.takeReserved(spec)
	}
	p.held.Delete(spec)
	return p.take(sandbox.DiskMiB(spec), 0)
}

func (p *scratchPool) takeReserved(spec *sandbox.Spec) (*scratchDisk, error) {
	requestMiB := sandbox.DiskRequestMiB(spec)
	d, err := p.take(sandbox.DiskMiB(spec), requestMiB)
	if err != nil {
		return nil, err
	}
	if err := p.reserve(d, requestMiB); err != nil {
		p.give(d, err == diskspace.ErrNoRoom) // otherwise it may hold part of the room
		p.discardFreeIf(func(d *scratchDisk) bool { return d.reservedMiB > 0 })
		return nil, fmt.Errorf("reserve %d MiB: %w", requestMiB, err)
	}
	return d, nil
}

func (p *scratchPool) reserve(d *scratchDisk, requestMiB uint32) error {
	more := int64(requestMiB) - int64(d.reservedMiB)
	if more <= 0 {
		return nil
	}
	p.reserving.Lock()
	defer p.reserving.Unlock()
	if err := p.account().Take(diskspace.Requests, more<<20, func() error { return d.allocate(requestMiB) }); err != nil {
		return err
	}
	d.reservedMiB = requestMiB
	p.reservedMiB.Add(more)
	return nil
}

// allocate takes the blocks of a disk's file that its filesystem will use first: the start of its tables, and the start of its data.
func (d *scratchDisk) allocate(requestMiB uint32) error {
	size, request := int64(d.sizeMiB)<<20, int64(requestMiB)<<20
	take := func(from, bytes int64) error {
		return ignoreInterrupts(func() error { return unix.Fallocate(int(d.file.Fd()), 0, from, min(bytes, size-from)) })
	}
	if request == size {
		return take(0, size)
	}
	d.fillInOrder()
	return errors.Join(take(0, d.bitmapBytes()+d.skippableInodes()*inodeBytes+request/tablesFraction), take(d.firstData(requestMiB)),
		d.withRoot(unix.Syncfs)) // the directories that it has already may be anywhere
}

// By mkfsOptions, a disk begins with its bitmaps and its tables of inodes, which take these fractions of it.
const bitmapsFraction, tablesFraction = 16 << 10, 16

func (d *scratchDisk) bitmapBytes() int64 { return int64(d.sizeMiB) << 20 / bitmapsFraction }

// firstData is the part of the file that holds a request's data.
func (d *scratchDisk) firstData(requestMiB uint32) (from, bytes int64) {
	request := int64(requestMiB) << 20
	return int64(d.sizeMiB) << 20 / tablesFraction, d.bitmapBytes() + request - request/tablesFraction
}

// withRoot opens the root of its filesystem, since a mount's own descriptor allows few calls.
func (d *scratchDisk) withRoot(use func(fd int) error) error {
	fd, err := unix.Openat(int(d.root.Fd()), ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return use(fd)
}

// fillInOrder has ext4 give each file the first free blocks. By default large files move on through the disk, and each CPU keeps 2 MiB.
func (d *scratchDisk) fillInOrder() {
	_ = apply(d.settingsDir(), // under a read-only /sys it is only roughly in order
		setting{file: "mb_stream_req", value: math.MaxInt32}, setting{file: "mb_group_prealloc", value: 64})
	// It also passes over groups whose bitmaps it has yet to load. Listing them loads them, and two pages reach the first with data.
	if groups, err := os.Open("/proc/fs/ext4/" + filepath.Base(d.device) + "/mb_groups"); err == nil {
		_, _ = io.CopyN(io.Discard, groups, 8<<10)
		groups.Close()
	}
}

// expire closes a disk that has been kept with its room, unless it has been used since. Giving the room back and keeping
// the disk would race with its filesystem's own writes.
func (p *scratchPool) expire(d *scratchDisk, kept int) {
	p.discardFreeIf(func(free *scratchDisk) bool { return free == d && d.timesKept == kept })
	p.restock()
}

func (p *scratchPool) discardFreeIf(unwanted func(*scratchDisk) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed { // which closes them all
		return
	}
	p.free = slices.DeleteFunc(p.free, func(d *scratchDisk) bool {
		if unwanted(d) {
			p.give(d, false)
			return true
		}
		return false
	})
}
