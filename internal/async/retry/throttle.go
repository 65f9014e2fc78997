// Package retry decides when a caller may do extra work: a hedge, a retry, a probe, a look-up or a dial.
// Its rule is that when things slow down, the work for each request must not grow. It reads no clock,
// and nothing in it is safe for concurrent use.
package retry

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// SharedReserve suits a client or a scheduler, which has many calls open, and LoneReserve a worker,
	// of which there are thousands with one call each.
	SharedReserve, LoneReserve = 16, 2

	tokensPerSuccess = 0.1
	// refillTime is how long a reserve takes to come back with no successes.
	refillTime = 10 * time.Second
)

var spent atomic.Int64

// Spent counts the tokens that all of this process's throttles have given out.
func Spent() int64 { return spent.Load() }

// A Throttle is a token bucket, like gRPC's retry throttle. Each success earns a tenth of a token, and
// each piece of extra work costs one. Tokens beyond the reserve fade within about a second, so a long
// quiet spell does not pay for a storm.
type Throttle struct {
	// Reserve is how many tokens it has when nothing has happened lately.
	Reserve float64

	surplus float64 // over the reserve, and negative while that is drawn on
	asOf    time.Time
}

// Earn is for so many successes.
func (t *Throttle) Earn(now time.Time, successes int) {
	t.age(now)
	t.surplus += tokensPerSuccess * float64(successes)
}

// Allow takes a token, if there is one.
func (t *Throttle) Allow(now time.Time) bool { return t.allow(now, 1, 0) }

// AllowSpare takes a token if that leaves half of the reserve. It is for work that could use every token,
// and must not starve the rest.
func (t *Throttle) AllowSpare(now time.Time) bool { return t.AllowSpares(now, 1) }

// AllowSpares is AllowSpare for so many tokens, or none.
func (t *Throttle) AllowSpares(now time.Time, tokens int) bool {
	return t.allow(now, tokens, t.Reserve/2)
}

func (t *Throttle) allow(now time.Time, tokens int, leave float64) bool {
	t.age(now)
	if t.Reserve+t.surplus < float64(tokens)+leave {
		return false
	}
	t.surplus -= float64(tokens)
	spent.Add(int64(tokens))
	return true
}

// Refund gives back the token of work that turned out not to be wasted.
func (t *Throttle) Refund() { t.surplus++ }

func (t *Throttle) age(now time.Time) {
	seconds := max(0, now.Sub(t.asOf).Seconds())
	t.asOf = now
	if t.surplus > 0 {
		t.surplus *= math.Exp(-seconds)
	} else {
		t.surplus = min(0, t.surplus+t.Reserve*seconds/refillTime.Seconds())
	}
}
