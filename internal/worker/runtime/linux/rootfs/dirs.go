package rootfs

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A program reads its root straight from the host's filesystem, so no helper sees those reads fail. The tracer hears of
// a disk that fails. A filesystem can also fail with no read of a disk: if it is remote, or has shut down after an error.

// diskless are the kinds of filesystem whose reads reach no disk of this host.
var diskless = map[uint32]string{
	unix.NFS_SUPER_MAGIC: "NFS", unix.FUSE_SUPER_MAGIC: "FUSE", unix.V9FS_MAGIC: "9P", unix.CEPH_SUPER_MAGIC: "Ceph",
	unix.CIFS_SUPER_MAGIC: "SMB", unix.SMB2_SUPER_MAGIC: "SMB", unix.AFS_FS_MAGIC: "AFS",
}

// Dirs has a directory of the host on each root's filesystem, by the root's name.
type Dirs map[string]string

func FindDirs(named map[string]string) Dirs {
	dirs := Dirs{"": "/usr"}
	maps.Copy(dirs, named)
	return dirs
}

// CheckTraceable fails if the tracer would not hear of some root's failed reads.
func (dirs Dirs) CheckTraceable() (err error) {
	for _, dir := range dirs {
		var stat unix.Statfs_t
		if unix.Statfs(dir, &stat) == nil && diskless[uint32(stat.Type)] != "" {
			err = errors.Join(err, fmt.Errorf("it cannot see failed reads of %s, which is on %s", filepath.Clean(dir), diskless[uint32(stat.Type)]))
		}
	}
	return err
}

// HasShutDown asks for an attribute, which ext4 and XFS then refuse at once, though they still give names from their caches.
func HasShutDown(dir string) bool {
	_, err := unix.Getxattr(dir, "user.swarmbox", nil)
	return err == unix.EIO
}
