package cgroup

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// A setting is a value for a cgroup's file. An optional one is skipped if the kernel lacks the file.
// A costly one is skipped if the file has that value, since writing it walks every cgroup of the host.
type setting struct {
	file     string
	value    any
	optional bool
	costly   bool
}

func apply(dir string, settings ...setting) error {
	for _, s := range settings {
		if s.costly {
			if now, _ := kernel.ReadStart(dir + "/" + s.file); now == fmt.Sprintln(s.value) {
				continue
			}
		}
		if err := kernel.WriteValue(dir+"/"+s.file, s.value); err != nil && !(s.optional && errors.Is(err, unix.ENOENT)) {
			return err
		}
	}
	return nil
}
