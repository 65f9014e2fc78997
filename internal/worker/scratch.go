package worker

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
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
		// A new disk is a third of a first start. If that did not count, a host would admit a burst that it takes seconds to start.
		host, since := w.runtime.Host(), time.Now()
		host.Wait(since, 1)
		reserving.Go(func() {
			defer host.Wait(since, -1)
			if refusal := w.reserveDisk(inc, b); refusal != "" {
				w.decide(inc, b, &nodev1.Binding{}) // as if it had lost its key
				resp.Placements[i].Refusal = refusal
				refusalsMetric.WithLabelValues(refusal).Inc()
			}
		})
	}
	reserving.Wait()
	for i, placement := range resp.Placements {
		if placement.Refusal == admission.DiskRefusal {
			w.images.Disk.Demand.Load().Note(int64(sandbox.TotalDiskRequestMiB(boxes[i].spec)) << 20)
		}
	}
	return slices.DeleteFunc(admitted, func(i int) bool { return resp.Placements[i].Refusal != "" })
}

const diskIsSlow = "its disk is hung, or too slow"

// reserveDisk waits for as long as an offer lasts, since KillRun waits for the box. While the disk holds such a call up, no other is made.
func (w *worker) reserveDisk(inc *incarnation, b *box) (refusal string) {
	if w.lateReservations.Load() > 0 {
		return diskIsSlow
	}
	done, specs := make(chan reservation, 1), []*sandbox.Spec{b.spec}
	if b.plan != nil {
		specs = b.plan.Disks()
	}
	go func() { done <- w.takeAllRoom(inc, specs) }()
	select {
	case r := <-done:
		b.releaseDisk = r.release
		return r.refusal
	case <-time.After(timing.CreateWithin):
	}
	w.lateReservations.Add(1)
	go func() {
		defer w.lateReservations.Add(-1)
		if r := <-done; r.release != nil {
			r.release()
		}
	}()
	return diskIsSlow
}

type reservation struct {
	refusal string
	release func() // may be nil
}

// takeAllRoom takes the room of each spec side by side, or of none.
func (w *worker) takeAllRoom(inc *incarnation, specs []*sandbox.Spec) reservation {
	if len(specs) == 1 {
		return w.takeRoom(inc, specs[0])
	}
	each := make([]reservation, len(specs))
	var taking sync.WaitGroup
	for i, spec := range specs {
		taking.Go(func() { each[i] = w.takeRoom(inc, spec) })
	}
	taking.Wait()
	release := func() {
		for _, r := range each {
			if r.release != nil {
				r.release()
			}
		}
	}
	if refused := slices.IndexFunc(each, func(r reservation) bool { return r.refusal != "" }); refused >= 0 {
		release()
		return each[refused]
	}
	return reservation{release: release}
}

func (w *worker) takeRoom(inc *incarnation, spec *sandbox.Spec) reservation {
	if spec.SnapshotAtExit && inc.snapshots.CheckBacklog() != nil {
		return reservation{refusal: "it has no room for another pending snapshot"}
	}
	if w.cfg.ScratchMiB != 0 {
		return reservation{}
	}
	release, err := w.runtime.ReserveDisk(spec)
	if err != nil {
		w.cfg.Logger.Debug("a create is refused", "because", err)
		return reservation{refusal: admission.DiskRefusal}
	}
	return reservation{release: release}
}
