package convert

import (
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"golang.org/x/sys/unix"
)

// mountPoints are made empty directories, whatever the image has there.
var mountPoints = []string{"dev", "proc", "sys"}

// etcFiles are what a container engine would put in /etc. A sandbox that may use the network has a DNS
// server on its loopback.
var etcFiles = map[string]string{
	"hosts":       "127.0.0.1 localhost sandbox\n::1 localhost ip6-localhost ip6-loopback\n",
	"hostname":    "sandbox\n",
	"resolv.conf": "nameserver 127.0.0.1\n",
}

var epoch = time.Unix(0, 0)

func (t *Tree) makeMountPoints() error {
	for _, name := range mountPoints {
		if err := t.link(t.root, name, &inode{mode: unix.S_IFDIR | 0o755, modified: epoch}); err != nil {
			return err
		}
	}
	return nil
}

// finish adds what every container has. Doing that here means that no privileged process ever follows
// a path of the image. It is called after the last layer from a registry.
func (t *Tree) finish(workingDir string) error {
	t.root.mode, t.root.uid, t.root.gid = unix.S_IFDIR|0o755, 0, 0 // as in Docker, whatever the layers say
	if err := t.makeMountPoints(); err != nil {
		return err
	}
	if t.root.entries["mnt"].inode == nil { // where a named root is shown
		if err := t.link(t.root, "mnt", &inode{mode: unix.S_IFDIR | 0o755, modified: epoch}); err != nil {
			return err
		}
	}
	if t.root.entries["tmp"].inode == nil {
		if err := t.link(t.root, "tmp", &inode{mode: unix.S_IFDIR | 0o1777, modified: epoch}); err != nil {
			return err
		}
	}
	if _, err := t.directory(workingDir, true); err != nil {
		return fmt.Errorf("its working directory %.200q: %w", workingDir, err)
	}
	etc, err := t.directory("etc", true)
	if err != nil {
		return fmt.Errorf("/etc: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(etcFiles)) {
		file := &inode{mode: unix.S_IFREG | 0o644, modified: epoch, target: etcFiles[name]}
		if err := t.link(etc, name, file); err != nil {
			return err
		}
	}
	return nil
}

// WorkingDir returns the path by which a sandbox is to enter its working directory. It is called after Compose.
// A start follows no link while it is root. So links are resolved here if only root could make the directory, in /dev, or reach it.
func (t *Tree) WorkingDir(named string) string {
	const searchableByAll = 0o111
	dir, err := t.directory(named, false)
	if err != nil {
		return named
	}
	resolved, needsRoot := dir.path(), false
	for ; dir != t.root; dir = dir.parent {
		needsRoot = needsRoot || dir.mode&searchableByAll != searchableByAll || dir == t.root.entries["dev"].inode
	}
	if !needsRoot || len(resolved) > maxPathBytes || !utf8.ValidString(resolved) {
		return named
	}
	return resolved
}

// path is for a directory, which has only one. The root's is empty.
func (n *inode) path() string {
	for name, entry := range n.parent.entries {
		if entry.inode == n {
			return n.parent.path() + "/" + name
		}
	}
	return ""
}
