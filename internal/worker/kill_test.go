package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

type killable struct {
	runtime.Process
	kill func()
}

func (k killable) Kill() { k.kill() }

func ownHost() admission.Host {
	return admission.Host{Starts: new(admission.Starts), Cores: 1, Boot: time.Now()}
}

func TestAHostsWorkersKillInTurnsAndLoseNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workers, each, death = 50, 4, 100 * time.Millisecond
		host, killed := ownHost(), make(chan time.Time, workers*each)
		for range workers {
			w, inc := &worker{}, &incarnation{boxes: map[uint64]*box{}, kills: newKills(host)}
			for seq := range uint64(each) {
				b := &box{run: "r"}
				b.process, inc.boxes[seq] = killable{kill: func() {
					killed <- time.Now()
					time.Sleep(death)
					w.noteEnd(inc, b)
				}}, b
			}
			w.cancelRuns(inc, []string{"r"})
		}
		synctest.Wait()
		require.Len(t, killed, 2)
		time.Sleep(workers * each * death / 2)
		require.Len(t, killed, workers*each)
		time.Sleep(death)
	})
}

func TestAStuckSandboxHoldsUpNoOtherKill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, inc := &worker{}, &incarnation{boxes: map[uint64]*box{}, kills: newKills(ownHost())}
		inc.boxes[0] = &box{run: "stuck", process: killable{kill: func() {}}}
		for seq := range uint64(100) {
			b := &box{run: "other"}
			b.process, inc.boxes[seq+1] = killable{kill: func() { w.noteEnd(inc, b) }}, b
		}
		w.cancelRuns(inc, []string{"stuck"})
		w.cancelRuns(inc, []string{"other", "stuck"})
		time.Sleep(slowKill)
		synctest.Wait()
		require.Equal(t, []uint32{feedindex.Fingerprint("stuck")}, inc.kills.runs())

		w.noteEnd(inc, inc.boxes[0])
		require.Empty(t, inc.kills.runs())
	})
}

func TestAHostThatIsSlowToKillIsGivenFewMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, inc := &worker{}, &incarnation{boxes: map[uint64]*box{}, kills: newKills(ownHost())}
		for seq := range uint64(70) {
			inc.boxes[seq] = &box{run: "r", process: killable{kill: func() {}}}
		}
		w.cancelRuns(inc, []string{"r"})
		time.Sleep(30 * time.Second)
		w.mu.Lock()
		defer w.mu.Unlock()
		require.Len(t, inc.kills.dying, 6)
		require.True(t, inc.kills.stuck())
	})
}

func TestARunWhoseSandboxesDieSlowlyIsKilledBeforeThatCostsTheLease(t *testing.T) {
	for _, death := range []time.Duration{2 * quickKill, timing.ShortDeathWait, timing.DeathWait} {
		synctest.Test(t, func(t *testing.T) {
			w, inc := &worker{}, &incarnation{boxes: map[uint64]*box{}, kills: newKills(ownHost())}
			for seq := range uint64(1000) {
				b := &box{run: "r"}
				b.process, inc.boxes[seq] = killable{kill: func() { time.AfterFunc(death, func() { w.noteEnd(inc, b) }) }}, b
			}
			w.cancelRuns(inc, []string{"r"})
			time.Sleep(timing.KillAllAfter + death + time.Millisecond)
			w.mu.Lock()
			defer w.mu.Unlock()
			require.Zero(t, inc.kills.left["r"], "each takes %v to die", death)
		})
	}
}

func TestTheKillOfARunWaitsForItsUndecidedCandidates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		candidate := &box{run: "r"}
		w, inc := &worker{}, &incarnation{boxes: map[uint64]*box{1: candidate}, kills: newKills(ownHost())}
		w.cancelRuns(inc, []string{"r"})
		require.Len(t, inc.kills.runs(), 1)
		w.noteEnd(inc, candidate)
		require.Empty(t, inc.kills.runs())
	})
}
