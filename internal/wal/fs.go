package wal

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/env"
)

// FS is what a log needs of a filesystem. A simulation can supply one that loses unsynced writes.
type FS interface {
	// MakeDir durably makes a directory and its parents, if they are missing.
	MakeDir(dir string) error
	// List returns the names in a directory, sorted.
	List(dir string) ([]string, error)
	// SyncDir makes earlier creations and removals in a directory durable.
	SyncDir(dir string) error
	// Create makes an empty file, in place of any that has the name.
	Create(path string) (File, error)
	Open(path string) (File, error)
	Remove(path string) error
	// FreeBytes returns the room left on the filesystem that holds dir.
	FreeBytes(dir string) (int64, error)
	// Salt returns a number that nobody can guess, unless this is a simulation that must replay.
	Salt() uint32
	// Env is how its users wait for each other, and for the time.
	Env() env.Env
}

// A File is open for writing if it was created, and for reading otherwise.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	// Sync makes the file's content durable.
	Sync() error
}

// OS is the real filesystem.
var OS FS = osFS{}

type osFS struct{}

func (o osFS) MakeDir(dir string) error {
	parent := filepath.Dir(filepath.Clean(dir))
	err := os.Mkdir(dir, 0o700)
	if errors.Is(err, fs.ErrNotExist) && parent != dir {
		err = o.MakeDir(parent)
		if err == nil {
			err = os.Mkdir(dir, 0o700)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return o.SyncDir(parent)
}

func (osFS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

func (osFS) SyncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func (osFS) Create(path string) (File, error) {
	return openFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
}

func (osFS) Open(path string) (File, error) { return openFile(path, os.O_RDONLY) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func (osFS) FreeBytes(dir string) (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return int64(stat.Bavail) * stat.Bsize, nil
}

// Salt uses a generator that Go seeds from the kernel, and that is strong enough.
func (osFS) Salt() uint32 { return rand.Uint32() }

func (osFS) Env() env.Env { return env.Env{} }

type osFile struct{ *os.File }

func openFile(path string, flag int) (File, error) {
	f, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (f osFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }

func (f osFile) Sync() error {
	if err := unix.Fdatasync(int(f.Fd())); err != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

// DropCache frees the memory that holds what has been synced of a file, so that the next read goes to the disk.
func DropCache(file File) {
	if f, ok := file.(osFile); ok {
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
}
