package linux

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

func (r *linuxRuntime) maxProcesses(spec *sandbox.Spec) int64 {
	b, err := r.backendFor(spec)
	if err != nil { // and so it will not start
		b = native{}
	}
	return b.hostTasks(spec, r.DefaultProcesses())
}

// blameOwnLimit is for a helper's failure. Under v2 no command can be born in a sandbox that is full.
func (p *process) blameOwnLimit(err error) {
	if failed, ok := errors.AsType[*wire.Failure](err); ok && failed.Errno == unix.EAGAIN && p.live.Err() == nil && p.slot.Cgroups.IsFull(p.maxProcesses) {
		failed.Own = true
	}
}
