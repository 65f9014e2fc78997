package goruntime

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// mapCodeInHugePages asks for that, which the kernel or the executable's filesystem may refuse.
//
// Where hundreds of processes take turns, each wakes with none of its pages in the TLB, and on a virtual machine a miss walks two
// sets of page tables. The pages are those of the executable's cache, so its processes share them. See journal/sleepers.md.
func mapCodeInHugePages() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	executable, _ := self.Executable()
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		if m.Pathname == executable && !m.Perms.Write {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}
