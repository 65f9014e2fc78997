package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestManyKillsOnSlowLinksDoNotStopCreates(t *testing.T) {
	for _, killsPerS := range []int{20, 100, 1000} {
		require.Zero(t, secondsRefused(t, killsPerS), "at %d calls a second", killsPerS)
	}
}

// secondsRefused counts the seconds in which a worker on the slowest links refuses creates, in a storm that begins at once.
func secondsRefused(t *testing.T, killsPerS int) (refusing int) {
	const seconds, answeredAfter = 60, int(2 * timing.SlowRoundTrip / time.Second)
	c := newCell()
	l := c.join("a").leased()
	var answers []*nodev1.PublishResponse
	for i := range seconds {
		c.now = c.now.Add(time.Second)
		for k := range killsPerS {
			c.apply(&ledgerv1.Command{CancelRun: &nodev1.CancelRunRequest{Run: fmt.Sprintf("%030d", i*killsPerS+k), Began: c.Now(c.now)}})
		}
		req := l.NextOrBare(c.now)
		req.HeardClockMs = c.ClockMs(c.now)
		c.apply(c.Publish(req, c.now))
		answers = append(answers, c.Published(req))
		if i >= answeredAfter {
			require.True(t, l.Acknowledged(answers[i-answeredAfter], c.now))
			if !l.Accepting(c.now) {
				refusing++
			}
		}
	}
	return refusing
}
