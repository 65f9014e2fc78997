// Package waltest is a disk in memory that fails as real ones do.
package waltest

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/wal"
)

// sectorBytes is the grain at which unsynced writes survive. It is small so that tests tear often.
const sectorBytes = 64

// A Disk is a wal.FS. What a power loss keeps is decided by the seed.
type Disk struct {
	// Delay, if set before use, is called at the start of each fsync. It may sleep or block.
	Delay func()

	mu        sync.Mutex
	random    *rand.Rand
	names     map[string]*inode
	synced    map[string]*inode // the names as of each directory's last sync
	freeBytes int64
	failing   bool
	readsFail bool
}

type inode struct {
	cached, stored []byte
	badFrom, badTo int // a read of any of these bytes fails
	dirtyFrom      int // what comes before is stored, or was dropped by a failed fsync
}

// NewDisk returns an empty disk with plenty of room.
func NewDisk(seed uint64) *Disk {
	return &Disk{random: rand.New(rand.NewPCG(seed, 0)), names: map[string]*inode{}, synced: map[string]*inode{}, freeBytes: 1 << 40}
}

// SetFreeBytes sets the room that is left. A write that does not fit is cut short.
func (d *Disk) SetFreeBytes(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.freeBytes = bytes
}

// SetFailing makes fsyncs fail. As on Linux, what a failed one dropped can still be read from the
// cache, and a later one succeeds without storing it.
func (d *Disk) SetFailing(failing bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failing = failing
}

// SetReadsFailing makes every read fail, while writes go on.
func (d *Disk) SetReadsFailing(failing bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readsFail = failing
}

// Edit changes a file's stored content, as a bad sector or a careless operator would.
func (d *Disk) Edit(path string, edit func(content []byte) []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	*d.names[path] = *storedInode(edit(d.names[path].cached))
}

// SetUnreadable makes reads of a range of a file fail, in place of any earlier range.
func (d *Disk) SetUnreadable(path string, from, to int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.names[path].badFrom, d.names[path].badTo = from, to
}

// Rename moves a file as an operator would, and reports whether it was there.
func (d *Disk) Rename(from, to string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	node := d.names[from]
	if node != nil {
		d.names[to] = node
		delete(d.names, from)
	}
	return node != nil
}

func storedInode(content []byte) *inode {
	return &inode{cached: bytes.Clone(content), stored: bytes.Clone(content), dirtyFrom: len(content)}
}

// PowerLoss returns the disk as it would be found after a power loss now: all that was synced, and
// any part of the rest. The old disk carries on, so its users need not be stopped first.
func (d *Disk) PowerLoss() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	after := NewDisk(d.random.Uint64())
	after.freeBytes = d.freeBytes
	paths := slices.AppendSeq(slices.Collect(maps.Keys(d.names)), maps.Keys(d.synced))
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		if node := [...]*inode{d.names[path], d.synced[path]}[d.random.IntN(2)]; node != nil {
			after.names[path] = storedInode(d.survivor(node))
		}
	}
	after.synced = maps.Clone(after.names)
	return after
}

func (d *Disk) survivor(node *inode) []byte {
	content := bytes.Clone(node.stored)
	for at := node.dirtyFrom; at < len(node.cached); at += sectorBytes {
		if d.random.IntN(4) > 0 {
			content = overwrite(content, node.cached[at:min(at+sectorBytes, len(node.cached))], at)
		}
	}
	return content
}

func overwrite(content, data []byte, at int) []byte {
	content = append(content, make([]byte, max(0, at+len(data)-len(content)))...)
	copy(content[at:], data)
	return content
}

// MakeDir does nothing: directories always exist.
func (*Disk) MakeDir(string) error { return nil }

// List implements wal.FS.
func (d *Disk) List(dir string) (names []string, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for path := range d.names {
		if filepath.Dir(path) == dir {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names, nil
}

// SyncDir implements wal.FS.
func (d *Disk) SyncDir(dir string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.failing {
		return syscall.EIO
	}
	maps.DeleteFunc(d.synced, func(path string, _ *inode) bool { return filepath.Dir(path) == dir })
	for path, node := range d.names {
		if filepath.Dir(path) == dir {
			d.synced[path] = node
		}
	}
	return nil
}

// Create implements wal.FS.
func (d *Disk) Create(path string) (wal.File, error) {
	_ = d.Remove(path)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.names[path] = &inode{}
	return file{d, d.names[path]}, nil
}

// Open implements wal.FS.
func (d *Disk) Open(path string) (wal.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[path] == nil {
		return nil, fs.ErrNotExist
	}
	return file{d, d.names[path]}, nil
}

// Remove implements wal.FS.
func (d *Disk) Remove(path string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[path] == nil {
		return fs.ErrNotExist
	}
	d.freeBytes += int64(len(d.names[path].cached))
	delete(d.names, path)
	return nil
}

// FreeBytes implements wal.FS.
func (d *Disk) FreeBytes(string) (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.freeBytes, nil
}

// Salt implements wal.FS.
func (d *Disk) Salt() uint32 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.random.Uint32()
}

// Env implements wal.FS.
func (*Disk) Env() env.Env { return env.Env{} }

type file struct {
	disk *Disk
	*inode
}

func (file) Close() error { return nil }

func (f file) Size() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return int64(len(f.cached)), nil
}

func (f file) ReadAt(into []byte, at int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.disk.readsFail || int(at) < f.badTo && int(at)+len(into) > f.badFrom {
		return 0, syscall.EIO
	}
	n := copy(into, f.cached[min(int(at), len(f.cached)):])
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

func (f file) WriteAt(data []byte, at int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	size := len(f.cached)
	n := int(max(0, min(int64(len(data)), int64(size)-at+f.disk.freeBytes)))
	f.cached, f.dirtyFrom = overwrite(f.cached, data[:n], int(at)), min(f.dirtyFrom, int(at))
	f.disk.freeBytes -= int64(len(f.cached) - size)
	if n < len(data) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func (f file) Sync() error {
	if f.disk.Delay != nil {
		f.disk.Delay()
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	from := f.dirtyFrom
	f.dirtyFrom = len(f.cached)
	if f.disk.failing {
		return syscall.EIO
	}
	f.stored = overwrite(f.stored, f.cached[from:], from)
	return nil
}
