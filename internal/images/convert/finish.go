package convert

import (
	"archive/tar"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sys/unix"
)

// mountPoints are made empty directories, whatever the image has there.
var mountPoints = []string{"dev", "proc", "sys"}

// IsMountPoint takes a name in the root.
func IsMountPoint(name string) bool { return slices.Contains(mountPoints, name) }

// etcFiles are what a container engine would put in /etc. A sandbox that may use the network has a DNS
// server on its loopback.
var etcFiles = map[string]string{
	"hosts": "127.0.0.1\tlocalhost\n::1\tlocalhost ip6-localhost ip6-loopback\nfe00::\tip6-localnet\nff00::\tip6-mcastprefix\n" +
		"ff02::1\tip6-allnodes\nff02::2\tip6-allrouters\n127.0.0.1\tsandbox\n",
	"hostname":    "sandbox\n",
	"resolv.conf": "nameserver 127.0.0.1\n",
}

var epoch = time.Unix(0, 0)

// A dressing is an entry that makes a tree a container's, and is none of the image's own.
type dressing struct {
	dir            *inode
	name           string
	added, covered entry
}

func (t *Tree) dress(dir *inode, name string, n *inode) error {
	covered := dir.entries[name]
	err := t.link(dir, name, n)
	t.dressings = append(t.dressings, dressing{dir, name, dir.entries[name], covered})
	return err
}

// Undress leaves a composed tree with what its layers have, for a build to copy from. A dressing that a layer has changed stays.
func (t *Tree) Undress() {
	for _, d := range slices.Backward(t.dressings) {
		switch {
		case d.dir.entries[d.name] != d.added:
		case d.covered.inode != nil:
			d.dir.entries[d.name] = d.covered
		case len(d.added.entries) == 0:
			delete(d.dir.entries, d.name)
		}
	}
}

// RestoreEtc undoes what a build's steps have done to etcFiles. A container engine would mount its own over them.
func (e *Editor) RestoreEtc() error {
	for _, name := range slices.Sorted(maps.Keys(etcFiles)) {
		at, text := "/etc/"+name, etcFiles[name]
		if file := e.Stat(at); file.GetMode() == unix.S_IFREG|0o644 && file.Size == int64(len(text)) {
			found, err := io.ReadAll(e.Open(at).Content)
			if err != nil {
				return err
			} else if string(found) == text {
				continue
			}
		}
		header := &tar.Header{Name: at, Typeflag: tar.TypeReg, Mode: 0o644, Size: int64(len(text)), ModTime: epoch}
		if err := e.Add(header, strings.NewReader(text)); err != nil {
			return fmt.Errorf("%s: %w", at, err)
		}
	}
	return nil
}

func (t *Tree) makeMountPoints() error {
	for _, name := range mountPoints {
		if err := t.dress(t.root, name, &inode{mode: unix.S_IFDIR | 0o755, modified: epoch}); err != nil {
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
		if err := t.dress(t.root, "mnt", &inode{mode: unix.S_IFDIR | 0o755, modified: epoch}); err != nil {
			return err
		}
	}
	if t.root.entries["tmp"].inode == nil {
		if err := t.dress(t.root, "tmp", &inode{mode: unix.S_IFDIR | 0o1777, modified: epoch}); err != nil {
			return err
		}
	}
	if _, err := t.directory(workingDir, true); err != nil {
		return fmt.Errorf("its working directory %.200q: %w", workingDir, err)
	}
	hadEtc := t.root.entries["etc"].inode != nil
	etc, err := t.directory("etc", true)
	if err != nil {
		return fmt.Errorf("/etc: %w", err)
	}
	if !hadEtc {
		t.dressings = append(t.dressings, dressing{dir: t.root, name: "etc", added: t.root.entries["etc"]})
	}
	for _, name := range slices.Sorted(maps.Keys(etcFiles)) {
		file := &inode{mode: unix.S_IFREG | 0o644, modified: epoch, target: etcFiles[name]}
		if err := t.dress(etc, name, file); err != nil {
			return err
		}
	}
	return nil
}

// addContainerFiles adds what Docker gives a container, and BuildKit does not give a RUN. As in Docker, the image's own
// file or link gives way, and its directory does not. A volume that cannot be a directory is left out.
func (t *Tree) addContainerFiles(volumes []string) error {
	for _, file := range []struct {
		dir, name string
		inode
	}{
		{"/", ".dockerenv", inode{mode: unix.S_IFREG | 0o755, modified: epoch}},
		{"/etc", "mtab", inode{mode: unix.S_IFLNK | 0o777, modified: epoch, target: "/proc/mounts"}},
	} {
		if dir, err := t.directory(file.dir, false); err == nil && !dir.entries[file.name].is(unix.S_IFDIR) {
			if err := t.dress(dir, file.name, &file.inode); err != nil {
				return err
			}
		}
	}
	for _, volume := range volumes {
		if _, err := t.directory(volume, false); err == unix.ENOENT {
			_, _ = t.directory(volume, true)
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
