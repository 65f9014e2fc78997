package scratch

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
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// A scratch disk's file is sparse, and anything on the host could take the room that it was promised. So the room for a
// sandbox's request is allocated before the sandbox is accepted. See journal/disk-requests.md.

// reservationLasts is how long an unused disk keeps its room, in case another sandbox wants as much.
const reservationLasts = time.Second

// Share has the pool draw on the account of all the worker's disk.
func (p *Pool) Share(account *diskspace.Account) {
	account.Demand.Store(p.demand)
	p.shared.Store(account)
}

// Account is the one that was shared, or else one of the pool's own.
func (p *Pool) Account() *diskspace.Account {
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

// Reserve holds a disk with the room that a sandbox requests, for TakeFor. release gives it back if it was never taken.
func (p *Pool) Reserve(spec *sandbox.Spec) (release func(), err error) {
	if !p.Reserves {
		return func() {}, nil
	}
	d, err := p.takeReserved(spec)
	if err != nil {
		return nil, err
	}
	p.held.Store(spec, d)
	return func() {
		if d, _ := p.held.LoadAndDelete(spec); d != nil { // it was never started
			p.Give(d.(*Disk), true)
		}
	}, nil
}

// TakeFor returns the disk that was reserved for a sandbox. It has none if its worker reserves nothing.
func (p *Pool) TakeFor(spec *sandbox.Spec) (*Disk, error) {
	d, reserved := p.held.Swap(spec, nil)
	switch {
	case d != nil:
		return d.(*Disk), nil
	case reserved: // and has turned out to be unsound
		return p.takeReserved(spec)
	}
	p.held.Delete(spec)
	return p.Take(sandbox.DiskMiB(spec), 0)
}

func (p *Pool) takeReserved(spec *sandbox.Spec) (*Disk, error) {
	requestMiB := sandbox.DiskRequestMiB(spec)
	d, err := p.Take(sandbox.DiskMiB(spec), requestMiB)
	if err != nil {
		return nil, err
	}
	if err := p.reserve(d, requestMiB); err != nil {
		p.Give(d, err == diskspace.ErrNoRoom) // otherwise it may hold part of the room
		p.DiscardFreeIf(func(d *Disk) bool { return d.ReservedMiB > 0 })
		return nil, fmt.Errorf("reserve %d MiB: %w", requestMiB, err)
	}
	return d, nil
}

// reserve waits for the device only outside takeRoom, in which a worker's creates take turns.
func (p *Pool) reserve(d *Disk, requestMiB uint32) error {
	if requestMiB <= d.ReservedMiB {
		return nil
	}
	if err := p.takeRoom(d, requestMiB); err != nil || requestMiB == d.SizeMiB {
		return err
	}
	d.fillInOrder(requestMiB)
	return d.WithRoot(unix.Syncfs) // the directories that it has already may be anywhere
}

func (p *Pool) takeRoom(d *Disk, requestMiB uint32) error {
	more := int64(requestMiB) - int64(d.ReservedMiB)
	p.reserving.Lock()
	defer p.reserving.Unlock()
	if err := p.Account().Take(diskspace.Requests, more<<20, func() error { return d.allocate(requestMiB) }); err != nil {
		return err
	}
	d.ReservedMiB = requestMiB
	p.ReservedMiB.Add(more)
	return nil
}

// allocate takes the blocks of a disk's file that its filesystem will use first: the start of its tables, and the start of its data.
func (d *Disk) allocate(requestMiB uint32) error {
	if requestMiB == d.SizeMiB {
		return d.take(0, int64(d.SizeMiB)<<20)
	}
	return errors.Join(d.take(0, d.bitmapBytes()+windowBytes), d.allocateInodes(requestMiB), d.take(d.FirstData(requestMiB)))
}

// allocateInodes takes the part of the tables that a request's files will use, from the start of the disk's window.
func (d *Disk) allocateInodes(requestMiB uint32) error {
	return d.take(d.bitmapBytes()+d.skippedInodes.Load()*inodeBytes, int64(requestMiB)<<20/tablesFraction+windowBytes)
}

func (d *Disk) take(from, bytes int64) error {
	bytes = min(bytes, int64(d.SizeMiB)<<20-from)
	return kernel.IgnoreInterrupts(func() error { return unix.Fallocate(int(d.file.Fd()), 0, from, bytes) })
}

// By mkfsOptions, a disk begins with its bitmaps and its tables of inodes, which take these fractions of it.
const bitmapsFraction, tablesFraction = 16 << 10, 16

func (d *Disk) bitmapBytes() int64 { return int64(d.SizeMiB) << 20 / bitmapsFraction }

// FirstData is the part of the file that holds a request's data.
func (d *Disk) FirstData(requestMiB uint32) (from, bytes int64) {
	request := int64(requestMiB) << 20
	return int64(d.SizeMiB) << 20 / tablesFraction, d.bitmapBytes() + request - request/tablesFraction
}

// WithRoot opens the root of its filesystem, since a mount's own descriptor allows few calls.
func (d *Disk) WithRoot(use func(fd int) error) error {
	fd, err := unix.Openat(int(d.Root.Fd()), ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return use(fd)
}

// fillInOrder has ext4 give each file the first free blocks. By default large files move on through the disk, and each CPU keeps 2 MiB.
func (d *Disk) fillInOrder(requestMiB uint32) {
	// Under a read-only /sys it is only roughly in order.
	_ = kernel.WriteValue(d.settingsDir()+"/mb_stream_req", math.MaxInt32)
	_ = kernel.WriteValue(d.settingsDir()+"/mb_group_prealloc", 64)
	// It also passes over groups whose bitmaps it has yet to load. Listing them loads them, which takes 70 µs each, so the list
	// is read only as far as the request's data reaches, and at most for two pages.
	const groupMiB, lineBytes, otherLines = 128, 120, 3
	lines := int64(d.SizeMiB/tablesFraction+requestMiB)/groupMiB + otherLines
	if groups, err := os.Open("/proc/fs/ext4/" + filepath.Base(d.Device) + "/mb_groups"); err == nil {
		_, _ = io.CopyN(io.Discard, groups, min(lines*lineBytes, 8<<10))
		groups.Close()
	}
}

// expire closes a disk that has been kept with its room, unless it has been used since. Giving the room back and keeping
// the disk would race with its filesystem's own writes.
func (p *Pool) expire(d *Disk, kept int) {
	p.DiscardFreeIf(func(free *Disk) bool { return free == d && d.timesKept == kept })
	p.restock()
}

func (p *Pool) DiscardFreeIf(unwanted func(*Disk) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed { // which closes them all
		return
	}
	p.free = slices.DeleteFunc(p.free, func(d *Disk) bool {
		if unwanted(d) {
			p.Give(d, false)
			return true
		}
		return false
	})
}
