package group

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// upWait is how long a call waits for a group that is starting. It is far less than a scheduler waits for a worker.
const upWait = time.Second

// awaitUp returns the service that a call names, once the group has started. That service may have ended.
func (g *Group) awaitUp(ctx context.Context, name string) (*service, error) {
	ctx, cancel := context.WithTimeout(ctx, upWait)
	defer cancel()
	g.mu.Lock()
	defer g.mu.Unlock()
	s, err := g.find(name)
	if err != nil {
		return nil, err
	}
	switch g.await(ctx, func() bool { return g.ending != nil || g.clock.isPaused() || g.isUp() }); {
	case g.ending != nil:
		return nil, cmp.Or(g.lost, context.Cause(g.live))
	case g.isUp() && s.process == nil:
		return nil, notRunning(s)
	case g.isUp():
		return s, nil
	case g.clock.isPaused():
		return nil, sandbox.ErrPaused
	}
	refusal := sandbox.Refused("the sandbox is starting, and waits for %s", names(slices.DeleteFunc(slices.Clone(g.services), func(s *service) bool { return s.wasUp })))
	refusal.RetryAfterS = 0.01 // the wait is here
	return nil, refusal
}

func (g *Group) find(name string) (*service, error) {
	if at := g.index(name); at >= 0 {
		return g.services[at], nil
	}
	return nil, sandbox.BadRequest("the sandbox has no service %.64q: it has %s", name, names(g.services))
}

func names(services []*service) string {
	var list []string
	for _, s := range services {
		list = append(list, s.name)
	}
	return strings.Join(list, ", ")
}

// awaitEnd is for a service whose runtime has said that it has ended, and so is about to report. It fails if the group has ended too.
func (g *Group) awaitEnd(s *service) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.await(g.live, func() bool { return s.phase == apiv1.ServiceStatus_ended })
	return cmp.Or(g.lost, context.Cause(g.live))
}

// explain turns a service's error into the group's. A client takes a conflict for the end of the whole sandbox.
func (g *Group) explain(s *service, err error) error {
	if err == nil {
		return nil
	} else if err != runtime.ErrEnded {
		return cmp.Or(g.loss(), err)
	} else if err := g.awaitEnd(s); err != nil {
		return err
	}
	return notRunning(s)
}

func notRunning(s *service) error {
	return sandbox.BadRequest("service %s is not running: it %s", s.name, howItEnded(s.result))
}

// Exec implements runtime.Process.
func (g *Group) Exec(ctx context.Context, req *apiv1.ExecRequest) (runtime.Command, error) {
	s, err := g.awaitUp(ctx, req.Service)
	if err != nil {
		return nil, err
	}
	return g.exec(ctx, s, req)
}

func (g *Group) exec(ctx context.Context, s *service, req *apiv1.ExecRequest) (runtime.Command, error) {
	before, err := g.usageOfOthers(ctx, s)
	if err != nil {
		return nil, err
	}
	freezes := g.watchOthers(s)
	started, err := s.process.Exec(ctx, req)
	if err != nil {
		return nil, g.explain(s, err)
	}
	return &command{started, g, s, before, freezes, req.OutputIsVerdict}, nil
}

// ReadFile implements runtime.Process.
func (g *Group) ReadFile(ctx context.Context, req *apiv1.ReadFileRequest, emit func(*nodev1.FilePiece) error) error {
	s, err := g.awaitUp(ctx, req.Service)
	if err != nil {
		return err
	}
	err = g.explain(s, s.process.ReadFile(ctx, req, emit))
	return cmp.Or(g.vouch(ctx, s), err)
}

// WriteFile implements runtime.Process.
func (g *Group) WriteFile(ctx context.Context, req *apiv1.WriteFileRequest) error {
	s, err := g.awaitUp(ctx, req.Service)
	if err != nil {
		return err
	}
	return g.explain(s, s.process.WriteFile(ctx, req))
}

// Dial implements runtime.Process, for the main service.
func (g *Group) Dial(ctx context.Context, port uint16) (tunnel.End, error) {
	return g.DialService(ctx, "", port)
}

// DialService connects to a port on one service's loopback.
func (g *Group) DialService(ctx context.Context, name string, port uint16) (tunnel.End, error) {
	s, err := g.awaitUp(ctx, name)
	if err != nil {
		return nil, err
	}
	end, err := s.process.Dial(ctx, port)
	if err != nil {
		return nil, g.explain(s, err)
	}
	return connection{end, g}, nil
}

// A connection that ends because another service was lost must not read as ended by its program.
type connection struct {
	tunnel.End
	group *Group
}

func (c connection) Read(p []byte) (int, error) {
	n, err := c.End.Read(p)
	if err != nil {
		err = cmp.Or(c.group.loss(), err)
	}
	return n, err
}

// StopService kills one service, and waits for its end.
func (g *Group) StopService(ctx context.Context, name string) (*apiv1.ServiceStatus, error) {
	s, err := g.awaitUp(ctx, name)
	if err != nil {
		return nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if s.phase != apiv1.ServiceStatus_ended {
		s.stopped = true
		s.process.Kill()
	}
	if !g.await(ctx, func() bool { return s.phase == apiv1.ServiceStatus_ended }) {
		return nil, ctx.Err()
	}
	if g.lost != nil {
		return nil, g.lost
	}
	return s.status(sandbox.MaxServiceLogBytes), nil
}

// Services says how each stands, once the group has started or it has waited briefly.
func (g *Group) Services(ctx context.Context) (statuses []*apiv1.ServiceStatus, _ error) {
	if _, err := g.awaitUp(ctx, ""); err != nil && apiv1.ErrorOf(err).Code != apiv1.Error_refused {
		return nil, err
	}
	for _, s := range g.services {
		_, memoryKills, err := g.usageOf(ctx, s)
		if err != nil {
			return nil, err
		}
		g.mu.Lock()
		status := s.status(0)
		if status.Truncated, status.MemoryKills = false, memoryKills; !s.wasUp { // any end of it is about to be the group's
			status.Phase = min(status.Phase, apiv1.ServiceStatus_checking)
		}
		g.mu.Unlock()
		statuses = append(statuses, status)
	}
	return statuses, nil
}

// Network implements runtime.Process.
func (g *Group) Network() *apiv1.Network {
	g.mu.Lock()
	network, running := g.network.CloneVT(), g.running()
	network.RefusedDestinations = g.refusedOfEnded()
	g.mu.Unlock()
	for _, s := range running {
		network.RefusedDestinations = addRefused(network.RefusedDestinations, s.process.Network().GetRefusedDestinations())
	}
	return network
}

func (g *Group) refusedOfEnded() (all []string) {
	for _, s := range g.services {
		all = addRefused(all, s.result.GetRefusedDestinations())
	}
	return all
}

func addRefused(all, more []string) []string {
	for _, destination := range more {
		if len(all) < sandbox.MaxRefused && !slices.Contains(all, destination) {
			all = append(all, destination)
		}
	}
	return all
}

// SetNetwork implements runtime.Process. If it fails, some services may have the new policy.
func (g *Group) SetNetwork(ctx context.Context, req *apiv1.SetNetworkRequest) error {
	if _, err := g.awaitUp(ctx, ""); err != nil {
		return err
	}
	g.changing.Lock()
	defer g.changing.Unlock()
	next, _, err := sandbox.NextNetwork(g.network, req)
	if err != nil {
		return err
	}
	err = g.forEach(func(s *service) error {
		if !s.hasPolicy {
			return nil
		}
		return s.process.SetNetwork(ctx, &apiv1.SetNetworkRequest{Id: req.Id, AllowNetwork: req.AllowNetwork, IfVersion: new(s.process.Network().GetVersion())})
	})
	if err == nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.network = next
	}
	return err
}

// ReadFiles implements runtime.Process, as do the next two. A group has no snapshots.
func (g *Group) ReadFiles(context.Context, runtime.FilesReader) error {
	return sandbox.ErrGroupSnapshot
}

func (g *Group) ReadLastFiles(context.Context, runtime.FilesReader) error {
	return sandbox.ErrGroupSnapshot
}

func (g *Group) TrimLastFiles() {}
