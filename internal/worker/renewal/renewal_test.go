package renewal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
)

// A worker asks at each heartbeat, and at news, after which its heartbeats count from that moment.
func TestExtensionsLeaveNoGapOnTheSlowestLinks(t *testing.T) {
	const step, roundTrip = 10 * time.Millisecond, timing.SlowRoundTrip + 100*time.Millisecond
	for newsAt := step; newsAt < 3*roundTrip; newsAt += 5 * step {
		var c Caller
		var to unanswered
		var asked []time.Duration
		deadline, due := timing.Extension, time.Duration(0)
		for now := time.Duration(0); now < 8*roundTrip; now += step {
			require.Less(t, now, deadline, "with news at %v", newsAt)
			if len(asked) > 0 && now >= asked[0]+roundTrip {
				deadline, asked, to.extensions = asked[0]+timing.Extension, asked[1:], to.extensions-1
			}
			if now >= due || now == newsAt {
				if due = now + timing.PublishEvery; c.beginExtension(&to, time.Time{}.Add(now)) {
					asked = append(asked, now)
				}
				require.LessOrEqual(t, len(asked), 2)
			}
		}
	}
}
