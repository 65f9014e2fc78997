package group

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/verdict"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A Group is a runtime.Process. It is starting until every service is up or has ended, and then runs. Whatever ends it sets
// its ending and kills the services, and its result is made once each of them has reported.
type Group struct {
	id              sandbox.ID
	site            runtime.Site
	logger          *slog.Logger
	services        []*service
	idle            bool // it outlives its main service's program
	isScored        bool // or else no program of its caller's runs until it is up
	outputIsVerdict bool
	maxResultBytes  int
	startedUs       int64

	// live ends with the ending. Its cause is what calls then get.
	live    context.Context
	endLive context.CancelCauseFunc
	// present counts what still uses the site: the services that are not gone, and the goroutines that start them.
	present sync.WaitGroup
	// changing is held by a call that changes every service.
	changing sync.Mutex

	mu      sync.Mutex
	changed chan struct{} // made by a goroutine that waits, and closed at the next change
	ending  *ending
	lost    error // it outranks the ending
	clock   clock
	network *apiv1.Network
	report  func() // nil once it has been called
}

// An ending is why a group ends. Its reason is unspecified if the main service's outcome is the group's.
type ending struct {
	reason  apiv1.Reason
	why     string   // of failed_to_start
	culprit *service // likewise, if one is to blame
}

// A service's first fields never change. The group's mu guards the rest.
type service struct {
	name, digest string
	hasPolicy    bool // the group's, and a way out of its own
	dependsOn    []*apiv1.Dependency
	// follows are the conditions of a scored main service that its create does not name: that all be up which do not wait for it.
	follows []*apiv1.Dependency
	check   *apiv1.HealthCheck

	phase     apiv1.ServiceStatus_Phase
	launching bool                   // the runtime is starting it
	process   runtime.Process        // nil until it has
	result    *apiv1.Result          // nil until it has ended, and if it is lost
	freezes   func() verdict.Freezes // since its start; nil until then
	wasUp     bool
	isExcused bool // it has failed to come up, but too late to fail its group
	stopped   bool // by a call
}

// isLive reports whether some of its code may be running.
func (s *service) isLive() bool {
	return s.phase != apiv1.ServiceStatus_ended && (s.launching || s.process != nil)
}

func (g *Group) main() *service { return g.services[0] }

func (g *Group) index(name string) int {
	return slices.IndexFunc(g.services, func(s *service) bool { return s.name == name || name == "" })
}

// await is called with mu held, and lets go of it until holds is true or ctx has ended. It returns the last answer of holds.
func (g *Group) await(ctx context.Context, holds func() bool) bool {
	for !holds() {
		if ctx.Err() != nil {
			return false
		}
		if g.changed == nil {
			g.changed = make(chan struct{})
		}
		changed := g.changed
		g.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		g.mu.Lock()
	}
	return true
}

// noteChange is called with mu held, after every change.
func (g *Group) noteChange() {
	if g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
	if g.ending != nil && g.report != nil && !slices.ContainsFunc(g.services, (*service).isLive) {
		go g.report()
		g.report = nil
	}
}

func (g *Group) isUp() bool {
	return !slices.ContainsFunc(g.services, func(s *service) bool { return !s.wasUp })
}

func (g *Group) isLaunching() bool {
	return slices.ContainsFunc(g.services, func(s *service) bool { return s.launching })
}

// running returns the services that have a process which has not ended.
func (g *Group) running() []*service {
	return slices.DeleteFunc(slices.Clone(g.services), func(s *service) bool { return s.process == nil || s.phase == apiv1.ServiceStatus_ended })
}

// Kill implements runtime.Process.
func (g *Group) Kill() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.end(ending{reason: apiv1.Reason_killed})
}

// end is called with mu held. The first ending holds.
func (g *Group) end(e ending) {
	if g.ending == nil {
		g.ending = &e
		g.clock.stop()
		if e.why != "" {
			g.endLive(sandbox.Conflict("the sandbox has ended, since it failed to start: %s", e.why))
		}
		g.endLive(runtime.ErrEnded)
		for _, s := range g.running() {
			s.process.Kill()
		}
	}
	g.noteChange()
}

// lose is called with mu held.
func (g *Group) lose(why error) {
	if g.lost == nil {
		g.lost = sandbox.Lost("sandbox %s was lost: %v", g.id, why)
		g.endLive(g.lost)
	}
	g.end(ending{})
}

// loseToHost is for a failure that no service's runtime has logged. It is called with mu held.
func (g *Group) loseToHost(why error) {
	if g.lost == nil && !errors.Is(why, runtime.ErrFenced) {
		g.logger.Warn("a sandbox is lost", "id", g.id, "because", why)
	}
	g.lose(why)
}

func (g *Group) loseUnlessEnded(why error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ending == nil {
		g.loseToHost(why)
	}
}

// noteEnd takes a service's result, which is nil if it is lost. It is called with mu held.
func (g *Group) noteEnd(s *service, result *apiv1.Result) {
	s.phase, s.result = apiv1.ServiceStatus_ended, result
	switch reason := result.GetReason(); {
	case result == nil:
		g.lose(errors.New("the platform failed its service " + s.name))
	case reason == apiv1.Reason_failed_to_start:
		g.fail(s, "could not be started")
	case s == g.main() && (reason == apiv1.Reason_timeout || !g.idle && !(s.stopped && reason == apiv1.Reason_killed)):
		g.end(ending{})
	case result.ExitCode != 0 && g.isAwaited(s, apiv1.Dependency_succeeded):
		g.fail(s, howItEnded(result))
	}
	if s == g.main() {
		g.takeOverClock()
	}
	g.noteChange()
}

// fail ends a group that cannot come up, by the fault of one service. It is called with mu held.
//
// That is no outcome to score. So once a scored program may have run, and could have brought it about, the group goes on instead.
func (g *Group) fail(s *service, how string) {
	main := g.main()
	if g.isScored && (main.launching || main.process != nil) && main.result.GetReason() != apiv1.Reason_failed_to_start {
		s.isExcused, s.wasUp, s.phase = true, true, max(s.phase, apiv1.ServiceStatus_up)
		g.noteChange()
		return
	}
	g.end(ending{apiv1.Reason_failed_to_start, "service " + s.name + " " + how, s})
}

// finish is called once, when no service can run any more.
func (g *Group) finish(done func(*apiv1.Result), gone func()) {
	if g.ending.reason != apiv1.Reason_killed && g.loss() == nil {
		_ = g.checkSite() // a failure is the group's loss
	}
	done(g.result())
	g.present.Wait()
	gone()
	g.site.Close()
}

func (g *Group) loss() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lost
}

// checkSite fails if the group is lost.
func (g *Group) checkSite() error {
	err := g.site.Check()
	g.mu.Lock()
	defer g.mu.Unlock()
	if err != nil {
		g.loseToHost(err)
	}
	return g.lost
}

// Eviction implements runtime.Evictable.
func (g *Group) Eviction() *apiv1.Eviction {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range g.services {
		if process, ok := s.process.(runtime.Evictable); ok && process.Eviction() != nil {
			return process.Eviction()
		}
	}
	return nil
}

func nowUs() int64 { return time.Now().UnixMicro() }
