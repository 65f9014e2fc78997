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
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// This is the worker's side of helper/src/gateway.c. A sandbox has no gateway until it is first allowed something.

// A wayOut is a sandbox's policy, and what enforces it.
type wayOut struct {
	gateway atomic.Pointer[egress.Gateway]
	// touched is set before its network namespace is changed, which then must not be used again.
	touched  atomic.Bool
	changing sync.Mutex
	policy   atomic.Pointer[apiv1.Network]
}

// takeNetwork returns a new sandbox's network namespace, or nil if its init is to make one.
func (p *process) takeNetwork(allowed []string) (*os.File, error) {
	namespace := p.enclosure.networks.take(p.tenant)
	if len(allowed) == 0 {
		return namespace, nil
	}
	if namespace == nil {
		namespace = p.enclosure.makeNetwork()
	}
	if namespace == nil {
		return nil, errors.New("no network namespace could be made")
	}
	policy, err := sandbox.ParseNetworkPolicy(allowed)
	if err == nil {
		err = p.openGateway(namespace, policy)
	}
	if err != nil {
		namespace.Close()
		return nil, err
	}
	p.wayOut.policy.Store(&apiv1.Network{AllowNetwork: allowed})
	return namespace, nil
}

// giveNetwork is for a namespace in which its init has seen no use.
func (p *process) giveNetwork(namespace *os.File) {
	if p.wayOut.touched.Load() {
		namespace.Close()
		return
	}
	p.enclosure.networks.give(namespace, p.tenant)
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
		err = p.openLiveGateway(ctx, policy)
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

func (p *process) openLiveGateway(ctx context.Context, policy sandbox.NetworkPolicy) error {
	p.wayOut.touched.Store(true)
	if err := p.enclosure.use(); err != nil {
		return err
	}
	defer p.enclosure.users.Done()
	v, err := p.visit(ctx)
	if err != nil {
		return err
	}
	defer v.end()
	q := newRequest()
	q.number(visitNetwork)
	v.ask(q)
	answer, err := v.next()
	if err != nil {
		return err
	} else if answer.file == nil {
		return errNoDescriptor
	}
	defer answer.file.Close()
	return p.openGateway(answer.file, policy)
}

func (p *process) openGateway(namespace *os.File, policy sandbox.NetworkPolicy) error {
	e, flow := p.enclosure, &outflow{}
	p.wayOut.touched.Store(true)
	sockets, err := e.makeSockets(namespace)
	if err != nil {
		sockets.Close()
		return err
	}
	connected, disconnect := p.connected(flow)
	gateway, err := e.gateways.Open(egress.Sandbox{Live: p.live, HeldUp: p.noteHold, End: p.endsOf(connected, flow)}, sockets, policy)
	if err != nil {
		disconnect()
		return err
	}
	p.wayOut.gateway.Store(gateway)
	flow.gateway.Store(gateway)
	// Its connections can outlast its place on the worker.
	context.AfterFunc(p.live, func() {
		if giveBack := e.gateways.LendOwn(); giveBack != nil {
			defer giveBack()
		} else {
			e.lingeringFiles.Add(egress.OwnDescriptors)
			defer e.lingeringFiles.Add(-egress.OwnDescriptors)
		}
		<-connected.Done()
	})
	e.users.Go(func() {
		defer disconnect()
		gateway.Serve(connected)
	})
	return nil
}

func (e *enclosure) makeSockets(namespace *os.File) (sockets egress.Sockets, _ error) {
	ours, fd, err := newChannel()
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
		f, err := ours.receive()
		if err != nil {
			return sockets, err
		} else if f.file == nil {
			return sockets, errNoDescriptor
		}
		*socket = f.file
	}
	return sockets, nil
}
