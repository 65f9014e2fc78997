package convert

import (
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// maxTableBytes is as much of /etc/passwd or /etc/group as a sandbox's start reads.
const maxTableBytes = 1 << 20

// maxHighNamesBytes bounds what HighNames adds to an image's record, besides the image's own user.
const maxHighNamesBytes = 16 << 10

// HighNames returns the users, and the groups as :GROUP, whose numbers are too high for a sandbox. If there are very many,
// it leaves some out, but never those of own, which is USER[:GROUP]. It is called after Finish.
func (t *Tree) HighNames(own string) (names []string, err error) {
	const name, id, primaryGroup = 0, 2, 3 // the fields of a line
	room := maxHighNamesBytes
	for _, table := range []struct{ name, prefix string }{{"passwd", ""}, {"group", ":"}} {
		text, err := t.readTable(table.name)
		if err != nil {
			return nil, err
		}
		seen := map[string]bool{"": true}
		for line := range strings.Lines(text) {
			fields := strings.Split(line, ":")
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

func (t *Tree) readTable(name string) (string, error) {
	etc, err := t.directory("etc", false)
	if err != nil || !etc.entries[name].is(unix.S_IFREG) {
		return "", err
	}
	file := etc.entries[name]
	text, err := io.ReadAll(io.NewSectionReader(t.spool, file.offset, min(file.size, maxTableBytes)))
	return string(text), err
}
