package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A worker's real lease publishes over links that delay and reorder. Were they cut at any moment, its
// sandboxes would be dead before the verdict.
func TestNoAnswerGivesALeaseThatOutlastsTheVerdict(t *testing.T) {
	const tick = 100 * time.Millisecond
	partial := 0
	for seed := range uint64(300) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCell()
		l := lease.New("w1", &nodev1.JoinResponse{Incarnation: c.join("a").next.Incarnation})
		l.Acknowledged(&nodev1.PublishResponse{Number: l.Next(c.now).Number, Renewed: true}, c.now)
		due := map[time.Time][]func(){}
		later := func(do func()) {
			at := c.now.Add(tick * time.Duration(1+random.IntN(25)))
			due[at] = append(due[at], do)
		}
		for end := c.now.Add(time.Minute); c.now.Before(l.Deadline()) && c.now.Before(end); c.now = c.now.Add(tick) {
			for _, do := range due[c.now] {
				do()
			}
			require.Empty(t, c.verdicts(l.Deadline().Add(timing.FenceWithin-timing.Lease), true), "seed %d", seed)
			if c.now.Before(l.Due()) {
				continue
			}
			req := l.Next(c.now)
			later(func() {
				command := c.Publish(req, c.now)
				later(func() {
					c.apply(command)
					resp := c.Published(req)
					if resp.PartMs > 0 {
						partial++
					}
					later(func() { l.Acknowledged(resp, c.now) })
				})
			})
		}
	}
	require.Greater(t, partial, 100)
}

func TestDeferredChangesStayWithTheirWorkerWhoseLeaseIsRenewed(t *testing.T) {
	c := newCell()
	w := c.join("a")
	l := lease.New(w.info.Name, &nodev1.JoinResponse{Incarnation: w.next.Incarnation})
	l.Acknowledged(c.Published(l.Next(c.now)), c.now) // the one that join made
	publish := func(deferred bool) {
		c.now = c.now.Add(time.Second)
		req := l.Next(c.now)
		command := c.Publish(req, c.now)
		if deferred {
			DeferChanges(command.Publish)
		}
		c.apply(command)
		require.True(t, l.Acknowledged(c.Published(req), c.now))
		require.Equal(t, c.now.Add(timing.Lease), l.Deadline())
	}
	l.Note(change(l.Mint(), apiv1.State_running))
	for range 20 {
		publish(true)
		require.Equal(t, apiv1.State_accepted, w.status(1).Sandbox.GetState(), "and not expired, though its worker has settled it")
		require.True(t, w.status(1).Sandbox.Stale)
	}
	publish(false)
	require.Equal(t, apiv1.State_running, w.status(1).Sandbox.State)
	require.False(t, w.status(1).Sandbox.Stale)
	require.Empty(t, l.Next(c.now).Changes)
}

func TestAPublishThatIsHeldUpAcrossARestartDoesNotSayRunning(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_running))
	c.now = c.now.Add(timing.LostWithin)
	c.restore(t)
	w.publish() // sent before its worker was fenced
	w.silent = true
	for range timing.LostAfter / time.Second {
		require.NotEqual(t, apiv1.State_running, w.status(1).Sandbox.GetState())
		c.pass(time.Second)
	}
	require.Equal(t, apiv1.State_lost, w.status(1).Sandbox.GetState())
}

func TestRestartsDoNotPutOffAVerdictNorBringItForward(t *testing.T) {
	const tick = 100 * time.Millisecond
	for _, replayed := range []bool{false, true} {
		c := newCell()
		w := c.join("a")
		w.publish(change(1, apiv1.State_running))
		diedAt, checkpoint := c.now, c.Checkpoint()
		var log []*ledgerv1.Batch
		for ticks := 1; w.status(1).Sandbox.GetState() != apiv1.State_lost; ticks++ {
			c.now = c.now.Add(tick)
			if commands := c.Chores(c.now, true, 0); len(commands) > 0 {
				log = append(log, c.Batch(commands, c.now))
				c.Apply(log[len(log)-1], c.now)
			}
			if ticks != 45 && ticks != 85 {
				continue
			}
			if !replayed {
				c.restore(t)
				continue
			}
			c.State, _ = Restore(testConfig, checkpoint, c.now)
			for _, batch := range log {
				c.Apply(batch, c.now)
			}
			c.CaughtUp(c.now.Add(time.Millisecond))
		}
		require.Greater(t, c.now.Sub(diedAt), timing.FenceWithin)
		require.Less(t, c.now.Sub(diedAt), timing.LostWithin)
	}
}

func TestASilenceThatARenewalHasEndedCountsForNothing(t *testing.T) {
	c := newCell()
	w := c.join("a")
	c.now = c.now.Add(timing.QuietAfter)
	overtaken := c.silences(c.now, true)
	c.apply(overtaken...)
	w.publish()
	c.apply(overtaken...)
	c.restore(t)
	require.Empty(t, c.verdicts(c.now.Add(timing.FenceWithin), true))
}

func TestAStatusIsStaleIfItsWorkersNewsIsWaiting(t *testing.T) {
	c := newCell()
	w := c.join("a")
	require.False(t, c.AnyStale(c.now))
	w.next.BacklogMs = uint32(timing.StatusLag.Milliseconds())
	c.pass(time.Second)
	require.True(t, w.status(1).Sandbox.Stale)
	require.True(t, c.AnyStale(c.now), "and so is a list, which cannot flag a sandbox that it lacks")
}
