package group

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Checks come at Docker's times, and no sooner. Tasks count on that: while PostgreSQL and MySQL set themselves up, they
// briefly run a server that passes the usual checks.

const (
	// minCheckGap bounds the worker's own work for a check that has a tiny interval.
	minCheckGap = 10 * time.Millisecond
	// maxCheckOutputBytes of a check's output are shown if it is the last.
	maxCheckOutputBytes = 1024
)

// checkHealth returns once a service is up, or its group has ended.
func (g *Group) checkHealth(s *service) {
	age := g.newAge(s)
	for failures := uint32(0); ; {
		gap, mayFail := s.check.IntervalS, sandbox.Seconds(s.check.StartPeriodS)
		if age() < mayFail {
			gap = s.check.StartIntervalS
		}
		if !g.sleep(s, age, max(sandbox.Seconds(gap), minCheckGap)) {
			break
		}
		counts := age() >= mayFail
		exit, output := g.runCheck(s)
		if exit != nil && exit.ExitCode == 0 {
			break
		}
		if exit == nil || !counts || sandbox.WhyUnscorable(exit) != "" {
			continue
		}
		if failures++; failures >= s.check.Retries {
			g.mu.Lock()
			defer g.mu.Unlock()
			if s.result == nil {
				last := howItEnded(&apiv1.Result{Reason: exit.Reason, ExitCode: exit.ExitCode})
				g.fail(s, fmt.Sprintf("never turned healthy: its check failed %d times, and last %s, printing %q", failures, last, output))
			}
			g.noteHealth(s)
			return
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.noteHealth(s)
}

// noteHealth is called with mu held, when there is no more to check.
func (g *Group) noteHealth(s *service) {
	switch {
	case g.ending != nil:
	case s.result != nil && (s.result.ExitCode != 0 || g.isAwaited(s, apiv1.Dependency_healthy)):
		g.fail(s, howItEnded(s.result)+" before it was healthy")
	default:
		s.phase, s.wasUp = max(s.phase, apiv1.ServiceStatus_up), true
		g.noteChange()
	}
}

// newAge returns a clock of the time that a service has had since now. Pauses and the platform's delays are no part of it.
func (g *Group) newAge(s *service) func() time.Duration {
	unpaused := func() time.Duration {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.clock.now()
	}
	began := unpaused()
	return func() time.Duration {
		usage, _, _ := g.usageOf(g.live, s) // its loss ends the group
		return unpaused() - began - sandbox.Seconds(usage.GetStalledS())
	}
}

// sleep reports whether the service is still running, and not paused, once it has aged so much.
func (g *Group) sleep(s *service, age func() time.Duration, d time.Duration) bool {
	for due := age() + d; d > 0; d = due - age() {
		ctx, cancel := context.WithTimeout(g.live, max(d, time.Millisecond))
		g.mu.Lock()
		g.await(ctx, func() bool { return s.result != nil })
		g.await(g.live, func() bool { return !g.clock.isPaused() })
		isOver := s.result != nil || g.ending != nil
		g.mu.Unlock()
		cancel()
		if isOver {
			return false
		}
	}
	return true
}

// runCheck returns no exit if the platform kept the check from running.
func (g *Group) runCheck(s *service) (exit *apiv1.ExecEvent_Exit, output string) {
	req := &apiv1.ExecRequest{Command: s.check.Command, TimeoutS: s.check.TimeoutS, KillScope: apiv1.ExecRequest_descendants}
	command, err := g.exec(g.live, s, req)
	if err != nil {
		return nil, ""
	}
	var printed []byte
	_ = command.Follow(func(event *apiv1.ExecEvent) error { // it has no exit if it fails
		printed = append(append(printed, event.Stdout...), event.Stderr...)
		printed, exit = printed[:min(len(printed), maxCheckOutputBytes)], cmp.Or(event.Exit, exit)
		return nil
	})
	return exit, strings.TrimSpace(string(printed))
}
