package scratch

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

func (d *Disk) HoldsMoreThan(requestBytes int64) bool {
	return d.HeldBytes() >= max(requestBytes-requestBytes/tablesFraction, 1)
}

// HeldBytes is what its files take, as df would say. It is 0 once the disk has been closed.
func (d *Disk) HeldBytes() int64 {
	var inside unix.Statfs_t
	_ = kernel.WithFD(d.Root, func(fd int) error { return unix.Fstatfs(fd, &inside) })
	return int64(inside.Blocks-inside.Bfree) * inside.Bsize
}

// TakenBytes counts what its file takes of the host's disk. That includes the blocks of removed files, until they are reclaimed.
func (d *Disk) TakenBytes() int64 {
	const strayBytes = 1 << 20 // of a new filesystem, outside what is reserved
	var file unix.Stat_t
	_ = kernel.WithFD(d.file, func(fd int) error { return unix.Fstat(fd, &file) }) // it may have been closed
	return file.Blocks*512 - 2*d.bitmapBytes() - d.skippedInodes.Load()*inodeBytes - strayBytes
}

// Trim gives the host the disk's free blocks from an offset on.
func (d *Disk) Trim(from int64) {
	const fitrim = 0xc0185879
	trimmed := [3]uint64{uint64(from), math.MaxUint64, 0} // struct fstrim_range
	_ = d.WithRoot(func(fd int) error {                   // or else it frees nothing
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), fitrim, uintptr(unsafe.Pointer(&trimmed)))
		return errno
	})
}

// Abandon gives a lost sandbox's room back at once. Otherwise all that it has left in memory would be written first.
func (d *Disk) Abandon() {
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	if d.borrowers.allowAbandoning() && d.WithRoot(func(fd int) error { return unix.IoctlSetPointerInt(fd, shutdown, withoutFlush) }) == nil {
		_ = d.file.Truncate(0) // or else it goes when the disk is closed
	}
}
