package cluster

import (
	"context"
	"slices"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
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
	return c.reshape(ctx, cell, func(o ledgerclient.Operator) error {
		_, err := o.AddCell(ctx, c.SpareLedgers[cell-c.Cells])
		return err
	})
}

// DrainCell does what `swarmbox cell drain` does.
func (c *Cluster) DrainCell(ctx context.Context, cell int) error {
	return c.reshape(ctx, cell, func(o ledgerclient.Operator) error { return o.SetDraining(ctx, cell, true) })
}

func (c *Cluster) reshape(ctx context.Context, cell int, change func(ledgerclient.Operator) error) error {
	directory, err := DialDirectory(c.Ledgers, c.ledgerCredentials())
	if err != nil {
		return err
	}
	defer directory.Close()
	operator := ledgerclient.Operator{Directory: directory, Waiting: func(error) {}}
	if err := change(operator); err != nil {
		return err
	}
	return operator.AwaitKeys(ctx, cell)
}
