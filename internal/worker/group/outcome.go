package group

import (
	"cmp"
	"context"
	"fmt"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/verdict"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A program can fail because the platform has failed or delayed another service, which it was waiting for. So no outcome
// is passed on until each of the others has been looked at.

// minStarvedS is the least stall for which the runtime calls a sandbox starved.
const minStarvedS = 0.5

// usageOf returns how the platform has delayed a service so far, and fails if it is lost.
func (g *Group) usageOf(ctx context.Context, s *service) (_ *apiv1.Usage, memoryKills uint32, _ error) {
	g.mu.Lock()
	process, result := s.process, s.result
	g.mu.Unlock()
	if metered, ok := process.(runtime.Metered); ok && result == nil {
		usage, memoryKills, err := metered.SoFar(ctx)
		if err != runtime.ErrEnded {
			return usage, memoryKills, err
		}
	}
	if result.GetReason() == apiv1.Reason_out_of_memory {
		memoryKills = 1
	}
	return result.GetUsage(), memoryKills, g.loss()
}

// usageOfOthers has one for each service, which is nil for this one.
func (g *Group) usageOfOthers(ctx context.Context, own *service) (usages []*apiv1.Usage, err error) {
	usages = make([]*apiv1.Usage, len(g.services))
	for i, s := range g.services {
		if s == own {
			continue
		}
		if usages[i], _, err = g.usageOf(ctx, s); err != nil {
			return nil, err
		}
	}
	return usages, nil
}

// A freezeWatcher is a site whose runtime measures freezes.
type freezeWatcher interface {
	WatchFreezes(runtime.Process) func() verdict.Freezes
}

// watchFreezes returns what says how a process, which may be nil, has been frozen since now.
func (g *Group) watchFreezes(process runtime.Process) func() verdict.Freezes {
	if watcher, ok := g.site.(freezeWatcher); ok && process != nil {
		return watcher.WatchFreezes(process)
	}
	return func() verdict.Freezes { return verdict.Freezes{} }
}

func (g *Group) watchOthers(own *service) (watches []func() verdict.Freezes) {
	g.mu.Lock()
	running := g.running()
	g.mu.Unlock()
	for _, s := range running {
		if s != own {
			watches = append(watches, g.watchFreezes(s.process))
		}
	}
	return watches
}

// vouch fails if the platform has failed a volume, or any service but this one.
func (g *Group) vouch(ctx context.Context, own *service) error {
	_, err := g.usageOfOthers(context.WithoutCancel(ctx), own)
	return cmp.Or(err, g.checkSite())
}

// SoFar implements runtime.Metered.
func (g *Group) SoFar(ctx context.Context) (total *apiv1.Usage, allKills uint32, _ error) {
	total = &apiv1.Usage{}
	for _, s := range g.services {
		usage, memoryKills, err := g.usageOf(ctx, s)
		if err != nil {
			return nil, 0, err
		}
		addDelays(total, usage)
		allKills += memoryKills
	}
	return total, allKills, nil
}

func addDelays(total, usage *apiv1.Usage) {
	total.StalledS, total.FrozenS = max(total.StalledS, usage.GetStalledS()), max(total.FrozenS, usage.GetFrozenS())
	total.Starved = total.Starved || usage.GetStarved()
}

// mayBeOthersFault reports whether a starved service may be why a program of another ended so. A timeout counts,
// since the runtime has extended it only by the program's own stalls.
func mayBeOthersFault(o sandbox.Outcome, outputIsVerdict bool) bool {
	switch o.GetReason() {
	case apiv1.Reason_completed:
		return o.GetExitCode() != 0 || outputIsVerdict
	case apiv1.Reason_timeout, apiv1.Reason_failed_to_start:
		return true
	}
	return false
}

// A command is one that Exec has started in a service.
type command struct {
	runtime.Command
	group           *Group
	service         *service
	othersBefore    []*apiv1.Usage
	othersFreezes   []func() verdict.Freezes
	outputIsVerdict bool
}

func (c *command) Follow(emit func(*apiv1.ExecEvent) error) error {
	return c.group.explain(c.service, c.Command.Follow(func(event *apiv1.ExecEvent) error {
		if event.Exit != nil {
			if err := c.judge(event.Exit); err != nil {
				return err
			}
		}
		return emit(event)
	}))
}

// judge adds to an exit what has befallen the other services since the command began.
func (c *command) judge(exit *apiv1.ExecEvent_Exit) error {
	others, err := c.group.usageOfOthers(context.Background(), c.service)
	if err := cmp.Or(err, c.group.checkSite()); err != nil {
		return err
	}
	exit.Usage = cmp.Or(exit.Usage, &apiv1.Usage{})
	starved, frozen := false, false
	for _, watch := range c.othersFreezes {
		freezes := watch()
		exit.Usage.FrozenS, frozen = max(exit.Usage.FrozenS, freezes.Longest(exit.Reason).Seconds()), frozen || freezes.MayHaveFiredOthersTimer()
	}
	for i, now := range others {
		before := c.othersBefore[i]
		starved = starved || now.GetStarved() && (!before.GetStarved() || now.StalledS-before.StalledS >= minStarvedS)
	}
	exit.Usage.Starved = exit.Usage.Starved || starved
	c.group.mu.Lock()
	defer c.group.mu.Unlock()
	if exit.Unscorable = sandbox.WhyUnscorable(exit); exit.Reason != apiv1.Reason_failed_to_start && mayBeOthersFault(exit, c.outputIsVerdict) {
		exit.Unscorable = cmp.Or(exit.Unscorable, c.group.doubtOfOthers(c.service, frozen, starved))
	}
	return nil
}

// doubtOfOthers says why a failure in one service must not be scored, if another was delayed, or has an outcome that the platform
// may have caused. One that a call has stopped was not waited for. It is called with mu held.
func (g *Group) doubtOfOthers(own *service, frozen, starved bool) string {
	for _, s := range g.services {
		if s != own && !s.stopped && s.result.GetUnscorable() != "" {
			return s.result.Unscorable
		}
	}
	switch {
	case frozen:
		return sandbox.Frozen
	case starved:
		return sandbox.Starved
	}
	return ""
}

// result is nil if the group is lost.
func (g *Group) result() *apiv1.Result {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.lost != nil {
		return nil
	}
	main := cmp.Or(g.main().result, &apiv1.Result{})
	result := &apiv1.Result{
		ExitCode: main.ExitCode, Reason: main.Reason, Unscorable: main.Unscorable, Usage: &apiv1.Usage{},
		Stdout: main.Stdout, Stderr: main.Stderr, Files: main.Files, UnreadFiles: main.UnreadFiles, Truncated: main.Truncated,
		StartedUs: g.startedUs, EndedUs: nowUs(), RefusedDestinations: g.refusedOfEnded(),
	}
	switch e := g.ending; {
	case e.reason == apiv1.Reason_failed_to_start:
		failed := runtime.FailedToStart(fmt.Errorf("%s%s", e.why, e.culprit.log()))
		result.Reason, result.ExitCode, result.Stdout, result.Files = e.reason, failed.ExitCode, nil, nil
		result.Stderr = failed.Stderr[:min(len(failed.Stderr), g.maxResultBytes)]
		result.Truncated = len(result.Stderr) < len(failed.Stderr)
	case e.reason != apiv1.Reason_reason_unspecified:
		result.Reason, result.ExitCode = e.reason, runtime.KilledExitCode
	}

	room, othersFrozen, othersStarved := g.maxResultBytes-len(result.Stdout)-len(result.Stderr), false, false
	for _, file := range result.Files {
		room -= len(file.Content)
	}
	for _, s := range g.services {
		status := s.status(0)
		if s != g.main() {
			status = s.status(max(room, 0))
		}
		usage := s.result.GetUsage()
		result.Services, room = append(result.Services, status), room-len(status.Stdout)-len(status.Stderr)
		result.Usage.CpuS, result.Usage.PeakMemoryMib = result.Usage.CpuS+usage.GetCpuS(), result.Usage.PeakMemoryMib+usage.GetPeakMemoryMib()
		addDelays(result.Usage, usage)
		if s.process != nil && (s != g.main() || result.Reason == apiv1.Reason_failed_to_start) {
			othersFrozen, othersStarved = othersFrozen || s.freezes().MayHaveFiredOthersTimer(), othersStarved || usage.GetStarved()
		}
	}
	result.Services[0].Truncated = main.Truncated
	if !(g.idle && result.Reason == apiv1.Reason_timeout) && mayBeOthersFault(result, g.outputIsVerdict) {
		result.Unscorable = cmp.Or(sandbox.WhyUnscorable(result), g.doubtOfOthers(g.main(), othersFrozen, othersStarved))
	}
	return result
}

// log follows the reason why a group failed to start. The service may be nil.
func (s *service) log() string {
	if s == nil || len(s.result.GetStdout())+len(s.result.GetStderr()) == 0 {
		return ""
	}
	status := s.status(sandbox.MaxServiceLogBytes)
	return fmt.Sprintf("\nThe output of %s:\n%s%s", s.name, status.Stdout, status.Stderr)
}

// status has up to so many bytes of its output, and gives stderr the first claim on them.
func (s *service) status(room int) *apiv1.ServiceStatus {
	status, r := &apiv1.ServiceStatus{Name: s.name, Phase: s.phase, ImageDigest: s.digest}, s.result
	if r != nil {
		status.Exit = &apiv1.ExecEvent_Exit{ExitCode: r.ExitCode, Reason: r.Reason, Usage: r.Usage, Unscorable: sandbox.WhyUnscorable(r)}
		status.Stderr = r.Stderr[:min(len(r.Stderr), room)]
		status.Stdout = r.Stdout[:min(len(r.Stdout), room-len(status.Stderr))]
		status.Truncated = r.Truncated || len(r.Stdout)+len(r.Stderr) > room
	}
	return status
}
