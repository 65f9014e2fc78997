package cache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Share gives a cache that has not been opened all the layers of another on the same disk, which may be in use. They become one file with two names.
// Both caches write the same bytes to it, and check what they read. Neither empties a file that the other still has: see isShared.
func Share(fromDir, toDir string) error {
	found, err := os.ReadDir(fromDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err = errors.Join(err, os.MkdirAll(toDir, 0o700))
	for _, entry := range found {
		if name := entry.Name(); err == nil && strings.HasSuffix(name, suffix) {
			if err = os.Link(filepath.Join(fromDir, name), filepath.Join(toDir, name)); errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
	}
	return err
}

func isShared(info os.FileInfo, err error) bool {
	return err == nil && info.Sys().(*syscall.Stat_t).Nlink > 1
}
