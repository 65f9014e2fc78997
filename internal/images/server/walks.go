package server

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The kernel reads each inode by itself, and waits for it, so a walk such as git status pays a round trip for every file.
// A directory's inodes are neighbours. Once a few of a group have been read, the kernel is told to read the rest all at once.
const inodesPerGroup, readsOfAWalk, maxGroupsWatched = 64, 4, 64

// walks counts the recent reads of each group, by its offset.
type walks struct {
	mu    sync.Mutex
	reads map[int64]int
}

// noteWalk is the server's side.
func (f *file) noteWalk(offset int64) {
	first, end, stride := f.disk.SlotsAround(offset, inodesPerGroup)
	if stride == 0 || f.walks.count(first) != readsOfAWalk {
		return
	}
	need := &nodev1.ChunksNeeded{Disk: f.name}
	for i := range (end - first) / stride { // those that follow come first
		need.LikelyBlocks = append(need.LikelyBlocks, first+(offset-first+i*stride)%(end-first))
	}
	select {
	case f.directory.hints <- need:
	default: // no read waits for a worker that is busy or stopped
	}
}

func (w *walks) count(group int64) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.reads == nil || len(w.reads) == maxGroupsWatched && w.reads[group] == 0 {
		w.reads = map[int64]int{}
	}
	w.reads[group]++
	return w.reads[group]
}

// IsOn says which loop device has the disk.
func (f *File) IsOn(device string) { f.device.Store(&device) }

// readAhead is the worker's side. EROFS keeps inodes in its device's page cache.
func (f *File) readAhead(offsets []int64) {
	device := f.device.Load()
	if device == nil {
		return
	}
	fd, err := unix.Open(*device, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil { // it only saves time
		return
	}
	defer unix.Close(fd)
	for _, offset := range offsets {
		_ = unix.Fadvise(fd, offset, images.BlockBytes, unix.FADV_WILLNEED) // likewise
	}
}
