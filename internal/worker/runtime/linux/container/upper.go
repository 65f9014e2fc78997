package container

import (
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// An overlay puts a layer's number in the top bits of each inode number, where a double cannot tell neighbours apart.
// If all of its layers are on ext4, whose numbers have 32 bits, it uses bit 33 instead. So a writable root on ext4 has its
// upper layer on a scratch disk, and any other has it in memory. See journal/bugs/inode-numbers-are-too-large.md.

// NewUpper returns a container with no image, or nil if the sandbox needs no disk for a writable root. It must be closed.
func (c *Containers) NewUpper(spec *sandbox.Spec, rootDir string) (*Container, error) {
	var root unix.Statfs_t
	if !spec.WritableRoot || sandbox.PinnedImage(spec) != nil || c.lacksDisks != nil || unix.Statfs(rootDir, &root) != nil || root.Type != unix.EXT4_SUPER_MAGIC {
		return nil, nil
	}
	disk, err := c.Scratch.Take(spec.MemoryMib/ScratchFraction, 0)
	if err != nil {
		return nil, err
	}
	made := &Container{Pool: &c.Scratch, Disk: disk}
	c.Scratch.BeginUse(disk, 0)
	return made, nil
}

// WriteUpper writes what build_root reads first, in helper/src/rootfs.c.
func WriteUpper(q *wire.Request, c *Container) error {
	if c == nil {
		q.File(nil)
		return nil
	}
	mount, err := c.Disk.Mount()
	if err == nil {
		q.File(mount)
		q.Text(scratch.Directory + "/upper")
	}
	return err
}

// These write the requests that start a sandbox or a command.

// ScratchFraction of a sandbox's memory may be files. They count as memory too, and this way a
// program that fills its disk is told so, instead of being killed.
const ScratchFraction = 2
