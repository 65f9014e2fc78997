package collector

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/shipment"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func parcelOf(bytes int) parcel {
	return parcel{request: &nodev1.ShipRequest{Shipments: make([]*nodev1.Shipment, 1)}, bytes: bytes}
}

// offer feeds a packer 20 KB results for a minute. It counts segments, and finds the longest wait.
func offer(perS int) (segments int, longest time.Duration) {
	var p packer
	var oldest time.Time
	now := time.Now()
	for range 60 * perS {
		now = now.Add(time.Second / time.Duration(perS))
		if len(p.queue) == 0 {
			oldest = now
		}
		p.add(parcelOf(20_000))
		if parcels, _ := p.next(now); parcels != nil {
			segments, longest = segments+1, max(longest, now.Sub(oldest))
			p.finished(parcels, now)
		}
	}
	return segments, longest
}

func TestIdleResultsDoNotWaitAndBusyOnesShareSegments(t *testing.T) {
	_, longest := offer(2)
	require.Zero(t, longest)
	for _, perS := range []int{100, 400, 12_500} {
		segments, longest := offer(perS)
		require.LessOrEqual(t, longest, segmentEvery)
		require.LessOrEqual(t, segments, briskSegments+max(int(time.Minute/segmentEvery), 60*perS*20_000/shipment.SegmentBytes))
	}
}

func TestJobsThatWaitForEachOtherDoNotWaitForCompany(t *testing.T) {
	var p packer
	now := time.Now()
	for range 100 {
		p.add(parcelOf(20_000))
		parcels, wait := p.next(now)
		require.LessOrEqual(t, wait, shipment.LoneEvery)
		now = now.Add(wait)
		if parcels == nil {
			parcels, _ = p.next(now)
		}
		require.Len(t, parcels, 1)
		p.finished(parcels, now)
		now = now.Add(5 * time.Millisecond)
	}
}

func TestAwaitedResultsAreWrittenAtOnceUntilTheyHaveCostTheLedgerEnough(t *testing.T) {
	var p packer
	now, segments := time.Now(), 0
	for ; ; segments++ {
		p.add(parcelOf(1))
		awaited := parcelOf(1)
		awaited.request.Awaited = true
		p.add(awaited)
		parcels, wait := p.next(now)
		if parcels == nil {
			require.Equal(t, awaitedEvery, wait)
			break
		}
		require.False(t, p.awaited, "the next results wait as usual")
		p.finished(parcels, now)
	}
	require.Equal(t, awaitedBurst, segments)
}

func TestRandomArrivalsAtAnyRateGiveFewSegments(t *testing.T) {
	const seconds = 600
	// A trickle often looks like jobs that wait for each other.
	for perS, most := range map[float64]float64{2: 2.1, 5: 5, 10: 7, 20: 3, 50: 2.6, 500: 2.6} {
		var p packer
		random, start, segments := rand.New(rand.NewPCG(1, 2)), time.Now(), 0
		for now, arrival := start, start; now.Sub(start) < seconds*time.Second; now = now.Add(time.Millisecond) {
			for ; !arrival.After(now); arrival = arrival.Add(time.Duration(random.ExpFloat64() / perS * float64(time.Second))) {
				p.add(parcelOf(2_000))
			}
			if parcels, _ := p.next(now); parcels != nil {
				segments++
				p.finished(parcels, now)
			}
		}
		require.Less(t, float64(segments)/seconds, most, "segments a second, for %v results", perS)
	}
}

func TestHungWritesBoundTheQueueAndThenRefuseEverything(t *testing.T) {
	var p packer
	now := time.Now()
	taken := 0
	for ; p.refusal(now) == ""; taken++ {
		p.add(parcelOf(shipment.SegmentBytes))
		p.next(now)
	}
	require.Equal(t, (firstWindowBytes+maxQueuedBytes)/shipment.SegmentBytes, taken)

	p = packer{}
	p.add(parcelOf(1))
	parcels, _ := p.next(now)
	require.Empty(t, p.refusal(now.Add(stuckAfter)))
	require.NotEmpty(t, p.refusal(now.Add(2*stuckAfter)))
	p.finished(parcels, now.Add(2*stuckAfter))
	require.Empty(t, p.refusal(now.Add(time.Hour)))
}

// underWay gives a packer a backlog of 1 MiB results, and returns the bytes that it writes at once after so many commits.
func underWay(p *packer, now *time.Time, commits int, each time.Duration) int {
	var writes [][]parcel
	defer func() {
		for _, parcels := range writes {
			p.finished(parcels, *now)
		}
	}()
	for ; ; commits-- {
		for p.queuedBytes < maxQueuedBytes {
			p.add(parcelOf(1 << 20))
		}
		for parcels, _ := p.next(*now); parcels != nil; parcels, _ = p.next(*now) {
			writes = append(writes, parcels)
		}
		if commits == 0 {
			return p.window.used
		}
		*now = now.Add(each)
		p.window.committed(len(writes[0])<<20, each)
		p.finished(writes[0], *now)
		writes = writes[1:]
	}
}

func TestWritesSlowDownWhenTheLedgersCommitsDo(t *testing.T) {
	var p packer
	now := time.Now()
	require.Equal(t, firstWindowBytes, underWay(&p, &now, 0, 0))
	require.Equal(t, maxWindowBytes, underWay(&p, &now, 40, 10*time.Millisecond))
	require.Equal(t, minWindowBytes, underWay(&p, &now, 10, slowCommit))
	require.Equal(t, maxWindowBytes, underWay(&p, &now, 50, 10*time.Millisecond))
	now = now.Add(2 * calmAfter)
	require.Equal(t, firstWindowBytes, underWay(&p, &now, 0, 0), "what held before a calm may not hold now")
}

func TestCacheDropsTheOldest(t *testing.T) {
	var c cache
	data := make([]byte, maxCachedBytes/2)
	for nonce := range uint64(3) {
		c.add(&nodev1.Segment{Nonce: nonce}, data)
	}
	for nonce, want := range []bool{false, true, true} {
		_, ok := c.get(&nodev1.Extent{Segment: &nodev1.Segment{Nonce: uint64(nonce)}, Length: 1})
		require.Equal(t, want, ok)
	}
}

func TestASegmentsExitsFitAnEntryOfTheLog(t *testing.T) {
	var p packer
	for range 3 {
		p.add(parcel{request: &nodev1.ShipRequest{}, exitBytes: shipment.ExitBytes / 2})
	}
	require.Len(t, p.take(), 2)
	labelled := &nodev1.Shipment{Exit: &nodev1.Change{Run: string(make([]byte, shipment.ExitBytes/3))}}
	require.Equal(t, 2, shipment.Fit([]*nodev1.Shipment{labelled, labelled, labelled}))
}

func TestOnlyTheLedgersOwnPartOfACommitShrinksTheWindow(t *testing.T) {
	after := func(resp *nodev1.CommitResponse) int {
		var w window
		w.committed(minWindowBytes, commitTime(resp, 2*slowCommit))
		return w.size()
	}
	require.Greater(t, after(&nodev1.CommitResponse{TookUs: 1000}), firstWindowBytes)
	require.Less(t, after(&nodev1.CommitResponse{TookUs: uint32(slowCommit.Microseconds())}), firstWindowBytes)
	require.Less(t, after(nil), firstWindowBytes, "one that failed may have waited for the disks")
}
