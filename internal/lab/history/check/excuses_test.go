package check_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Each of these once passed. They are told with trivial amounts, and with the worst that is harmless.
func TestAnUnrelatedOrTrivialFaultExcusesNothing(t *testing.T) {
	type inject func(do string, from, until float64, nodes ...string)
	for name, c := range map[string]struct {
		rule string
		tell func(*story, inject)
	}{
		"a delay on two ledgers, and a lost sandbox": {"P9.explained", func(s *story, fault inject) {
			fault("delay", 20, 26, "l0", "l1")
			s.run("w0", 10, 100).dies(39).lost(42)
		}},
		"packet loss on a worker, and a lost sandbox": {"P9.explained", func(s *story, fault inject) {
			fault("loss", 20, 26, "w0")
			s.run("w0", 10, 100).dies(29).lost(33)
		}},
		"later half-second blips, and a result 170 s late": {"P10.in-time", func(s *story, fault inject) {
			fault("delay", 65, 65.5, "w0")
			fault("delay", 122, 122.5, "w0")
			s.run("w0", 5, 10).result.At = at(180)
		}},
		"a wipe 55 s after the exit, and a result that was never shipped": {"P10.in-time", func(s *story, fault inject) {
			fault("wipe_disk", 65, 66, "w0")
			s.run("w0", 5, 10).lost(78).Exited = true
		}},
		"a paused collector, and 503 to a retry": {"P3.retry-finds", func(s *story, fault inject) {
			fault("pause", 20, 21, "c0")
			s.run("w0", 10, 100).repeat(29, unavailable)
		}},
		"three wiped workers, and 503s for ever": {"P3.retry-finds", func(s *story, fault inject) {
			fault("wipe_disk", 20, 21, "w1", "w2", "w3")
			s.run("w0", 150, 190).repeat(180, unavailable)
		}},
		"one slow ledger node, and failed reads": {"P7.answered", func(s *story, fault inject) {
			fault("delay", 20, 90, "l0")
			a := s.run("w0", 10, 100)
			for i := range 70 {
				a.read(21+float64(i), 0).Code = unavailable
			}
		}},
	} {
		for _, amounts := range []map[string]float64{nil, {"delay": 1000, "loss": 10}} {
			s := newStory()
			c.tell(s, func(do string, from, until float64, nodes ...string) {
				s.fault(do, from, until, nodes...).Amount = amounts[do]
			})
			require.Contains(t, s.judge(t).Broken(), c.rule, "%s (%v)", name, amounts)
		}
	}
}

// Each scene below has an excuse that was earned. Its bugs go just beyond that in amount, in nodes or in time.

func slowNetwork(s *story) bugs {
	delay, loss := s.fault("delay", 20, 40, "l0", "l1"), s.fault("loss", 70, 90, "w0")
	delay.Amount, loss.Amount = 3000, 60
	s.run("w0", 10, 100).dies(29).lost(33)
	s.run("w0", 60, 100).dies(79).lost(83)
	stalls := s.fault("slow_disk", 110, 130, "l1", "l2")
	s.run("w1", 100, 150).dies(119).lost(133)
	slight := s.fault("delay", 160, 180, "w0", "l0", "l1", "l2", "s0")
	slight.Amount = 200
	a := s.run("w0", 165, 190)
	a.staleRead(172, accepted)
	a.read(173, 0).Code = unavailable
	return bugs{
		"P9.explained: a delay of a second":     func() { delay.Amount = 1000 },
		"P9.explained: a tenth of the packets":  func() { loss.Amount = 10 },
		"P9.explained: disks that barely stall": func() { stalls.Amount = 50 },
		"P7.lag: a delay of 20 ms":              func() { slight.Amount = 20 },
		"P7.answered: a delay of 20 ms":         func() { slight.Amount = 20 },
	}
}

func briefFaults(s *story) bugs {
	s.fault("pause", 20, 21, "w0")
	slow, killed, lagging := s.run("w0", 19.5, 100), s.run("w0", 10, 100).killed(28), s.run("w0", 10, 19.9).unread()
	slow.proc.Started = at(26)
	killed.kill(19.9)
	lagging.staleRead(25.5, running)
	s.fault("pause", 40, 41, "store")
	late := s.run("w1", 5, 10)
	late.result.At = at(73)
	s.fault("pause", 50, 51, "s0")
	failed := s.run("w1", 9, 100).read(53, 0)
	failed.Code = unavailable
	s.fault("partition", 120, 123, "w2")
	s.fault("partition", 124.5, 127, "w2")
	s.run("w2", 110, 150).dies(129).lost(133)
	return bugs{
		"P5.not-queued: long after a pause":   func() { slow.proc.Started = at(27) },
		"kill: long after a pause":            func() { killed.killed(30) },
		"P7.lag: published before the pause":  func() { s.run("w0", 1, 10).unread().staleRead(20.5, running) },
		"P7.lag: started long before":         func() { killed.staleRead(20.5, accepted) },
		"P10.in-time: a blip restarts the 60": func() { late.result.At = at(76) },
		"P7.answered: long after a blip":      func() { failed.Sent, failed.Returned = at(55), at(55.1) },
		"P5.room: long after a blip":          func() { s.fault("pause", 160, 161, s.watch.Workers...); s.refuse(168) },
		"P12.backlog: a scheduler's fault": func() {
			s.fault("kill", 150, 151, "s1")
			s.run("w3", 140, 152).result.At = at(190)
			s.run("w3", 180, 195)
		},
		"P9.explained: blips add up to a cut": func() {
			for i := range 5 {
				s.fault("partition", 150+2*float64(i), 150.1+2*float64(i), "w3")
			}
			s.run("w3", 140, 190).dies(159).lost(163)
		},
	}
}

func otherPaths(s *story) bugs {
	s.fault("kill", 20, 60, "l0")
	s.fault("kill", 80, 90, "w1")
	scheduler := s.fault("kill", 110, 115, "s0")
	s.fault("partition", 140, 144, "l0", "l1", "l2")
	a := s.run("w0", 10, 190)
	electing := a.read(21, 0)
	electing.Code = unavailable
	unknown := s.refuse(85)
	unknown.Code = unavailable
	a.repeat(112, unavailable)
	return bugs{
		"P7.answered: long after the election": func() { electing.Sent, electing.Returned = at(40), at(40.1) },
		"P3.retry-finds: one ledger node":      func() { a.repeat(40, unavailable) },
		"P5.answered: one ledger node":         func() { s.refuse(40).Code = unavailable },
		"P3.retry-finds: one other worker":     func() { a.repeat(85, unavailable) },
		"P3.mismatch: one other worker":        func() { a.repeat(85, unavailable).Purpose = history.Mismatch },
		"P3.retry-finds: another scheduler":    func() { scheduler.Nodes = []string{"s1"} },
		"P5.room: a short cut of the ledgers":  func() { s.refuse(142) },
		"P9.explained: an unknown ID, and a scheduler's fault": func() {
			s.fault("kill", 2, 3, "s1")
			add(s, &history.Loss{Run: "r", ID: "x", At: at(15)})
		},
		"P10.durable: a worker's fault": func() {
			second := again(s, s.run("w0", 5, 6).result)
			second.Again, second.At, second.Code = true, at(85), unavailable
		},
		"P10.true: a cut does not fail a start": func() {
			l := s.run("w0", 141, 142)
			s.drop(l.proc)
			l.result.Reason = apiv1.Reason_failed_to_start
		},
	}
}

func forgetfulDisks(s *story) bugs {
	s.fault("kill", 5, 100, "store")
	s.fault("old_disk", 40, 41, "w0").Amount = 15
	s.fault("corrupt_spool", 40, 41, "w1")
	s.fault("kill", 150, 0, "w2")
	resultLost := func(worker string, exit, reported float64) { s.run(worker, 1, exit).lost(reported).Exited = true }
	resultLost("w0", 30, 53)
	resultLost("w1", 30, 53)
	s.fault("wipe_disk", 120, 121, "w3")
	resultLost("w3", 90, 133)
	s.meta.End = at(300)
	return bugs{
		"P10.in-time: the old disk had it":          func() { resultLost("w0", 20, 53) },
		"P10.damage: one record costs the spool":    func() { resultLost("w1", 25, 53) },
		"P10.in-time: long before it went for good": func() { s.fault("kill", 250, 0, "w1"); resultLost("w1", 200, 263) },
	}
}

func witnessesErased(s *story) bugs {
	s.meta.Retention, s.meta.End = 100e9, at(300)
	s.fault("wipe_disk", 20, 21, "w1", "w2", "w3")
	s.run("w0", 19.9, 100).repeat(60, unavailable)
	inDoubt := s.refuse(230)
	inDoubt.Code = unavailable
	return bugs{
		"P5.answered: long after the retention": func() { inDoubt.Sent, inDoubt.Returned = at(250), at(250.1) },
		"P3.retry-finds: it had been published": func() { s.run("w0", 5, 100).repeat(60, unavailable) },
	}
}

func otherTimes(s *story) bugs {
	s.fault("kill", 20, 21, "w0")
	s.fault("partition", 50, 57, "w1")
	s.run("w0", 10, 100).dies(20).lost(33)
	fenced := s.run("w1", 10, 100).dies(58)
	fenced.lost(62)
	orphan := add(s, &history.Loss{Run: "r", ID: "x", At: at(70)})
	return bugs{
		"P9.explained: it began after the restart":     func() { s.run("w0", 22, 100).dies(25).lost(33) },
		"P9.explained: it outlived the fence":          func() { s.run("w1", 10, 100).dies(70).lost(80) },
		"P9.explained: its result, long after":         func() { s.run("w1", 60, 70).lost(80).Exited = true },
		"P9.explained: an unknown ID, long after":      func() { orphan.At = at(190) },
		"P8.no-needless-kill: a fence that comes soon": func() { fenced.dies(52) },
		"P10.reaches-feed: it never started": func() {
			l := s.run("w0", 19.9, 100)
			s.drop(l.proc)
			l.lost(150)
		},
	}
}

func TestAnExitThatWentWithItsObserverMayHaveComeJustBeforeTheCrash(t *testing.T) {
	s := newStory()
	s.fault("power_loss", 60, 0, s.watch.Workers...)
	s.tornObserver = true
	a := s.run("w0", 10, 59.5)
	a.proc.Finished, a.proc.Alive, a.proc.Gone = 0, 0, 0
	a.lost(72).Exited = true
	require.Empty(t, s.judge(t).Violations)
}

// The checker caught each of these before its excuses were rewritten.
func TestAFaultThatIsOverExcusesNoMoreThanItDid(t *testing.T) {
	for name, tell := range map[string]func(*story){
		"P5.not-queued: accepted after a restart": func(s *story) {
			s.fault("kill", 20, 25, "w0")
			s.run("w0", 26, 50).proc.Started = at(30)
		},
		"P5.not-queued: accepted after the ledger's pause, and killed as it waited": func(s *story) {
			s.fault("pause", 20, 25, "l0", "l1")
			a := s.run("w0", 26, 50).killed(32)
			a.kill(32)
			s.drop(a.proc)
		},
		"kill: sent after a restart": func(s *story) {
			s.fault("kill", 20, 25, "w0")
			s.run("w0", 25.5, 80).killed(32).kill(26)
		},
		"P5.answered: 11 s after a quorum restarted": func(s *story) {
			s.fault("kill", 20, 30, "l0", "l1")
			s.refuse(41).Code = unavailable
		},
		"P5.answered: only the store was split off": func(s *story) {
			s.fault("split", 20, 24, "store")
			s.refuse(26).Code = unavailable
		},
		"P5.room: a witness that was only cut off is back": func(s *story) {
			s.fault("partition", 20, 24, "w0")
			s.fault("partition", 20, 80, "w1", "w2")
			s.refuse(50)
		},
		"P10.durable: the spool was damaged after the result was read": func(s *story) {
			second := again(s, s.run("w0", 10, 20).result)
			s.fault("corrupt_spool", 22, 25, "w0")
			second.Again, second.At, second.Code = true, at(100), apiv1.Error_result_lost
		},
	} {
		s := newStory()
		tell(s)
		rule, _, _ := strings.Cut(name, ": ")
		require.Contains(t, s.judge(t).Broken(), rule, name)
	}
}

func TestAnUnseenExitCameNoLaterThanAReadOfIt(t *testing.T) {
	s := newStory()
	s.fault("power_loss", 60, 0, s.watch.Workers...)
	s.tornObserver = true
	a := s.run("w0", 10, 12)
	a.proc.Finished, a.proc.Alive, a.proc.Gone = 0, 0, 0
	a.read(13, exited)
	a.lost(72).Exited = true
	require.Contains(t, s.judge(t).Broken(), "P9.explained")
}

func TestOnlyALongOutageOfTheWitnessesExplainsAnAbandonedSandbox(t *testing.T) {
	for name, c := range map[string]struct {
		until, lostAt  float64
		ran, explained bool
	}{
		"a long outage":              {until: 40, lostAt: 42, explained: true},
		"a short outage":             {until: 24, lostAt: 42},
		"lost too soon":              {until: 40, lostAt: 30},
		"a sandbox that had started": {until: 40, lostAt: 42, ran: true},
	} {
		s := newStory()
		s.fault("pause", 20, c.until, "w1", "w2", "w3")
		a := s.run("w0", 20, 100)
		if c.ran {
			a.dies(41)
		} else {
			s.drop(a.proc)
		}
		a.lost(c.lostAt)
		require.Equal(t, !c.explained, slices.Contains(s.judge(t).Broken(), "P9.explained"), name)
	}
}

func TestALaterOutageOfTheWitnessesDoesNotExplainASandboxThatNeverStarted(t *testing.T) {
	s := newStory()
	s.fault("pause", 40, 60, "w1", "w2", "w3")
	a := s.run("w0", 20, 100)
	s.drop(a.proc)
	a.lost(62)
	require.Subset(t, s.judge(t).Broken(), []string{"P9.explained", "P5.not-queued"})
}

func TestSlowLinksDoNotExplainAnAbandonedSandbox(t *testing.T) {
	s := newStory()
	s.fault("delay", 20, 40, "w1", "w2", "w3").Amount = 1000
	a := s.run("w0", 20, 100)
	s.drop(a.proc)
	a.lost(42)
	require.Subset(t, s.judge(t).Broken(), []string{"P9.explained", "P5.not-queued"})
}

func TestAnUndecidedSandboxMustBeGivenUpInTime(t *testing.T) {
	for readAt, late := range map[float64]bool{39: false, 41: true} {
		s := newStory()
		s.fault("pause", 20, 50, "w1", "w2", "w3")
		a := s.run("w0", 20, 100)
		s.drop(a.proc)
		a.read(readAt, apiv1.State_accepted)
		a.lost(52)
		require.Equal(t, late, slices.Contains(s.judge(t).Broken(), "P5.not-queued"), readAt)
	}
}

// Neither fault can fence a worker. The load sends each create until it is answered, so it knows every ID that has won.
func TestAnOutageOfTheWitnessesDoesNotExplainTheLossOfAnUnknownID(t *testing.T) {
	for do, nodes := range map[string][]string{"delay": {"w1", "w2", "w3"}, "split": {"s1"}} {
		s := newStory()
		s.fault(do, 20, 40, nodes...).Amount = 1000
		add(s, &history.Loss{Run: "r", ID: "x", At: at(42)})
		require.Contains(t, s.judge(t).Broken(), "P9.explained", do)
	}
}

func TestOnlyItsOwnWorkerAndHomeCellExplainAnAbandonedSandbox(t *testing.T) {
	for name, c := range map[string]struct {
		do        string
		nodes     []string
		explained bool
	}{
		"its home's witnesses are paused":         {"pause", []string{"x0", "x1", "x2"}, true},
		"another cell's are":                      {"pause", []string{"w1", "w2", "w3"}, false},
		"its home is split off":                   {"split", []string{"x0", "x1", "x2", "m"}, true},
		"a witness and the ledger are":            {"split", []string{"x0", "m"}, true},
		"one witness is, so the ledger decides":   {"split", []string{"x0"}, false},
		"a worker that is not of its home is":     {"split", []string{"w1"}, false},
		"a scheduler is, which decides no winner": {"split", []string{"s1"}, false},
	} {
		s := newStory()
		for name, role := range map[string]string{"x0": history.Worker, "x1": history.Worker, "x2": history.Worker, "m": history.Ledger} {
			add(s, &history.Node{Name: name, Role: role, Cell: 1})
		}
		s.fault(c.do, 20, 40, c.nodes...)
		for sandbox.KeyOf(&sandbox.Spec{Run: "r", Key: fmt.Sprint("k", s.keys+1)})[7]%2 != 1 {
			s.keys++
		}
		a := s.run("w0", 20, 100)
		s.drop(a.proc)
		a.lost(42)
		require.Equal(t, !c.explained, slices.Contains(s.judge(t).Broken(), "P9.explained"), name)
	}
}
