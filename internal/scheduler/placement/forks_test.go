package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// placeForks sends each through another scheduler, as package dispatch would, and returns how many each worker took, in order.
func placeForks(t *testing.T, workers, forks int, requestMiB uint32) []int {
	m, taken := newModel(6, 1, workers), map[string]uint32{}
	spec := &sandbox.Spec{CpuMillis: 1000, MemoryMib: 4608, MemoryRequestMib: requestMiB, Image: sandbox.NoticeSnapshotName(sandbox.ID{Incarnation: 1, Seq: 1})}
	has := map[string]bool{"0w1": true}
	for n := 0; forks > 0; n++ {
		require.Less(t, n, 1000, "some are never placed")
		search := m.views[n%len(m.views)].Search(0)
		for range 8 {
			offer := search.next(now, []*sandbox.Spec{spec})
			if offer == nil {
				break
			}
			name, placed := offer.worker.name, &nodev1.Placement{}
			switch most := offer.Request(nil).MostSiblings; {
			case most > 0 && taken[name] >= most:
				placed.Refusal = sandbox.TooManySiblings
				search.Crowded(offer)
			case !has[name]:
				placed.Refusal, placed.FetchingImage, has[name] = "it lacks the image", &apiv1.Error{}, true
				search.Fetching(offer)
			default:
				placed.Fresh, taken[name], forks = true, taken[name]+1, forks-1
			}
			offer.Answered(now, &nodev1.PlaceResponse{Placements: []*nodev1.Placement{placed}, Free: offer.worker.Capacity.Proto()})
			if placed.Fresh {
				break
			}
			search.Avoid(offer)
		}
	}
	var counts []int
	for count := range maps.Values(taken) {
		counts = append(counts, int(count))
	}
	slices.Sort(counts)
	return counts
}

func TestForksAreSpreadOnlyIfTogetherTheyCouldBorrowMuchOfAWorker(t *testing.T) {
	require.Equal(t, []int{8}, placeForks(t, 32, 8, 0))
	require.Equal(t, []int{8}, placeForks(t, 32, 8, 4096))
	require.Equal(t, []int{8}, placeForks(t, 1, 8, 256))
	require.Equal(t, []int{4, 4}, placeForks(t, 2, 8, 256))
	require.Equal(t, []int{2, 3, 3}, placeForks(t, 3, 8, 256))
	require.Equal(t, 3, slices.Max(placeForks(t, 32, 8, 256)))
}

func TestALargeGroupOfForksIsPlacedOnFewWorkers(t *testing.T) {
	require.LessOrEqual(t, len(placeForks(t, 500, 60, 256)), 2*maxCrowded)
	require.Len(t, placeForks(t, 2, 60, 256), 2)
}
