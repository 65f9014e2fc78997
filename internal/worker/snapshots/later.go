package snapshots

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// Copying gigabytes would stop a sandbox for seconds. So most files of a large one are copied after the thaw, and a file's ctime shows
// whether it is still as it was. That holds only if nothing had it open for writing: a write through an old mapping changes no time.

const (
	// frozenBytes are copied in the stop whatever their files are.
	frozenBytes = 64 << 20
	// ctimeTick is more than the step of the kernel's coarse clock. Two changes within one step may have the same time.
	ctimeTick = 20 * time.Millisecond
)

// A version is a file as it was at some time.
type version struct {
	inode   uint64
	changed unix.Timespec
	size    int64
}

func versionOf(stat *unix.Stat_t) version { return version{stat.Ino, stat.Ctim, stat.Size} }

type postponedFile struct {
	*entry
	path string
}

// readLive is read for a sandbox that goes on running. freeze is its ReadFiles.
func (c *changes) readLive(ctx context.Context, freeze func(context.Context, runtime.FilesReader) error) error {
	root := -1
	defer func() { unix.Close(root) }()
	c.mayPostpone = true
	err := freeze(ctx, func(ctx context.Context, upper *os.File) (err error) {
		unix.Close(root)
		if root, err = unix.FcntlInt(upper.Fd(), unix.F_DUPFD_CLOEXEC, 0); err != nil {
			return err
		}
		return c.read(ctx, upper)
	})
	if err != nil || len(c.postponed) == 0 {
		return err
	}
	c.mayPostpone = false
	whole, err := c.readPostponed(ctx, root)
	if err != nil {
		return err
	}
	return freeze(ctx, func(ctx context.Context, upper *os.File) error { // which also fails if the disk has lost a write meanwhile
		if whole {
			return nil
		}
		return c.read(ctx, upper)
	})
}

// postpone reports whether a file is left for readPostponed.
func (c *changes) postpone(fd int, e *entry, path string) bool {
	if !c.mayPostpone || c.metBytes.Add(e.stat.Blocks*512) <= frozenBytes {
		return false
	}
	// The kernel grants a read lease only on a file that has no writer. It ends when fd is closed, before anything could wait for it.
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return false
	}
	time.Sleep(min(time.Until(time.Unix(e.stat.Ctim.Unix()))+ctimeTick, ctimeTick))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.postponed = append(c.postponed, postponedFile{e, path})
	return true
}

// readPostponed reports whether every such file was still as the last read had found it.
func (c *changes) readPostponed(ctx context.Context, root int) (whole bool, err error) {
	var changed atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for _, file := range c.postponed {
		group.Go(func() error {
			same, err := (&walk{changes: c, ctx: ctx}).readIfSame(root, file)
			if same {
				c.copied.Store(versionOf(&file.stat), file.data)
			} else {
				changed.Store(true)
			}
			return err
		})
	}
	err = group.Wait()
	return !changed.Load(), err
}

// readIfSame opens nothing but that very file, whatever the sandbox has put at its path.
func (w *walk) readIfSame(root int, file postponedFile) (same bool, err error) {
	found, err := unix.Openat2(root, file.path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV})
	if err != nil {
		return false, nil // the next read finds out why
	}
	defer unix.Close(found)
	isSame := func() bool {
		var now unix.Stat_t
		return unix.Fstat(found, &now) == nil && versionOf(&now) == versionOf(&file.stat)
	}
	if !isSame() {
		return false, nil
	}
	fd, err := unix.Open(fmt.Sprint("/proc/self/fd/", found), unix.O_RDONLY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	if err := w.readFile(fd, file.entry); isSame() {
		return err == nil, err
	}
	return false, nil
}
