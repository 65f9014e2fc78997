package traffic

import (
	"math"
	"math/rand/v2"
	"time"
)

// A Noisy fleet's machines wait for their hypervisors. The figures are fitted to the bare round trips of a full-size run:
// half take over 3 ms, one in a hundred over 30, and one in a thousand over 100. See journal/tail-of-accept.md.
const (
	wakeTime = time.Millisecond // for each message, on average
	// A typical machine stops this often, for at least shortestStop. Stops that are twice as long are 2^stopShape times rarer.
	stopEvery, shortestStop, stopShape = 300 * time.Millisecond, 15 * time.Millisecond, 3
	// unevenness is the standard deviation of the logarithm of machines' rates.
	unevenness = 0.7
)

// stopAtRandom has a source of its own, so that two designs meet the same stops.
func (m *machine) stopAtRandom(random *rand.Rand) {
	every := float64(stopEvery) * math.Exp(unevenness*random.NormFloat64())
	var later func()
	later = func() {
		m.after(time.Duration(random.ExpFloat64()*every), func() {
			lasts := time.Duration(float64(shortestStop) * math.Pow(1-random.Float64(), -1.0/stopShape))
			m.pausedUntil = max(m.pausedUntil, m.now+lasts)
			later()
		})
	}
	later()
}
