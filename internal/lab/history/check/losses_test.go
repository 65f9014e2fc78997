package check_test

import (
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func acceptedLoss(s *story) bugs {
	s.fault("accept_loss", 50, 52, "l0", "l1", "l2").Amount = 20
	kept, unknown, fenced, later := s.run("w0", 5, 10), s.run("w0", 40, 45), s.run("w0", 40, 100).dies(53), s.run("w0", 70, 80)
	s.drop(fenced.result)
	loss := add(s, &history.Loss{Run: "r", ID: fenced.create.ID, At: at(63)})
	waits := fenced.read(60, 0)
	waits.Code = apiv1.Error_unavailable
	unknown.read(70, 0).Code = apiv1.Error_unavailable
	exit := unknown.read(48, apiv1.State_exited)
	refusal := add(s, &history.Visit{Run: "r", CaughtUp: at(49), At: at(54), Code: apiv1.Error_bad_request})
	reread := again(s, kept.result)
	reread.At = at(55)
	exitsAndIsLost := func(t float64) {
		l := s.run("w0", 40, t)
		s.drop(l.result)
		add(s, &history.Loss{Run: "r", ID: l.create.ID, At: at(63)})
	}
	exitsAndIsLost(53) // the new life's fence caught it as it was about to exit
	return bugs{
		"P10.in-time: it was gone before the repair":  func() { exitsAndIsLost(51.8) },
		"P10.in-time: it outlived the fence":          func() { exitsAndIsLost(62.5) },
		"P10.in-time: it exited 3 s before the fence": func() { fenced.dies(56); exitsAndIsLost(53.01) },
		"P10.in-time: it exited after the fence":      func() { exitsAndIsLost(54) },
		"P3.distinct-ids: an ID is given twice": func() {
			later.create.ID, later.proc.ID, later.result.ID = fenced.proc.ID, fenced.proc.ID, fenced.proc.ID
		},
		"P3.one-id: only the lost disks had it":     func() { unknown.reuse(65, 75) },
		"P3.one-id: the repair killed it":           func() { fenced.reuse(65, 75) },
		"P3.one-id: the disk that was kept had it":  func() { kept.reuse(65, 75) },
		"P6.forward: an exit turns lost":            func() { unknown.read(65, apiv1.State_lost) },
		"P6.forward: a loss turns into an exit":     func() { unknown.read(47, apiv1.State_lost); s.drop(exit); unknown.read(65, apiv1.State_exited) },
		"P6.forward: it expires at the repair":      func() { waits.Code = expired },
		"after-loss: it is not found":               func() { waits.Code = apiv1.Error_not_found },
		"P10.reaches-feed: its loss is forgotten":   func() { s.drop(loss) },
		"P6.forward: the new life forgets too":      func() { later.read(90, 0).Code = apiv1.Error_not_found },
		"P10.once: it came twice before the loss":   func() { again(s, s.run("w0", 41, 43).result).At = at(48) },
		"P7.answered: the kept disk had its result": func() { kept.read(63, 0).Code = apiv1.Error_unavailable },
		"P7.answered: it has had 20 s to ask":       func() { unknown.read(73, 0).Code = apiv1.Error_unavailable },
		"P10.once: the reader was not told":         func() { s.drop(refusal) },
		"P10.once: it is another result":            func() { reread.Nonce++ },
		"expiry.cursor: long after the loss":        func() { add(s, &history.Visit{Run: "r", CaughtUp: at(90), At: at(91), Code: refusal.Code}) },
	}
}

func acceptedKeyLoss(s *story) bugs {
	s.fault("accept_key_loss", 50, 56, "w0", "w1", "w2")
	unpublished := s.run("w0", 49.5, 100).dies(50)
	s.drop(unpublished.result)
	second := unpublished.reuse(60, 70)
	published, elsewhere := s.run("w0", 30, 35), s.run("w3", 49.5, 55)
	return bugs{
		"P2.one-process: a forgotten ID starts again":  func() { second.proc.ID = unpublished.proc.ID },
		"after-loss: both of a key's sandboxes run":    func() { unpublished.proc.Alive = at(61) },
		"after-loss: it gets another process's result": func() { second.result.ID = unpublished.proc.ID },
		"P3.one-id: it ran twice before the loss":      func() { s.run("w0", 46, 47).reuse(48, 49) },
		"P3.one-id: it had been published":             func() { published.reuse(60, 70) },
		"P3.one-id: its worker lived":                  func() { elsewhere.reuse(60, 70) },
	}
}

func restoredSegment(s *story) bugs {
	s.fault("restore_segments", 20, 30, "store")
	loss := add(s, &history.Loss{Run: "r", ID: s.run("w0", 1, 5).create.ID, At: at(25), Exited: true, Resumed: true})
	s.visit(40, 40, history.OK)
	return bugs{"P10.resumes: the copy is back": func() { loss.At = at(39) }}
}

func lostIndex(s *story) bugs {
	s.fault("lose_index", 20, 30, "store")
	a := s.run("w0", 1, 5)
	result, refusal := a.resumed(31), s.visit(0, 25, apiv1.Error_result_lost)
	s.visit(31, 31, history.OK)
	return bugs{
		"expiry.cursor: the copy is back":       func() { refusal.At = at(40) },
		"P10.resumes: the gap is passed unread": func() { s.drop(result) },
	}
}
