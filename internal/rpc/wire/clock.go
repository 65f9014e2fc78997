package wire

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

// A callee usually counts a call's time from its arrival, so a call that was held up can be served long after its caller has
// left. For the calls where that is unsafe, each link has a clock, which both ends start at the greeting. The caller's starts
// later, so a call never seems younger than it is. Where the two drift apart, the one that is behind is put forward.

// clockSlack is how late a call may seem before the callee tells the caller its clock.
const clockSlack = 250 * time.Millisecond

// Dated is an option by which a call's deadline passes at the callee no later than at the caller, however late the call arrives.
type Dated struct{ grpc.EmptyCallOption }

type clock struct {
	began   time.Time
	skipped atomic.Int64
}

func (c *clock) read() time.Duration { return time.Since(c.began) + time.Duration(c.skipped.Load()) }

func (c *clock) appendReading(b []byte) []byte { return order.AppendUint64(b, uint64(c.read())) }

// hear takes the other end's reading, and returns the most time that can have passed since that was made. Only a link's reader calls it.
func (c *clock) hear(reading []byte) (age time.Duration) {
	age = c.read() - time.Duration(order.Uint64(reading))
	c.skipped.Add(int64(max(0, -age)))
	return max(0, age)
}
