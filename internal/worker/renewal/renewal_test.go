package renewal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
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

type ledgerWithAClock struct {
	nodev1.UnimplementedLedgerServer
}

func (ledgerWithAClock) Clock(context.Context, *apiv1.Empty) (*nodev1.Moment, error) {
	return &nodev1.Moment{ClockMs: 7}, nil
}

func TestOnASlowLinkAWorkerHearsTheClockBeforeItsLeaseIsInDanger(t *testing.T) {
	cells := ledgerclient.New(rpc.Network{}, topology.Ledgers{{rpctest.ServeInCell(t, 0, &nodev1.Ledger_ServiceDesc, ledgerWithAClock{})}})
	defer cells.Close()
	c := New(t.Context(), env.Env{}, cells[0])
	require.Eventually(t, func() bool {
		l, now := lease.New("w", &nodev1.JoinResponse{}), time.Now()
		first := l.Next(now.Add(-timing.SlowRoundTrip))
		l.NextOrBare(now.Add(-timing.PublishEvery))
		l.Acknowledged(&nodev1.PublishResponse{Number: first.Number, Renewed: true}, now)
		c.Guard(l, now, func(time.Time) {})
		next := &nodev1.PublishRequest{}
		c.Stamp(next)
		return !l.InDanger(now) && next.HeardClockMs == 7
	}, 20*time.Second, 10*time.Millisecond)
}
