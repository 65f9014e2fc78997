package placement

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var small = &sandbox.Spec{CpuMillis: 1000, MemoryMib: 512}

func columnsOf(free []uint32) *nodev1.Digest {
	return &nodev1.Digest{
		Slots:     &nodev1.Digest_Column{Unit: 1, Amounts: free},
		CpuMillis: &nodev1.Digest_Column{Unit: 1000, Amounts: free},
		MemoryMib: &nodev1.Digest_Column{Unit: 512, Amounts: free},
	}
}

// digestOf describes workers of 70 slots with so many free, numbered from 1.
func digestOf(free ...uint32) *nodev1.Digest {
	d := columnsOf(free)
	for i := range free {
		d.Joined = append(d.Joined, &nodev1.WorkerInfo{
			Name: fmt.Sprint("w", i+1), Address: "127.0.0.1:1", Incarnation: uint32(i + 1),
			Capacity: sandbox.Resources{Slots: 70, CPUMillis: 70_000, MemoryMiB: 70 * 512}.Proto(),
		})
	}
	return d
}

func viewOf(t *testing.T, digests ...*nodev1.Digest) *View {
	v := NewView(len(digests), dialNothing)
	t.Cleanup(v.Close)
	for cell, digest := range digests {
		v.Update(uint32(cell), digest, true)
	}
	return v
}

func TestOneSchedulerCanOfferEverySlotThroughABoundedPool(t *testing.T) {
	free := make([]uint32, maxPool+200)
	for i := range free {
		free[i] = 2
	}
	v := viewOf(t, digestOf(free...))
	for range 2 * len(free) {
		offer := v.Search(0).next([]*sandbox.Spec{small})
		require.Positive(t, free[offer.worker.index])
		free[offer.worker.index]-- // the digest shares this slice, so the view is never stale
		offer.Answered(&nodev1.PlaceResponse{Placements: []*nodev1.Placement{{Fresh: true}}, Free: v.cells[0].published(offer.worker).Proto()})
		require.LessOrEqual(t, len(v.cells[0].pool), maxPool)
	}
}

func TestAFullHomeCellSpillsIntoAnother(t *testing.T) {
	v := viewOf(t, digestOf(0, 0), digestOf(0, 1))
	offer := v.Search(0).next([]*sandbox.Spec{small, small})
	require.Same(t, v.cells[1], offer.cell)
	require.Equal(t, "w2", offer.worker.name)
	require.Len(t, offer.Specs, 1)
}

func TestASearchDoesNotGoBackToAWorkerThatFailedIt(t *testing.T) {
	search := viewOf(t, digestOf(70)).Search(0)
	search.Avoid(search.next([]*sandbox.Spec{small}))
	require.Nil(t, search.next([]*sandbox.Spec{small}))
}

func TestRoomThatAnUndecidedCandidateHoldsIsAskedForLastAndOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := viewOf(t, digestOf(1, 1))
		search, specs := v.Search(0), []*sandbox.Spec{small}
		refuse := func(offer *Offer, undecided sandbox.Resources) {
			offer.Answered(&nodev1.PlaceResponse{Undecided: undecided.Proto()})
			search.Avoid(offer)
		}
		held := search.next(specs)
		refuse(held, sandbox.Shape(small))
		full := search.next(specs)
		require.False(t, held.LastResort || full.LastResort)
		refuse(full, sandbox.Resources{})

		again := search.next(specs)
		require.True(t, again.LastResort)
		require.Same(t, held.worker, again.worker)
		refuse(again, sandbox.Shape(small))
		require.Nil(t, search.next(specs))

		for range probesPerS - 2 { // that search spent two
			v.Search(0).next(specs).Answered(&nodev1.PlaceResponse{Undecided: sandbox.Shape(small).Proto()})
		}
		require.Nil(t, v.Search(0).next(specs), "they are as few as probes")
	})
}

func TestWorkersLeaveAndJoin(t *testing.T) {
	v := viewOf(t, digestOf(1, 2, 3))
	next := digestOf(1, 3, 4)
	next.Left, next.Joined = []uint32{2}, digestOf(0, 0, 0, 0).Joined[3:]
	v.Update(0, next, false)
	require.Empty(t, v.Owner(sandbox.ID{Incarnation: 2}))
	_, workers := v.Describe(0, true, nil)
	require.Len(t, workers, 3)
	for _, w := range workers {
		require.Equal(t, fmt.Sprint("w", w.Free.Slots), w.Name)
	}
}

func TestNeverFitsNeedsTheWholeFleetInView(t *testing.T) {
	v := NewView(2, dialNothing)
	defer v.Close()
	huge := &sandbox.Spec{CpuMillis: 71_000, MemoryMib: 512}
	v.Update(0, digestOf(0), true)
	require.False(t, v.NeverFits(huge))
	v.Update(1, digestOf(), true)
	require.True(t, v.NeverFits(huge))
	require.False(t, v.NeverFits(small))
}

func TestABusyHostIsPassedOverUnlessItHasTheOnlyRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		digest := digestOf(70, 70, 70, 1)
		digest.Joined[3].Host = "another"
		search := viewOf(t, digest).Search(0)
		busy := search.view.cells[0].take(search.view.cells[0].workers[0], []*sandbox.Spec{small}, sandbox.Resources{})
		busy.Answered(&nodev1.PlaceResponse{Behind: nodev1.PlaceResponse_STARTS})
		require.Equal(t, "w4", search.next([]*sandbox.Spec{small}).worker.name)
		require.Contains(t, []string{"w2", "w3"}, search.next([]*sandbox.Spec{small}).worker.name)
	})
}

func TestAReplyOutranksADigestThatMayBeOlder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := viewOf(t, digestOf(5))
		c := v.cells[0]
		v.Search(0).next([]*sandbox.Spec{small}).Answered(&nodev1.PlaceResponse{})
		for _, believed := range []int64{0, 5} {
			time.Sleep(time.Second)
			digest := columnsOf([]uint32{5})
			digest.LingerMs = 1000
			v.Update(0, digest, false)
			require.Equal(t, believed, c.room(c.workers[0]).Slots)
		}
	})
}

func TestRoomIsKeptOnTheWorkerNearestToHavingIt(t *testing.T) {
	digest := digestOf(3, 20, 2)
	digest.Wanted = []*nodev1.Digest_Want{{Shape: sandbox.Shape(specOf(32)).Proto(), Workers: 1}}
	var offered int
	for _, offer := range viewOf(t, digest).Search(0).Offers(slices.Repeat([]*sandbox.Spec{small}, 25)) {
		if offer != nil {
			require.NotEqual(t, "w2", offer.worker.name)
			offered++
		}
	}
	require.Positive(t, offered)
}

func TestSchedulersThatStartBeforeTheFleetDoNotAllHoldItsFirstWorkers(t *testing.T) {
	const schedulers, first, all = 50, minPool, 20 * minPool
	held := 0
	for range schedulers {
		v := viewOf(t, digestOf(make([]uint32, first)...))
		for joined := first; joined < all; joined += first {
			next := digestOf(make([]uint32, joined+first)...)
			next.Joined = next.Joined[joined:]
			v.Update(0, next, false)
		}
		require.Len(t, v.cells[0].pool, minPool)
		for _, w := range v.cells[0].pool {
			if w.index < first {
				held++
			}
		}
	}
	require.Less(t, held, 2*schedulers*minPool*first/all, "twice their fair share")
}
