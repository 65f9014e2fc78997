package convert

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// maxTableBytes is as much of /etc/passwd or /etc/group as a sandbox's start reads.
const maxTableBytes = 1 << 20

// WhyNotUser says why no sandbox could run as USER[:GROUP] for the size of its numbers, or returns nothing. It is called after Finish.
func (t *Tree) WhyNotUser(userAndGroup string) (string, error) {
	const name, id, primaryGroup = 0, 2, 3 // the fields of a line
	user, group, _ := strings.Cut(userAndGroup, ":")
	ids := []string{user, group}
	for table, wanted := range map[string]string{"passwd": user, "group": group} {
		text, err := t.readTable(table)
		if err != nil {
			return "", err
		}
		for line := range strings.Lines(text) {
			fields := strings.Split(line, ":")
			if wanted == "" || len(fields) <= primaryGroup || fields[name] != wanted {
				continue
			}
			ids = append(ids, fields[id])
			if table == "passwd" {
				ids = append(ids, fields[primaryGroup])
			}
			break
		}
	}
	if slices.ContainsFunc(ids, sandbox.IsTooHighAnID) {
		return fmt.Sprintf("%.256q has a user or group above %d, which no sandbox has", userAndGroup, sandbox.MaxID), nil
	}
	return "", nil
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
