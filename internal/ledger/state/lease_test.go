package state

import (
	"fmt"
	"math/rand/v2"
	"strings"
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
			require.LessOrEqual(t, l.Deadline().Sub(c.live[0].renewedAt), timing.Lease, "seed %d", seed)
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
	l := w.leased()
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
		require.True(t, c.ListIsStale(&nodev1.ListRequest{}, c.now))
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
	require.False(t, c.live[0].Suspect)
	require.WithinDuration(t, c.now, c.live[0].renewedAt, time.Millisecond)
}

func TestAStatusIsStaleIfItsWorkersNewsIsWaiting(t *testing.T) {
	c := newCell()
	w := c.join("a")
	require.False(t, c.AnyStale(c.now))
	w.next.BacklogMs = uint32(timing.StatusLag.Milliseconds())
	c.pass(time.Second)
	require.True(t, w.status(1).Sandbox.Stale)
	require.True(t, c.AnyStale(c.now))
	require.True(t, c.ListIsStale(&nodev1.ListRequest{}, c.now), "and so is a list, which cannot flag a sandbox that it lacks")
}

func TestAHungDiskMakesOnlyAListOfExitsStale(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_running))
	w.next.Stalled = true
	c.pass(time.Minute)
	require.True(t, w.status(1).Sandbox.Stale)
	require.True(t, c.AnyStale(c.now))
	for _, state := range []apiv1.State{apiv1.State_unknown, apiv1.State_running, apiv1.State_exited} {
		require.Equal(t, state == apiv1.State_exited, c.ListIsStale(&nodev1.ListRequest{State: state}, c.now), state)
	}
	w.next.StartsLate = true
	c.pass(time.Second)
	require.True(t, c.ListIsStale(&nodev1.ListRequest{}, c.now), "its worker has woken from a pause")
}

func TestAListsLagCoversNewsThatIsWaiting(t *testing.T) {
	c := newCell()
	w := c.join("a")
	c.pass(2 * time.Second)
	prompt := c.Lag(c.now)
	require.LessOrEqual(t, prompt, 2*timing.PublishEvery)
	w.next.BacklogMs = 1500
	c.pass(time.Second)
	require.Equal(t, prompt+1500*time.Millisecond, c.Lag(c.now))
}

// leased returns a worker's real lease, which has been renewed once.
func (w *testWorker) leased() *lease.Lease {
	l := lease.New(w.info.Name, &nodev1.JoinResponse{Incarnation: w.next.Incarnation, Cancels: w.cell.Cancels()})
	l.Acknowledged(w.cell.Published(l.Next(w.cell.now)), w.cell.now) // the one that join made
	return l
}

// exchange delivers a publish and its answer at once.
func (c *testCell) exchange(t *testing.T, l *lease.Lease, req *nodev1.PublishRequest) *nodev1.PublishResponse {
	t.Helper()
	c.apply(c.Publish(req, c.now))
	resp := c.Published(req)
	require.True(t, l.Acknowledged(resp, c.now))
	return resp
}

// renewFor renews a lease each second, with publishes and answers that fit a packet or two.
func (c *testCell) renewFor(t *testing.T, l *lease.Lease, d time.Duration) {
	t.Helper()
	for range d / time.Second {
		c.now = c.now.Add(time.Second)
		req := l.NextOrBare(c.now)
		require.Less(t, req.SizeVT()+c.exchange(t, l, req).SizeVT(), 3<<10)
	}
}

func TestRenewalsOvertakeALargePublishWhoseChangesStillCount(t *testing.T) {
	c := newCell()
	w := c.join("a")
	l := w.leased()
	for range 100 {
		started := change(l.Mint(), apiv1.State_running)
		started.Labels = map[string]string{"task": strings.Repeat("x", 700)}
		l.Note(started)
	}
	bulk := l.NextOrBare(c.now)
	require.True(t, bulk.Bulk)
	c.renewFor(t, l, 2*timing.Lease)
	require.Empty(t, w.status(100).Labels)
	require.True(t, w.status(100).Sandbox.Stale)

	c.exchange(t, l, bulk)
	require.True(t, l.AllTaken())
	c.renewFor(t, l, time.Second)
	require.Equal(t, apiv1.State_running, w.status(100).Sandbox.GetState())
	require.NotEmpty(t, w.status(100).Labels)
	require.False(t, w.status(100).Sandbox.Stale)
}

func TestStartsOvertakeALargePublishAndNeverGoBack(t *testing.T) {
	const count = 2 * 64 * nodev1.MaxStartedWords
	c := newCell()
	w := c.join("a")
	l := w.leased()
	slow, waiting := l.Mint(), l.Mint()
	l.Note(change(slow, apiv1.State_accepted))
	l.Note(change(waiting, apiv1.State_accepted))
	for range count - 2 {
		l.Note(change(l.Mint(), apiv1.State_running))
	}
	states := make([]apiv1.State, count+1)
	look := func() {
		for seq := uint64(1); seq <= count; seq++ {
			state := w.status(seq).Sandbox.GetState()
			require.GreaterOrEqual(t, state, states[seq], seq)
			states[seq] = state
		}
	}
	bulk := l.NextOrBare(c.now)
	l.Note(change(slow, apiv1.State_running))
	l.Note(change(3, apiv1.State_exited))
	c.renewFor(t, l, time.Second)
	look()
	running := apiv1.State_running
	require.Equal(t, []apiv1.State{running, apiv1.State_accepted, running, running}, states[1:5])
	require.Equal(t, running, states[4000])

	for c.exchange(t, l, bulk); !l.AllTaken(); c.exchange(t, l, bulk) {
		look()
		bulk = l.NextOrBare(c.now)
		c.renewFor(t, l, time.Second)
		c.restart(t)
		look()
	}
	look()
	require.Equal(t, []apiv1.State{running, apiv1.State_accepted, apiv1.State_exited, running}, states[1:5])
	require.Equal(t, running, states[count])
	require.Nil(t, l.NextOrBare(c.now).Started)
}

func TestAWorkersBadSetOfStartsIsIgnored(t *testing.T) {
	var large *nodev1.SeqSet
	for word := range uint64(nodev1.MaxStartedWords + 1) {
		large = large.With(64*word + 1)
	}
	for _, bad := range []*nodev1.SeqSet{{Words: []uint64{0}}, large} {
		w := newCell().join("a")
		w.next.Started = bad
		w.publish()
		require.Equal(t, apiv1.State_accepted, w.status(1).Sandbox.GetState())
	}
}

func TestManyCancellationsComeInBulkAndEachOnce(t *testing.T) {
	c := newCell()
	l := c.join("a").leased()
	var want, heard []string
	for i := range 4000 {
		want = append(want, fmt.Sprintf("%080d", i))
		c.apply(&ledgerv1.Command{CancelRun: &nodev1.CancelRunRequest{Run: want[i], Began: c.Now(c.now)}})
	}
	c.renewFor(t, l, time.Second)
	for l.Waiting() {
		bulk := l.NextOrBare(c.now)
		c.renewFor(t, l, 2*timing.Lease)
		require.False(t, l.Accepting(c.now), "a KillRun that has failed by now could kill what it accepted")
		heard = append(heard, c.exchange(t, l, bulk).CancelledRuns...)
	}
	require.Equal(t, want, heard)
	c.renewFor(t, l, time.Second)
	require.True(t, l.Accepting(c.now))
	require.EqualValues(t, len(want), c.cancelsHeardByAll())
}

func TestAReplicaWhoseClockFellBehindWhileItWasCutOffDoesNotSayRunningLate(t *testing.T) {
	const cut, slow = 30 * time.Second, 0.97
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_running))
	cutAt := c.now
	behind, err := Restore(testConfig, c.Checkpoint(), cutAt)
	require.NoError(t, err)
	behind.CaughtUp(cutAt)

	var missed []*ledgerv1.Batch
	for range cut / time.Second {
		c.now = c.now.Add(time.Second)
		w.next.Echo, w.next.Number = w.next.Number, w.next.Number+1
		missed = append(missed, c.Batch([]*ledgerv1.Command{c.Publish(w.next.CloneVT(), c.now)}, c.now))
		c.Apply(missed[len(missed)-1], c.now)
	}
	// The worker last heard the answer to the publish before its last. The whole ledger then had no quorum.
	fencedFor := cut - time.Second + timing.LostWithin
	c.State, c.now = behind, cutAt.Add(time.Duration(slow*float64(fencedFor)))
	for _, batch := range missed {
		c.Apply(batch, c.now)
	}
	require.True(t, w.status(1).Error.GetRetryable())
}

// List refuses while ListIsStale and JustBack both hold, and its caller gives up after 4 s.
func TestALedgerWithSlowDisksGivesAList(t *testing.T) {
	const tick = 100 * time.Millisecond
	for seed := range uint64(50) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCell()
		w := c.join("a")
		c.pass(10 * time.Second)
		w.publish(change(1, apiv1.State_running))
		w.deaf = true
		for answeredAt, end := c.now, c.now.Add(time.Minute); c.now.Before(end); {
			for range 8 + random.IntN(13) { // a commit takes up to 2 s
				c.now = c.now.Add(tick)
				if !c.ListIsStale(&nodev1.ListRequest{}, c.now) || !c.JustBack(c.now) {
					answeredAt = c.now
				}
				require.LessOrEqual(t, c.now.Sub(answeredAt), warmAfter+tick, "seed %d", seed)
			}
			w.next.Echo = max(w.next.Echo, w.next.Number-2) // and a publish waits for three
			w.publish()
			require.Equal(t, apiv1.State_running, w.status(1).Sandbox.GetState())
		}
		c.now = c.now.Add(timing.HarmlessCut)
		w.publish()
		require.True(t, c.JustBack(c.now), "a list still waits for the workers after an outage")
	}
}
