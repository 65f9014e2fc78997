package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A launch is creates that are all due at once, in images that no worker has. It has the rollouts' skew, and their workers' room.
type launch struct{ schedulers, workers, bases, images, sandboxes, imagesPerPoint int }

// An outcome is where a launch has ended up.
type outcome struct{ mounts, copiesOfBases, busiest, rounds int }

func (l launch) run(seed uint64) (s outcome) {
	const slots, createsPerDigest = 114, 200
	random, at := rand.New(rand.NewPCG(seed, 0)), now
	free := slices.Repeat([]uint32{slots}, l.workers)
	views := make([]*View, l.schedulers)
	for i := range views {
		views[i] = NewView(1, rand.New(rand.NewPCG(seed, uint64(1+i))), func(uint32, uint64, string, string) Conn { return noConn{} })
		digest := digestOf(slices.Clone(free)...)
		for _, info := range digest.Joined {
			info.Name, info.Host, info.Features = fmt.Sprint(seed, info.Name), info.Name, new(uint64(sandbox.Images))
			info.Capacity = sandbox.Resources{Slots: slots, CPUMillis: 1000 * slots, MemoryMiB: 512 * slots}.Proto()
		}
		views[i].Update(at, 0, digest, true)
	}
	specs, bounds, total := make([]*sandbox.Spec, l.images), make([]float64, l.images), 0.0
	for i := range specs {
		pinned, _ := (&nodev1.Image{File: &nodev1.ImageFile{}, Point: pointOf(fmt.Sprint(i%l.bases, i/l.bases/l.imagesPerPoint))}).MarshalVT()
		total += math.Exp(0.76 * random.NormFloat64())
		specs[i], bounds[i] = &sandbox.Spec{CpuMillis: 1000, MemoryMib: 512, Image: fmt.Sprint(i), PinnedImage: pinned}, total
	}
	waiting := make([]int, l.sandboxes)
	for i := range waiting {
		waiting[i], _ = slices.BinarySearch(bounds, total*random.Float64())
	}

	// A worker that is asked for an image has it from the next round on.
	askedIn, hasBase, tries := map[[2]int]int{}, map[[2]int]bool{}, 0
	place := func(image int) bool {
		if tries++; tries%createsPerDigest == 0 {
			at = at.Add(100 * time.Millisecond)
			for _, v := range views {
				v.Update(at, 0, columnsOf(slices.Clone(free)), false)
			}
		}
		search := views[random.IntN(len(views))].Search(0)
		for range 8 {
			offer := search.next(at, specs[image:image+1])
			if offer == nil {
				break
			}
			w, placed := offer.worker.index, &nodev1.Placement{}
			switch round := askedIn[[2]int{w, image}]; {
			case free[w] == 0:
				placed.Refusal = "it is full"
			case round > 0 && round < s.rounds:
				placed.Fresh, free[w] = true, free[w]-1
			default:
				placed.Refusal, placed.FetchingImage = "it lacks the image", &apiv1.Error{}
				askedIn[[2]int{w, image}], hasBase[[2]int{w, image % l.bases}] = s.rounds, true
				search.Fetching(offer)
			}
			left := int64(free[w])
			offer.Answered(at, &nodev1.PlaceResponse{Placements: []*nodev1.Placement{placed}, Free: sandbox.Resources{Slots: left, CPUMillis: 1000 * left, MemoryMiB: 512 * left}.Proto()})
			if placed.Fresh {
				return true
			}
			search.Avoid(offer)
		}
		return false
	}
	for len(waiting) > 0 {
		s.rounds++
		waiting = slices.DeleteFunc(waiting, place)
	}
	s.mounts, s.copiesOfBases, s.busiest = len(askedIn), len(hasBase), slots-int(slices.Min(free))
	return s
}

func TestAColdLaunchIsSpreadEvenlyWithFewCopiesWhetherItHasManyBasesOrOne(t *testing.T) {
	for _, bases := range []int{56, 1} {
		for seed := range uint64(3) {
			l := launch{schedulers: 6, workers: 32, bases: bases, images: 512, sandboxes: 2048, imagesPerPoint: 4}
			s := l.run(seed)
			t.Logf("%d bases: %+v", bases, s)
			require.LessOrEqual(t, s.mounts, minArc*l.images)
			require.LessOrEqual(t, s.copiesOfBases, 6*56)
			require.LessOrEqual(t, s.busiest, l.sandboxes/l.workers*4/3)
			require.Equal(t, 2, s.rounds)
		}
	}
}

func TestAWorkerThatJoinsOrLeavesKeepsTheOthersInTheirOrder(t *testing.T) {
	orderAmong := func(workers int, point uint64) (names []string) {
		v := viewOf(t, digestOf(slices.Repeat([]uint32{70}, workers)...))
		v.buildRing()
		a := v.arcAt(point)
		for distance := range workers {
			require.Equal(t, distance, a.distance(a.at(distance).worker))
			names = append(names, a.at(distance).worker.name)
		}
		return names
	}
	for _, workers := range []int{5, arcHead, 100} {
		moved := 0
		for image := range 100 {
			before, after := orderAmong(workers, pointOf(fmt.Sprint(image))), orderAmong(workers+1, pointOf(fmt.Sprint(image)))
			if !slices.Contains(after[:minArc], before[0]) {
				moved++
			}
		}
		require.LessOrEqual(t, moved, 5, "images whose first worker has left their arc")
	}
}
