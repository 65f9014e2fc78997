package worker

import (
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// defaultScratchMiB promises sandboxes no more than the disk holds. A full disk loses those that write, so one
// that could fill it within its quota could escape its verdict. A disk that is too small for even one
// sandbox of the default size sets no bound, since the worker could then run none.
func defaultScratchMiB(slots, diskMiB int64) int64 {
	wanted := slots*sandbox.DefaultDiskMiB + sandbox.MaxDiskMiB
	if diskMiB < sandbox.DefaultDiskMiB {
		return wanted
	}
	return min(wanted, diskMiB)
}

// diskMiB is the size of a directory's filesystem, or 0 if that is not known.
func diskMiB(dir string) int64 {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil {
		return 0
	}
	return int64(disk.Blocks) * int64(disk.Bsize) >> 20
}
