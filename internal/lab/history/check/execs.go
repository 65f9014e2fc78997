package check

import (
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A command is everything that the history says of one key of an exec.
type command struct {
	calls []*history.Exec
	procs []*history.Proc // one record of each process
}

func (b *bucket) command(key string) *command {
	sandboxKey := history.SandboxKey(key)
	if b.commands[sandboxKey] == nil {
		b.commands[sandboxKey] = map[string]*command{}
	}
	ofSandbox := b.commands[sandboxKey]
	if ofSandbox[key] == nil {
		ofSandbox[key] = &command{}
	}
	return ofSandbox[key]
}

func (c *command) addProc(p *history.Proc) {
	if !slices.ContainsFunc(c.procs, func(q *history.Proc) bool { return q.Nonce == p.Nonce }) {
		c.procs = append(c.procs, p)
	}
}

// commands judges those of one key, which may have had several sandboxes.
func (j *judge) commands(sandboxes []*sandbox, commands map[string]*command) {
	for _, c := range commands {
		call := first(c.calls)
		i := slices.IndexFunc(sandboxes, func(s *sandbox) bool { return call != nil && s.id == call.ID && s.worker != nil })
		if !j.holds(evidence, i >= 0) {
			j.broke(evidence, "a command was never sent, or not to a sandbox that was accepted", call, first(c.procs))
			continue
		}
		if p := first(c.procs); p != nil {
			j.require(execOnce, len(c.procs) == 1, "a command ran twice", call, p, c.procs[len(c.procs)-1])
			j.require(execOnce, p.ID == call.ID, "a command ran in another sandbox", call, p)
		}
		for _, call := range c.calls {
			j.execOutput(sandboxes[i], call, first(c.procs))
			j.execAnswer(sandboxes[i], call)
		}
	}
}

func (j *judge) execOutput(s *sandbox, call *history.Exec, p *history.Proc) {
	j.require(execOutput, call.Intact, "a command's output has bytes that are wrong, missing or repeated", call)
	if call.Nonce != 0 {
		unseen := p == nil && s.worker.blind.touch(call.Sent, call.Returned.Add(observeWithin))
		j.require(execOutput, unseen || p != nil && p.Nonce == call.Nonce, "a command's output is not that of its process", call, p)
	}
	if call.Code == history.OK && call.Reason == apiv1.Reason_completed {
		whole := call.Offset > 0 || call.Nonce != 0 && call.Bytes == call.WantBytes
		j.require(execOutput, whole && call.ExitCode == call.WantExitCode, "a command completed with the wrong code, or without all of its output", call)
	}
}

func (j *judge) execAnswer(s *sandbox, call *history.Exec) {
	completed := call.Code == history.OK && call.Reason == apiv1.Reason_completed
	ended := call.Code == apiv1.Error_conflict || call.Code == apiv1.Error_lost || call.Code == history.OK && call.Reason == apiv1.Reason_killed
	wasEnding := s.proc == nil || s.proc.Alive <= call.Returned.Add(j.e) || s.killedBy(call.Returned.Add(j.e))
	j.require(execAnswered, completed || ended && wasEnding, "a command did not complete, and its sandbox's end does not explain that", call, s.proc)
	j.require(execAnswered, call.Code != apiv1.Error_lost || s.mayBeLost(), "a command was told that its sandbox was lost, and it was not", call, first(s.delivered))

	added := call.Returned.Sub(call.Sent) - call.Lifetime
	mayWait := j.during(call.Sent, call.Returned, s.worker.slowed, j.noScheduler, j.split)
	j.require(execInTime, added <= execWithin || mayWait, "a command was slow, though its worker and some scheduler were well", call)

	if completed && !call.Again {
		j.found.Execs++
		j.found.took(toExec, call.Intended, call.Returned.Add(-call.Lifetime))
		if !j.during(call.Sent, call.Returned, j.toKey[""], j.toWorker) {
			j.found.took(toCalmExec, call.Intended, call.Returned.Add(-call.Lifetime))
		}
	}
}

// mayBeLost goes by the sandbox's statuses and its feed. A result does not settle it after a fault, since that may have come late.
func (s *sandbox) mayBeLost() bool {
	for _, c := range s.claims(false) {
		if rank(c.state) == rankEnded {
			return c.state == apiv1.State_lost
		}
	}
	return len(s.delivered) == 0 || s.fault() != nil
}
