package linux

import (
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
)

// JoinAsOneOfMany moves this process as that of a crowded host's last worker would be.
func JoinAsOneOfMany(r runtime.Runtime) error {
	return r.(*linuxRuntime).slots.Cgroups.Shares().JoinWorkers(hostdir.MaxDocks - 1)
}
