package check_test

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// exec is a command that runs for a second, and completes.
func (l life) exec(number int, t float64) (*history.Exec, *history.Proc) {
	key, nonce := history.CommandKey(l.create.Key, number), uint64(1000+number)
	call := add(l.story, &history.Exec{
		Key: key, ID: l.create.ID, Intended: at(t), Sent: at(t), Returned: at(t + 1.01), Lifetime: time.Second, WantBytes: 50, WantExitCode: 2,
		ExitCode: 2, Reason: apiv1.Reason_completed, Nonce: nonce, Bytes: 50, Intact: true,
	})
	return call, add(l.story, &history.Proc{Key: key, ID: l.create.ID, Worker: l.create.Worker, Nonce: nonce, PID: 9, Started: at(t + 0.005)})
}

func commands(s *story) bugs {
	a := s.run("w0", 10, 100)
	call, proc := a.exec(0, 20)
	reread := again(s, call)
	reread.Again, reread.Offset, reread.Nonce, reread.Bytes = true, 30, 0, 40

	s.fault("kill", 30, 60, "s0")
	movedOn, _ := a.exec(1, 29.5)
	movedOn.Returned = at(36)

	cutShort, _ := a.exec(2, 99.5)
	cutShort.Returned, cutShort.Reason, cutShort.ExitCode, cutShort.Nonce, cutShort.Bytes = at(100.1), apiv1.Reason_killed, 137, 0, 0
	late, neverRan := a.exec(3, 101)
	s.drop(neverRan)
	late.Code, late.Reason, late.Nonce, late.Bytes = apiv1.Error_conflict, 0, 0, 0
	return bugs{
		"evidence: a command that nobody sent":         func() { s.drop(call, reread) },
		"exec.once: a retry ran it again":              func() { again(s, proc).Nonce++ },
		"exec.once: it ran in another sandbox":         func() { proc.ID = "other" },
		"exec.output: a piece came twice":              func() { call.Intact = false },
		"exec.output: a read from an offset differs":   func() { reread.Intact = false },
		"exec.output: the end is missing":              func() { call.Bytes-- },
		"exec.output: all of it is missing":            func() { call.Bytes, call.WantBytes, call.Nonce = 0, 0, 0 },
		"exec.output: another execution's":             func() { call.Nonce++ },
		"exec.output: made up, with no process":        func() { s.drop(proc) },
		"exec.output: the wrong exit code":             func() { call.ExitCode = 0 },
		"exec.answered: killed with its scheduler":     func() { movedOn.Reason = apiv1.Reason_killed },
		"exec.answered: a live sandbox reads as ended": func() { call.Code = apiv1.Error_conflict },
		"exec.answered: its key is forgotten":          func() { late.Code = apiv1.Error_not_found },
		"exec.answered: one that exited reads as lost": func() { late.Code = apiv1.Error_lost },
		"exec.in-time: it waited for a dead scheduler": func() { movedOn.Returned = at(60) },
	}
}
