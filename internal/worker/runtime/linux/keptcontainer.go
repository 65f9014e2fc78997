package linux

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A container's init may stay too, with all but its root and /dev: see leave_container, in helper/src/container.c.
// It does not depend on the image, so a run's first start in an image costs no more than its later ones.

// mayKeepContainersInit is false where the limit on processes is in the user namespaces, and so could not change.
func (e *enclosure) mayKeepContainersInit() bool { return e.slots.Cgroups.PidsDir() != "" }

// describeSpare writes what an init reads first if it has no sandbox yet.
func (s *startup) describeSpare(q *wire.Request) error {
	p := s.process
	spec := &sandbox.Spec{MemoryMib: sandbox.DefaultMemoryMiB}
	if p.initKey.ForImages {
		p.container = &container.Container{}
	}
	uid, err := s.uidOf(p.slot)
	if err != nil {
		return err
	}
	return s.describeNamespaces(q, spec, uid)
}

// noteStartInImage tells the forecast what to prepare. A sandbox whose own init cannot stay dismisses a spare one, but still finds its
// slot's cgroups, network and base made. So an operator's reserve has inits in any case.
func (e *enclosure) noteStartInImage(spec *sandbox.Spec, init pool.InitKey) {
	forecast := e.Containers.Forecast
	if forecast.Least > 0 {
		init = e.initKeyOf(&sandbox.Spec{Run: spec.Run, PinnedImage: spec.PinnedImage}, e.roots[spec.Root])
	}
	forecast.NoteStart(time.Now(), sandbox.DiskMiB(spec), init.Root)
}
