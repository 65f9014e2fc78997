package ledgerclient

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// MoveReplica gives the place of the replica at one address to the process at another, and returns its cell once that one has caught up.
// Until then the cell is a replica short, so it first waits until all the others are ready.
func (o Operator) MoveReplica(ctx context.Context, from, to string) (cell int, err error) {
	if _, err := topology.PeerAddress(to); err != nil {
		return 0, sandbox.BadRequest("%v", err)
	}
	change := o.changer(ctx)
	err = o.persist(ctx, func(m *nodev1.ClusterMap) error {
		var replica int
		cell, replica = o.find(m, from)
		switch arrived, _ := o.find(m, to); {
		case cell < 0 && arrived < 0:
			return sandbox.BadRequest("no ledger replica is at %s", from)
		case cell < 0:
			cell = arrived
			return o.checkReady(ctx, cell, to)
		case arrived >= 0:
			return sandbox.BadRequest("a replica of cell %d is already at %s", arrived, to)
		case len(m.Cells[cell].Members) < 3:
			return sandbox.BadRequest("cell %d has too few replicas to do without one", cell)
		}
		err := change(m, func(next *nodev1.ClusterMap) error {
			if next.Moved == nil {
				next.Moved = topology.Moved{}
			}
			next.Moved[m.Cells[cell].Members[replica]] = to
			return o.checkMove(ctx, cell, replica, to)
		})
		if err == nil {
			return sandbox.Unavailable("the replica at %s is catching up", to)
		}
		return err
	})
	return cell, err
}

// find returns a cell of -1 if no replica is at an address.
func (o Operator) find(m *nodev1.ClusterMap, address string) (cell, replica int) {
	for cell := range m.Cells {
		for replica, listed := range o.Listed(cell) {
			if o.locateIn(m, listed) == address {
				return cell, replica
			}
		}
	}
	return -1, 0
}

func (o Operator) checkMove(ctx context.Context, cell, replica int, to string) error {
	members := o.Members(cell)
	members[replica] = to
	newcomer, err := o.identify(ctx, cell, to)
	if err != nil {
		return err
	}
	if int(newcomer.Replica) != replica {
		return sandbox.BadRequest("the ledger at %s was started as replica %d, and must be replica %d; nothing was changed", to, newcomer.Replica, replica)
	}
	if newcomer.Address != to {
		return sandbox.BadRequest("the flags of the ledger at %s give it the address %s: its --moved-ledgers must have the same spelling; nothing was changed", to, newcomer.Address)
	}
	for i, address := range members {
		if i == replica {
			continue
		}
		if i >= len(newcomer.Members) || newcomer.Members[i] != address {
			return sandbox.Unavailable("the ledger at %s has yet to learn that replica %d is at %s", to, i, address)
		}
		if err := o.checkReady(ctx, cell, address); err != nil {
			return err
		}
	}
	return nil
}

func (o Operator) checkReady(ctx context.Context, cell int, address string) error {
	d, err := o.identify(ctx, cell, address)
	if err == nil && d.WhyNotReady != "" {
		return sandbox.Unavailable("the replica at %s is not ready: %s", address, d.WhyNotReady)
	}
	return err
}

// identify asks whichever of some processes answers.
func (o Operator) identify(ctx context.Context, cell int, addresses ...string) (*nodev1.ReplicaDescription, error) {
	process := newCell(o.network, cell, addresses)
	defer Cells{process}.Close()
	ctx, cancel := process.env.WithTimeout(ctx, describeTimeout)
	defer cancel()
	return Call(ctx, process, nodev1.LedgerClient.Identify, &apiv1.Empty{})
}
