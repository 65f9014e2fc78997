package convert

import (
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// maxTableBytes is as much of /etc/passwd or /etc/group as a sandbox's start reads. It has room for about as many users as a sandbox has.
const maxTableBytes = 4 << 20

// maxHighNamesBytes bounds what HighNames adds to an image's record, besides the image's own user.
const maxHighNamesBytes = 16 << 10

// HighNames returns the users, and the groups as :GROUP, whose numbers are too high for a sandbox. If there are very many,
// it leaves some out, but never those of own, which is USER[:GROUP]. It is called after Compose.
func (t *Tree) HighNames(own string) (names []string, err error) {
	const name, id, primaryGroup = 0, 2, 3 // the fields of a line
	room := maxHighNamesBytes
	for _, table := range []struct{ name, prefix string }{{"passwd", ""}, {"group", ":"}} {
		text, err := t.ReadTable(table.name)
		if err != nil {
			return nil, err
		}
		seen := map[string]bool{"": true}
		for line := range strings.Lines(text) {
			fields := strings.Split(strings.TrimSpace(line), ":")
			if len(fields) <= primaryGroup || seen[fields[name]] || !utf8.ValidString(fields[name]) {
				continue
			}
			seen[fields[name]] = true
			isHigh := sandbox.IsTooHighAnID(fields[id]) || table.name == "passwd" && sandbox.IsTooHighAnID(fields[primaryGroup])
			found := table.prefix + fields[name]
			if !isHigh {
				continue
			}
			room -= len(found) + 4 // and its tag and length
			if room >= 0 || slices.Contains(sandbox.NamesIn(own), found) {
				names = append(names, found)
			}
		}
	}
	return names, nil
}

// ReadTable returns the text of a file in /etc, which is empty if the name leads to no file.
func (t *Tree) ReadTable(name string) (string, error) {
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
