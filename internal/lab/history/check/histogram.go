package check

import (
	"maps"
	"math"
	"slices"
	"time"
)

// A Histogram counts durations by their logarithm. It is sparse, so that a table of them for every
// second of a run is small enough to carry between machines.
type Histogram map[int]int64

const (
	// Each step is 1% longer than the last. Histograms of one second keep every tenth step.
	histogramBase = 1.01
	fineSteps     = 1
	coarseSteps   = 10
	// never stands for a request that was not answered, or a sandbox that did not start.
	never = time.Hour
)

func (h *Histogram) record(d time.Duration, steps int) {
	if *h == nil {
		*h = Histogram{}
	}
	step := math.Log(float64(max(d.Microseconds(), 1))) / math.Log(histogramBase)
	(*h)[int(math.Ceil(step/float64(steps)))*steps]++
}

func (h *Histogram) add(other Histogram) {
	if *h == nil {
		*h = Histogram{}
	}
	for step, n := range other {
		(*h)[step] += n
	}
}

func (h Histogram) count() (total int64) {
	for _, n := range h {
		total += n
	}
	return total
}

func (h Histogram) percentileMs(percent int64) float64 { return h.permilleMs(10 * percent) }

// permilleMs rounds up. It is 0 if nothing was recorded.
func (h Histogram) permilleMs(permille int64) float64 {
	total, seen := h.count(), int64(0)
	for _, step := range slices.Sorted(maps.Keys(h)) {
		seen += h[step]
		if seen*1000 >= total*permille {
			return math.Ceil(math.Pow(histogramBase, float64(step))/10) / 100
		}
	}
	return 0
}

type latency int

const (
	toAccept       latency = iota // from the intended send
	toRunning                     // from the intended send
	toRefuse                      // from the intended send
	toResult                      // from the exit
	toKilledResult                // from the kill, which for a whole run is a burst
	toExec                        // from the intended send, less the time that the program took
	toCalmExec                    // the same, while no fault was felt
	toStartOrKill                 // see Slowest
	toUnstarted                   // likewise
	latencyCount
)

// Latencies has a histogram for each latency.
type Latencies [latencyCount]Histogram

func (l *Latencies) add(other *Latencies) {
	for i := range l {
		l[i].add(other[i])
	}
}
