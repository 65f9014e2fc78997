package linux

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
)

// helperName is the name that helper/src/holder.c takes.
const helperName = "swarmbox-helper"

// openTracer lets the runtime go on without one, since not every kernel can trace.
func (r *linuxRuntime) openTracer(slots int) {
	if r.rootless {
		return
	}
	const keysPerSandbox = 3
	sandboxes := tracing.Sandboxes{FirstUID: firstUID, FirstRangeUID: firstContainerID, UIDsPerRange: idsPerRange, HelperName: helperName}
	var err error
	r.tracer, err = tracing.Open(sandboxes, keysPerSandbox*berthsFor(slots), r.hostDir)
	if err != nil {
		r.logger.Warn("a kill by a program of this host or a failure of its disk may be blamed on a sandbox, or a sandbox may take the host's memory", "because", err)
	}
	r.undo = append(r.undo, r.tracer.Close)
}

// findNamespace lets the tracer tell this enclosure's sandboxes from other workers'.
func (e *enclosure) findNamespace(spawner int) {
	var stat unix.Stat_t
	if err := unix.Stat(fmt.Sprint("/proc/", spawner, "/ns/pid"), &stat); err != nil && e.tracer != nil {
		e.logger.Warn("a kill by a program of this host may be blamed on a sandbox", "because", err)
	}
	e.namespace = uint32(stat.Ino)
}

// traces are what the tracer watches for one sandbox.
type traces struct {
	kills, disk, image *tracing.Watch
	kernelMemory       *tracing.Limit
}

func (t *traces) begin(e *enclosure, uid, memoryBytes int64, c *container) (err error) {
	key := tracing.Key{Number: uint32(uid), Namespace: e.namespace}
	t.kernelMemory, err = e.tracer.LimitMemory(key, memoryBytes)
	if err != nil {
		return err
	}
	t.kills, err = e.tracer.Watch(key)
	if err != nil || c == nil {
		return err
	}
	t.disk, err = e.tracer.Watch(tracing.Key{Number: unix.Minor(c.disk.number)})
	if err != nil {
		return err
	}
	t.image, err = e.tracer.Watch(tracing.Key{Number: unix.Minor(c.image.number)})
	return err
}

func (t *traces) check() error {
	switch {
	case t.kills.Failed():
		return errors.New("a program of its host killed one of its processes")
	case t.disk.Failed() || t.image.Failed():
		return errors.New("its host's disk failed a read or a write")
	}
	return nil
}

// end may be called more than once.
func (t *traces) end() {
	t.kernelMemory.End()
	t.kills.End()
	t.disk.End()
	t.image.End()
	*t = traces{}
}
