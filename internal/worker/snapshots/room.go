package snapshots

import (
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images/cache"
)

// A layer is about as large as the files that it is made of, or smaller. So on a full disk those are freed as they are read,
// and the layer takes their room.

const (
	// trimEveryBytes is how much a snapshot at exit writes to a nearly full disk before it gives as much back.
	trimEveryBytes = 8 << 20
	roomRetryPause = 250 * time.Millisecond
	// maxSpentFiles bounds the memory for files that have been read and not freed.
	maxSpentFiles = 4096
)

var errBacklog = errors.New("too many of its snapshots wait for the store")

// CheckBacklog returns why the worker should take on no further snapshot, or nil. Those that are pending may take as much as the
// cache of images, and half of the disk's room. The other half keeps sandboxes going while the store is behind.
func (t *Table) CheckBacklog() error {
	switch bytes := t.Images.PendingBytes() + t.unpackedBytes.Load(); {
	case t.pending.Load() >= maxPending || t.unslotted.Load() >= maxUnslotted || bytes >= t.Images.MaxBytes:
		return errBacklog
	case !t.Images.Disk.Has(diskspace.Snapshots, bytes):
		return diskspace.ErrNoRoom
	}
	return nil
}

// roomOrRefusal is for the snapshot of a live sandbox.
func (t *Table) roomOrRefusal(c *changes) cache.RoomTaker {
	return func(bytes int64, write func() error) error {
		if !t.Images.Disk.Has(diskspace.Snapshots, bytes) {
			c.freeSpent()
		}
		// Its copy has stopped at the floor of snapshots, so this goes below that only by what it has yet to free.
		return t.Images.Disk.Take(diskspace.Borrowers, bytes, write)
	}
}

// roomInTheEnd is for a snapshot at exit. trim returns the free blocks of its scratch disk to the worker's disk.
func (t *Table) roomInTheEnd(c *changes, trim func()) cache.RoomTaker {
	var creditBytes int64
	return func(bytes int64, write func() error) error {
		for creditBytes -= bytes; ; creditBytes = 0 {
			if creditBytes <= 0 && !t.Images.Disk.Has(diskspace.Snapshots, bytes) {
				c.freeSpent()
				trim()
				creditBytes = trimEveryBytes
			}
			if err := t.Images.Disk.Take(diskspace.PromisedSnapshots, bytes, write); !errors.Is(err, diskspace.ErrNoRoom) {
				return err
			}
			t.warnOfRoom.Do(func() { t.Logger.Warn("a snapshot at exit waits for room on the disk", "dir", t.Dir) })
			if !ctxtime.Sleep(t.ctx, roomRetryPause) {
				return errFenced
			}
		}
	}
}

// A spentFile has gone into the layer, as far as its parts have been read.
type spentFile struct {
	name  string
	parts []*io.SectionReader
}

// withContent passes on the file that has the bytes of an entry.
func (c *changes) withContent(name string, access uint64, use func(*os.File) error) error {
	if c.spool != nil {
		return use(c.spool)
	}
	fd, err := unix.Openat2(int(c.upper.Fd()), name[1:], &unix.OpenHow{Flags: access | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV})
	if err != nil {
		return &os.PathError{Op: "open", Path: name, Err: err}
	}
	file := os.NewFile(uintptr(fd), name)
	defer file.Close()
	return use(file)
}

// freeSpent punches holes in place of all that has gone into the layer. If that fails, the layer has less room.
func (c *changes) freeSpent() {
	for i := range c.spent {
		file := &c.spent[i]
		_ = c.withContent(file.name, unix.O_WRONLY, func(content *os.File) error {
			for ; len(file.parts) > 0; file.parts = file.parts[1:] {
				_, from, size := file.parts[0].Outer()
				read, _ := file.parts[0].Seek(0, io.SeekCurrent)
				bytes := read
				if read == size { // the rest of its last block is no other part's
					bytes = wholeBlocks(size)
				}
				_ = unix.Fallocate(int(content.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, from, bytes)
				if read < size {
					break
				}
			}
			return nil
		})
	}
	c.spent = c.spent[max(len(c.spent)-1, 0):] // which may be being read
}
