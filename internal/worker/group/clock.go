package group

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// While the main service runs, its runtime keeps the group's timeout, and extends it by the platform's delays. The others have
// the longest timeout there is, so that they cannot end under it. Before and after, the group's own clock keeps it.

// A clock stands still during pauses. The group's mu guards it.
type clock struct {
	pausedAt  time.Time // zero unless it is paused
	pausedFor time.Duration
	due       time.Duration // as now reads
	timer     *time.Timer   // nil unless it keeps the timeout
}

var epoch = time.Now()

func (c *clock) isPaused() bool { return !c.pausedAt.IsZero() }

func (c *clock) now() time.Duration { return cmp.Or(c.pausedAt, time.Now()).Sub(epoch) - c.pausedFor }

func (c *clock) left() time.Duration { return c.due - c.now() }

func (c *clock) stop() {
	if c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
}

func (c *clock) pause() {
	c.pausedAt = time.Now()
	c.arm()
}

func (c *clock) resume() {
	if c.isPaused() {
		c.pausedFor, c.pausedAt = c.pausedFor+time.Since(c.pausedAt), time.Time{}
		c.arm()
	}
}

// untilTimeout is left, unless a pause lasts for as long as it may.
func (c *clock) untilTimeout() time.Duration {
	if c.isPaused() {
		return c.left() + sandbox.MaxPause - time.Since(c.pausedAt)
	}
	return c.left()
}

func (c *clock) arm() {
	if c.timer != nil {
		c.timer.Reset(c.untilTimeout())
	}
}

// setClock has the group keep its timeout. It is called with mu held.
func (g *Group) setClock(timeout time.Duration) {
	if g.clock.stop(); g.ending == nil {
		g.clock.due = g.clock.now() + timeout
		g.clock.timer = time.AfterFunc(g.clock.untilTimeout(), g.timeOut)
	}
}

// takeOverClock is called with mu held, when the main service has ended and the group goes on.
func (g *Group) takeOverClock() {
	if main := g.main(); main.process != nil && g.ending == nil { // with no process, the clock was never stopped
		_, deadlineUs := main.process.Lifetime()
		g.setClock(time.Until(time.UnixMicro(deadlineUs)))
	}
}

func (g *Group) timeOut() {
	g.mu.Lock()
	defer g.mu.Unlock()
	main := g.main()
	g.await(g.live, func() bool { return !g.isLaunching() && (main.process != nil || g.awaitedBy(main) != nil) }) // a slow start is the host's fault
	switch {
	case g.clock.timer == nil || g.clock.untilTimeout() > 0:
	case main.process != nil:
		g.end(ending{reason: apiv1.Reason_timeout})
	default:
		d := g.awaitedBy(main)
		why := "timeout_s passed while " + main.name + " waited for " + d.Service + " to have " + conditionWords[d.Condition]
		g.end(ending{apiv1.Reason_failed_to_start, why, g.services[g.index(d.Service)]})
	}
}

var conditionWords = map[apiv1.Dependency_Condition]string{
	apiv1.Dependency_started: "started", apiv1.Dependency_healthy: "turned healthy", apiv1.Dependency_succeeded: "succeeded",
}

// Lifetime implements runtime.Process.
func (g *Group) Lifetime() (startedUs, deadlineUs int64) {
	g.mu.Lock()
	main, keepsIt, left := g.main().process, g.clock.timer != nil, g.clock.left()
	g.mu.Unlock()
	if deadlineUs = nowUs() + left.Microseconds(); main != nil && !keepsIt {
		_, deadlineUs = main.Lifetime()
	}
	return g.startedUs, deadlineUs
}

// SetTimeout implements runtime.Process.
func (g *Group) SetTimeout(timeout time.Duration) error {
	if _, err := g.awaitUp(context.Background(), ""); err != nil {
		return err
	}
	g.changing.Lock()
	defer g.changing.Unlock()
	err := g.forEach(func(s *service) error {
		if s == g.main() {
			return s.process.SetTimeout(timeout)
		}
		return s.process.SetTimeout(sandbox.MaxTimeout)
	})
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil && g.clock.isPaused() {
		return sandbox.ErrPaused
	}
	if err == nil && g.clock.timer != nil {
		g.setClock(timeout)
	}
	return err
}

// Pause implements runtime.Process. No service starts until Resume.
func (g *Group) Pause(ctx context.Context) error {
	g.mu.Lock()
	g.clock.pause()
	isStill := g.await(ctx, func() bool { return !g.isLaunching() })
	g.mu.Unlock()
	err := ctx.Err()
	if isStill {
		err = g.forEach(func(s *service) error { return s.process.Pause(ctx) })
	}
	if err != nil {
		g.Resume()
	}
	return err
}

// Resume implements runtime.Process.
func (g *Group) Resume() {
	_ = g.forEach(func(s *service) error { s.process.Resume(); return nil }) // its end is no matter
	g.mu.Lock()
	defer g.mu.Unlock()
	g.clock.resume()
	g.noteChange()
}

// forEach acts on the running services side by side. One that ends meanwhile is passed over.
func (g *Group) forEach(act func(*service) error) error {
	g.mu.Lock()
	running := g.running()
	g.mu.Unlock()
	errs := make([]error, len(running))
	var acting sync.WaitGroup
	for i, s := range running {
		acting.Go(func() {
			if errs[i] = act(s); errs[i] == runtime.ErrEnded {
				errs[i] = g.awaitEnd(s)
			}
		})
	}
	acting.Wait()
	return cmp.Or(g.loss(), context.Cause(g.live), cmp.Or(errs...))
}
