package linux

import (
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// An overlay puts a layer's number in the top bits of each inode number, where a double cannot tell neighbours apart.
// If all of its layers are on ext4, whose numbers have 32 bits, it uses bit 33 instead. So a writable root on ext4 has its
// upper layer on a scratch disk, and any other has it in memory. See journal/bugs/inode-numbers-are-too-large.md.

// newUpper returns a container with no image, or nil if the sandbox needs no disk for a writable root. It must be closed.
func (c *containers) newUpper(spec *sandbox.Spec, rootDir string) (*container, error) {
	var root unix.Statfs_t
	if !spec.WritableRoot || sandbox.PinnedImage(spec) != nil || c.lacksDisks != nil || unix.Statfs(rootDir, &root) != nil || root.Type != unix.EXT4_SUPER_MAGIC {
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
		q.text(scratchDirectory + "/upper")
	}
	return err
}
