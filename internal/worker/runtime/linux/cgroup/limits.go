package cgroup

import (
	"math"
	"path/filepath"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// LowestLimit returns the lowest number in the files of those names, in what WithAncestors has returned, and the highest cgroup that has it.
func LowestLimit(dirs []string, files ...string) (lowest int64, cgroup string) {
	lowest = math.MaxInt64
	for _, dir := range dirs {
		for _, file := range files {
			limit, err := kernel.ReadNumber(dir+"/"+file, "")
			if err == nil && limit <= lowest { // it may be absent, or say "max"
				lowest, cgroup = limit, dir
			}
		}
	}
	return lowest, cgroup
}

// WithAncestors returns a cgroup, and then those above it that this process can see.
func WithAncestors(dir string) (dirs []string) {
	for ; dir != "" && kernel.Exists(dir+"/cgroup.procs"); dir = filepath.Dir(dir) {
		dirs = append(dirs, dir)
	}
	return dirs
}
