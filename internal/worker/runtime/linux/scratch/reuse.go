package scratch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A scratch disk that has hardly been used is emptied and used again. With no journal, ext4 passes over inodes that were freed
// lately, which would show the next sandbox how many files the last had. So each sandbox's numbers begin in a window of their own,
// above all that have been used, and a disk is dropped if a sandbox has gone beyond its window. See journal/scratch-disks.md.

const (
	// A window has an inode for each MiB of the disk, up to this many.
	maxWindowInodes = 256
	// The inodes below a sandbox's window are lost to it. They are at most this fraction, so it still has one for each block of data.
	skippedFraction = 32
	// A disk is used again only if its file takes no more of the host's disk than was reserved, and this.
	maxReusedBytes = 16 << 20
	// Nor may its files take more than this fraction of it.
	maxReusedFraction = 256

	// These follow from mkfsOptions.
	blockBytes, inodeBytes, inodesPerGroup = 4096, 256, 32 << 10
	// windowBytes is the most that a window takes of the tables. It is also more than bitmapBytes can be short by.
	windowBytes = maxWindowInodes * inodeBytes
)

func (d *Disk) windowInodes() int64 { return min(int64(d.SizeMiB), maxWindowInodes) }

// skippableInodes keeps every window within the first group.
func (d *Disk) skippableInodes() int64 {
	return min(int64(d.SizeMiB)<<20/blockBytes/skippedFraction, inodesPerGroup*7/8)
}

// highestInode is the last of the first group's that has ever been used. The kernel's documents on ext4 have the offsets.
func (d *Disk) highestInode() (int64, error) {
	const groupSize, neverUsed = 1024 + 0x28, blockBytes + 0x1c // s_inodes_per_group, and the first bg_itable_unused_lo
	var start [neverUsed + 2]byte
	_, err := d.loop.ReadAt(start[:], 0)
	return int64(binary.LittleEndian.Uint32(start[groupSize:])) - int64(binary.LittleEndian.Uint16(start[neverUsed:])), err
}

// nextWindow reports whether there is one. The first step is of a random length, so that a window does not tell how many
// sandboxes a disk has had, and disks that were made together are not replaced together.
func (d *Disk) nextWindow() bool {
	window, skipped := d.windowInodes(), d.skippedInodes.Load()
	if highest, err := d.highestInode(); err != nil || highest > skipped+window {
		return false
	}
	if skipped == 0 {
		skipped = window * rand.N(1+d.skippableInodes()/window/2)
	}
	skipped += window
	d.skippedInodes.Store(skipped)
	if _, err := d.inodeGoal.WriteAt(fmt.Append(nil, skipped+1), 0); err != nil || skipped > d.skippableInodes() {
		return false
	}
	return d.ReservedMiB == 0 || d.ReservedMiB == d.SizeMiB || d.allocateInodes(d.ReservedMiB) == nil
}

func (d *Disk) settingsDir() string { return "/sys/fs/ext4/" + filepath.Base(d.Device) }

// empty reports whether the disk can be used again.
func (d *Disk) empty() bool {
	var inside unix.Statfs_t
	var outside unix.Stat_t
	if unix.Fstatfs(int(d.Root.Fd()), &inside) != nil || unix.Fstat(int(d.file.Fd()), &outside) != nil {
		return false
	}
	// A removed file keeps its blocks until the last overlay is gone, and a sandbox can make that slow.
	if outside.Blocks*512 > int64(d.ReservedMiB)<<20+maxReusedBytes || inside.Blocks-inside.Bfree > inside.Blocks/maxReusedFraction {
		return false
	}
	if !d.nextWindow() {
		return false
	}
	_ = unix.Unlinkat(int(d.Root.Fd()), Directory+"/work/work/incompat/volatile/dirty", 0)
	return d.remove("/work", "/work/incompat/volatile", "/work/incompat", "/work") == nil && d.remove("/upper", "/mnt", "/sys") == nil && d.prepare() == nil
}

// remove first tries the directories that a start itself leaves there, which costs a third as much as finding them.
func (d *Disk) remove(dir string, usual ...string) error {
	for _, name := range usual {
		_ = unix.Unlinkat(int(d.Root.Fd()), Directory+dir+name, unix.AT_REMOVEDIR)
	}
	if unix.Unlinkat(int(d.Root.Fd()), Directory+dir, unix.AT_REMOVEDIR) == nil {
		return nil
	}
	return os.RemoveAll(d.Path() + dir)
}

// prepare makes the directories of the next sandbox's overlay, whose root gets the mode of the upper one. They are
// new each time, since the kernel may still be taking the last sandbox's overlay apart.
func (d *Disk) prepare() error {
	root, upper := int(d.Root.Fd()), Directory+"/upper"
	return errors.Join(unix.Mkdirat(root, Directory+"/work", 0o700), unix.Mkdirat(root, upper, 0o700), unix.Fchmodat(root, upper, 0o755, 0))
}
