package pool

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// A cgroup counts its processes that were killed for want of memory, whether it was the cgroup's own limit
// that was met, or the host's, or that of a cgroup above, such as a pod's. Only the first is the sandbox's doing.
// So the kills are compared with the times that the cgroup itself ran out. That misses a kill by the host in a sandbox that
// has also met its own limit, so the kernel's log is read too.

var ErrHostOutOfMemory = errors.New("its host ran out of memory, and killed one of its processes")

// OwnMemoryKills fails if any kill was the host's, or if that cannot be known. It counts from the sandbox's
// start, because a cgroup that has had a kill is replaced.
func (b *Slot) OwnMemoryKills(log *hostlimits.OOMLog) (kills int64, err error) {
	if b.Cgroups == nil {
		return 0, nil
	}
	var byHost bool
	err = kernel.RetryWhile(unix.EMFILE, func() (err error) {
		kills, err = b.Cgroups.Memory().Kills()
		if kills > 0 {
			byHost, err = b.Cgroups.Memory().HostMadeAnyKill(kills)
		}
		return err
	})
	if kills > 0 && (log.TakeKill(int64(b.UID)) || log.TakeKill(b.FirstID)) {
		byHost = true
	}
	if byHost && err == nil {
		err = ErrHostOutOfMemory
	}
	return kills, err
}
