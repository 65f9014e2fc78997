package worker

import (
	"cmp"
	"slices"
	"sync"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// largestDiskMiB is the largest request that the worker could ever take, or 0 if it could take any.
// It goes by the disk's size, so a disk that is merely full refuses for a time.
func (w *worker) largestDiskMiB() uint32 {
	if largest := cmp.Or(w.cfg.ScratchMiB, w.runtime.DiskMiB()); largest < sandbox.MaxDiskMiB {
		return uint32(largest)
	}
	return 0
}

// reserveDisks takes the room that admission has promised, before any key is claimed. Something else may have taken it
// since it was measured, and those boxes are refused. An operator who sets ScratchMiB vouches for the room instead.
func (w *worker) reserveDisks(inc *incarnation, boxes []*box, admitted []int, resp *nodev1.PlaceResponse) (stillAdmitted []int) {
	var reserving sync.WaitGroup
	for _, i := range admitted {
		b := boxes[i]
		if b.image == nil || b.ticket.Void || w.cfg.ScratchMiB != 0 && !b.spec.SnapshotAtExit {
			continue
		}
		reserving.Go(func() {
			if refusal, err := w.reserveDisk(inc, b); err != nil {
				w.cfg.Logger.Debug("a create is refused", "because", err)
				w.decide(inc, b, &nodev1.Binding{}) // as if it had lost its key
				resp.Placements[i].Refusal = refusal
				refusalsMetric.WithLabelValues(refusal).Inc()
			}
		})
	}
	reserving.Wait()
	return slices.DeleteFunc(admitted, func(i int) bool { return resp.Placements[i].Refusal != "" })
}

func (w *worker) reserveDisk(inc *incarnation, b *box) (refusal string, err error) {
	if b.spec.SnapshotAtExit {
		if err := inc.snapshots.CheckBacklog(); err != nil {
			return "it has no room for another pending snapshot", err
		}
	}
	if w.cfg.ScratchMiB == 0 {
		b.releaseDisk, err = w.runtime.ReserveDisk(b.spec)
	}
	return admission.DiskRefusal, err
}
