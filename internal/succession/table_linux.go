package succession

import (
	"os"

	"golang.org/x/sys/unix"
)

// NewTable is for a supervisor. Tables are never freed.
func NewTable() (*Table, error) {
	fd, err := unix.MemfdCreate("swarmbox-succession", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	t := &Table{File: os.NewFile(uintptr(fd), "succession")}
	if err = t.File.Truncate(int64(tableBytes)); err == nil {
		t.Rows, err = mapRows(fd)
	}
	return t, err
}
