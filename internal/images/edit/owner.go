package edit

import (
	"archive/tar"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	mode "github.com/tonistiigi/dchapes-mode"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

type owner struct{ uid, gid int }

// accounts are the texts of an image's /etc/passwd and /etc/group.
type accounts struct{ users, groups string }

// find reads USER[:GROUP]. With no group, a name has its own, and a number has the same number.
func (a accounts) find(chown string) (found owner, err error) {
	const id, primaryGroup = 2, 3 // the fields of a line
	user, group, _ := strings.Cut(chown, ":")
	if found.uid, err = lookUp(a.users, "user", user, id); err != nil {
		return found, err
	}
	if group == "" {
		found.gid, err = lookUp(a.users, "user", user, primaryGroup)
	} else {
		found.gid, err = lookUp(a.groups, "group", group, id)
	}
	return found, err
}

func lookUp(table, kind, name string, field int) (int, error) {
	if name == "" || name == "root" {
		return 0, nil
	}
	number, err := strconv.ParseUint(name, 10, 32)
	for line := range strings.Lines(table) {
		if fields := strings.Split(strings.TrimSpace(line), ":"); err != nil && len(fields) > field && fields[0] == name {
			number, err = strconv.ParseUint(fields[field], 10, 32)
		}
	}
	switch {
	case errors.Is(err, strconv.ErrSyntax): // to BuildKit, a name that the image lacks means root
		return 0, nil
	case number > sandbox.MaxNamedID:
		return 0, fmt.Errorf("there is no %s above %d", kind, sandbox.MaxNamedID)
	}
	return int(number), nil
}

func octalMode(text string) (mode int64, isOctal bool) {
	bits, err := strconv.ParseUint(text, 8, 12)
	return int64(bits), err == nil
}

// parseChmod takes an octal mode, a symbolic one, or none.
func parseChmod(text string) (func(*tar.Header), error) {
	if text == "" {
		return func(*tar.Header) {}, nil
	}
	if bits, isOctal := octalMode(text); isOctal {
		return func(header *tar.Header) { header.Mode = bits }, nil
	}
	changes, err := mode.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("--chmod=%s is neither an octal mode nor a symbolic one", text)
	}
	special := map[fs.FileMode]int64{fs.ModeSetuid: unix.S_ISUID, fs.ModeSetgid: unix.S_ISGID, fs.ModeSticky: unix.S_ISVTX}
	return func(header *tar.Header) {
		changed := changes.Apply(header.FileInfo().Mode())
		header.Mode = int64(changed.Perm())
		for flag, bit := range special {
			if changed&flag != 0 {
				header.Mode |= bit
			}
		}
	}, nil
}
