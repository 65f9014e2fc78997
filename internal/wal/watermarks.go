package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// watermarksLastFor bounds how long a node can be down, and still trust its disk.
const watermarksLastFor = time.Hour

// WatermarksDir returns a directory in which the nodes of one role can note how far their logs have got. It is in memory, and so in
// no backup, and only this user can write it. The watermarks that have expired are removed.
func WatermarksDir(role string) (string, error) {
	dir := fmt.Sprintf("/dev/shm/swarmbox-%s-%d", role, os.Geteuid())
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	var stat unix.Stat_t
	var filesystem unix.Statfs_t
	if err := errors.Join(unix.Lstat(dir, &stat), unix.Statfs(dir, &filesystem)); err != nil {
		return "", fmt.Errorf("%s: %w", dir, err)
	}
	private := stat.Mode&unix.S_IFMT == unix.S_IFDIR && stat.Mode&0o022 == 0 && int(stat.Uid) == os.Geteuid()
	if !private || filesystem.Type != unix.TMPFS_MAGIC {
		return "", fmt.Errorf("%s is not a directory in memory that only this user can write", dir)
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > watermarksLastFor {
			_ = os.Remove(filepath.Join(dir, entry.Name())) // another node may have come first
		}
	}
	return dir, err
}
