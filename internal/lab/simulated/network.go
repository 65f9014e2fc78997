package simulated

import (
	"cmp"
	"context"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A simulated sandbox reaches nothing, but keeps its policy.

func (p *process) Network() *apiv1.Network {
	p.enclosure.mu.Lock()
	defer p.enclosure.mu.Unlock()
	return cmp.Or(p.network, &apiv1.Network{AllowNetwork: p.spec.GetAllowNetwork()})
}

func (p *process) SetNetwork(_ context.Context, req *apiv1.SetNetworkRequest) error {
	return p.whileAlive(func() error {
		next, _, err := sandbox.NextNetwork(p.network, req)
		if err == nil {
			p.network = next
		}
		return err
	})
}
