package cluster

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/topology"
)

// IsSpare reports whether a node is in one of Config.SpareCells.
func (c *Cluster) IsSpare(n *Node) bool { return n.Cell >= c.Cells }

func (c *Cluster) firstNodes() []*Node { return slices.DeleteFunc(slices.Clone(c.Nodes), c.IsSpare) }

// cellOfWorker gives each spare cell as many workers as the others have.
func (c *Cluster) cellOfWorker(index int) int {
	if spare := index - c.WorkerCount(); spare >= 0 {
		return c.Cells + spare%c.SpareCells
	}
	return index % c.Cells
}

func (c *Cluster) ledgerCredentials() (dir string) {
	if !c.TLS {
		return ""
	}
	return CredentialsIn(c.Dir).RoleDir(credentials.Ledger)
}

// AddCell does what `swarmbox cell add` does, for a spare cell whose nodes have been started.
func (c *Cluster) AddCell(ctx context.Context, cell int) error {
	return c.operate(func(o ledgerclient.Operator) error {
		if _, err := o.AddCell(ctx, c.SpareLedgers[cell-c.Cells]); err != nil {
			return err
		}
		return o.AwaitKeys(ctx, cell)
	})
}

// DrainCell does what `swarmbox cell drain` does.
func (c *Cluster) DrainCell(ctx context.Context, cell int) error {
	return c.operate(func(o ledgerclient.Operator) error {
		if err := o.SetDraining(ctx, cell, true); err != nil {
			return err
		}
		return o.AwaitKeys(ctx, cell)
	})
}

// Successor lays out a node that can take a ledger node's place, with another port and directory. It has the same name and log.
func (c *Cluster) Successor(of *Node) (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	address, err := c.ports.pick(netip.MustParseAddrPort(of.Address).Addr(), 2)
	if err != nil {
		return nil, err
	}
	n := newNode(c.Dir, of.Name, Ledger, of.Cell, of.Index)
	n.Address, n.Dir, n.tls, n.env, n.prepare = address.String(), fmt.Sprint(n.Dir, "-", address.Port()), of.tls, of.env, of.prepare
	moved := topology.Moved{c.Node(of.Name).Address: n.Address}
	// Of two flags with one name, the later counts.
	n.Command = append(slices.Clone(of.Command), "--listen", n.Address, "--dir", n.Dir, "--moved-ledgers", moved.String(), "--metrics-listen=")
	c.successors = append(c.successors, n)
	return n, nil
}

// MoveReplica does what `swarmbox cell move-replica` does, for a successor that has been started.
func (c *Cluster) MoveReplica(ctx context.Context, from, to *Node) error {
	return c.operate(func(o ledgerclient.Operator) error {
		_, err := o.MoveReplica(ctx, from.Address, to.Address)
		return err
	})
}

func (c *Cluster) operate(do func(ledgerclient.Operator) error) error {
	directory, err := DialDirectory(c.Ledgers, c.ledgerCredentials())
	if err != nil {
		return err
	}
	defer directory.Close()
	return do(ledgerclient.Operator{Directory: directory, Waiting: func(error) {}})
}
