package group

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// startWait is how long Start waits for the services that depend on nothing. Until then the group counts as a start that
	// its host is busy with. The rest may take minutes, and so goes on after Start has returned.
	startWait = 250 * time.Millisecond
	// fillWithin bounds the filling of volumes, which may wait for images. That time is the platform's, and no part of the timeout.
	fillWithin = 10 * time.Minute
)

// Start is runtime.Enclosure's, for a group.
func (p *Plan) Start(ctx context.Context, r runtime.Grouper, enclosure runtime.Enclosure, logger *slog.Logger,
	id sandbox.ID, done func(*apiv1.Result), gone func()) (runtime.Process, error) {
	site, err := openSite(ctx, r, enclosure, p.layout)
	if err != nil {
		return nil, err
	}
	g := &Group{
		id: id, site: site, logger: logger, startedUs: nowUs(), network: &apiv1.Network{AllowNetwork: p.create.AllowNetwork},
		idle: p.create.Idle, outputIsVerdict: p.create.OutputIsVerdict, maxResultBytes: int(p.create.MaxResultBytes),
	}
	for i, s := range p.create.Group.Services {
		g.services = append(g.services, &service{name: s.Name, digest: p.Images[i].GetDigest(), hasPolicy: !s.Internal && s.NetworkOf == "", dependsOn: s.DependsOn, check: s.HealthCheck})
	}
	if g.isScored = !g.idle && !p.Specs[0].Idle; g.isScored {
		g.main().follows = upBeforeMain(p.create.Group)
	}
	g.live, g.endLive = context.WithCancelCause(context.Background())

	g.mu.Lock()
	defer g.mu.Unlock()
	unwatch := context.AfterFunc(site.Live(), func() { g.loseUnlessEnded(runtime.ErrFenced) }) // there may be no service to hear of it
	g.report = func() {
		unwatch()
		g.finish(done, gone)
	}
	g.clock.due = g.clock.now() + sandbox.Seconds(p.create.TimeoutS)
	g.present.Go(func() { g.bringUp(p) })

	briefly, cancel := context.WithTimeout(ctx, startWait)
	defer cancel()
	g.await(briefly, func() bool {
		return g.ending != nil || !slices.ContainsFunc(g.services, func(s *service) bool { return len(s.dependsOn)+len(s.follows) == 0 && s.process == nil })
	})
	return g, nil
}

// upBeforeMain has a condition for each service that does not wait for the main one. Whether those come up is then
// settled before its program runs, and never by a race with that.
func upBeforeMain(group *apiv1.Group) (conditions []*apiv1.Dependency) {
	later := map[string]bool{group.Services[0].Name: true}
	for _, i := range sandbox.StartOrder(group) {
		s := group.Services[i]
		if i == 0 || slices.ContainsFunc(s.DependsOn, func(d *apiv1.Dependency) bool { return later[d.Service] }) {
			later[s.Name] = true
		} else {
			conditions = append(conditions, &apiv1.Dependency{Service: s.Name, Condition: apiv1.Dependency_healthy})
		}
	}
	return conditions
}

// openSite waits for a stalled host no longer than ctx lasts.
func openSite(ctx context.Context, r runtime.Grouper, enclosure runtime.Enclosure, layout *runtime.Layout) (runtime.Site, error) {
	type outcome struct {
		runtime.Site
		err error
	}
	opened := make(chan outcome)
	go func() {
		site, err := r.OpenSite(enclosure, layout)
		select {
		case opened <- outcome{site, err}:
		case <-ctx.Done():
			if err == nil {
				site.Close()
			}
		}
	}()
	select {
	case o := <-opened:
		return o.Site, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (g *Group) bringUp(p *Plan) {
	tooLong := time.AfterFunc(fillWithin, func() { g.loseUnlessEnded(errors.New("its volumes were not filled in time")) })
	err := p.fillVolumes(g.live, g.site)
	if tooLong.Stop(); err != nil && !errors.Is(err, runtime.ErrProgramsFault) {
		g.loseUnlessEnded(err)
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if err != nil {
		g.end(ending{reason: apiv1.Reason_failed_to_start, why: err.Error()})
		return
	}
	g.setClock(sandbox.Seconds(p.create.TimeoutS))
	for i, spec := range p.Specs {
		g.present.Go(func() {
			if s := g.services[i]; g.awaitTurn(s) && g.launch(i, spec) && s.check != nil {
				g.checkHealth(s)
			}
		})
	}
}

// awaitTurn reports whether a service is to be launched, which it then must be.
func (g *Group) awaitTurn(s *service) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.await(g.live, func() bool { return g.awaitedBy(s) == nil && !g.clock.isPaused() })
	s.launching = g.ending == nil
	return s.launching
}

// awaitedBy returns the first of a service's conditions that does not hold, or nil. It is called with mu held.
func (g *Group) awaitedBy(s *service) *apiv1.Dependency {
	for _, d := range slices.Concat(s.dependsOn, s.follows) {
		switch on := g.services[g.index(d.Service)]; {
		case on.isExcused:
		case d.Condition == apiv1.Dependency_started && on.process != nil:
		case d.Condition == apiv1.Dependency_healthy && on.wasUp:
		case d.Condition == apiv1.Dependency_succeeded && on.result != nil && on.result.ExitCode == 0:
		default:
			return d
		}
	}
	return nil
}

// isAwaited reports whether any service has this condition on another.
func (g *Group) isAwaited(on *service, condition apiv1.Dependency_Condition) bool {
	return slices.ContainsFunc(g.services, func(s *service) bool {
		return slices.ContainsFunc(s.dependsOn, func(d *apiv1.Dependency) bool { return d.Service == on.name && d.Condition == condition })
	})
}

func howItEnded(result *apiv1.Result) string {
	if result.Reason == apiv1.Reason_completed {
		return fmt.Sprint("exited with the code ", result.ExitCode)
	}
	return fmt.Sprint("ended with the reason ", result.Reason)
}

// launch reports whether the service has started.
func (g *Group) launch(index int, spec *sandbox.Spec) bool {
	s := g.services[index]
	ctx, cancel := context.WithTimeout(g.live, timing.StartWithin)
	defer cancel()
	g.present.Add(1)
	process, err := g.site.Start(ctx, index, g.id, spec, func(result *apiv1.Result) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.noteEnd(s, result)
	}, g.present.Done)
	if err != nil {
		g.present.Done()
	}
	freezes := g.watchFreezes(process)

	g.mu.Lock()
	defer g.mu.Unlock()
	defer g.noteChange()
	switch s.launching = false; {
	case errors.Is(err, runtime.ErrStalled): // the runtime reports the loss, but perhaps not yet
		g.lose(err)
	case errors.Is(err, runtime.ErrProgramsFault):
		g.noteEnd(s, runtime.FailedToStart(err))
	case err != nil && g.ending == nil:
		g.loseToHost(err)
	case err == nil:
		s.freezes = freezes
		g.noteStart(s, process)
	}
	return err == nil
}

// noteStart is called with mu held. The service may have ended already.
func (g *Group) noteStart(s *service, process runtime.Process) {
	s.process, s.wasUp = process, s.wasUp || s.check == nil
	if s.phase == apiv1.ServiceStatus_ended {
		return
	}
	if s.phase = apiv1.ServiceStatus_checking; s.wasUp {
		s.phase = apiv1.ServiceStatus_up
	}
	if s == g.main() {
		g.clock.stop()
	}
	if g.ending != nil {
		process.Kill()
	}
}
