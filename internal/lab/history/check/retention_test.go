package check_test

import (
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const expired = apiv1.Error_expired

// reuse is another sandbox for the same key.
func (l life) reuse(from, until float64) life {
	next := l.run("w1", from, until)
	next.create.Key, next.proc.Key, next.result.Key, next.create.Purpose = l.create.Key, l.create.Key, l.create.Key, history.Repeat
	return next
}

func expiringKeys(s *story) bugs {
	s.meta.Retention = 10e9
	a := s.run("w0", 10, 20)
	a.read(31, 0).Code = expired
	gone := a.repeat(32, expired)
	a.repeat(33, history.OK).ID = "never-ran"
	b := a.reuse(40, 50)
	retry := b.repeat(55, history.OK)
	retry.State = exited
	c := a.reuse(70, 80)
	c.create.Purpose, c.create.ResultBytes, c.result.Bytes = history.Mismatch, 101, 101
	other := b.repeat(75, apiv1.Error_conflict)
	return bugs{
		"expiry.key: counted from the start":        func() { a.reuse(25, 26) },
		"P3.one-id: the second is forgotten early":  func() { retry.ID = "x" },
		"P3.retry-finds: 410 within the retention":  func() { gone.Sent, gone.Returned = at(29), at(29.1) },
		"P3.retry-finds: 410 for the second":        func() { retry.Code = expired },
		"P3.mismatch: compared with the first":      func() { other.Code, other.ID, other.Worker = history.OK, c.create.ID, "w1" },
		"expiry.key: an expired key is a bad one":   func() { gone.Code = apiv1.Error_bad_request },
		"expiry.key: 503 after one offer":           func() { a.repeat(100, unavailable) },
		"P5.answered: 503 after two offers":         func() { a.repeat(34, unavailable).Attempts = 2 },
		"P3.retry-finds: 503 for the second":        func() { b.repeat(45, unavailable).Attempts = 2 },
		"P6.forward: its status expires early":      func() { a.read(29, 0).Code = expired },
		"P10.in-time: the second's result is a dup": func() { s.drop(b.result) },
		"P2.one-process: the first starts again":    func() { p := again(s, a.proc); p.Nonce = 99 },
	}
}

func freedKeys(s *story) bugs {
	s.meta.Retention = 10e9
	s.fault("pause", 150, 152, "w3")
	a := s.run("w0", 10, 20)
	a.repeat(160, expired) // A witness may have been replaced, and begun to count again.
	b := s.run("w0", 10, 20)
	b.repeat(65, expired)
	b.repeat(110, history.OK).ID = "left-by-the-last-create"
	return bugs{
		"expiry.key: 503 after eight offers, long after a second use": func() { a.reuse(40, 50); a.repeat(110, unavailable).Attempts = 8 },
		"expiry.freed: a fresh 200 that never runs":                   func() { a.repeat(100, history.OK).ID = "vanished" },
		"expiry.freed: 410 nine retentions after the end":             func() { a.repeat(110, expired) },
		"expiry.freed: 409 as late":                                   func() { a.repeat(110, apiv1.Error_conflict) },
	}
}

func lateAnswers(s *story) bugs {
	s.fault("delay", 10, 40, "w0", "w1", "w2", "w3").Amount = 950
	s.fault("pause", 60, 73, "s0")
	slow := s.refuse(15)
	slow.Code, slow.Returned = unavailable, at(21)
	paused := s.refuse(60.5)
	paused.Code, paused.Returned = unavailable, at(73.5)
	s.run("w0", 100, 110)
	return bugs{
		"P5.in-time: 13 s late while the workers' packets are": func() { slow.Returned = at(28) },
		"P5.in-time: another scheduler was paused":             func() { paused.Scheduler = "s1" },
	}
}

func reusedRun(s *story) bugs {
	s.fault("pause", 50, 53, "s0")
	add(s, &history.Kill{Run: "r", Sent: at(20), Returned: at(20.1)})
	add(s, &history.Kill{Run: "r", Sent: at(50), Returned: at(51), Code: unavailable})
	s.run("w0", 10, 100).killed(21)
	s.run("w0", 52, 100).killed(54)
	next, last := s.run("w0", 20.2, 30), s.run("w0", 70, 80)
	page := add(s, &history.Visit{Run: "r", Resumed: true, CaughtUp: at(51), At: at(52), Missing: []uint32{0}})
	return bugs{
		"partial: a page lacks a sound cell":          func() { page.CaughtUp, page.At = at(30), at(31) },
		"partial: a kill skips a sound cell":          func() { add(s, &history.Kill{Run: "q", Sent: at(30), Returned: at(31), Missing: 1}) },
		"kill.reach: a worker hears of it late":       func() { next.killed(24) },
		"kill.reach: an unknown outcome, long before": func() { last.killed(71) },
	}
}

func (l life) resumed(t float64) *history.Result {
	r := again(l.story, l.result)
	r.Resumed, r.At = true, at(t)
	return r
}

// visit ends a stretch of the resumed reader's.
func (s *story) visit(caughtUp, t float64, code apiv1.Error_Code) *history.Visit {
	return add(s, &history.Visit{Run: "r", Resumed: true, CaughtUp: at(caughtUp), At: at(t), Code: code})
}

func resumedReader(s *story) bugs {
	s.meta.ResultRetention, s.meta.OldestSegment = 30e9, 85e9
	s.fault("kill", 100, 101, "w1")
	early, kept, last := s.run("w0", 1, 5), s.run("w0", 1, 70), s.run("w0", 1, 90)
	s.run("w0", 1, 20) // It expires unread.
	first, recent, final := early.resumed(10), kept.resumed(80.1), last.resumed(105)
	s.visit(10, 10, history.OK)
	refusal := s.visit(10, 80, expired)
	s.visit(80.2, 80.2, history.OK)
	s.visit(105, 105, history.OK)
	loss := again(s, s.run("w1", 90, 150).dies(100).lost(112))
	loss.Resumed, loss.At = true, at(130)
	s.visit(130, 130, history.OK)
	return bugs{
		"P10.resumes: a result is skipped":        func() { s.drop(final) },
		"P10.resumes: a loss is skipped":          func() { s.drop(loss) },
		"P10.resumes: it skips without a 410":     func() { s.drop(refusal) },
		"P10.resumes: it starts over at the end":  func() { s.drop(recent) },
		"P10.resumes: skipped before it expired":  func() { s.drop(first) },
		"P10.resumes: a result comes twice":       func() { last.resumed(130) },
		"P10.resumes: it rotted":                  func() { final.Intact = false },
		"expiry.store: nothing is deleted":        func() { s.meta.OldestSegment = 195e9 },
		"expiry.cursor: 410 within the retention": func() { refusal.CaughtUp = at(60) },
		"expiry.cursor: a good cursor is bad":     func() { refusal.Code = apiv1.Error_bad_request },
		"expiry.cursor: a reader that keeps up":   func() { s.visit(150, 151, expired).Resumed = false },
	}
}

func damagedStore(s *story) bugs {
	damage := s.fault("damage_segments", 30, 30, "store")
	damage.Amount = 2
	unreadable := func(exit float64) {
		add(s, &history.Loss{Run: "r", ID: s.run("w0", 1, exit).create.ID, At: at(50), Exited: true, Resumed: true})
	}
	unreadable(20)
	loss := s.run("w0", 1, 29).lost(31)
	loss.Exited = true
	again(s, loss).Resumed = true
	s.visit(50, 50, history.OK)
	return bugs{
		"P10.damage: the rest of the segment": func() { unreadable(21) },
		"P10.resumes: stored afterwards":      func() { damage.Amount++; unreadable(40) },
		"P9.explained: stored afterwards":     func() { damage.Amount++; s.run("w0", 1, 60).lost(61).Exited = true },
		"P10.durable: stored afterwards": func() {
			second := again(s, s.run("w0", 1, 60).result)
			second.Again, second.At, second.Code = true, at(70), apiv1.Error_result_lost
		},
		"P10.in-time: damage stops the feed": func() { s.run("w0", 1, 60).result.At = at(125) },
	}
}
