package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/wal"
)

const (
	pieceBytes = 256 << 10
	// An object is written to a temporary file, and then renamed. One that is abandonedAfter old has lost its writer.
	temporaryPrefix, abandonedAfter = ".put-", time.Hour
)

// directory keeps each object in a file.
type directory string

func (d directory) path(parts ...string) string {
	return filepath.Join(string(d), filepath.Join(parts...))
}

func (d directory) MakeFolder(_ context.Context, folder string) error {
	return wal.OS.MakeDir(d.path(folder))
}

func (d directory) Put(ctx context.Context, folder, name string, data []byte) error {
	return d.put(ctx, folder, name, data, renameInTime)
}

func (d directory) PutIfAbsent(ctx context.Context, folder, name string, data []byte) error {
	return d.put(ctx, folder, name, data, linkIfAbsent)
}

// put writes a temporary file, and has publish give it its name.
func (d directory) put(ctx context.Context, folder, name string, data []byte, publish func(ctx context.Context, temporary, path string) error) error {
	path, temporary := d.path(folder, name), d.path(folder, temporaryPrefix+rand.Text())
	f, err := wal.OS.Create(temporary)
	if err != nil {
		return err
	}
	_, err = inPieces(ctx, f.WriteAt, data, 0)
	if err == nil {
		err = f.Sync()
	}
	wal.DropCache(f) // collectors keep their own copies, and a day of results would push all else out of the host's memory
	if err = errors.Join(err, f.Close()); err == nil {
		err = publish(ctx, temporary, path)
	}
	if err != nil {
		_ = os.Remove(temporary) // a full disk needs the room; failing that, a listing removes it
		return err
	}
	return wal.OS.SyncDir(d.path(folder))
}

// renameInTime replaces nothing for a caller that has given up, since a later call may have written it.
func renameInTime(ctx context.Context, temporary, path string) error {
	if ctx.Err() != nil {
		if _, err := os.Lstat(path); err == nil {
			return ctx.Err()
		}
	}
	return os.Rename(temporary, path)
}

// linkIfAbsent uses a hard link, which is atomic on NFS too.
func linkIfAbsent(ctx context.Context, temporary, path string) error {
	switch err := os.Link(temporary, path); {
	case errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EPERM): // the filesystem has none
		return renameInTime(ctx, temporary, path)
	case err != nil && !errors.Is(err, fs.ErrExist):
		return err
	}
	return os.Remove(temporary)
}

// Mark goes through one descriptor of the folder, which no change of mounts can move.
func (d directory) Mark(_ context.Context, folder, mark, anchor string, marked []string) error {
	root, err := os.OpenRoot(d.path(folder))
	if err != nil {
		return err
	}
	defer root.Close()
	for _, name := range append([]string{anchor}, marked...) {
		_, err := root.Lstat(name)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w, which lacks %s", ErrApart, name)
		}
		if err != nil {
			return err
		}
	}
	f, err := root.OpenFile(mark, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString("\n")
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	dir, err := root.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (d directory) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	f, err := os.Open(d.path(folder, name))
	if errors.Is(err, fs.ErrNotExist) {
		return Short(0)
	}
	if err != nil {
		return err
	}
	defer f.Close()
	n, err := inPieces(ctx, f.ReadAt, into, offset)
	if errors.Is(err, io.EOF) {
		return Short(n)
	}
	return err
}

// inPieces reads or writes a piece at a time, so that a slow filesystem can be told from a hung one.
func inPieces(ctx context.Context, move func([]byte, int64) (int, error), data []byte, offset int64) (moved int, err error) {
	for piece := range slices.Chunk(data, pieceBytes) {
		n, err := move(piece, offset+int64(moved))
		moved += n
		if err != nil {
			return moved, err
		}
		progress.Note(ctx)
	}
	return moved, nil
}

func (d directory) List(_ context.Context, folder string, visit func(names []string) error) error {
	f, err := os.Open(d.path(folder))
	if err != nil {
		return err
	}
	defer f.Close()
	for {
		names, err := f.Readdirnames(listPage)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := visit(slices.DeleteFunc(names, func(name string) bool { return d.skipTemporary(folder, name) })); err != nil {
			return err
		}
	}
}

// skipTemporary reports whether a file is no object, and removes it if it has been abandoned.
func (d directory) skipTemporary(folder, name string) bool {
	if !strings.HasPrefix(name, temporaryPrefix) {
		return false
	}
	if info, err := os.Lstat(d.path(folder, name)); err == nil && time.Since(info.ModTime()) > abandonedAfter {
		_ = os.Remove(d.path(folder, name)) // or else the next listing does
	}
	return true
}

func (d directory) Find(ctx context.Context, folder, prefix string) ([]string, error) {
	return findByListing(ctx, d, folder, prefix)
}

// findByListing lists twice, since on btrfs a listing can miss an object that is replaced meanwhile.
func findByListing(ctx context.Context, s Store, folder, prefix string) (found []string, _ error) {
	for range 2 {
		err := s.List(ctx, folder, func(names []string) error {
			found = append(found, slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })...)
			return nil
		})
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(found)
	return slices.Compact(found), nil
}

func (d directory) Delete(_ context.Context, folder, name string) error {
	if err := os.Remove(d.path(folder, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
