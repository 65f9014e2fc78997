package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var small = &sandbox.Spec{CpuMillis: 1000, MemoryMib: 512}

var now = time.Unix(1e9, 0)

type noConn struct{}

func (noConn) Drop() {}

func newView(cells int) *View {
	return NewView(cells, rand.New(rand.NewPCG(1, 0)), func(uint32, uint64, string, string) Conn { return noConn{} })
}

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
	v := newView(len(digests))
	t.Cleanup(v.Close)
	for cell, digest := range digests {
		v.Update(now, uint32(cell), digest, true)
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
		offer := v.Search(0).next(now, []*sandbox.Spec{small})
		require.Positive(t, free[offer.worker.index])
		free[offer.worker.index]-- // the digest shares this slice, so the view is never stale
		offer.Answered(now, &nodev1.PlaceResponse{Placements: []*nodev1.Placement{{Fresh: true}}, Free: v.cells[0].published(offer.worker).Proto()})
		require.LessOrEqual(t, len(v.cells[0].pool), maxPool)
	}
}

func TestAFullHomeCellSpillsIntoAnother(t *testing.T) {
	v := viewOf(t, digestOf(0, 0), digestOf(0, 1))
	offer := v.Search(0).next(now, []*sandbox.Spec{small, small})
	require.Same(t, v.cells[1], offer.cell)
	require.Equal(t, "w2", offer.worker.name)
	require.Len(t, offer.Specs, 1)
}

func TestASearchDoesNotGoBackToAWorkerThatFailedIt(t *testing.T) {
	search := viewOf(t, digestOf(70)).Search(0)
	search.Avoid(search.next(now, []*sandbox.Spec{small}))
	require.Nil(t, search.next(now, []*sandbox.Spec{small}))
}

func TestWorkersLeaveAndJoin(t *testing.T) {
	v := viewOf(t, digestOf(1, 2, 3))
	next := digestOf(1, 3, 4)
	next.Left, next.Joined = []uint32{2}, digestOf(0, 0, 0, 0).Joined[3:]
	v.Update(now, 0, next, false)
	_, address := v.Owner(sandbox.ID{Incarnation: 2})
	require.Empty(t, address)
	_, workers := v.Describe(now, 0, true, nil)
	require.Len(t, workers, 3)
	for _, w := range workers {
		require.Equal(t, fmt.Sprint("w", w.Free.Slots), w.Name)
	}
}

func TestNeverFitsNeedsTheWholeFleetInView(t *testing.T) {
	v := newView(2)
	defer v.Close()
	huge := &sandbox.Spec{CpuMillis: 71_000, MemoryMib: 512}
	v.Update(now, 0, digestOf(0), true)
	require.Equal(t, apiv1.Error_unavailable, v.CannotRefuse(now, huge).Code)
	v.Update(now, 1, digestOf(), true)
	require.Equal(t, apiv1.Error_bad_request, v.CannotRefuse(now, huge).Code)
	require.Nil(t, v.CannotRefuse(now, small))
}

func TestABusyHostIsPassedOverUnlessItHasTheOnlyRoom(t *testing.T) {
	digest := digestOf(70, 70, 70, 1)
	digest.Joined[3].Host = "another"
	search := viewOf(t, digest).Search(0)
	busy := search.view.cells[0].take(search.view.cells[0].workers[0], []*sandbox.Spec{small}, sandbox.Resources{}, 1)
	busy.Answered(now, &nodev1.PlaceResponse{Behind: nodev1.PlaceResponse_STARTS})
	require.Equal(t, "w4", search.next(now, []*sandbox.Spec{small}).worker.name)
	last := search.next(now, []*sandbox.Spec{small})
	require.Contains(t, []string{"w2", "w3"}, last.worker.name)
	require.True(t, last.LastResort)
	require.False(t, search.next(now.Add(distrustFor), []*sandbox.Spec{small}).LastResort)
}

func TestAHostThatStaysBehindIsTriedEverLessOften(t *testing.T) {
	h, at, tries := &host{}, now, 0
	for ; at.Before(now.Add(time.Minute)); at = at.Add(100 * time.Millisecond) {
		if !h.holds(at) {
			tries++
			h.noteBehind(at)
			h.notePrompt(at.Add(time.Millisecond)) // from another of its workers
		}
	}
	require.Less(t, tries, 15)
	at = at.Add(2 * maxHostDistrust)
	h.noteBehind(at)
	h.notePrompt(at)
	require.False(t, h.holds(at), "one late start is soon forgiven")
}

func TestAReplyOutranksADigestThatMayBeOlder(t *testing.T) {
	v := viewOf(t, digestOf(5))
	c := v.cells[0]
	v.Search(0).next(now, []*sandbox.Spec{small}).Answered(now, &nodev1.PlaceResponse{})
	for i, believed := range []int64{0, 5} {
		digest := columnsOf([]uint32{5})
		digest.LingerMs = 1000
		v.Update(now.Add(time.Duration(i+1)*time.Second), 0, digest, false)
		require.Equal(t, believed, c.room(c.workers[0]).Slots)
	}
}

func TestProbesAreBoundedAndSandboxesEarnMore(t *testing.T) {
	v := viewOf(t, digestOf(0))
	probe := func() *Offer { return v.Search(0).next(now, []*sandbox.Spec{small}) }
	for range retry.SharedReserve {
		probe().Answered(now, &nodev1.PlaceResponse{})
	}
	require.Nil(t, probe())

	c := v.cells[0]
	fresh := &nodev1.PlaceResponse{Placements: slices.Repeat([]*nodev1.Placement{{Fresh: true}}, 11)}
	c.take(c.workers[0], slices.Repeat([]*sandbox.Spec{small}, 11), c.workers[0].Capacity, 11).Answered(now, fresh)
	require.NotNil(t, probe())
	require.Nil(t, probe())
}

func TestProbesThatFindRoomAreFreeAndGoToEveryWorker(t *testing.T) {
	v := viewOf(t, digestOf(0, 0, 0))
	probes := func(now time.Time) (offers []*Offer) {
		for _, offer := range v.Search(0).Offers(now, slices.Repeat([]*sandbox.Spec{small}, 5*maxOfferSpecs)) {
			if offer != nil {
				offers = append(offers, offer)
			}
		}
		for _, offer := range offers {
			offer.Answered(now, &nodev1.PlaceResponse{Placements: []*nodev1.Placement{{Fresh: true}}})
		}
		return offers
	}
	require.Len(t, probes(now), 1)
	for range 2 * retry.SharedReserve {
		require.Len(t, probes(now), 3)
	}
	require.Len(t, probes(now.Add(digestLag)), 1)
}

func TestALargeSpecSharesNoOffer(t *testing.T) {
	large := &sandbox.Spec{CpuMillis: 1000, MemoryMib: 512, Stdin: make([]byte, maxOfferBytes)}
	var sizes []int
	for _, offer := range viewOf(t, digestOf(70)).Search(0).Offers(now, []*sandbox.Spec{small, small, large, large, small}) {
		sizes = append(sizes, len(offer.Specs))
	}
	require.Equal(t, []int{2, 1, 1, 1}, sizes)
}

func TestRoomIsKeptOnTheWorkerNearestToHavingIt(t *testing.T) {
	digest := digestOf(3, 20, 2)
	digest.Wanted = []*nodev1.Digest_Want{{Shape: sandbox.Resources{Slots: 1, CPUMillis: 32_000, MemoryMiB: 32 * 512}.Proto(), Workers: 1}}
	var offered int
	for _, offer := range viewOf(t, digest).Search(0).Offers(now, slices.Repeat([]*sandbox.Spec{small}, 25)) {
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
			v.Update(now, 0, next, false)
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

func TestALeanWorkerIsOfferedNothingThatNeedsANetwork(t *testing.T) {
	online := &sandbox.Spec{CpuMillis: 1000, MemoryMib: 512, AllowNetwork: []string{"example.com:443"}}
	mixed := digestOf(70, 1)
	mixed.Joined[0].Features = new(uint64(0))
	v := viewOf(t, mixed)
	require.NotZero(t, v.Search(0).next(now, []*sandbox.Spec{online}).worker.Features)
	require.Nil(t, v.CannotRefuse(now, online))

	allLean := digestOf(70)
	allLean.Joined[0].Features = new(uint64(0))
	v = viewOf(t, allLean)
	require.Equal(t, apiv1.Error_bad_request, v.CannotRefuse(now, online).Code)
	specs := []*sandbox.Spec{online, small, online}
	for i, offer := range v.Search(0).Offers(now, specs) {
		require.Equal(t, specs[i] == small, offer != nil)
		require.True(t, offer == nil || len(offer.Specs) == 1)
	}
}

func TestAQuotaGoesOnlyToADiskThatCouldHoldIt(t *testing.T) {
	quota := func(diskMiB uint32) *sandbox.Spec {
		return &sandbox.Spec{CpuMillis: 1000, MemoryMib: 512, Image: "task", DiskMib: diskMiB}
	}
	fleet := func(disks ...uint32) *View {
		digest := digestOf(slices.Repeat([]uint32{70}, len(disks))...)
		for i, disk := range disks {
			digest.Joined[i].Features, digest.Joined[i].LargestDiskMib = new(uint64(sandbox.Images)), disk
		}
		return viewOf(t, digest)
	}
	small := fleet(1000, 1000)
	modest := quota(0)
	modest.DiskRequestMib = 1000
	require.NotNil(t, small.Search(0).next(now, []*sandbox.Spec{modest}))
	require.Nil(t, small.CannotRefuse(now, quota(1000)))
	for _, diskMiB := range []uint32{0, 1001, sandbox.DefaultDiskMiB} {
		require.Nil(t, small.Search(0).next(now, []*sandbox.Spec{quota(diskMiB)}))
		require.Equal(t, apiv1.Error_bad_request, small.CannotRefuse(now, quota(diskMiB)).Code)
		require.Contains(t, small.CannotRefuse(now, quota(diskMiB)).Message, "the largest that fits is 1000")
	}

	bounded := digestOf(70) // by --scratch-mib
	bounded.Joined[0].Features, bounded.Joined[0].LargestDiskMib = new(uint64(sandbox.Images)), 1000
	require.Equal(t, apiv1.Error_bad_request, viewOf(t, bounded).CannotRefuse(now, quota(0)).Code)

	mixed := fleet(1000, 5000, 2000)
	for range 20 {
		require.EqualValues(t, 5000, mixed.Search(0).next(now, []*sandbox.Spec{quota(0)}).worker.LargestDiskMiB)
	}
}

func TestAStaleViewGivesNoFinalRefusal(t *testing.T) {
	v, huge, later := viewOf(t, digestOf(70), digestOf(70)), &sandbox.Spec{CpuMillis: 1 << 30, MemoryMib: 1}, now.Add(SilentAfter)
	v.Update(later, 0, columnsOf([]uint32{70}), false)
	require.Equal(t, apiv1.Error_unavailable, v.CannotRefuse(later, huge).Code)
	require.Nil(t, v.CannotRefuse(later, small))
	v.Update(later, 1, columnsOf([]uint32{70}), false)
	require.Equal(t, apiv1.Error_bad_request, v.CannotRefuse(later, huge).Code)
}

func TestRoomThatAWorkerHasReservedIsCountedOnce(t *testing.T) {
	v := viewOf(t, digestOf(70))
	waiting := v.Search(0).next(now, slices.Repeat([]*sandbox.Spec{small}, 30))
	waiting.Acknowledged()
	other := v.Search(0).next(now, []*sandbox.Spec{small})
	free := sandbox.Resources{Slots: 39, CPUMillis: 39_000, MemoryMiB: 39 * 512}
	other.Answered(now, &nodev1.PlaceResponse{Placements: []*nodev1.Placement{{Fresh: true}}, Free: free.Proto()})
	require.Equal(t, free, v.cells[0].room(other.worker))
}

func TestOneCertificateCannotFillTheViewWithKindsOrPushOthersOut(t *testing.T) {
	first := digestOf(1)
	first.Joined[0].Certificate, first.Joined[0].Roots = "honest", []string{"rare"}
	v := viewOf(t, first)
	for number := uint32(2); number < 4*maxAbsentKinds; number++ {
		next, name := digestOf(1), fmt.Sprint(number)
		info := next.Joined[0]
		next.Left, info.Incarnation, info.Certificate, info.Roots, info.Host = []uint32{number - 1}, number, "hostile", []string{name}, name
		v.Update(now, 0, next, false)
	}
	require.Len(t, v.kinds["hostile"], maxAbsentKinds+1)
	require.Len(t, v.hosts, 1)
	require.Nil(t, v.CannotRefuse(now, &sandbox.Spec{Root: "rare"}), "its worker may come back")
}

func TestAWorkerCannotGetAnothersHostDistrusted(t *testing.T) {
	digest := digestOf(1, 1, 1)
	for i, certificate := range []string{"hostile", "hostile", "honest"} {
		digest.Joined[i].Certificate, digest.Joined[i].Host = certificate, "honest"
	}
	workers := viewOf(t, digest).cells[0].workers
	workers[0].host.until = now.Add(distrustFor)
	require.Less(t, workers[1].trust(now), 1.0)
	require.Equal(t, 1.0, workers[2].trust(now))
}

func TestShapesGoToTheWorkersThatTheyFillEvenly(t *testing.T) {
	richInCPU := sandbox.Resources{Slots: 64, CPUMillis: 48_000, MemoryMiB: 48 << 10}
	richInMemory := sandbox.Resources{Slots: 64, CPUMillis: 12_000, MemoryMiB: 192 << 10}
	column := func(a, b int64) *nodev1.Digest_Column {
		return &nodev1.Digest_Column{Unit: 1, Amounts: []uint32{uint32(a), uint32(b)}}
	}
	v := viewOf(t, &nodev1.Digest{
		Joined: []*nodev1.WorkerInfo{{Incarnation: 1, Capacity: richInCPU.Proto()}, {Incarnation: 2, Capacity: richInMemory.Proto()}},
		Slots:  column(64, 64), CpuMillis: column(richInCPU.CPUMillis, richInMemory.CPUMillis), MemoryMib: column(richInCPU.MemoryMiB, richInMemory.MemoryMiB),
	})
	suitedTo := []*sandbox.Spec{{CpuMillis: 3000, MemoryMib: 1536}, {CpuMillis: 400, MemoryMib: 9216}}
	const calls = 1000
	misplaced := 0
	for range calls {
		for _, offer := range v.Search(0).Offers(now, suitedTo) {
			for _, spec := range offer.Specs {
				if spec != suitedTo[offer.worker.index] {
					misplaced++
				}
			}
			offer.Answered(now, nil)
		}
	}
	require.Less(t, misplaced, calls/5)
}

func TestACellWhoseLedgerIsSilentIsUsedOnlyIfTheOthersAreFull(t *testing.T) {
	later := now.Add(SilentAfter)
	for free, want := range []string{"w1", "w2"} {
		v := viewOf(t, digestOf(70), digestOf())
		v.Update(later, 1, digestOf(0, uint32(free)), true)
		require.Equal(t, want, v.Search(0).next(later, []*sandbox.Spec{small}).worker.name)
	}
}

func TestARefusalSendsNothingToASilentCellWhileAnotherHasRoom(t *testing.T) {
	later, specs := now.Add(SilentAfter), []*sandbox.Spec{small}
	v := viewOf(t, digestOf(70), digestOf())
	v.Update(later, 1, digestOf(0, 70), true)
	search := v.Search(0)
	search.Avoid(search.next(later, specs))
	require.Nil(t, search.next(later, specs))

	search = v.Search(0)
	search.HomeOnly = true
	require.Nil(t, search.next(later, specs))
}
