package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestOnlyTheFirstOfTwoClonesToPublishIsHeard(t *testing.T) {
	c, w := joinWith(change(1, apiv1.State_running))
	// Each publish has the times of those since the cloning, latest first.
	publish := func(sentNs []uint32, changes ...*nodev1.Change) *nodev1.PublishResponse {
		req := w.next.CloneVT()
		req.Number, req.SentNs, req.Changes = req.Number+uint64(len(sentNs)), sentNs, changes
		c.apply(c.Publish(req, c.now))
		return c.Published(req)
	}
	require.True(t, publish([]uint32{1}).Renewed)
	require.True(t, publish([]uint32{2, 1}).Renewed)
	for _, others := range [][]uint32{{11}, {12, 11}, {13, 12, 11}} {
		require.True(t, publish(others, change(1, apiv1.State_exited)).Ended)
	}
	require.Equal(t, apiv1.State_running, w.status(1).Sandbox.State)
	require.False(t, publish([]uint32{1}).Ended, "a repeat")
	require.True(t, publish([]uint32{4, 3, 2, 1}).Renewed, "after one that never arrived")
}

func TestAfterAGoodbyeAnUnpublishedSandboxIsNotLostBeforeTheFence(t *testing.T) {
	c, w := joinWith()
	w.next.Leaving = true
	w.publish()
	require.Equal(t, apiv1.State_accepted, w.status(1).Sandbox.State)
	for range timing.FenceWithin / time.Second {
		c.now = c.now.Add(time.Second)
		c.apply()
	}
	require.Equal(t, apiv1.State_lost, w.status(1).Sandbox.State)
}

// A clone that wakes late is so far behind that the log no longer has the times that would contradict it.
func TestACloneThatLagsIsFencedAndAPublishThatWasOnlyHeldUpFencesNobody(t *testing.T) {
	c := newCell()
	join := &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: "a"}, Nonce: 1}
	c.apply(&ledgerv1.Command{Join: join})
	first, second := lease.New("a", c.Joined(join)), lease.New("a", c.Joined(join))
	goesOn := func(l *lease.Lease, req *nodev1.PublishRequest) bool {
		c.apply(c.Publish(req, c.now))
		return l.Acknowledged(c.Published(req), c.now)
	}
	require.True(t, goesOn(first, first.Next(c.now)))
	require.True(t, goesOn(second, second.Next(c.now)), "the same publish, from before the cloning")

	heldUp := first.Next(c.now)
	for range 5 {
		c.now = c.now.Add(100 * time.Millisecond)
		require.True(t, goesOn(first, first.Next(c.now)))
	}
	require.True(t, goesOn(first, heldUp))
	lagging := second.Next(c.now)
	require.False(t, goesOn(second, lagging))
	require.False(t, c.Published(lagging).Renewed)
	require.True(t, goesOn(first, first.Next(c.now)))
}
