//go:build !race

// A simulation has one thread, so the race detector would only make it ten times slower.
// `make simulate` runs these tests without it. With -v, each prints its figures.

package traffic

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	seeds = flag.Uint64("traffic-seeds", 1, "how many seeds to run each scenario with")
	full  = flag.Bool("full-size", false, "also run the customer's whole launch, which takes minutes and 6 GB")
)

const second, ms = time.Second, time.Millisecond

// check runs a scenario, holds it to what is true of every one, and then to its own limits.
func check(t *testing.T, s Scenario, limits func(t *testing.T, o *Outcome)) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			o := s.Run(seed)
			t.Log(o)
			require.Zero(t, o.Fenced, "leases lost")
			require.Zero(t, o.Share(func(j *Job) bool { return j.Starts > 1 }), "started twice")
			require.Zero(t, o.Share(func(j *Job) bool { return j.Refused() && j.Errors == 0 && j.Starts > 0 }), "refused, and started")
			require.Zero(t, o.Share(func(j *Job) bool { return j.AnsweredAt == 0 }), "never answered")
			limits(t, o)
		})
	}
}

// fleet is ten machines of ten workers, with room and CPU to spare.
func fleet(phases ...Phase) Scenario {
	return Scenario{
		Schedulers: 10, Cells: 1, Workers: []Group{{100, 70}}, Hosts: 10, StartsPerS: 2000, Lifetime: 2 * second, Phases: phases,
	}
}

func steady(length time.Duration, perS float64, batch int) Phase {
	return Phase{Length: length, PerS: perS, Batch: batch}
}

// holding brings a scenario's fleet to a load, as a part of what it holds, and keeps it there.
func (s Scenario) holding(load float64, lifetime, length time.Duration, batch int) Scenario {
	var capacity, sizes, parts float64
	for _, g := range s.Workers {
		capacity += float64(s.Cells * g.Count * g.Size)
	}
	for _, g := range s.Shapes {
		sizes, parts = sizes+float64(g.Count*g.Size), parts+float64(g.Count)
	}
	perS, ramp := load*capacity/(max(sizes, 1)/max(parts, 1))/lifetime.Seconds(), (lifetime * 69 / 100).Truncate(second)
	s.Lifetime, s.Phases = lifetime, []Phase{steady(ramp, 2*perS, batch), steady(length-ramp, perS, batch)}
	return s
}

func (s Scenario) inBursts() Scenario {
	for i := range s.Phases {
		s.Phases[i].Every = second
	}
	return s
}

func (s Scenario) with(faults ...Fault) Scenario {
	s.Faults = faults
	return s
}

func accepted(jobs Jobs) float64 { return jobs.Share((*Job).Accepted) }

func ofSize(size int) func(*Job) bool { return func(j *Job) bool { return j.Size == size } }

func TestASeedReplaysExactly(t *testing.T) {
	s := fleet(steady(3*second, 5000, 1)).with(Fault{HostPaused, second, second, 2})
	s.Shapes = []Group{{9, 1}, {1, 8}}
	require.Equal(t, s.Run(1), s.Run(1))
}
