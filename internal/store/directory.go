package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/wal"
)

const pieceBytes = 256 << 10

// directory keeps each object in a file.
type directory string

func (d directory) path(parts ...string) string {
	return filepath.Join(string(d), filepath.Join(parts...))
}

func (d directory) MakeFolder(_ context.Context, folder string) error {
	return wal.OS.MakeDir(d.path(folder))
}

func (d directory) Put(ctx context.Context, folder, name string, data []byte) error {
	path := d.path(folder, name)
	f, err := wal.OS.Create(path)
	if err != nil {
		return err
	}
	_, err = inPieces(ctx, f.WriteAt, data, 0)
	if err == nil {
		err = f.Sync()
	}
	wal.DropCache(f) // collectors keep their own copies, and a day of results would push all else out of the host's memory
	err = errors.Join(err, f.Close())
	if err != nil {
		_ = os.Remove(path) // a full disk needs the room; failing that, it is swept as garbage
		return err
	}
	return wal.OS.SyncDir(d.path(folder))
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
		if err := visit(names); err != nil {
			return err
		}
	}
}

func (d directory) Find(ctx context.Context, folder, prefix string) (found []string, err error) {
	err = d.List(ctx, folder, func(names []string) error {
		found = append(found, slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })...)
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return found, err
}

func (d directory) Delete(_ context.Context, folder, name string) error {
	if err := os.Remove(d.path(folder, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
