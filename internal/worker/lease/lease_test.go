package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var (
	start   = time.Unix(1000, 0)
	renewed = &nodev1.PublishResponse{Renewed: true}
)

func TestTheLeaseRunsFromTheSending(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	require.False(t, l.Accepting(start))
	l.Next(start)
	require.True(t, l.Acknowledged(renewed, start.Add(3*time.Second)))
	require.Equal(t, start.Add(timing.Lease), l.Deadline())

	require.EqualValues(t, 1, l.Next(start.Add(4*time.Second)).Echo)
	require.True(t, l.Acknowledged(&nodev1.PublishResponse{}, start.Add(5*time.Second)))
	require.Equal(t, start.Add(timing.Lease), l.Deadline(), "an acknowledgement that does not renew")

	l.Next(start.Add(6 * time.Second))
	require.False(t, l.Acknowledged(renewed, start.Add(timing.Lease)), "a renewal that comes after the fence")
}

func TestACrowdedHostIsGivenLongerToKill(t *testing.T) {
	for killTime, want := range map[time.Duration]time.Duration{0: timing.Lease, 1400 * time.Millisecond: 8 * time.Second, time.Minute: timing.ShortestLease} {
		l := New("w", &nodev1.JoinResponse{})
		l.Allow(killTime)
		l.Next(start)
		l.Acknowledged(renewed, start)
		require.Equal(t, start.Add(want), l.Deadline())
	}
}

func TestTheSettledMarkWaitsForEveryEarlierCandidate(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	undecided, loser, winner := l.Mint(), l.Mint(), l.Mint()
	l.Void(loser)
	l.Note(&nodev1.Change{Seq: winner, State: apiv1.State_running})
	l.Note(&nodev1.Change{Seq: winner, State: apiv1.State_exited})
	req := l.Next(start)
	require.Equal(t, undecided, req.Settled)
	require.Len(t, req.Changes, 1)
	require.Equal(t, apiv1.State_exited, req.Changes[0].State)

	l.Note(&nodev1.Change{Seq: undecided, State: apiv1.State_running})
	require.Equal(t, winner+1, l.Next(start).Settled)
}
