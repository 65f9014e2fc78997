package core

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/wal"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// These tests are about whose history a group keeps: foundings, consents, tenures and watermarks.

// startedGroup returns three replicas that commit, by their roles.
func startedGroup(seed uint64) (w *world, leader, a, b *machine) {
	w = newWorld(seed, 3)
	w.run(3 * time.Second)
	leader = w.leader()
	return w, leader, w.machines[(leader.number+1)%3], w.machines[(leader.number+2)%3]
}

// commits runs the world, and reports whether it ends with a commit in its last second.
func (w *world) commits(t *testing.T, d time.Duration) bool {
	w.run(d)
	require.Empty(t, w.failure)
	return w.now-w.committedAt < time.Second
}

func (m *machine) restartOn(disk *waltest.Disk) {
	m.process, m.disk = nil, disk
	m.later(tick, m.start)
}

func (m *machine) wipe() { m.restartOn(waltest.NewDisk(m.random.Uint64())) }

func (m *machine) consents() bool { return m.disk.Rename("dir/"+lossFoundFile, "dir/"+acceptLossFile) }

// contents returns each file of a replica's directory by its path, but for the operator's.
func contents(t *testing.T, disk *waltest.Disk) map[string]string {
	files := map[string]string{}
	for _, dir := range []string{"dir", "dir/log"} {
		names, _ := disk.List(dir)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == lossFoundFile }) {
			f, err := disk.Open(filepath.Join(dir, name))
			require.NoError(t, err)
			content, err := io.ReadAll(io.NewSectionReader(f, 0, 1<<30))
			require.NoError(t, err)
			files[name] = string(content)
		}
	}
	return files
}

func TestADiskOfAnotherFoundingNeitherWinsNorIsChanged(t *testing.T) {
	t.Parallel()
	for _, allRestart := range []bool{false, true} {
		w, leader, a, b := startedGroup(1)
		founding := leader.process.Founding()
		a.restartOn(a.foreignDisk())
		before := contents(t, a.disk)
		if allRestart {
			for _, m := range []*machine{leader, b} {
				m.cutPower()
				m.start()
			}
		}
		require.True(t, w.commits(t, 10*time.Second))
		require.Equal(t, founding, b.process.Founding())
		require.EqualValues(t, 1, b.process.Generation())
		require.Equal(t, before, contents(t, a.disk))
		require.ErrorContains(t, a.process.Ready(), fmt.Sprintf("of founding %016x", founding))
		require.False(t, a.consents(), "no consent can make it win")

		a.wipe()
		w.run(3 * time.Second)
		require.NoError(t, a.process.Ready())
	}
}

func TestAForeignDiskCountsAsEmpty(t *testing.T) {
	t.Parallel()
	w, survivor, a, b := startedGroup(1)
	a.restartOn(a.foreignDisk())
	b.wipe()
	require.False(t, w.commits(t, 5*time.Second))
	require.True(t, survivor.consents())
	require.True(t, w.commits(t, 5*time.Second))
	require.EqualValues(t, 2, b.process.Generation())
}

func TestADirectoryOfAnEarlierVersionIsRefusedAndKept(t *testing.T) {
	t.Parallel()
	m := newWorld(1, 3).machines[0]
	cfg := Config{Replicas: 3, Name: "test", FS: m.disk, Dir: "dir", Random: m.random}
	log, err := wal.Open(m.disk, "dir/log", func([]byte) {})
	require.NoError(t, err)
	record, _ := (&ledgerv1.Record{Term: 7, Owner: cfg.Identity(0)}).MarshalVT()
	log.Append(record)
	require.NoError(t, log.Close())
	before := contents(t, m.disk)
	_, err = Open(cfg, &process{machine: m})
	require.ErrorContains(t, err, "written by an earlier version")
	require.Equal(t, before, contents(t, m.disk))
}

// generationsWhileRestarting restarts one replica over and over, while the others wait for their first write.
func generationsWhileRestarting(t *testing.T, w *world, restarts *machine) (seen []uint64) {
	for _, m := range w.machines {
		if m != restarts {
			m.frozenUntil = w.now + 4*time.Second
		}
	}
	for began := w.now; w.now < began+12*time.Second && w.failure == ""; w.run(tick) {
		if since := w.now - began; since == 2*time.Second {
			restarts.restartOn(restarts.disk)
		} else if since == 3*time.Second {
			w.cut(3*time.Second, append(restarts.inward(), restarts.outward()...))
		}
		for _, m := range w.machines {
			if m.process != nil && m.process.Generation() != 0 && !slices.Contains(seen, m.process.Generation()) {
				seen = append(seen, m.process.Generation())
			}
		}
	}
	require.True(t, w.commits(t, time.Second))
	return seen
}

func TestEachFoundingOrLossIsOneGeneration(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newWorld(seed, 3)
		require.Equal(t, []uint64{1}, generationsWhileRestarting(t, w, w.machines[0]))
		for _, want := range []uint64{2, 3} {
			survivor := w.leader()
			survivor.cutPower()
			survivor.start()
			for _, m := range w.machines {
				if m != survivor {
					m.wipe()
				}
			}
			require.False(t, w.commits(t, 3*time.Second))
			require.True(t, survivor.consents())
			require.Equal(t, []uint64{want}, generationsWhileRestarting(t, w, survivor))
		}
	}
}

func TestAConsentIsForOneLoss(t *testing.T) {
	t.Parallel()
	w, survivor, a, b := startedGroup(1)
	back := a.disk
	a.wipe()
	b.wipe()
	require.False(t, w.commits(t, 3*time.Second))
	var first Loss
	require.ErrorAs(t, survivor.process.Ready(), &first)
	survivor.cutPower()
	survivor.start()
	w.run(time.Second)
	require.Equal(t, first, a.process.Ready(), "every replica gives it the same name, after a restart too")

	// A disk comes back first, and the consent comes too late.
	require.True(t, survivor.disk.Rename("dir/"+lossFoundFile, "desk/copy"))
	a.restartOn(back)
	require.True(t, w.commits(t, 3*time.Second))
	require.False(t, b.consents(), "the file is removed once the loss is over")
	survivor.disk.Rename("desk/copy", "dir/"+acceptLossFile)

	a.wipe()
	b.wipe()
	require.False(t, w.commits(t, 5*time.Second))
	require.Contains(t, w.logs.String(), "accept-loss is ignored")
}

func TestTheMachineAsksForConsent(t *testing.T) {
	t.Parallel()
	w, _, m, _ := startedGroup(1)
	loss := Loss{Name: "this", Cost: "all is lost"}
	asks := func(loss Loss) bool {
		w.run(time.Second)
		m.process.AskConsent(loss)
		w.run(time.Second)
		return m.process.AskConsent(loss)
	}
	require.False(t, asks(loss))
	require.Equal(t, loss, m.process.Ready())
	require.True(t, m.consents())
	m.restartOn(m.disk)
	require.True(t, asks(loss))
	require.False(t, asks(Loss{Name: "another"}))
	require.False(t, asks(Loss{}))
	require.NoError(t, m.process.Ready())
	require.False(t, m.consents())
	require.NotContains(t, contents(t, m.disk), acceptLossFile)
}

// One peer still reaches the old machine, and a cut then parts those two from the rest.
func TestAReplacedProcessDoesNotCount(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, leader, replaced, third := startedGroup(seed)
		old := replaced.replace()
		third.links[replaced.number].stale = old
		// The old process is not told until the cut, so only the third replica can keep it out.
		w.cut(2*time.Second, []*link{&third.links[replaced.number]})
		replaced.start()
		w.run(time.Second)
		require.NotNil(t, replaced.process.node)
		w.cut(8*time.Second, []*link{
			&leader.links[third.number], &third.links[leader.number], &replaced.links[third.number], &old.links[leader.number],
		})
		require.True(t, w.commits(t, 15*time.Second))
		require.Nil(t, old.process, "it is told to stop")
	}
}

func TestAnOldMachineThatBootsAgainIsIgnored(t *testing.T) {
	t.Parallel()
	w, _, replaced, third := startedGroup(1)
	replaced.cutPower()
	old := replaced.replace()
	replaced.start()
	w.run(2 * time.Second)
	old.start()
	w.run(7 * time.Second)
	require.Error(t, old.process.Ready())
	third.cutPower()
	var gap time.Duration
	for range 100 {
		w.run(tick)
		gap = max(gap, w.now-w.committedAt)
	}
	require.Less(t, gap, time.Second)
	require.Contains(t, w.logs.String(), "is ignored")
}

func TestAReplicaThatIsNotHeardIsNotReady(t *testing.T) {
	t.Parallel()
	for _, byAll := range []bool{true, false} {
		w, _, mute, other := startedGroup(1)
		require.NoError(t, mute.process.Ready())
		links := []*link{&mute.links[other.number]}
		if byAll {
			links = mute.outward()
		}
		w.cut(8*time.Second, links)
		w.run(4 * time.Second)
		require.Error(t, mute.process.Ready())
		w.run(7 * time.Second)
		require.NoError(t, mute.process.Ready())
	}
	w, leader, dead, other := startedGroup(1)
	dead.cutPower()
	for range 100 {
		w.run(tick)
		require.NoError(t, leader.process.Ready())
		require.NoError(t, other.process.Ready())
	}
}

func TestOnlyADiskThatReachesItsWatermarkGoesOnWithOnePeer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		restart func(m *machine, old *waltest.Disk)
		goesOn  bool
	}{
		"its own disk":   {func(m *machine, _ *waltest.Disk) { m.restartOn(m.disk) }, true},
		"an old copy":    {(*machine).restartOn, false},
		"after a reboot": {func(m *machine, _ *waltest.Disk) { m.cutPower(); m.start() }, false},
	} {
		w, leader, down, follower := startedGroup(1)
		down.cutPower()
		for _, m := range []*machine{follower, leader, follower} {
			old := m.disk.PowerLoss()
			w.run(time.Second)
			c.restart(m, old)
			require.Equal(t, c.goesOn, w.commits(t, 2*time.Second), name)
		}
	}
}

func TestAnEmptyPeerThatIsHeardFirstVoidsNoWatermark(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 5)
	w.run(3 * time.Second)
	down, empty, sound := w.machines[0], w.machines[1], w.machines[2:]
	down.cutPower()
	empty.wipe()
	for _, m := range sound {
		m.restartOn(m.disk)
		w.cut(4*tick, m.outward())
	}
	require.True(t, w.commits(t, 3*time.Second))
}

func TestAWatermarkIsVoidOnceAnotherMachineHasHadItsPlace(t *testing.T) {
	t.Parallel()
	w, leader, m, other := startedGroup(1)
	disk, memory := m.disk, m.memory
	m.cutPower()
	m.wipe()
	w.run(2 * time.Second)
	w.cut(time.Hour, append(other.inward(), other.outward()...))
	w.run(2 * time.Second) // only the leader and the other machine have these entries
	w.cut(time.Hour, append(leader.inward(), leader.outward()...))
	other.links[m.number].cutUntil, m.links[other.number].cutUntil = 0, 0
	m.memory = memory
	m.restartOn(disk)
	require.False(t, w.commits(t, 5*time.Second))
}

// Another cluster's replicas dial an address that has passed to this one, and get no answer.
func TestAnotherClusterThatDialsThisOneStopsNoReplica(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w, _, dialled, _ := startedGroup(1)
		other := newWorld(2, 3)
		for _, m := range other.machines {
			m.clockAhead = time.Hour
		}
		other.run(3 * time.Second)
		if restarts {
			dialled.process = nil
			dialled.start()
		}
		for range 20 {
			for _, m := range other.machines {
				dialled.process.Receive(m.number, &ledgerv1.Envelope{Pulse: m.process.pulse()})
			}
			w.run(tick)
			require.Empty(t, w.failure)
		}
		require.True(t, w.commits(t, time.Second))
		require.NoError(t, dialled.process.Ready())
	}
}

// A process is left from before a rebuild, and its clock was ahead. It dials a replica that starts on an empty disk.
func TestAnEmptyReplicaPassesOnNoForeignTenure(t *testing.T) {
	t.Parallel()
	for _, hearsIt := range []bool{false, true} {
		w, leader, empty, third := startedGroup(1)
		other := newWorld(2, 3)
		for _, m := range other.machines {
			m.clockAhead = time.Hour
		}
		other.run(3 * time.Second)
		empty.wipe()
		empty.start()
		pulse := other.machines[leader.number].process.pulse()
		if hearsIt { // so it has the leader's address, and only the third replica must be spared
			pulse.EchoBoot, leader.doubled = empty.process.boot, true
		}
		spared := third.process
		empty.process.Receive(leader.number, &ledgerv1.Envelope{Pulse: pulse})
		require.True(t, w.commits(t, 3*time.Second))
		require.Same(t, spared, third.process)
	}
}

// resume puts a machine back to a snapshot, which is the same machine in a world of the same seed that has not run as far.
// It returns once the process of the snapshot has exited, or after a second.
func (w *world) resume(snapshot *machine) {
	past := snapshot.world
	for i, m := range past.machines {
		if m != snapshot {
			m.process, past.machines[i] = nil, w.machines[i]
		}
	}
	w.machines[snapshot.number].process = nil
	w.machines[snapshot.number], snapshot.resumed = snapshot, true
	for end := w.now + time.Second; snapshot.process != nil && w.now < end && w.failure == ""; w.run(time.Millisecond) {
		past.run(time.Millisecond)
	}
	if snapshot.process == nil {
		snapshot.world, snapshot.links = w, make([]link, len(w.machines))
		snapshot.start()
	}
}

func TestAMachineThatIsResumedFromASnapshotCatchesUpBeforeItVotes(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w, leader, _, behind := startedGroup(1)
		_, _, snapshot, _ := startedGroup(1)
		// The third replica hears only the leader's pulses, so the entries from here on are on two disks.
		w.cut(time.Hour, []*link{&w.machines[snapshot.number].links[behind.number]})
		w.run(tick)
		w.cut(3*time.Second, []*link{&leader.links[behind.number]})
		require.True(t, w.commits(t, 2*time.Second))
		written := leader.process.pulse()
		leader.cutPower()
		behind.process.Receive(leader.number, &ledgerv1.Envelope{Pulse: written})
		if restarts { // before it has heard anyone, and with the watermark of the snapshot
			snapshot.process = nil
			snapshot.start()
		}

		w.resume(snapshot)
		require.Nil(t, snapshot.process.node, "it waits for the leader's disk")
		if !restarts {
			leader.start()
			require.True(t, w.commits(t, 5*time.Second))
		}
	}
}

func TestAReplicaThatRestartsCastsNoSecondVoteInATerm(t *testing.T) {
	t.Parallel()
	w, leader, a, b := startedGroup(1)
	a.frozenUntil, b.frozenUntil = w.now+time.Hour, w.now+time.Hour
	leader.cutPower()
	w.run(2 * time.Second)
	require.NotNil(t, w.leader(), "no vote waits for a disk")
	term := w.leader().process.term
	for _, m := range []*machine{a, b} {
		m.process, m.frozenUntil = nil, 0
		m.start()
	}
	require.True(t, w.commits(t, 3*time.Second))
	require.Greater(t, w.leader().process.term, term)
}

// A peer that has not heard of a restart could still take the last process's entries, in a term that nobody else remembers.
func TestAStartWithNoLeaderWaitsUntilEachPeerKnowsTheOthersProcesses(t *testing.T) {
	t.Parallel()
	w, leader, a, b := startedGroup(1)
	for _, m := range []*machine{leader, b} {
		m.cutPower()
		m.frozenUntil = w.now + time.Hour // so that it stays at its start
		m.start()
	}
	w.run(time.Second)
	_, err := b.process.findSource()
	require.NoError(t, err)

	b.process.peer(a.number).pulse.Tenures[leader.number] = &ledgerv1.Tenure{Number: 1, Boot: 1}
	_, err = b.process.findSource()
	require.ErrorContains(t, err, "all must hear each other")
}

// Only the new leader's disk holds its term when the power fails, and that disk is not mounted at the next start.
// If the others used the term again, the entries on that disk would pass for theirs once it is back.
func TestATermIsNotUsedAgainWhenItsVotesAreForgotten(t *testing.T) {
	t.Parallel()
	for _, elections := range []int{1, 2, 2 * maxUnsyncedTerms} {
		w, first, a, b := startedGroup(1)
		a.frozenUntil, b.frozenUntil = w.now+time.Hour, w.now+time.Hour
		first.cutPower()
		var unmounted *machine
		for range elections {
			if leader := w.leader(); leader != nil {
				leader.process.stepDown()
			}
			w.run(1500 * time.Millisecond)
			unmounted = cmp.Or(w.leader(), unmounted)
		}
		require.NoError(t, unmounted.process.Replica.disk.wal.Sync())
		forgotten := unmounted.process.log.last().term
		for _, m := range w.machines {
			m.cutPower()
			m.frozenUntil = 0
			m.later(tick, m.start)
		}
		disk := unmounted.disk
		unmounted.wipe()
		w.run(time.Second)
		unmounted.restartOn(disk)
		require.True(t, w.commits(t, 3*time.Second))
		require.Greater(t, w.leader().process.term, forgotten)
	}
}
