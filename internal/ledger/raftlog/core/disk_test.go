package core

import (
	"encoding/binary"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/wal"
)

// leastLease renews a lease through every replica for a minute, as a worker does, and returns the least that was left.
func leastLease(w *world) time.Duration {
	deadline, least, latest := w.now+timing.Lease, timing.Lease, w.now
	var renew func(m *machine, sentAt time.Duration)
	renew = func(m *machine, sentAt time.Duration) {
		if sentAt != latest || m.process == nil {
			return
		}
		w.lastID++
		m.process.Append(binary.BigEndian.AppendUint64(nil, w.lastID), func(err error) {
			if err != nil {
				w.later(2*tick, func() { renew(m, sentAt) })
				return
			}
			least, deadline = min(least, deadline-w.now), max(deadline, sentAt+timing.Lease)
		})
	}
	for began := w.now; w.now < began+time.Minute && w.failure == ""; w.run(timing.PublishEvery) {
		latest = w.now
		for _, m := range w.machines {
			renew(m, latest)
		}
	}
	return min(least, deadline-w.now)
}

func TestALeaderGivesWayOnlyToQuickerDisks(t *testing.T) {
	t.Parallel()
	for _, third := range []string{"slow", "quick", "down"} {
		t.Run("the third is "+third, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				w, leader, follower, other := startedGroup(seed)
				slow, term := []*machine{leader, follower}, leader.process.term
				switch third {
				case "slow":
					slow = append(slow, other)
				case "down":
					other.cutPower()
				}
				var vary func()
				vary = func() {
					for _, m := range slow {
						m.diskLatency = w.upTo(2 * time.Second)
					}
					w.later(tick/2, vary)
				}
				vary()
				least := leastLease(w)
				require.Empty(t, w.failure)
				require.Positive(t, least, "seed %d", seed)
				require.Equal(t, term, follower.process.term, "seed %d", seed)
			}
		})
	}
}

func TestAFollowerRebootsWhileAnotherDiskHasStopped(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*machine){
		"full":   func(m *machine) { m.disk.SetFreeBytes(0) },
		"frozen": func(m *machine) { m.frozenUntil = m.now + time.Hour },
	} {
		for seed := range uint64(4) {
			w, _, sick, reboots := startedGroup(seed)
			stop(sick)
			require.True(t, w.commits(t, 5*time.Second))
			gap, _ := gapAfter(t, w, func(*machine) {
				reboots.cutPower()
				w.later(2*tick, reboots.start)
			})
			require.Less(t, gap, 4*time.Second, "%s, seed %d", name, seed)
		}
	}
}

type refusesNewFiles struct{ wal.FS }

func (refusesNewFiles) Create(string) (wal.File, error) { return nil, syscall.ENOSPC }

func TestTheRecordOfTheCheckpointIsNeverTrimmed(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 1)
	m := w.machines[0]
	w.run(2 * time.Second)
	p := m.process
	for p.checkpoint.GetPosition().GetIndex() != p.log.last().index || p.checkpoints.untidy || p.checkpoints.changingFiles {
		w.run(time.Millisecond)
		require.Less(t, w.now, time.Minute, "no checkpoint was taken at the end of the log")
	}

	// After a write that fails, the entries go on in a new file.
	m.disk.SetFailing(true)
	p.Append(make([]byte, entryBytes), func(error) {})
	w.run(10 * time.Millisecond)
	m.disk.SetFailing(false)
	p.cfg.FS = refusesNewFiles{m.disk}
	for i := range byte(5) {
		w.run(time.Second)
		p.Append(append([]byte{1 + i}, make([]byte, 1<<20)...), func(error) {})
	}
	w.run(5 * time.Second)
	m.cutPower()
	m.start()
	require.True(t, w.commits(t, 2*time.Second))
}
