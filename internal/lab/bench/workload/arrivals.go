package workload

import (
	"encoding/json"
	"errors"
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/swarmbox/swarmbox/internal/textfile"
)

// Arrivals says how a phase's calls are spread in time. The zero value is Poisson.
type Arrivals struct {
	Uniform bool `json:"-"`
	// EveryS, if set, sends each such interval's creates at once, at its start.
	EveryS Seconds `json:"every_s"`
}

// bursts is Arrivals without its JSON methods.
type bursts Arrivals

// UnmarshalJSON reads "poisson", "uniform" or {"every_s": n}.
func (a *Arrivals) UnmarshalJSON(text []byte) error {
	*a = Arrivals{Uniform: string(text) == `"uniform"`}
	if a.Uniform || string(text) == `"poisson"` {
		return nil
	}
	if err := textfile.UnmarshalJSON(text, (*bursts)(a)); err != nil || a.EveryS < 0.001 {
		return errors.New(`arrivals must be "poisson", "uniform" or {"every_s": n} with n at least 0.001`)
	}
	return nil
}

// MarshalJSON is the inverse of UnmarshalJSON.
func (a Arrivals) MarshalJSON() ([]byte, error) {
	switch {
	case a.EveryS > 0:
		return json.Marshal(bursts(a))
	case a.Uniform:
		return []byte(`"uniform"`), nil
	}
	return []byte(`"poisson"`), nil
}

// A Call is one request of the client's.
type Call struct {
	// At counts from the start of the first phase.
	At      time.Duration
	Creates int
}

// Calls yields the workload's calls in order. They depend on the seed alone, so load shards that
// each take every nth call together offer exactly what one client would.
func (w *Workload) Calls() iter.Seq[Call] {
	return func(yield func(Call) bool) {
		rng := rand.New(rand.NewPCG(w.Seed, 0))
		var start time.Duration
		for _, phase := range w.Phases {
			for at, creates := range phase.calls(rng) {
				if !yield(Call{start + at.Duration(), creates}) {
					return
				}
			}
			start += phase.Seconds.Duration()
		}
	}
}

func (p Phase) calls(rng *rand.Rand) iter.Seq2[Seconds, int] {
	if p.Arrivals.EveryS > 0 {
		return p.bursts
	}
	return func(yield func(Seconds, int) bool) {
		if p.CreatesPerS == 0 {
			return
		}
		gap := Seconds(float64(p.Batch) / p.CreatesPerS)
		var at Seconds
		for i := 0; ; i++ {
			if p.Arrivals.Uniform {
				at = Seconds(i) * gap
			} else {
				at += Seconds(rng.ExpFloat64()) * gap
			}
			if at >= p.Seconds || !yield(at, p.Batch) {
				return
			}
		}
	}
}

func (p Phase) bursts(yield func(Seconds, int) bool) {
	sent := 0
	for i := Seconds(0); i*p.Arrivals.EveryS < p.Seconds; i++ {
		due := int(math.Round(float64(min((i+1)*p.Arrivals.EveryS, p.Seconds)) * p.CreatesPerS))
		for sent < due {
			creates := min(p.Batch, due-sent)
			if !yield(i*p.Arrivals.EveryS, creates) {
				return
			}
			sent += creates
		}
	}
}
