package linux

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/conns"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// This is the worker's side of helper/src/gateway.c. A sandbox has no gateway until it is first allowed something.

// A wayOut is a sandbox's policy, and what enforces it.
type wayOut struct {
	process *process

	gateway atomic.Pointer[egress.Gateway]
	// touched is set before its network namespace is changed, which then must not be used again.
	touched  atomic.Bool
	changing sync.Mutex
	policy   atomic.Pointer[apiv1.Network]
	peers    []egress.Peer // in its group
}

// takeNetwork returns a new sandbox's network namespace, or nil if its init is to make one.
func (w *wayOut) takeNetwork(allowed []string) (*os.File, error) {
	p := w.process
	if p.container != nil && p.container.Member != nil {
		return p.joinNetwork(p.container.Member, allowed)
	}
	namespace := p.enclosure.slots.Networks.Take(p.tenant)
	if len(allowed) == 0 {
		return namespace, nil
	}
	if namespace == nil {
		namespace = p.enclosure.MakeNetwork()
	}
	if namespace == nil {
		return nil, errors.New("no network namespace could be made")
	}
	return p.guardNetwork(namespace, allowed)
}

// guardNetwork gives a namespace its gateway, and closes it if that fails.
func (p *process) guardNetwork(namespace *os.File, allowed []string) (*os.File, error) {
	policy, err := sandbox.ParseNetworkPolicy(allowed)
	if err == nil {
		err = p.wayOut.openGateway(namespace, policy)
	}
	if err != nil {
		namespace.Close()
		return nil, err
	}
	p.wayOut.policy.Store(&apiv1.Network{AllowNetwork: allowed})
	return namespace, nil
}

// giveNetwork is for a namespace in which its init has seen no use.
func (w *wayOut) giveNetwork(namespace *os.File) {
	if w.touched.Load() {
		namespace.Close()
		return
	}
	w.process.enclosure.slots.Networks.Give(namespace, w.process.tenant)
}

func (p *process) Network() *apiv1.Network {
	policy := p.wayOut.policy.Load()
	return &apiv1.Network{AllowNetwork: policy.GetAllowNetwork(), Version: policy.GetVersion(), RefusedDestinations: p.wayOut.refused()}
}

func (w *wayOut) refused() []string {
	if gateway := w.gateway.Load(); gateway != nil {
		return gateway.Refused()
	}
	return nil
}

func (p *process) SetNetwork(ctx context.Context, req *apiv1.SetNetworkRequest) error {
	p.wayOut.changing.Lock()
	defer p.wayOut.changing.Unlock()
	next, policy, err := sandbox.NextNetwork(p.wayOut.policy.Load(), req)
	switch gateway := p.wayOut.gateway.Load(); {
	case err != nil:
		return err
	case gateway != nil:
		err = gateway.Set(policy)
	case len(policy) > 0 && p.enclosure.lean:
		return sandbox.BadRequest("%v", errLeanHasNoNetwork)
	case len(policy) > 0:
		err = p.wayOut.openLiveGateway(ctx, policy)
	}
	switch {
	case p.live.Err() != nil:
		return context.Cause(p.live)
	case errors.Is(err, unix.EADDRINUSE):
		return sandbox.Conflict("the sandbox cannot be given a network while a program in it has port 53")
	case err != nil:
		return sandbox.Unavailable("the worker's host could not change the network: %v", err)
	}
	p.wayOut.policy.Store(next)
	return nil
}

func (w *wayOut) openLiveGateway(ctx context.Context, policy sandbox.NetworkPolicy) error {
	p := w.process
	w.touched.Store(true)
	if err := p.enclosure.Use(); err != nil {
		return err
	}
	defer p.enclosure.Users.Done()
	v, err := p.visitors.visit(ctx)
	if err != nil {
		return err
	}
	defer v.end()
	q := wire.NewRequest()
	q.Number(visitNetwork)
	v.ask(q)
	answer, err := v.next()
	if err != nil {
		return err
	} else if answer.File == nil {
		return wire.ErrNoDescriptor
	}
	defer answer.File.Close()
	return w.openGateway(answer.File, policy)
}

func (w *wayOut) openGateway(namespace *os.File, policy sandbox.NetworkPolicy) error {
	p := w.process
	e, flow := p.enclosure, &conns.Outflow{}
	w.touched.Store(true)
	sockets, err := e.makeSockets(namespace)
	if err != nil {
		sockets.Close()
		return err
	}
	connected, disconnect := w.connected(flow)
	gateway, err := e.gateways.Open(egress.Sandbox{Live: p.live, HeldUp: p.hostFaults.noteHold, End: w.endsOf(connected, flow), Peers: w.peers}, sockets, policy)
	if err != nil {
		disconnect()
		return err
	}
	w.gateway.Store(gateway)
	flow.Gateway.Store(gateway)
	// Its connections can outlast its place on the worker.
	context.AfterFunc(p.live, func() {
		if giveBack := e.gateways.LendOwn(); giveBack != nil {
			defer giveBack()
		} else {
			e.LingeringFiles.Add(egress.OwnDescriptors)
			defer e.LingeringFiles.Add(-egress.OwnDescriptors)
		}
		<-connected.Done()
	})
	e.Users.Go(func() {
		defer disconnect()
		gateway.Serve(connected)
	})
	return nil
}

func (e *enclosure) makeSockets(namespace *os.File) (sockets egress.Sockets, _ error) {
	ours, fd, err := wire.NewChannel()
	if err != nil {
		return sockets, err
	}
	defer ours.Close()
	theirs := os.NewFile(uintptr(fd), "worker")
	maker := &exec.Cmd{
		Path: "/proc/self/fd/5", Args: []string{"swarmbox-helper", "gateway"}, Env: []string{}, Dir: "/",
		ExtraFiles: []*os.File{theirs, namespace, e.program}, // 3 to 5
	}
	err = maker.Start()
	theirs.Close()
	if err != nil {
		return sockets, err
	}
	go maker.Wait()
	for _, socket := range []**os.File{&sockets.Firewall, &sockets.Listener, &sockets.Resolver, &sockets.Diagnostics} {
		f, err := ours.Receive()
		if err != nil {
			return sockets, err
		} else if f.File == nil {
			return sockets, wire.ErrNoDescriptor
		}
		*socket = f.File
	}
	return sockets, nil
}
