package snapshots

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/cache"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// This copies an overlay's upper directory while its sandbox is frozen, so it leaves all that can wait to layer.go.
// The sandbox has chosen every name, link and size. So it follows no link, opens only directories and regular files, and bounds what it keeps.

const (
	// So many readers share a copy, each with a buffer.
	readers, bufferBytes = 8, 512 << 10
	// The first two are limits of images. maxTreeBytes bounds the memory that a copy takes, and has room for a million files.
	maxDepth, maxPathBytes      = 255, 4095
	maxTreeBytes, bytesPerEntry = 384 << 20, 320
	// A spool leaves room for its files' holes until it has maxSpanBytes.
	maxSpanBytes = 1 << 40
)

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// An entry is one name in an upper directory.
type entry struct {
	name       string
	stat       unix.Stat_t
	attributes map[string]string
	target     string  // of a symbolic link
	children   []entry // of a directory
	data       *fileData
}

// fileData is what the names of one regular file share.
type fileData struct {
	extents []extent
	inSpool int64 // where the spool has all of it, holes and all, unless that is scattered
}

// An extent is a part of a file that is no hole. It has blocks of its own in the spool. If there is none, inSpool is its offset.
type extent struct{ offset, bytes, inSpool int64 }

func wholeBlocks(bytes int64) int64 {
	return (bytes + images.BlockBytes - 1) &^ (images.BlockBytes - 1)
}

func (e *entry) kind() uint32 { return e.stat.Mode & unix.S_IFMT }

// changes are what an upper directory has. The files of a live sandbox are copied to a spool. Those of one that has ended stay in upper.
type changes struct {
	root         entry
	spool, upper *os.File
	takeRoom     cache.RoomTaker // for the spool
	spent        []spentFile     // see room.go
	keepsContent bool            // so none is spent
	skipsContent bool            // so no file has extents

	isScattered                 atomic.Bool // the spool has some file without its holes, so it can be no delta
	files, dataBytes, spanBytes atomic.Int64
	spooled, treeBytes          atomic.Int64
	linked                      sync.Map // of *fileData, by inode number

	// See later.go.
	mayPostpone bool
	metBytes    atomic.Int64
	copied      sync.Map // of *fileData, by version
	mu          sync.Mutex
	postponed   []postponedFile
}

// read replaces what an earlier call has read.
func (c *changes) read(ctx context.Context, upper *os.File) error {
	c.root = entry{name: "."}
	c.postponed = nil
	c.metBytes.Store(0)
	c.treeBytes.Store(0)
	c.files.Store(0)
	c.dataBytes.Store(0)
	c.spanBytes.Store(0)
	c.linked.Clear()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	group.Go(func() error { return (&walk{c, ctx, group}).visit(int(upper.Fd()), &c.root, place{}) })
	return group.Wait()
}

func (c *changes) size() size {
	return size{layers: 1, files: c.files.Load(), dataBytes: c.dataBytes.Load(), spanBytes: c.spanBytes.Load()}
}

type walk struct {
	*changes
	ctx   context.Context
	group *errgroup.Group
}

// A place is where an entry is below the root.
type place struct {
	depth int
	path  string
}

func (w *walk) grow(bytes int) error {
	if w.treeBytes.Add(int64(bytes)) > maxTreeBytes {
		return sandbox.BadRequest("the sandbox has changed too many files for a snapshot")
	}
	return context.Cause(w.ctx)
}

func (w *walk) visit(dir int, e *entry, at place) error {
	if at.depth > maxDepth || len(at.path) >= maxPathBytes {
		return sandbox.BadRequest("a snapshot's paths may have %d bytes and %d directories, and that of %q has more", maxPathBytes, maxDepth, e.name)
	}
	if err := unix.Fstatat(dir, e.name, &e.stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return err
	}
	w.files.Add(1)
	w.dataBytes.Add(e.stat.Blocks * 512 / max(int64(e.stat.Nlink), 1))
	w.spanBytes.Add(min(wholeBlocks(e.stat.Size), images.MaxDiskBytes/4)) // so that the sum cannot overflow
	switch e.kind() {
	case unix.S_IFREG:
		if w.skipsContent && hasNoAttributes(dir, e.name) {
			e.data = &fileData{}
			return nil
		}
	case unix.S_IFCHR, unix.S_IFBLK: // a sandbox can make no device, so it is a whiteout
		return nil
	case unix.S_IFLNK:
		target := make([]byte, e.stat.Size)
		size, err := unix.Readlinkat(dir, e.name, target)
		e.target = string(target[:max(size, 0)])
		return cmp.Or(err, w.grow(size))
	case unix.S_IFIFO, unix.S_IFSOCK:
		path := fmt.Sprintf("/proc/self/fd/%d/%s", dir, e.name)
		return w.readAttributes(e,
			func(into []byte) (int, error) { return unix.Llistxattr(path, into) },
			func(name string, into []byte) (int, error) { return unix.Lgetxattr(path, name, into) })
	}
	return w.open(dir, e, at)
}

// hasNoAttributes saves opening most files. It is false if it cannot tell.
func hasNoAttributes(dir int, name string) bool {
	text, _ := unix.BytePtrFromString(name) // a name has no zero
	size, _, errno := unix.Syscall6(unix.SYS_LISTXATTRAT, uintptr(dir), uintptr(unsafe.Pointer(text)), unix.AT_SYMLINK_NOFOLLOW, 0, 0, 0)
	return errno == 0 && size == 0
}

func (w *walk) open(dir int, e *entry, at place) error {
	fd, err := unix.Openat(dir, e.name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NOATIME|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	err = w.readAttributes(e,
		func(into []byte) (int, error) { return unix.Flistxattr(fd, into) },
		func(name string, into []byte) (int, error) { return unix.Fgetxattr(fd, name, into) })
	switch {
	case err != nil:
		return err
	case e.kind() == unix.S_IFDIR:
		return w.readDirectory(fd, e, at)
	}
	if earlier, found := w.copied.Load(versionOf(&e.stat)); found {
		e.data = earlier.(*fileData)
		return nil
	}
	e.data = &fileData{}
	if e.stat.Nlink > 1 {
		if first, found := w.linked.LoadOrStore(e.stat.Ino, e.data); found {
			e.data = first.(*fileData)
			return nil
		}
	}
	if w.skipsContent || w.postpone(fd, e, at.path) {
		return nil
	}
	return w.readFile(fd, e)
}

func (w *walk) readAttributes(e *entry, list func([]byte) (int, error), get func(string, []byte) (int, error)) error {
	const maxBytes = 8 << 10 // twice what a scratch disk holds for one file. The kernel clears as much as it is offered.
	whole := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(whole)
	buffer := whole[:maxBytes]
	size, err := list(buffer)
	if size <= 0 {
		return err
	}
	e.attributes = map[string]string{}
	for names := slices.Clone(buffer[:size]); len(names) > 0; {
		name := unix.ByteSliceToString(names)
		size, err := get(name, buffer)
		if err := cmp.Or(err, w.grow(bytesPerEntry+len(name)+size)); err != nil {
			return err
		}
		e.attributes[name], names = string(buffer[:size]), names[len(name)+1:]
	}
	return nil
}

func (w *walk) readNames(fd int) (names []string, err error) {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	for {
		size, err := unix.Getdents(fd, buffer[:])
		if size <= 0 {
			slices.Sort(names)
			return names, err
		}
		var count int
		_, count, names = unix.ParseDirent(buffer[:size], -1, names)
		if err := w.grow(count*bytesPerEntry + size); err != nil {
			return nil, err
		}
	}
}

func (w *walk) readDirectory(fd int, dir *entry, at place) error {
	names, err := w.readNames(fd)
	if err != nil {
		return err
	}
	dir.children = make([]entry, len(names))
	var helpers sync.WaitGroup
	defer helpers.Wait() // they use fd
	for i, name := range names {
		helpers.Add(1)
		visit := func() error {
			defer helpers.Done()
			dir.children[i].name = name
			return w.visit(fd, &dir.children[i], place{at.depth + 1, path.Join(at.path, name)})
		}
		if !w.group.TryGo(visit) { // no reader is idle
			if err := visit(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *walk) readFile(fd int, e *entry) error {
	isInOnePiece := w.spool != nil && w.spooled.Load()+e.stat.Size <= maxSpanBytes
	if isInOnePiece {
		e.data.inSpool = w.reserve(e.stat.Size)
	} else {
		w.isScattered.Store(true)
	}
	for end := int64(0); end < e.stat.Size; {
		part, err := nextExtent(fd, &e.stat, end)
		if err != nil || part.bytes == 0 {
			return err
		}
		if err := w.grow(bytesPerEntry / 8); err != nil {
			return err
		}
		if part.inSpool = e.data.inSpool + part.offset; w.spool != nil {
			if !isInOnePiece {
				part.inSpool = w.reserve(part.bytes)
			}
			if err := w.copy(fd, part); err != nil {
				return err
			}
		}
		e.data.extents, end = append(e.data.extents, part), part.offset+part.bytes
	}
	return nil
}

// reserve returns where in the spool so many bytes may go.
func (w *walk) reserve(bytes int64) int64 {
	return convert.DeltaHeadBytes + w.spooled.Add(wholeBlocks(bytes)) - wholeBlocks(bytes)
}

// nextExtent has no bytes if there is none.
func nextExtent(fd int, stat *unix.Stat_t, from int64) (extent, error) {
	if stat.Size <= images.ChunkBytes && stat.Blocks*512 >= stat.Size { // any hole would save too little to look for
		return extent{bytes: stat.Size}, nil
	}
	start, err := unix.Seek(fd, from, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return extent{}, nil
	} else if err != nil {
		return extent{}, err
	}
	end, err := unix.Seek(fd, start, unix.SEEK_HOLE)
	return extent{offset: start, bytes: end - start}, err
}

func (w *walk) copy(fd int, part extent) error {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	for done := int64(0); done < part.bytes; {
		size, err := unix.Pread(fd, buffer[:min(bufferBytes, part.bytes-done)], part.offset+done)
		if size <= 0 {
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}
		err = w.takeRoom(int64(size), func() error {
			_, err := w.spool.WriteAt(buffer[:size], part.inSpool+done)
			return err
		})
		if err := cmp.Or(err, context.Cause(w.ctx)); err != nil {
			return err
		}
		done += int64(size)
	}
	return nil
}
