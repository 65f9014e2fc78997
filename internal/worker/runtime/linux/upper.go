package linux

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// An overlay puts a layer's number in the top bits of each inode number, where a double cannot tell neighbours apart.
// If all of its layers are on ext4, whose numbers have 32 bits, it uses bit 33 instead. So a writable root has its upper layer
// on a scratch disk, and a worker refuses any that cannot. See journal/bugs/inode-numbers-are-too-large.md.

// checkForUpper says why a writable root on a directory would have inode numbers that are too large.
func (c *containers) checkForUpper(rootDir string) error {
	var root unix.Statfs_t
	if unix.Statfs(rootDir, &root) != nil || root.Type != unix.EXT4_SUPER_MAGIC {
		return fmt.Errorf("%s is not on ext4", rootDir)
	}
	return c.lacksDisks
}

func (r *linuxRuntime) ReadOnlyRoots() []string { return r.containers.readOnlyRoots }

// mayOverlookExt4 is true of the kernels whose overlays took the top bits on ext4 too, until a fix that only some of them have.
var mayOverlookExt4 = kernelIsAtLeast(6, 7) && !kernelIsAtLeast(7, 0)

func (e *enclosure) findReadOnlyRoots() {
	for _, name := range slices.Sorted(maps.Keys(e.rootDirs)) {
		err := e.containers.checkForUpper(e.rootDirs[name])
		if err == nil && mayOverlookExt4 {
			err = e.trySandbox(&sandbox.Spec{Root: name, WritableRoot: true})
		}
		if err != nil {
			e.logger.Info("creates with writable_root will be refused", "root", cmp.Or(name, "the default"), "because", err)
			e.containers.readOnlyRoots = append(e.containers.readOnlyRoots, name)
		}
	}
}

// newUpper returns a container with no image, or nil if the sandbox needs no disk for a writable root. It must be closed.
func (c *containers) newUpper(spec *sandbox.Spec, rootDir string) (*container, error) {
	if !spec.WritableRoot || sandbox.PinnedImage(spec) != nil || c.checkForUpper(rootDir) != nil {
		return nil, nil
	}
	disk, err := c.scratch.take(spec.MemoryMib/scratchFraction, 0)
	if err != nil {
		return nil, err
	}
	made := &container{pool: &c.scratch, disk: disk}
	c.scratch.beginUse(made, 0)
	return made, nil
}

// upper writes what build_root reads first, in helper/src/rootfs.c.
func (q *request) upper(c *container) error {
	if c == nil {
		q.file(nil)
		return nil
	}
	mount, err := c.disk.mount()
	if err == nil {
		q.file(mount)
		q.text(scratchDirectory)
	}
	return err
}
