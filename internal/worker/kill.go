package worker

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A cancelled run is killed a few sandboxes at a time. A machine takes seconds to reap all of its sandboxes, and until
// then the dead ones would read running. The number at a time grows while kills are quick. Sandboxes choose how slowly they
// die, so those that are left after timing.KillAllAfter are killed at once.
const (
	maxKillsAtOnce = 32
	quickKill      = 200 * time.Millisecond
	// If the kills in progress take over slowKill, one more is started. If that one is quick, the others were stuck, and
	// no longer count towards the limit. If not, the host may be slow, so each further kill waits twice as long.
	slowKill         = 500 * time.Millisecond
	maxKillDoublings = 5
	// A sandbox that was killed this long ago may be dead, with the kernel yet to say so.
	stuckKill = 2 * time.Second
	// A worker that finds all of its host's turns taken looks again, ever less often.
	soonestTurn, latestTurn = 10 * time.Millisecond, 400 * time.Millisecond
)

// Kill does not wait. A sandbox that is waiting to start never does, and one that is starting is killed as it does.
func (w *worker) Kill(_ context.Context, req *apiv1.SandboxRequest) (*apiv1.Empty, error) {
	w.mu.Lock()
	b, err := w.find(req.Id)
	if err != nil {
		w.mu.Unlock()
		return nil, err
	}
	process := b.process
	if process == nil {
		b.killEarly()
	}
	w.mu.Unlock()
	if process != nil {
		process.Kill()
	}
	return &apiv1.Empty{}, nil
}

// kills are the sandboxes of cancelled runs that have yet to end. They are guarded by the worker's mu.
type kills struct {
	cancelled map[*box]bool
	left      map[string]int     // by run
	waiting   []waitingKill      // not yet killed, oldest first
	dying     map[*box]time.Time // killed, and when
	extra     int                // how many more than one may be in progress
	latest    time.Time          // the last kill
	excused   time.Time          // sandboxes killed before this time are stuck, and do not count towards the limit
	retry     *time.Timer
	host      admission.Host
	turn      admission.KillTurn
	turnWait  time.Duration // the last wait for a turn; 0 if it got one
}

type waitingKill struct {
	box *box
	due time.Time
}

func newKills(host admission.Host) kills {
	return kills{host: host, cancelled: map[*box]bool{}, left: map[string]int{}, dying: map[*box]time.Time{}}
}

// runs returns the fingerprints of the runs that still have sandboxes to kill, and of their tenants.
func (k *kills) runs() (fingerprints []uint32) {
	listed := map[string]bool{"": true} // the default tenant is never removed
	for run := range k.left {
		fingerprints = append(fingerprints, feedindex.Fingerprint(run))
		if tenant := sandbox.TenantOf(run); !listed[tenant] {
			listed[tenant], fingerprints = true, append(fingerprints, feedindex.Fingerprint(sandbox.AllRunsOf(tenant)))
		}
	}
	return fingerprints
}

// dyingSince counts the sandboxes that were killed after t.
func (k *kills) dyingSince(t time.Time) (n int) {
	for _, killedAt := range k.dying {
		if killedAt.After(t) {
			n++
		}
	}
	return n
}

// stuck reports whether any sandbox was killed over stuckKill ago, and so may be dead though it reads running.
func (k *kills) stuck() bool { return k.dyingSince(time.Now().Add(-stuckKill)) < len(k.dying) }

// wait is the time until the first of those that are waiting may be killed.
func (k *kills) wait() time.Duration {
	untilDue := time.Until(k.waiting[0].due)
	if untilDue <= 0 {
		return 0
	}
	over := k.dyingSince(k.excused) - k.extra - 1
	if untilNext := time.Until(k.latest.Add(slowKill << min(max(over, 0), maxKillDoublings))); over >= 0 && untilNext > 0 {
		return min(untilDue, untilNext)
	}
	if k.host.TakeKillTurn(time.Now(), &k.turn) {
		k.turnWait = 0
		return 0
	}
	k.turnWait = min(max(2*k.turnWait, soonestTurn), latestTurn)
	return min(untilDue, k.turnWait/2+rand.N(k.turnWait/2))
}

// cancelRuns kills the runs' present sandboxes. Each publish lists the runs that still have some alive.
func (w *worker) cancelRuns(inc *incarnation, runs []string) {
	if len(runs) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	// A worker hears of every cancellation, and holds few of the runs.
	cancelled, removed := map[string]bool{}, map[string]bool{}
	for _, b := range inc.boxes {
		cancelled[b.run] = false
	}
	for _, run := range runs {
		if _, held := cancelled[run]; held {
			cancelled[run] = true
		} else if tenant := sandbox.TenantOf(run); run == sandbox.AllRunsOf(tenant) {
			removed[tenant] = true
		}
	}
	k := &inc.kills
	for _, b := range inc.boxes {
		if !cancelled[b.run] && !removed[sandbox.TenantOf(b.run)] {
			continue
		}
		if b.process == nil {
			b.killEarly()
		}
		// An undecided candidate will never start, but it is waited for too. A client may have its ID, and it reads accepted.
		if k.cancelled[b] || b.stage >= ended {
			continue
		}
		k.cancelled[b] = true
		k.left[b.run]++
		if b.process != nil {
			k.waiting = append(k.waiting, waitingKill{b, time.Now().Add(timing.KillAllAfter)})
		}
	}
	w.killMore(k)
	w.tellLater() // KillRun's caller is waiting for this worker's next publish
}

// killMore is called with mu held.
func (w *worker) killMore(k *kills) {
	if k.retry != nil {
		k.retry.Stop()
	}
	for len(k.waiting) > 0 {
		if wait := k.wait(); wait > 0 {
			k.retry = time.AfterFunc(wait, func() {
				w.mu.Lock()
				defer w.mu.Unlock()
				w.killMore(k)
			})
			return
		}
		b := k.waiting[0].box
		k.waiting[0], k.waiting = waitingKill{}, k.waiting[1:]
		if b.stage < ended {
			k.latest = time.Now()
			k.dying[b] = k.latest
			go b.process.Kill()
		}
	}
	if len(k.dying) == 0 {
		k.turn.End()
	}
}

// noteEnd lets a cancellation go on, if it was waiting for this sandbox.
func (w *worker) noteEnd(inc *incarnation, b *box) {
	w.mu.Lock()
	defer w.mu.Unlock()
	b.advance(ended)
	w.settlePause(inc, b)
	k := &inc.kills
	if !k.cancelled[b] {
		return
	}
	delete(k.cancelled, b)
	k.left[b.run]--
	if k.left[b.run] == 0 {
		delete(k.left, b.run)
		w.tellLater()
	}
	killedAt, dying := k.dying[b]
	if !dying {
		return
	}
	delete(k.dying, b)
	if time.Since(killedAt) < quickKill {
		k.extra, k.excused = min(k.extra+1, maxKillsAtOnce-1), time.Now().Add(-slowKill)
	} else {
		k.extra /= 2
	}
	w.killMore(k)
	if k.dyingSince(k.excused) == 0 {
		k.extra = 0
	}
}
