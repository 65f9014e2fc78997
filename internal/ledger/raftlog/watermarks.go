package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// watermarksLastFor bounds how long a replica can be down, and still trust its disk (core/watermark.go).
const watermarksLastFor = time.Hour

// watermarksDir returns a directory in memory that only this user can write, without the watermarks that have expired.
func watermarksDir() (string, error) {
	dir := fmt.Sprintf("/dev/shm/swarmbox-ledger-%d", os.Geteuid())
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
			_ = os.Remove(filepath.Join(dir, entry.Name())) // another replica may have come first
		}
	}
	return dir, err
}
