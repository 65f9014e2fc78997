package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A worker is a desk with a lease, on a host of one core.
type worker struct {
	*Desk
	Conditions
}

var boot = time.Unix(1e9, 0)

func newWorker(starts *Starts) *worker {
	capacity := sandbox.Resources{Slots: 1000, CPUMillis: 1000, MemoryMiB: 1000}
	w := &worker{Desk: New(Config{Kind: sandbox.Kind{Capacity: capacity, Features: sandbox.Images | sandbox.Network}, SpoolBytes: 1, Host: Host{Starts: starts, Cores: 1, Boot: boot}})}
	w.Now, w.Lease = boot, lease.New("w", &nodev1.JoinResponse{})
	w.Lease.Acknowledged(&nodev1.PublishResponse{Renewed: true, Number: w.Lease.Next(boot).Number}, boot)
	return w
}

// take offers so many at some time, and lets all that are admitted win.
func (w *worker) take(at time.Duration, count int, lastResort bool) []*Ticket {
	w.Now = boot.Add(at)
	req := &nodev1.PlaceRequest{Specs: slices.Repeat([]*sandbox.Spec{{CpuMillis: 1, MemoryMib: 1}}, count), LastResort: lastResort}
	tickets, _ := w.Admit(w.Conditions, req, false)
	tickets = slices.DeleteFunc(tickets, func(t *Ticket) bool { return t == nil })
	for _, t := range tickets {
		w.Decide(w.Conditions, t, &nodev1.Binding{Id: t.ID.Proto()})
	}
	return tickets
}

func TestAHostMayHaveWaitingABurstAndWhatItLatelyStarted(t *testing.T) {
	starts := new(Starts)
	one, other := newWorker(starts), newWorker(starts)
	burst := one.take(0, 500, false)
	require.Len(t, burst, startsPerCore)
	require.Empty(t, other.take(0, 1, true))

	for _, ticket := range burst {
		one.Started(boot, ticket, true)
	}
	require.Len(t, other.take(tick, 500, false), 2*startsPerCore)
}

func TestALateHostIsALastResortAndAStuckWorkerNotEvenThat(t *testing.T) {
	starts := new(Starts)
	stuck, other := newWorker(starts), newWorker(starts)
	first := stuck.take(0, 2, false)
	require.Empty(t, other.take(2*lateAfter, 1, false))
	require.Len(t, stuck.take(2*lateAfter, 1, true), 1)
	require.Empty(t, stuck.take(stuckAfter+tick, 1, true))

	for _, ticket := range first {
		stuck.Started(stuck.Now, ticket, true)
	}
	require.NotEmpty(t, other.take(stuckAfter+tick, 1, false), "the stall is forgotten at once")
}

func TestABurstMakesAHostSlowOnlyIfMostOfItLags(t *testing.T) {
	for started, isSlow := range map[int]bool{8: true, 24: false} {
		w := newWorker(new(Starts))
		for _, ticket := range w.take(0, startsPerCore, false)[:started] {
			w.Started(boot.Add(2*tick), ticket, true)
		}
		require.Equal(t, isSlow, len(w.take(2*tick, 500, false)) == 0, started)
	}
}

// Each of its hundreds of workers has too few starts to notice by itself.
func TestASlowHostTakesNoBurstEvenAsALastResort(t *testing.T) {
	starts := new(Starts)
	one, other := newWorker(starts), newWorker(starts)
	at := 2 * lateAfter
	for _, ticket := range one.take(0, 10, false) {
		at += tick
		one.Started(boot.Add(at), ticket, true)
	}
	few := other.take(at, 500, true)
	require.Len(t, few, startsPerSlowCore+2)
	for ; other.Now.Before(boot.Add(4 * time.Second)); other.Now = other.Now.Add(tick) {
		other.Report(other.Conditions, &nodev1.PublishRequest{})
		require.Empty(t, one.take(other.Now.Sub(boot), 500, true), "it has finished nothing since")
	}
	for _, ticket := range few {
		other.Started(other.Now, ticket, true)
	}
	require.Len(t, other.take(7200*time.Millisecond, 500, false), startsPerCore, "it has recovered")
}

func TestAStalledHostIsNotEvenALastResort(t *testing.T) {
	w := newWorker(new(Starts))
	w.HostStalled = true
	require.Empty(t, w.take(0, 1, true))
}

func TestOnlyALiveWorkersStuckStartsGoOnCounting(t *testing.T) {
	for _, lives := range []bool{false, true} {
		starts := new(Starts)
		stuck, other := newWorker(starts), newWorker(starts)
		stuck.take(0, 1, false)
		for ; lives && stuck.Now.Before(boot.Add(5*time.Second)); stuck.Now = stuck.Now.Add(time.Second) {
			stuck.Report(stuck.Conditions, &nodev1.PublishRequest{})
		}
		require.Equal(t, lives, len(other.take(5*time.Second, 1, false)) == 0)
	}
}

func TestALeanWorkerRefusesWhatNeedsANetwork(t *testing.T) {
	w := newWorker(new(Starts))
	w.cfg.Features = 0
	tickets, resp := w.Admit(w.Conditions, &nodev1.PlaceRequest{Specs: []*sandbox.Spec{{AllowNetwork: []string{"example.com:443"}}, {}}}, false)
	require.Contains(t, resp.Placements[0].Refusal, "no network")
	require.NotNil(t, tickets[1])
}

func TestACandidateIsAbandonedUnlessItIsKnownInTimeToHaveWonOrLost(t *testing.T) {
	other := &nodev1.ID{Incarnation: 9, Seq: 9}
	for name, c := range map[string]struct {
		after     time.Duration
		winner    func(own *nodev1.ID) *nodev1.Binding
		abandoned bool
	}{
		"no answer":          {timing.DecideWithin, func(*nodev1.ID) *nodev1.Binding { return nil }, true},
		"a late win":         {timing.DecideWithin, func(own *nodev1.ID) *nodev1.Binding { return &nodev1.Binding{Id: own} }, true},
		"an expired winner":  {0, func(*nodev1.ID) *nodev1.Binding { return &nodev1.Binding{Id: other, Expired: true} }, true},
		"a doubtful winner":  {0, func(*nodev1.ID) *nodev1.Binding { return &nodev1.Binding{Id: other, Doubtful: true} }, true},
		"an ordinary winner": {0, func(*nodev1.ID) *nodev1.Binding { return &nodev1.Binding{Id: other} }, false},
	} {
		w := newWorker(new(Starts))
		tickets, _ := w.Admit(w.Conditions, &nodev1.PlaceRequest{Specs: []*sandbox.Spec{{}}}, false)
		for w.Now.Before(boot.Add(c.after)) {
			w.Now = w.Now.Add(time.Second)
			w.Lease.Acknowledged(&nodev1.PublishResponse{Renewed: true, Number: w.Lease.Next(w.Now).Number}, w.Now)
		}
		require.False(t, w.Decide(w.Conditions, tickets[0], c.winner(tickets[0].ID.Proto())).Fresh, name)
		publish := w.Lease.Next(w.Now)
		require.Equal(t, c.abandoned, len(publish.Changes) == 1 && publish.Changes[0].Abandoned, name)
		require.Equal(t, tickets[0].ID.Seq+1, publish.Settled, name)
	}
}

func TestACandidatesTimeCountsFromWhenItsOfferWasSent(t *testing.T) {
	w := newWorker(new(Starts))
	w.OfferAge = 5 * time.Second
	tickets, _ := w.Admit(w.Conditions, &nodev1.PlaceRequest{Specs: []*sandbox.Spec{{}}}, false)
	for w.Now.Before(boot.Add(timing.DecideWithin - w.OfferAge)) {
		w.Now = w.Now.Add(time.Second)
		w.Lease.Acknowledged(&nodev1.PublishResponse{Renewed: true, Number: w.Lease.Next(w.Now).Number}, w.Now)
	}
	require.False(t, w.Decide(w.Conditions, tickets[0], &nodev1.Binding{Id: tickets[0].ID.Proto()}).Fresh)
}

func TestAVoidCreateNeedsNoRoomButDoesNotOverfillTheSpool(t *testing.T) {
	w := newWorker(new(Starts))
	req := &nodev1.PlaceRequest{Specs: []*sandbox.Spec{{MemoryMib: 2000, MaxResultBytes: 1 << 20}}, Void: true}
	tickets, _ := w.Admit(w.Conditions, req, false)
	require.NotNil(t, tickets[0])

	w.SpoolBytes = w.cfg.SpoolBytes + 1
	tickets, resp := w.Admit(w.Conditions, req, false)
	require.Nil(t, tickets[0])
	require.Contains(t, resp.Placements[0].Refusal, "spool is full")
}

func TestAHostIsIdleOnlyWellAfterItsLastStart(t *testing.T) {
	w := newWorker(new(Starts))
	require.True(t, w.cfg.Host.Idle(boot))
	ticket, started := w.take(0, 1, false)[0], boot.Add(2*idleAfter)
	require.False(t, w.cfg.Host.Idle(started))
	w.Started(started, ticket, true)
	require.False(t, w.cfg.Host.Idle(started.Add(idleAfter)))
	require.True(t, w.cfg.Host.Idle(started.Add(idleAfter+tick)))
}

func TestARemovedTenantsOfferIsRefused(t *testing.T) {
	w := newWorker(new(Starts))
	w.RemovedTenants = map[string]bool{"gone": true}
	specs := []*sandbox.Spec{{Run: sandbox.Scoped("gone", "r"), CpuMillis: 1, MemoryMib: 1}, {Run: "gone", CpuMillis: 1, MemoryMib: 1}}
	tickets, _ := w.Admit(w.Conditions, &nodev1.PlaceRequest{Specs: specs}, false)
	require.Nil(t, tickets[0])
	require.NotNil(t, tickets[1])
}

func TestAStoppedWorkersStartsDoNotCloseItsHost(t *testing.T) {
	for _, runs := range []bool{true, false} {
		starts := new(Starts)
		stopped, other := newWorker(starts), newWorker(starts)
		stopped.take(0, startsPerCore/2, false)
		first := other.take(stuckAfter, 1, true)[0]
		other.Started(other.Now, first, runs)
		if runs {
			require.Len(t, other.take(stuckAfter, startsPerCore, false), startsPerCore)
		} else {
			require.Empty(t, other.take(stuckAfter, 1, false), "one that was killed unstarted shows nothing of the host")
		}
	}
}

func TestEachServiceOfAGroupCountsAsAStartUntilItHasHadItsTurn(t *testing.T) {
	const services = 8
	w, inLine := newWorker(new(Starts)), int64(0)
	w.cfg.Features, w.cfg.Host.InLine = w.cfg.Features|sandbox.Groups, func() int64 { return inLine }
	group := &apiv1.Group{Services: slices.Repeat([]*apiv1.Service{{CpuRequestMillis: 1, MemoryRequestMib: 1}}, services)}
	tickets, _ := w.Admit(w.Conditions, &nodev1.PlaceRequest{Specs: slices.Repeat([]*sandbox.Spec{{Group: group}}, startsPerCore)}, false)
	tickets = slices.DeleteFunc(tickets, func(t *Ticket) bool { return t == nil })
	require.Len(t, tickets, startsPerCore/services)
	for _, ticket := range tickets {
		w.Decide(w.Conditions, ticket, &nodev1.Binding{Id: ticket.ID.Proto()})
	}
	require.Empty(t, w.take(0, 1, true))

	for _, ticket := range tickets {
		w.Started(boot.Add(2*tick), ticket, true)
	}
	inLine = startsPerCore
	require.Empty(t, w.take(idleAfter, 1, true))
	inLine = 0
	require.Len(t, w.take(idleAfter, 500, false), startsPerCore)
}
