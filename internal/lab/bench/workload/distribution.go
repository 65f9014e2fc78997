package workload

import (
	"errors"
	"math"
	"math/rand/v2"
)

// A Distribution has exactly one of its fields set.
type Distribution struct {
	Fixed   *float64  `json:"fixed,omitempty"`
	Uniform []float64 `json:"uniform,omitempty"`
	// Exponential is the mean.
	Exponential *float64   `json:"exponential,omitempty"`
	Lognormal   *Lognormal `json:"lognormal,omitempty"`
}

// Lognormal has a long tail, which is cut at Max.
type Lognormal struct {
	Median float64 `json:"median"`
	Sigma  float64 `json:"sigma"`
	Max    float64 `json:"max"`
}

// Draw returns a value.
func (d Distribution) Draw(rng *rand.Rand) float64 {
	switch {
	case d.Fixed != nil:
		return *d.Fixed
	case d.Uniform != nil:
		return d.Uniform[0] + rng.Float64()*(d.Uniform[1]-d.Uniform[0])
	case d.Exponential != nil:
		return rng.ExpFloat64() * *d.Exponential
	case d.Lognormal != nil:
		return min(d.Lognormal.Median*math.Exp(rng.NormFloat64()*d.Lognormal.Sigma), d.Lognormal.Max)
	}
	return 0
}

// Mean estimates the mean from a fixed sample, so it is the same on every machine.
func (d Distribution) Mean() (mean float64) {
	const draws = 4096
	rng := rand.New(rand.NewPCG(1, 1))
	for range draws {
		mean += d.Draw(rng) / draws
	}
	return mean
}

// Most is the largest that it can draw, if there is one.
func (d Distribution) Most() (most float64, isBounded bool) {
	switch {
	case d.Fixed != nil:
		return *d.Fixed, true
	case d.Uniform != nil:
		return d.Uniform[1], true
	case d.Lognormal != nil:
		return d.Lognormal.Max, true
	}
	return 0, false
}

func (d Distribution) kinds() (n int) {
	for _, set := range []bool{d.Fixed != nil, d.Uniform != nil, d.Exponential != nil, d.Lognormal != nil} {
		if set {
			n++
		}
	}
	return n
}

func (d Distribution) validate() error {
	switch l := d.Lognormal; {
	case d.kinds() != 1:
		return errors.New("must have exactly one of fixed, uniform, exponential and lognormal")
	case d.Fixed != nil && *d.Fixed < 0:
		return errors.New("must not be negative")
	case d.Uniform != nil && (len(d.Uniform) != 2 || d.Uniform[0] < 0 || d.Uniform[1] < d.Uniform[0]):
		return errors.New("must be uniform on [a, b] with 0 <= a <= b")
	case d.Exponential != nil && *d.Exponential <= 0:
		return errors.New("must have a mean above 0")
	case l != nil && (l.Median <= 0 || l.Sigma < 0 || l.Max < l.Median):
		return errors.New("must have 0 < median <= max, and sigma >= 0")
	}
	return nil
}

// Zipf draws a rank from 0 to n-1, where rank r comes up about 1/(r+1)^s as often as rank 0. It
// inverts the continuous power law, so n may change from call to call and s may be 1 or less,
// neither of which the standard library's allows.
func Zipf(rng *rand.Rand, s float64, n int) int {
	e, u := zipfExponent(s), rng.Float64()
	x := math.Pow((1-u)*zipfArea(e, 0)+u*zipfArea(e, n), 1/e)
	return max(0, min(n-1, int(x-zipfStart)))
}

// ZipfShare is how often Zipf draws rank.
func ZipfShare(s float64, n, rank int) float64 {
	e := zipfExponent(s)
	return (zipfArea(e, rank+1) - zipfArea(e, rank)) / (zipfArea(e, n) - zipfArea(e, 0))
}

// Rank r takes the area under the power law from r+0.5 to r+1.5.
const zipfStart = 0.5

func zipfArea(exponent float64, rank int) float64 { return math.Pow(float64(rank)+zipfStart, exponent) }

// zipfExponent is that of the power law's integral, nudged off 0, where it would be a logarithm.
func zipfExponent(s float64) float64 {
	const nudge = 1e-6
	if math.Abs(1-s) < nudge {
		return nudge
	}
	return 1 - s
}

// DrawShape returns the index of a shape, by weight.
func (w *Workload) DrawShape(rng *rand.Rand) int {
	var total float64
	for _, shape := range w.Shapes {
		total += shape.Weight
	}
	left := rng.Float64() * total
	for i, shape := range w.Shapes {
		left -= shape.Weight
		if left < 0 {
			return i
		}
	}
	return len(w.Shapes) - 1
}

// IsSet says whether the file gave the distribution.
func (d Distribution) IsSet() bool { return d.kinds() > 0 }
