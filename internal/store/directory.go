package store

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/wal"
)

// directory keeps each object in a file.
type directory string

func (d directory) path(parts ...string) string {
	return filepath.Join(string(d), filepath.Join(parts...))
}

func (d directory) MakeFolder(_ context.Context, folder string) error {
	return wal.OS.MakeDir(d.path(folder))
}

func (d directory) Put(_ context.Context, folder, name string, data []byte) error {
	path := d.path(folder, name)
	f, err := wal.OS.Create(path)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	if err == nil {
		err = f.Sync()
	}
	err = errors.Join(err, f.Close())
	if err != nil {
		_ = os.Remove(path) // a full disk needs the room; failing that, it is swept as garbage
		return err
	}
	return wal.OS.SyncDir(d.path(folder))
}

func (d directory) Get(_ context.Context, folder, name string, offset int64, into []byte) error {
	f, err := os.Open(d.path(folder, name))
	if errors.Is(err, fs.ErrNotExist) {
		return Short(0)
	}
	if err != nil {
		return err
	}
	defer f.Close()
	n, err := f.ReadAt(into, offset)
	if errors.Is(err, io.EOF) {
		return Short(n)
	}
	return err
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
