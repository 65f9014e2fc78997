package linux

import (
	"math"
	"os"
	"time"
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

// relieve does all that harms no sandbox, towards having so many bytes to spare. It also finds those whose writes have failed.
func (s diskSupply) relieve(v *evictor, all []*borrower, wantedBytes int64, now time.Time) headroom {
	room := s.headroom()
	if room.spareBytes() < 0 {
		s.fullAt.Store(&now)
	}
	isLent := false
	for _, b := range all {
		lentBytes := b.container.disk.takenBytes() - b.requestBytes
		isLent = isLent || lentBytes > 0
		if b.excessBytes() <= 0 && lentBytes > growthBytes && room.spareBytes() < room.marginBytes && b.mayReclaim(now) { // it has removed files
			v.beginReclaim(b, now)
		}
		if room.spareBytes() < 0 && now.Sub(b.vouchedAt) > time.Second && !b.vouching.Swap(true) {
			b.vouchedAt = now
			go func() {
				defer b.vouching.Store(false)
				_, _ = b.vouch() // which ends it
			}()
		}
	}
	if isLent {
		s.account().MakeRoom(diskspace.Borrowers, wantedBytes)
	}
	return s.headroom()
}

func (s diskSupply) headroom() headroom {
	disk := s.account().Measure()
	return headroom{disk.FreeBytes, diskspace.Borrowers.Floor(disk.SizeBytes)}
}

// usedBy is within the request for as long as its files would fit a disk of that size. Its file can take more even so:
// ext4 sends writers that meet to other groups of blocks, outside what is reserved.
func (diskSupply) usedBy(b *borrower) int64 {
	d := b.container.disk
	if !d.holdsMoreThan(b.requestBytes) {
		return min(d.takenBytes(), b.requestBytes)
	}
	return d.takenBytes()
}

func (d *scratchDisk) holdsMoreThan(requestBytes int64) bool {
	var inside unix.Statfs_t
	return withFD(d.root, func(fd int) error { return unix.Fstatfs(fd, &inside) }) == nil &&
		int64(inside.Blocks-inside.Bfree)*inside.Bsize >= requestBytes-requestBytes/tablesFraction
}

// takenBytes counts what its file takes of the host's disk. That includes the blocks of removed files, until they are reclaimed.
func (d *scratchDisk) takenBytes() int64 {
	const strayBytes = 1 << 20 // of a new filesystem, outside what is reserved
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
	const noticedWithin = 10 * time.Second
	fullAt := c.pool.fullAt.Load()
	wasFull := fullAt != nil && time.Since(*fullAt) < noticedWithin || (diskSupply{c.pool}).headroom().spareBytes() < 0
	return requestMiB > 0 && requestMiB < int64(c.disk.sizeMiB) && wasFull && c.disk.holdsMoreThan(requestMiB<<20)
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
