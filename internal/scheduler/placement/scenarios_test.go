package placement

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var printModel = flag.Bool("model", false, "print the model's figures for every scenario")

const second = time.Second

var (
	uniform = map[int64]float64{1: 1}
	mixed   = map[int64]float64{1: 0.9, 4: 0.07, 16: 0.02, 32: 0.01}
	cell500 = map[int64]int{70: 500}
	uneven  = map[int64]int{16: 150, 70: 150, 128: 50}
)

var scenarios = []scenario{
	{name: "herd", schedulers: 300, cells: 1, workers: cell500, shapes: uniform, load: 0.9, lifetime: 15 * second, length: 60 * second, viewDelay: second, batch: 10, bursts: true},
	{name: "herd-tenth", schedulers: 30, cells: 1, workers: map[int64]int{70: 50}, shapes: uniform, load: 0.9, lifetime: 15 * second, length: 90 * second, viewDelay: second, batch: 10, bursts: true},
	{name: "hold", schedulers: 40, cells: 4, workers: map[int64]int{70: 1000}, shapes: uniform, load: 0.95, lifetime: 80 * second, length: 140 * second, batch: 100},
	{name: "hold-pool32", schedulers: 32, cells: 32, workers: map[int64]int{70: 100}, shapes: uniform, load: 0.95, lifetime: 80 * second, length: 140 * second, batch: 100},
	{name: "big-workers", schedulers: 16, cells: 2, workers: map[int64]int{2000: 40}, shapes: uniform, load: 0.95, lifetime: 40 * second, length: 70 * second, batch: 100},
	{name: "wide99", schedulers: 32, cells: 32, workers: map[int64]int{70: 100}, shapes: uniform, load: 0.99, lifetime: 40 * second, length: 70 * second, batch: 100},
	{name: "wide-over", schedulers: 32, cells: 32, workers: map[int64]int{70: 100}, shapes: uniform, load: 1.6, lifetime: 80 * second, length: 70 * second, batch: 100},
	{name: "full99", schedulers: 30, cells: 1, workers: cell500, shapes: uniform, load: 0.99, lifetime: 30 * second, length: 120 * second, batch: 20},
	{name: "join", schedulers: 300, cells: 1, workers: cell500, joining: 500, shapes: uniform, load: 1.5, lifetime: 15 * second, length: 40 * second, viewDelay: second, batch: 10},
	{name: "alone", schedulers: 1, cells: 1, workers: map[int64]int{70: 2000}, shapes: uniform, load: 0.97, lifetime: 30 * second, length: 40 * second, batch: 100},
	{name: "overload", schedulers: 4, cells: 1, workers: map[int64]int{70: 40}, shapes: uniform, load: 2, lifetime: 5 * second, length: 30 * second, batch: 20},
	{name: "overload10", schedulers: 4, cells: 1, workers: map[int64]int{70: 40}, shapes: uniform, load: 20, lifetime: 5 * second, length: 30 * second, batch: 20},
	{name: "mixed85", schedulers: 30, cells: 1, workers: uneven, shapes: mixed, load: 0.85, lifetime: 15 * second, length: 90 * second, batch: 20},
	{name: "mixed92", schedulers: 30, cells: 1, workers: uneven, shapes: mixed, load: 0.92, lifetime: 15 * second, length: 90 * second, batch: 20},
	{name: "mixed-stale", schedulers: 300, cells: 1, workers: uneven, shapes: mixed, load: 0.85, lifetime: 15 * second, length: 90 * second, viewDelay: second, batch: 10},
	{name: "mixed150", schedulers: 30, cells: 1, workers: uneven, shapes: mixed, load: 1.5, lifetime: 15 * second, length: 90 * second, batch: 20},
	{name: "rare-large", schedulers: 30, cells: 1, workers: cell500, shapes: map[int64]float64{1: 0.9995, 64: 0.0005}, load: 0.9, lifetime: 15 * second, length: 120 * second, batch: 20},
	{name: "large-flood", schedulers: 30, cells: 1, workers: map[int64]int{64: 200}, shapes: map[int64]float64{1: 0.5, 32: 0.5}, load: 2, lifetime: 15 * second, length: 120 * second, batch: 20},
}

func TestPrintTheModel(t *testing.T) {
	if !*printModel {
		t.Skip("give -model to see the model's figures")
	}
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			o := s.run(t)
			line := fmt.Sprintf("%-12s attempts %.3f offers %.3f dials %.3f full %.3f accepted", s.name,
				o.perCreate(o.attempts), o.perCreate(o.offers), o.perCreate(o.dials), o.full)
			for _, size := range slices.Sorted(maps.Keys(s.shapes)) {
				line += fmt.Sprintf(" %d:%.4f", size, o.acceptedOf(size))
			}
			fmt.Println(line)
		})
	}
}

// busyCell is small enough to run in every test. Choices are random, so limits on it are loose.
func busyCell() scenario {
	return scenario{
		schedulers: 10, cells: 1, workers: map[int64]int{70: 100}, shapes: uniform,
		load: 0.88, lifetime: 15 * second, length: 90 * second, batch: 10,
	}
}

func TestSchedulersWithAStaleViewDoNotHerd(t *testing.T) {
	s := busyCell()
	s.viewDelay, s.bursts = second, true
	o := s.run(t)
	require.Less(t, o.perCreate(o.attempts), 1.15)
	require.Greater(t, o.acceptedOf(1), 0.995)
}

func TestAGoodViewMakesLargeOffers(t *testing.T) {
	s := busyCell()
	s.load = 0.5
	o := s.run(t)
	require.Less(t, o.perCreate(o.offers), 0.15)
}

func TestLargeSandboxesDoNotStarve(t *testing.T) {
	s := busyCell()
	s.shapes, s.length = map[int64]float64{1: 0.997, 48: 0.003}, 180*second
	o := s.run(t)
	require.Greater(t, o.acceptedOf(48), 0.75)
	require.Greater(t, o.acceptedOf(1), 0.95)
}

func TestAFloodOfLargeSandboxesDoesNotStarveTheSmall(t *testing.T) {
	s := busyCell()
	s.workers, s.shapes, s.load = map[int64]int{64: 100}, map[int64]float64{1: 0.5, 32: 0.5}, 2
	require.Greater(t, s.run(t).acceptedOf(1), 0.9)
}
