package check_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	accepted, running, exited, lost = apiv1.State_accepted, apiv1.State_running, apiv1.State_exited, apiv1.State_lost
	refused, unavailable            = apiv1.Error_refused, apiv1.Error_unavailable
)

// A scene is a correct history, and bugs to plant in it. A bug's name begins with the rule that
// must catch it.
type scene func(s *story) bugs

type bugs map[string]func()

var scenes = map[string]scene{
	"one sandbox": oneSandbox, "retries": retries, "reads": reads, "kills": kills, "a full fleet": fullFleet,
	"a long cut": longCut, "a short cut": shortCut, "a crash": crash, "two crashes": twoCrashes, "a crash loop": crashLoop,
	"a lost quorum": lostQuorum, "harmless faults": harmlessFaults, "a wiped disk": wipedDisk, "a lost machine": lostMachine,
	"a frozen host": frozenHost, "the store down": storeDown, "steady load": steadyLoad, "a flood": flood,
	"a slow network": slowNetwork, "brief faults": briefFaults, "faults on other paths": otherPaths, "disks that forget": forgetfulDisks,
	"the witnesses erased": witnessesErased, "faults at other times": otherTimes,
	"keys that expire": expiringKeys, "a run's name used again": reusedRun, "a resumed reader": resumedReader, "a damaged store": damagedStore,
	"keys that are freed": freedKeys, "late answers": lateAnswers, "commands": commands, "logs": logs, "networks": networks, "groups": groups, "pauses": pauses, "guests": guests,
	"builds":           builds,
	"turns":            turns,
	"rewards":          rewards,
	"notices":          notices,
	"snapshots":        snapshots,
	"an accepted loss": acceptedLoss, "an accepted loss of keys": acceptedKeyLoss, "a lost index": lostIndex,
	"a restored segment": restoredSegment, "an eviction": eviction,
	"tenants": tenants,
}

func TestEachPlantedBugIsCaught(t *testing.T) {
	for name, scene := range scenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			good := newStory()
			planted := scene(good)
			require.Empty(t, good.judge(t).Violations)
			for bug := range planted {
				bad := newStory()
				scene(bad)[bug]()
				rule, _, _ := strings.Cut(bug, ": ")
				require.Contains(t, bad.judge(t).Broken(), rule, bug)
			}
		})
	}
}

func TestEveryRuleHasAPlantedBug(t *testing.T) {
	untested := newStory().judge(t).Cases
	for _, scene := range scenes {
		for bug := range scene(newStory()) {
			rule, _, _ := strings.Cut(bug, ": ")
			delete(untested, rule)
		}
	}
	require.Empty(t, slices.Sorted(maps.Keys(untested)))
}

func oneSandbox(s *story) bugs {
	a, other := s.run("w0", 10, 20), s.run("w1", 10, 20)
	second := again(s, a.result)
	second.Again, second.At = true, at(100)
	return bugs{
		"evidence: a writer died":                           func() { add(s, &history.Source{Name: "load"}) },
		"evidence: an observer died":                        func() { s.tornObserver = true },
		"evidence: an observer began late":                  func() { s.watch.From = at(1) },
		"evidence: a worker was not watched":                func() { s.watch.Workers = s.watch.Workers[:3] },
		"evidence: reports were dropped":                    func() { add(s, &history.Gap{Worker: "w0"}) },
		"evidence: a process that nobody asked for":         func() { s.drop(a.create) },
		"evidence: a worker that was not declared":          func() { a.create.Worker = "w9" },
		"evidence: skewed clocks":                           func() { a.proc.Started = at(9) },
		"evidence: no end record":                           func() { a.proc.Finished, a.proc.Alive, a.proc.Gone = 0, 0, 0 },
		"P1.accepted-runs: a dropped create":                func() { s.drop(a.proc, a.result) },
		"P1.accepted-runs: another worker ran it":           func() { a.proc.Worker = "w1" },
		"P1.accepted-first: acked, and sent on later":       func() { s.fault("pause", 9, 12, "w0") },
		"P9.explained: lost hides a dropped create":         func() { s.drop(a.proc); a.lost(25) },
		"P9.explained: a loss of nothing":                   func() { add(s, &history.Loss{Run: "r", ID: "x", At: at(5)}) },
		"P2.one-process: a short-lived duplicate":           func() { again(s, a.proc).Nonce = 99 },
		"P3.one-id: start both, and kill the loser":         func() { p := again(s, a.proc); p.Nonce, p.ID = 99, "x" },
		"P3.distinct-ids: a counter was reset":              func() { other.create.ID, other.proc.ID, other.result.ID = a.create.ID, a.create.ID, a.create.ID },
		"P5.refused-is-final: a timeout as a refusal":       func() { a.create.Code, a.create.Retryable = refused, true },
		"P5.not-queued: a queue behind accepted":            func() { a.proc.Started = at(13.1) },
		"P5.answered: no answer":                            func() { s.refuse(30).Code = unavailable },
		"P5.room: two witnesses and a ledger node are down": func() { s.fault("kill", 25, 35, "w2", "w3", "l0"); s.refuse(30) },
		"P6.forward-in-creates: no state, and not stale":    func() { a.create.State = 0 },
		"P5.room: refusing with an empty fleet":             func() { s.refuse(30) },
		"P10.once: delivered twice":                         func() { again(s, a.result) },
		"P10.true: a wrong byte":                            func() { a.result.Intact = false },
		"P10.true: truncated":                               func() { a.result.Bytes-- },
		"P10.true: a wrong code":                            func() { a.result.ExitCode = 0 },
		"P10.true: a wrong ID":                              func() { a.result.ID = "x" },
		"P10.true: another run's feed":                      func() { a.result.Run = "x" },
		"P10.true: an unseen process wrote it":              func() { a.result.Nonce = 99 },
		"P10.true: an orphan lives on":                      func() { a.proc.Alive, a.proc.Gone = at(199), 0 },
		"P10.true: a timeout that was not due":              func() { a.result.Reason = apiv1.Reason_timeout },
		"P10.true: it did start":                            func() { a.result.Reason = apiv1.Reason_failed_to_start },
		"P10.in-time: an untimed drain":                     func() { a.result.At = at(80.1) },
		"P10.in-time: never stored":                         func() { s.drop(a.result) },
		"P10.reaches-feed: the readers stopped early":       func() { s.drop(a.result); s.meta.End = at(30) },
		"P10.reaches-feed: unknown, and forgotten":          func() { a.create.Code = unavailable; s.drop(a.result) },
		"P10.durable: acked before fsync":                   func() { second.Code = apiv1.Error_not_found },
		"P10.durable: expired early":                        func() { second.Code = apiv1.Error_expired },
		"P10.durable: expired as if it had never lived":     func() { second.Code, second.At = apiv1.Error_expired, at(915) },
		"P10.durable: unreadable":                           func() { second.Code = unavailable },
		"P10.durable: it rotted":                            func() { second.Intact = false },
		"P12.isolated: the host's pid namespace":            func() { a.proc.PID = 4321 },
		"P12.isolated: a timer for a process":               func() { a.proc.PID = 0 },
	}
}

func retries(s *story) bugs {
	a := s.run("w0", 10, 20)
	racing, late, mismatch := a.repeat(9.999, history.OK), a.repeat(30, history.OK), a.repeat(12, apiv1.Error_conflict)
	late.State, mismatch.Purpose = exited, history.Mismatch
	a.read(26, exited)
	s.fault("kill", 40, 45, "s0")
	a.repeat(41, unavailable)
	last := a.repeat(60, history.OK)
	last.State = exited
	unknown := a.repeat(70, history.OK)
	unknown.State, unknown.Stale = apiv1.State_unknown, true
	return bugs{
		"P3.one-id: dedup in one scheduler only":       func() { racing.ID = "x" },
		"P3.one-id: a hashed ID on two workers":        func() { racing.Worker = "w1" },
		"P3.one-id: the key was forgotten at exit":     func() { late.ID = "x" },
		"P3.retry-finds: refused without a lookup":     func() { late.Code = refused },
		"P3.retry-finds: retry for ever":               func() { last.Code = unavailable },
		"P3.mismatch: the request is not compared":     func() { mismatch.Code = history.OK },
		"P5.retryable: a retry is called a conflict":   func() { late.Code = apiv1.Error_conflict },
		"P6.forward-in-creates: a guess flagged stale": func() { unknown.State = accepted },
		"P6.forward-in-creates: always accepted":       func() { late.State = accepted },
	}
}

func reads(s *story) bugs {
	a := s.run("w0", 10, 30)
	early, mid, lagging, end, last := a.read(14, accepted), a.read(16, running), a.read(35, running), a.read(36, exited), a.read(37, exited)
	// These two overlap, so their order is free.
	a.read(31, exited).Returned = at(35.5)
	return bugs{
		"P6.forward: a restarted cache":         func() { last.State = running },
		"P6.forward: not found after ok":        func() { early.Code = apiv1.Error_not_found },
		"P6.forward: expired early":             func() { last.Code = apiv1.Error_expired },
		"P6.forward: exited becomes lost":       func() { last.State = lost },
		"P6.forward: the code changes":          func() { last.ExitCode = 0 },
		"P6.true: running with no process":      func() { s.drop(a.proc) },
		"P6.true: exited while alive":           func() { a.read(29, exited) },
		"P6.true: a wrong code":                 func() { end.ExitCode = 0 },
		"P7.lag: a start is late":               func() { mid.State = accepted },
		"P7.lag: an exit is late":               func() { lagging.Sent, lagging.Returned = at(35.1), at(35.2) },
		"P7.lag: stale is no excuse":            func() { mid.State, mid.Stale = accepted, true },
		"P7.answered: an error with no fault":   func() { mid.Code = unavailable },
		"P7.answered: another scheduler's kill": func() { mid.Code = unavailable; s.fault("kill", 15, 17, "s1") },
	}
}

func kills(s *story) bugs {
	a, b := s.run("w0", 10, 100).killed(21), s.run("w0", 10, 100).killed(51)
	one, all := a.kill(20), add(s, &history.Kill{Run: "r", Sent: at(50), Returned: at(50.1)})
	unborn := s.run("w1", 30, 40).killed(30.01)
	unborn.kill(30.011)
	s.drop(unborn.proc)
	later := s.run("w2", 60, 70)
	return bugs{
		"kill: acknowledged and ignored":              func() { a.killed(25.1) },
		"kill: a run's kill misses one":               func() { b.killed(56) },
		"P10.true: a run's kill outlives its call":    func() { later.killed(61) },
		"P5.not-queued: a later kill hides the queue": func() { s.drop(a.proc) },
		"P10.true: killed by nobody":                  func() { s.drop(one) },
		"P10.true: a kill with exit code 0":           func() { a.result.ExitCode = 0 },
		"P8.no-needless-kill: killed by nobody":       func() { s.drop(all) },
	}
}

func fullFleet(s *story) bugs {
	var last life
	for i := range 80 {
		last = s.run(s.watch.Workers[i%4], 1, 50)
	}
	refusal, next := s.refuse(20), s.run("w3", 50, 60)
	s.meta.Expect = history.Expect{RefuseP99Ms: 100, AcceptP99Ms: 100, MinAcceptedFraction: 0.9, WorstSecondFraction: 0.95}
	return bugs{
		"P4.capacity: one slot too many":              func() { s.run("w0", 20, 20.03) },
		"P4.capacity: memory is not counted":          func() { last.create.MemoryMiB = 11_000 },
		"P4.capacity: CPU is not counted":             func() { last.create.CPUMillis = 1001 },
		"P4.capacity: starting ones are not counted":  func() { next.create.Sent, next.create.Returned = at(49), at(49.1) },
		"P5.retryable: a refusal that says not to":    func() { refusal.Retryable = false },
		"P5.room: slots leak":                         func() { s.refuse(70) },
		"expect: a refusal waits in the client":       func() { refusal.Intended = at(19.8) },
		"expect: unanswered calls count as very slow": func() { refusal.Code = unavailable },
		"expect: a shape starves":                     func() { s.meta.Expect.MinShapeFraction = 0.999 },
		"expect: too few are accepted":                func() { s.meta.Expect.MinAcceptedFraction = 0.999 },
	}
}

func flood(s *story) bugs {
	a := s.run("w0", 1, 50)
	s.meta.Expect.Floods = [][2]time.Duration{{20 * time.Second, 30 * time.Second}}
	refusal := s.refuse(20)
	s.refuse(31.9)
	return bugs{
		"P5.room: before the flood":           func() { s.refuse(19.9) },
		"P5.room: 2 s after the flood":        func() { s.refuse(32) },
		"P5.room: no flood was declared":      func() { s.meta.Expect.Floods = nil },
		"P5.answered: a flood gets no answer": func() { refusal.Code = unavailable },
		"P3.retry-finds: a retry is shed":     func() { refusal.Run, refusal.Key, refusal.Purpose = a.create.Run, a.create.Key, history.Repeat },
	}
}

func steadyLoad(s *story) bugs {
	var lives []life
	for i := range 400 {
		lives = append(lives, s.run(s.watch.Workers[i%4], float64(i)/4, float64(i)/4+2))
	}
	s.fault("pause", 89.9, 92.9, "l0", "l1", "l2")
	s.meta.Expect, s.meta.StoreObjects = history.Expect{WorstSecondFraction: 0.95, ResultP99Ms: 5000}, 100
	each := func(lives []life, plant func(life)) func() {
		return func() {
			for _, l := range lives {
				plant(l)
			}
		}
	}
	waitForLedger := func(l life) { l.proc.Started, l.create.Returned = at(93), at(93) }
	return bugs{
		"P12.no-stall: one second is slow":             each(lives[40:41], func(l life) { l.proc.Started = at(11.1) }),
		"P12.no-central-store: creates need a ledger":  each(lives[360:372], waitForLedger),
		"P12.no-herding: everyone picks the same":      each(lives, func(l life) { l.create.Attempts = 3 }),
		"P12.backlog: results are shipped too slowly":  each(lives, func(l life) { l.result.At += (l.result.At - at(0)) / 2 }),
		"P12.batched: more objects than batches":       func() { s.meta.StoreObjects = 10_000 },
		"expect: one result in fifty takes 6 s longer": each(lives[:8], func(l life) { l.result.At += 6e9 }),
	}
}
