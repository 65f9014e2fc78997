package load

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Totals is the generator's own running count, for showing progress. The figures of a report come
// from the history.
type Totals struct {
	Offered, Accepted, Refused, Failed int64
	Results, ResultBytes, Losses       int64
	// ResultsLost are those of the Losses that had exited. Their results may still come.
	ResultsLost int64
	// Extra counts the client's probes and retries.
	Extra int64
	// LastError is the latest answer that was neither success, refusal nor unknown.
	LastError error
}

// Lateness is how long after its intended time the generator itself sent a create.
type Lateness struct {
	P99Ms float64 `json:"p99_ms"`
	MaxMs float64 `json:"max_ms"`
}

type meter struct {
	mu               sync.Mutex
	totals           Totals
	lateUs, acceptUs *hdrhistogram.Histogram
}

const longestMetered = time.Hour

func (m *meter) init() {
	const digits = 2
	m.lateUs = hdrhistogram.New(1, longestMetered.Microseconds(), digits)
	m.acceptUs = hdrhistogram.New(1, longestMetered.Microseconds(), digits)
}

func count(h *hdrhistogram.Histogram, d time.Duration, times int) {
	if times > 0 {
		_ = h.RecordValues(max(0, min(d, longestMetered)).Microseconds(), int64(times)) // it is in range
	}
}

func (m *meter) offered(creates int, late time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.totals.Offered += int64(creates)
	count(m.lateUs, late, creates)
}

func (m *meter) answered(err error, took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case err == nil:
		m.totals.Accepted++
		count(m.acceptUs, took, 1)
	case codeOf(err) == apiv1.Error_refused:
		m.totals.Refused++
	case codeOf(err) != apiv1.Error_unavailable:
		m.totals.Failed, m.totals.LastError = m.totals.Failed+1, err
	}
}

func (m *meter) read(results, bytes, lost, resultsLost int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.totals.Results += int64(results)
	m.totals.ResultBytes += int64(bytes)
	m.totals.Losses += int64(lost + resultsLost)
	m.totals.ResultsLost += int64(resultsLost)
}

func (m *meter) sawError(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.totals.LastError = err
}

// Totals returns the counts so far.
func (g *Generator) Totals() Totals {
	g.meter.mu.Lock()
	defer g.meter.mu.Unlock()
	g.meter.totals.Extra = retry.Spent()
	return g.meter.totals
}

// TakeAcceptP99 returns the p99 to accepted since it was last called.
func (g *Generator) TakeAcceptP99() time.Duration {
	g.meter.mu.Lock()
	defer g.meter.mu.Unlock()
	defer g.meter.acceptUs.Reset()
	return time.Duration(g.meter.acceptUs.ValueAtQuantile(99)) * time.Microsecond
}

// Lateness covers all offers so far.
func (g *Generator) Lateness() Lateness {
	g.meter.mu.Lock()
	defer g.meter.mu.Unlock()
	return Lateness{P99Ms: float64(g.meter.lateUs.ValueAtQuantile(99)) / 1000, MaxMs: float64(g.meter.lateUs.Max()) / 1000}
}
