package linux

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// writeBytesPerSecond is how fast a good disk fills.
const writeBytesPerSecond = 4 << 30

// diskSupply is the free room of the disk that holds a worker's scratch disks.
type diskSupply struct{ *scratchPool }

func (diskSupply) kind() apiv1.Supply    { return apiv1.Supply_disk }
func (diskSupply) setShared(bool)        {}
func (diskSupply) bytesPerSecond() int64 { return writeBytesPerSecond }

// evictLayers frees unused layers until so many bytes are spare, so that no sandbox gives way for their sake.
func (s diskSupply) evictLayers(bytes int64) headroom {
	s.account().MakeRoom(diskspace.Borrowers, bytes)
	return s.headroom()
}

func (s diskSupply) headroom() headroom {
	disk := s.account().Measure()
	return headroom{disk.FreeBytes, diskspace.Borrowers.Floor(disk.SizeBytes)}
}

// usedBy counts what its file takes of the host's disk. That includes the blocks of removed files, until they are reclaimed.
func (diskSupply) usedBy(b *borrower) int64 {
	const strayBytes = 1 << 20 // of a new filesystem, outside what is reserved
	d := b.container.disk
	var file unix.Stat_t
	_ = withFD(d.file, func(fd int) error { return unix.Fstat(fd, &file) }) // it may have been closed
	return file.Blocks*512 - 2*d.bitmapBytes() - d.skippableInodes()*inodeBytes - strayBytes
}

// reclaim gives back the free blocks of a scratch disk, but for those that are reserved.
func (s diskSupply) reclaim(p *process, _ int64) {
	s.discardFreeIf(func(d *scratchDisk) bool { return d.reservedMiB > 0 })
	p.hostFaults.mu.Lock() // so that the disk cannot pass to a sandbox with a larger request
	defer p.hostFaults.mu.Unlock()
	if d := p.container.disk; !p.hostFaults.settled {
		from, bytes := d.firstData(d.reservedMiB)
		d.trim(from + bytes)
	}
}

// trim gives the host the disk's free blocks from an offset on.
func (d *scratchDisk) trim(from int64) {
	const fitrim = 0xc0185879
	trimmed := [3]uint64{uint64(from), math.MaxUint64, 0} // struct fstrim_range
	_ = d.withRoot(func(fd int) error {                   // or else it frees nothing
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), fitrim, uintptr(unsafe.Pointer(&trimmed)))
		return errno
	})
}

// abandon gives a lost sandbox's room back at once. Otherwise all that it has left in memory would be written first.
func (d *scratchDisk) abandon() {
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	if d.withRoot(func(fd int) error { return unix.IoctlSetPointerInt(fd, shutdown, withoutFlush) }) == nil {
		_ = d.file.Truncate(0) // or else it goes when the disk is closed
	}
}

// hasOutgrownAFullDisk is for a sandbox whose write may have failed.
func (c *container) hasOutgrownAFullDisk() bool {
	c.pool.mu.Lock()
	requestMiB := int64(c.pool.inUse[c])
	c.pool.mu.Unlock()
	var inside unix.Statfs_t
	return requestMiB > 0 && requestMiB < int64(c.disk.sizeMiB) && (diskSupply{c.pool}).headroom().spareBytes() < 0 &&
		withFD(c.disk.root, func(fd int) error { return unix.Fstatfs(fd, &inside) }) == nil &&
		int64(inside.Blocks-inside.Bfree)*inside.Bsize>>20 >= requestMiB-requestMiB/tablesFraction
}

// withFD is safe while another goroutine closes the file.
func withFD(file *os.File, use func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = use(int(fd)) }); closed != nil {
		return closed
	}
	return err
}
