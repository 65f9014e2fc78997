package core

import (
	"flag"
	"fmt"
	"math/bits"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
)

var (
	seeds     = flag.Uint64("seeds", 32, "how many seeds to simulate")
	firstSeed = flag.Uint64("first-seed", 0, "")
)

// commitWithin is how long a healthy, connected majority may go without a commit, whatever the others do.
const commitWithin = 2 * time.Second

// A storm draws faults, several at a time.
type storm struct {
	*world
	until time.Duration
	// healthySince has, for each set of machines, when it was last not a healthy, connected majority.
	healthySince []time.Duration
	longestGap   time.Duration
}

// A fault hits a machine for about so long. Both are drawn.
var faults = map[string]func(s *storm, m *machine, lasts time.Duration){
	"power cut":  func(s *storm, m *machine, lasts time.Duration) { m.cutPower(); s.later(lasts, m.start) },
	"quick kill": func(s *storm, m *machine, _ time.Duration) { m.process = nil; s.later(s.upTo(2*tick), m.start) },
	"power cut of all": func(s *storm, _ *machine, lasts time.Duration) {
		for _, m := range s.machines {
			m.cutPower()
			s.later(s.upTo(lasts), m.start)
		}
	},
	"pause": func(s *storm, m *machine, lasts time.Duration) { m.pausedUntil = max(m.pausedUntil, s.now+lasts) },
	"pause of all": func(s *storm, _ *machine, lasts time.Duration) {
		for _, m := range s.machines {
			m.pausedUntil = max(m.pausedUntil, s.now+lasts+s.upTo(tick))
		}
	},
	"cut off":     func(s *storm, m *machine, lasts time.Duration) { s.cut(lasts, append(m.outward(), m.inward()...)) },
	"mute":        func(s *storm, m *machine, lasts time.Duration) { s.cut(lasts, m.outward()) },
	"deaf":        func(s *storm, m *machine, lasts time.Duration) { s.cut(lasts, m.inward()) },
	"one-way cut": func(s *storm, m *machine, lasts time.Duration) { s.cut(lasts, m.outward()[s.pick().number:][:1]) },
	"cut of all":  func(s *storm, _ *machine, lasts time.Duration) { s.cut(lasts, s.allLinks()) },
	"large packets lost": func(s *storm, m *machine, lasts time.Duration) {
		s.change(lasts, m.outward(), func(l *link, on bool) { l.losesLarge = on })
	},
	"lossy links": func(s *storm, _ *machine, lasts time.Duration) {
		s.change(lasts, s.allLinks(), func(l *link, on bool) { l.loss = ifOn(on, 0.1) })
	},
	"slow links of one": func(s *storm, m *machine, lasts time.Duration) { s.slow(lasts, m.outward(), s.upTo(time.Second)) },
	"slow links":        func(s *storm, _ *machine, lasts time.Duration) { s.slow(lasts, s.allLinks(), s.upTo(time.Second)) },
	"slow disk": func(s *storm, m *machine, lasts time.Duration) {
		m.diskLatency = s.upTo(time.Second)
		s.later(lasts, func() { m.frozenUntil, m.diskLatency = max(m.frozenUntil, s.now+m.diskLatency), 0 })
	},
	"frozen disk": func(s *storm, m *machine, lasts time.Duration) { m.frozenUntil = max(m.frozenUntil, s.now+lasts) },
	"failing disk": func(s *storm, m *machine, lasts time.Duration) {
		if m.process != nil && !m.diskFails {
			m.diskFails = true
			m.disk.SetFailing(true)
			s.later(lasts, func() { m.diskFails = false; m.disk.SetFailing(false) })
		}
	},
	"slow disks": func(s *storm, spared *machine, lasts time.Duration) {
		for _, m := range s.machines {
			if m != spared {
				m.diskLatency = s.upTo(2 * time.Second)
				s.later(lasts, func() { m.frozenUntil, m.diskLatency = max(m.frozenUntil, s.now+m.diskLatency), 0 })
			}
		}
	},
	"full disk": func(s *storm, m *machine, lasts time.Duration) {
		if !m.diskFull {
			m.diskFull = true
			m.disk.SetFreeBytes(0)
			s.later(lasts, func() { m.diskFull = false; m.disk.SetFreeBytes(1 << 40) })
		}
	},
	"foreign disk": func(s *storm, m *machine, lasts time.Duration) {
		if s.maySpoil(m) {
			s.spoil(m, m.foreignDisk())
			m.diskForeign = true
			s.later(lasts, func() { m.diskForeign = false; m.wipe() })
		}
	},
	"doubled": func(s *storm, m *machine, lasts time.Duration) {
		if s.maySpoil(m) {
			old := m.replace()
			s.pick().links[m.number].stale = old
			s.later(lasts, func() { old.process = nil })
			s.spoil(m, m.disk)
		}
	},
	"empty disk": func(s *storm, m *machine, _ time.Duration) { s.spoil(m, waltest.NewDisk(s.random.Uint64())) },
	"old disk": func(s *storm, m *machine, lasts time.Duration) {
		if !m.diskForeign { // which only an operator cures
			old := m.disk.PowerLoss()
			s.later(lasts, func() { s.spoil(m, old) })
		}
	},
	"damaged disk": func(s *storm, m *machine, _ time.Duration) {
		disk, dir := m.disk.PowerLoss(), []string{"dir", "dir/log"}[s.random.IntN(2)]
		if names, _ := disk.List(dir); len(names) > 0 {
			disk.Edit(filepath.Join(dir, names[s.random.IntN(len(names))]), func(content []byte) []byte {
				if len(content) > 0 {
					content[s.random.IntN(len(content))] ^= 1
				}
				return content
			})
			s.spoil(m, disk)
		}
	},
}

func ifOn[T any](on bool, value T) (off T) {
	if on {
		return value
	}
	return off
}

func (w *world) pick() *machine { return w.machines[w.random.IntN(len(w.machines))] }

func (m *machine) outward() (links []*link) {
	for i := range m.links {
		links = append(links, &m.links[i])
	}
	return links
}

func (m *machine) inward() (links []*link) {
	for _, other := range m.machines {
		links = append(links, &other.links[m.number])
	}
	return links
}

func (w *world) allLinks() (links []*link) {
	for _, m := range w.machines {
		links = append(links, m.outward()...)
	}
	return links
}

func (w *world) cut(lasts time.Duration, links []*link) {
	for _, l := range links {
		l.cutUntil = max(l.cutUntil, w.now+lasts+w.upTo(timing.RedialEvery))
	}
}

func (w *world) change(lasts time.Duration, links []*link, set func(l *link, on bool)) {
	for _, l := range links {
		set(l, true)
		w.later(lasts, func() { set(l, false) })
	}
}

func (w *world) slow(lasts time.Duration, links []*link, delay time.Duration) {
	w.change(lasts, links, func(l *link, on bool) { l.delay = ifOn(on, delay) })
}

// maySpoil wants every disk to be good, since a group survives only one bad one at a time.
func (s *storm) maySpoil(m *machine) bool {
	return len(s.machines) > 1 && !m.diskFails && !m.diskFull && !slices.ContainsFunc(s.machines, func(m *machine) bool { return !m.diskGood })
}

func (s *storm) spoil(m *machine, disk *waltest.Disk) {
	if s.maySpoil(m) {
		m.diskGood, m.process, m.disk = false, nil, disk
		disk.SetFreeBytes(1 << 40)
		s.later(s.upTo(time.Second), m.start)
	}
}

func (s *storm) strike(names []string) {
	if s.now > s.until {
		return
	}
	s.later(s.upTo(6*time.Second), func() { s.strike(names) })
	name, m, lasts := names[s.random.IntN(len(names))], s.pick(), tick+s.upTo(10*time.Second)
	if leader := s.leader(); leader != nil && s.random.IntN(2) == 0 {
		m = leader
	}
	s.note("FAULT %s: replica %d, for %v", name, m.number, lasts)
	faults[name](s, m, lasts)
}

// healthy reports whether a set of machines has all that it needs to commit. One that has restarted
// needs a leader or all the others, so it counts only with those.
func (s *storm) healthy(set uint) bool {
	in := func(i int) bool { return set&(1<<i) != 0 }
	for i, m := range s.machines {
		if !in(i) {
			continue
		}
		if m.process == nil || s.now < max(m.pausedUntil, m.frozenUntil) || m.diskLatency > 0 || m.diskFails || m.diskFull ||
			m.process.node == nil && bits.OnesCount(set) < len(s.machines) {
			return false
		}
		for j, l := range m.links {
			if in(j) && j != i && (s.now < l.cutUntil || l.delay > 0 || l.loss > 0 || l.losesLarge || l.reachesReplaced() || max(l.arrives[0], l.arrives[1]) > s.now+tick) {
				return false
			}
		}
	}
	return bits.OnesCount(set) > len(s.machines)/2
}

func (s *storm) watch() {
	s.later(tick/5, s.watch)
	for _, m := range s.machines {
		m.diskGood = m.diskGood || m.process != nil && m.process.node != nil
	}
	for set := range s.healthySince {
		if !s.healthy(uint(set)) {
			s.healthySince[set] = s.now
		}
	}
	gap := s.now - max(slices.Min(s.healthySince), s.committedAt)
	s.longestGap = max(s.longestGap, gap)
	s.require(gap <= commitWithin, "a healthy, connected majority has committed nothing for %v", gap)
}

func simulate(seed uint64) *storm {
	const faulty, calm = 60 * time.Second, 25 * time.Second
	replicas := []int{3, 3, 3, 5, 3, 5, 3, 1}[seed%8]
	s := &storm{world: newWorld(seed, replicas), until: faulty, healthySince: make([]time.Duration, 1<<replicas)}
	// Each seed has its own few kinds of fault, so that they meet each other often.
	var names []string
	for name := range faults {
		names = append(names, name)
	}
	slices.Sort(names)
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	s.strike(names[:2+s.random.IntN(len(names)-1)])
	s.watch()
	s.run(faulty + calm)
	if s.failure != "" {
		return s
	}
	for _, m := range s.machines {
		_, serves := m.process.Leader()
		s.require(serves && len(m.process.applied) >= s.acked-20*idBytes, "replica %d has not caught up", m.number)
		files, _ := m.disk.List("dir")
		s.require(len(files) <= 3, "replica %d keeps old checkpoints: %v", m.number, files)
		s.require(len(m.process.log.entries) < 400, "replica %d keeps %d entries", m.number, len(m.process.log.entries))
	}
	return s
}

// Every answer is right, and a healthy, connected majority always commits again within commitWithin.
func TestFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := simulate(seed)
			if s.failure != "" {
				t.Fatal(s.failure)
			}
			t.Logf("%d entries, %d restores, longest gap %v", len(s.list)/idBytes, s.restores, s.longestGap)
		})
	}
}

func TestASeedReplays(t *testing.T) {
	t.Parallel()
	require.Equal(t, simulate(3).trace.Sum(nil), simulate(3).trace.Sum(nil))
}

// gapAfter returns the longest time without a commit in the next ten seconds, and how many leaders that took.
func gapAfter(t *testing.T, w *world, fault func(leader *machine)) (gap time.Duration, elections uint64) {
	leader := w.leader()
	term := leader.process.term
	fault(leader)
	for began := w.now; w.now < began+10*time.Second && w.failure == ""; w.run(tick / 5) {
		gap = max(gap, w.now-max(began, w.committedAt))
	}
	require.Empty(t, w.failure)
	for _, m := range w.machines {
		if m.process != nil {
			elections = max(elections, m.process.term-term)
		}
	}
	return gap, elections
}

func TestALeaderThatCannotServeIsReplacedInOneElection(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		delay, within time.Duration
		fault         func(*machine)
	}{
		"killed":   {0, 800 * time.Millisecond, (*machine).cutPower},
		"stopping": {0, 400 * time.Millisecond, func(m *machine) { m.process.StepDown() }},
		"deaf":     {0, 800 * time.Millisecond, func(m *machine) { m.cut(time.Hour, m.inward()) }},
		"loses large packets": {0, 1500 * time.Millisecond, func(m *machine) {
			m.change(time.Hour, m.outward(), func(l *link, on bool) { l.losesLarge = on })
		}},
		"its disk freezes": {0, 500 * time.Millisecond, func(m *machine) { m.frozenUntil = m.now + time.Hour }},
		// A worker's last renewal was sent up to 2 s before, and the next answer takes half a second. The rest is to spare.
		"killed, with every link 500 ms late": {500 * time.Millisecond, timing.Lease - 4300*time.Millisecond, (*machine).cutPower},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var longest time.Duration
			for seed := range *seeds / 2 {
				w := newWorld(seed, 3)
				w.run(2 * time.Second)
				w.slow(time.Hour, w.allLinks(), c.delay)
				w.run(4*time.Second + w.upTo(time.Second))
				gap, elections := gapAfter(t, w, c.fault)
				require.LessOrEqual(t, gap, c.within, "seed %d\n%s", seed, &w.logs)
				require.EqualValues(t, 1, elections, "seed %d\n%s", seed, &w.logs)
				longest = max(longest, gap)
			}
			t.Log("longest gap", longest)
		})
	}
}

func TestTheLeaderStaysWhenAllAreSlowOrPaused(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*machine){
		"slow links": func(m *machine) { m.slow(6*time.Second, m.allLinks(), timing.SlowRoundTrip/2) },
		"pause":      func(m *machine) { faults["pause of all"](&storm{world: m.world}, m, 3*time.Second) },
		"slow disks": func(m *machine) {
			for _, other := range m.machines {
				other.frozenUntil = m.now + 3*time.Second
			}
		},
	} {
		for seed := range *seeds / 2 {
			w := newWorld(seed, 3)
			w.run(3 * time.Second)
			_, elections := gapAfter(t, w, fault)
			require.Zero(t, elections, "%s, seed %d\n%s", name, seed, &w.logs)
		}
	}
}

func TestStallsAndSlowDisksAreLogged(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3)
	w.run(3 * time.Second)
	require.NotContains(t, w.logs.String(), "WARN")
	for _, m := range w.machines {
		m.frozenUntil = w.now + time.Hour
	}
	w.run(3 * time.Second)
	require.Equal(t, 3, strings.Count(w.logs.String(), "ledger disk is slow"))
	require.Equal(t, 3, strings.Count(w.logs.String(), "ledger commits have stalled"))
	health := w.leader().process.Health()
	require.Greater(t, min(health.Stalled, health.DiskWait), 2*time.Second)
}

// A leader sends these after acknowledgements that a slow disk has held up.
func TestAFollowerTakesEntriesThatBeginBeforeItsCommit(t *testing.T) {
	t.Parallel()
	w, leader, behind, _ := startedGroup(1)
	w.cut(time.Hour, behind.inward())
	w.run(300 * time.Millisecond)
	from, to := leader.process, behind.process
	require.NotEqual(t, from.log.last(), to.log.last())
	after := from.log.at(to.commit - 2)
	to.step(to.peer(leader.number), &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(raftID(leader.number)), Term: new(from.term),
		Index: &after.index, LogTerm: &after.term, Entries: from.log.between(after.index, from.log.last().index, batchBytes),
	})
	to.advance()
	require.Equal(t, from.log.last(), to.log.last())
	require.True(t, w.commits(t, time.Second))
}

func TestALeaderThatDiesOnSlowDisksIsReplacedWithinTwoWrites(t *testing.T) {
	t.Parallel()
	const fsync = 2 * time.Second
	for seed := range *seeds / 4 {
		w, _, _, _ := startedGroup(seed)
		for _, m := range w.machines {
			m.diskLatency = fsync
		}
		w.run(4*time.Second + w.upTo(fsync))
		gap, elections := gapAfter(t, w, (*machine).cutPower)
		require.LessOrEqual(t, gap, 2*fsync+time.Second, "seed %d\n%s", seed, &w.logs)
		require.EqualValues(t, 1, elections, "seed %d\n%s", seed, &w.logs)
	}
}

// Of five replicas, one is down. The majority needs a follower that is fetching a checkpoint from the leader's disk, which freezes.
func TestALeaderThatCannotSendItsCheckpointGivesWay(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 5)
	w.run(3 * time.Second)
	leader := w.leader()
	down, behind := w.machines[(leader.number+1)%5], w.machines[(leader.number+2)%5]
	behind.frozenUntil = w.now + 30*time.Second
	w.run(time.Second)
	w.cut(28*time.Second, behind.inward())
	w.run(29 * time.Second)
	for behind.process.pulse().FetchedBytes == 0 && w.now < time.Minute && w.failure == "" {
		w.run(time.Millisecond / 10)
	}
	require.NotZero(t, behind.process.pulse().FetchedBytes)
	down.cutPower()
	gap, _ := gapAfter(t, w, func(m *machine) { m.frozenUntil = w.now + time.Hour })
	require.LessOrEqual(t, gap, commitWithin)
}

func TestTwoReplicasThatCannotCommitDoNotPassTheLeadBetweenThem(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 4 {
		w := newWorld(seed, 5)
		w.run(3 * time.Second)
		gap, _ := gapAfter(t, w, func(*machine) {
			for _, m := range w.machines[:2] { // which come first in an election
				w.change(time.Hour, m.outward(), func(l *link, on bool) { l.losesLarge = on })
			}
		})
		require.LessOrEqual(t, gap, commitWithin, "seed %d", seed)
	}
}

// Power fails on some or all of the machines just as a leader is elected, while disks are slow. One disk may be away for a while.
func TestPowerCutsDuringElections(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/8; seed++ {
		s := &storm{world: newWorld(seed, []int{3, 5}[seed%2])}
		s.run(3 * time.Second)
		for range 4 {
			for _, m := range s.machines {
				m.diskLatency = ifOn(s.random.IntN(4) > 0, s.upTo(time.Second))
			}
			if leader := s.leader(); leader != nil {
				leader.process.stepDown()
				s.cut(s.upTo(2*time.Second), leader.inward())
			}
			for end := s.now + 2*time.Second; s.leader() == nil && s.now < end && s.failure == ""; {
				s.run(time.Millisecond)
			}
			s.run(s.upTo(4 * tick))
			for _, m := range s.machines {
				switch s.random.IntN(6) {
				case 0:
				case 1:
					faults["quick kill"](s, m, 0)
				default:
					faults["power cut"](s, m, s.upTo(4*tick))
				}
				m.diskLatency = 0
			}
			if s.random.IntN(2) == 0 {
				unmounted := s.pick()
				disk := unmounted.disk
				unmounted.wipe()
				s.later(time.Second, func() { unmounted.restartOn(disk) })
			}
			s.run(4 * time.Second)
		}
		require.True(t, s.commits(t, 3*time.Second), "seed %d", seed)
	}
}
