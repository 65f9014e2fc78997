package convert

import (
	"fmt"
	"io"
	"path"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
)

// maxTableBytes is as much of /etc/passwd or /etc/group as a sandbox's start reads. It has room for about as many users as a sandbox has.
const maxTableBytes = 4 << 20

// Accounts returns the texts of /etc/passwd and /etc/group. It is called after Compose.
func (t *Tree) Accounts() (users, groups string, err error) {
	if users, err = t.readTable("passwd"); err == nil {
		groups, err = t.readTable("group")
	}
	return users, groups, err
}

// readTable returns the text of a file in /etc, which is empty if the name leads to no file.
func (t *Tree) readTable(name string) (string, error) {
	file := t.follow("etc/" + name)
	if !file.is(unix.S_IFREG) {
		return "", nil
	}
	if file.size > maxTableBytes {
		return "", fmt.Errorf("its /etc/%s is larger than %d MiB", name, maxTableBytes>>20)
	}
	text, err := io.ReadAll(io.NewSectionReader(images.NewDisk(t.blobs...), file.offset, file.size))
	return string(text), err
}

// follow returns what a path leads to through any links, or nil.
func (t *Tree) follow(at string) *inode {
	for range maxSymlinks {
		parent, name := path.Split(at)
		dir, err := t.directory(parent, false)
		if err != nil {
			return nil
		}
		found := dir.entries[name].inode
		if !found.is(unix.S_IFLNK) {
			return found
		}
		at = found.target
		if !path.IsAbs(at) {
			at = parent + at
		}
	}
	return nil
}
