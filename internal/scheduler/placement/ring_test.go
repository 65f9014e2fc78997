package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A model is a fleet of empty workers, and schedulers whose digests never change unless it says so.
type model struct {
	views []*View
	free  map[string]int64
	// has is by worker and image. A worker that is asked for an image it lacks has it after the next fetch.
	has     map[[2]string]bool
	offers  int
	preload []string
}

func newModel(schedulers, cells, workersPerCell int) *model {
	m := &model{free: map[string]int64{}, has: map[[2]string]bool{}}
	for i := range schedulers {
		v := NewView(cells, rand.New(rand.NewPCG(uint64(i), 0)), func(uint32, uint64, string, string) Conn { return noConn{} })
		for cell := range cells {
			digest := digestOf(slices.Repeat([]uint32{70}, workersPerCell)...)
			for _, info := range digest.Joined {
				info.Name, info.Features = fmt.Sprint(cell, info.Name), new(uint64(sandbox.Images))
				m.free[info.Name] = 70
			}
			v.Update(now, uint32(cell), digest, true)
		}
		m.views = append(m.views, v)
	}
	return m
}

// create does as package dispatch would, and reports whether a worker took it.
func (m *model) create(n int, image string, allHaveIt bool) bool {
	v := m.views[n%len(m.views)]
	search := v.Search(uint32(n / len(m.views) % len(v.cells)))
	for range 8 {
		offer := search.next(now, []*sandbox.Spec{{CpuMillis: 1000, MemoryMib: 512, Image: image, Preload: m.preload}})
		if offer == nil {
			return false
		}
		name, placed := offer.worker.name, &nodev1.Placement{}
		m.offers++
		switch copy := [2]string{name, image}; {
		case m.free[name] == 0:
			placed.Refusal = "it is full"
		case allHaveIt || m.has[copy]:
			placed.Fresh = true
			m.free[name]--
		default:
			placed.Refusal, placed.FetchingImage, m.has[copy] = "it lacks the image", &apiv1.Error{}, false
			search.Fetching(offer)
		}
		free := sandbox.Resources{Slots: m.free[name], CPUMillis: 1000 * m.free[name], MemoryMiB: 512 * m.free[name]}
		offer.Answered(now, &nodev1.PlaceResponse{Placements: []*nodev1.Placement{placed}, Free: free.Proto()})
		if placed.Fresh {
			return true
		}
		search.Avoid(offer)
	}
	return false
}

// launch offers creates until all are placed, and returns how many rounds of fetching that took.
func (m *model) launch(image string, count int) (fetches int) {
	for n := 0; ; fetches++ {
		for range count {
			n++
			if m.create(n, image, false) {
				count--
			}
		}
		if count == 0 {
			return fetches
		}
		for copy := range m.has {
			m.has[copy] = true
		}
	}
}

func TestEverySchedulerSendsARareImageToTheSameFewWorkers(t *testing.T) {
	m := newModel(16, 4, 250)
	for i := range 100 {
		require.LessOrEqual(t, m.launch(fmt.Sprint("image-", i), 16), 2)
	}
	require.Less(t, len(m.has), 100*(minArc+1), "copies")
}

func TestAHotImageSpreadsInFewRoundsOfFetching(t *testing.T) {
	for _, schedulers := range []int{1, 100} {
		m := newModel(schedulers, 4, 250)
		rounds := m.launch("hot", 20_000) // which fill 286 workers
		t.Logf("%d schedulers: %d rounds, %d copies", schedulers, rounds, len(m.has))
		require.LessOrEqual(t, rounds, 8)
	}
}

// The worst case: no scheduler hears of another's creates but by a worker's reply.
func TestSchedulersDoNotHerdOnAHotImagesFirstWorkers(t *testing.T) {
	const creates = 20_000
	m, placed := newModel(150, 12, 500), 0
	for n := range creates {
		if m.create(n, "hot", true) {
			placed++
		}
	}
	t.Logf("%d of %d placed, with %.3f offers each", placed, creates, float64(m.offers)/creates)
	require.Equal(t, creates, placed)
	require.Less(t, float64(m.offers)/creates, 1.2)
}

func TestALateHostSendsAnImageToOtherHostsButNotToMoreOfItsOwnWorkers(t *testing.T) {
	for hosts, want := range map[int]int{1: minArc, 40: 8} {
		v := NewView(1, rand.New(rand.NewPCG(0, 0)), func(uint32, uint64, string, string) Conn { return noConn{} })
		digest := digestOf(slices.Repeat([]uint32{70}, 40)...)
		for i, info := range digest.Joined {
			info.Host, info.Features = fmt.Sprint(i%hosts), new(uint64(sandbox.Images))
		}
		v.Update(now, 0, digest, true)
		search, asked := v.Search(0), 0
		for ; asked < 8; asked++ {
			offer := search.next(now, []*sandbox.Spec{{CpuMillis: 1000, MemoryMib: 512, Image: "any"}})
			if offer == nil {
				break
			}
			offer.Answered(now, &nodev1.PlaceResponse{
				Placements: []*nodev1.Placement{{Refusal: "its starts are late"}}, Behind: nodev1.PlaceResponse_STARTS, Free: offer.expected.Proto(),
			})
			search.Avoid(offer)
		}
		require.Equal(t, want, asked)
	}
}

func TestAnOfferHasOneImage(t *testing.T) {
	var specs []*sandbox.Spec
	for _, image := range []string{"", "", "a", "a", "b", ""} {
		specs = append(specs, &sandbox.Spec{CpuMillis: 1000, MemoryMib: 512, Image: image})
	}
	var firsts []int
	for i := range newModel(1, 1, 10).views[0].Search(0).Offers(now, specs) {
		firsts = append(firsts, i)
	}
	require.Equal(t, []int{0, 2, 4, 5}, firsts)
}
