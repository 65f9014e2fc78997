package cluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/topology"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// DialLedgers returns clients for an operator's command. credentialsDir is empty if the cluster's nodes have none.
func DialLedgers(ledgers topology.Ledgers, credentialsDir string) (ledgerclient.Cells, error) {
	directory, err := DialDirectory(ledgers, credentialsDir)
	if err != nil {
		return nil, err
	}
	return directory.Cells(), nil
}

// DialDirectory is DialLedgers for a command that goes on to the cells that have been added.
func DialDirectory(ledgers topology.Ledgers, credentialsDir string) (_ *ledgerclient.Directory, err error) {
	network := rpc.Network{Cluster: ledgers.Fingerprint()}
	if err := (*topology.Moved)(&network.MovedLedgers).Set(os.Getenv("SWARMBOX_MOVED_LEDGERS")); err != nil {
		return nil, fmt.Errorf("SWARMBOX_MOVED_LEDGERS: %w", err)
	}
	if credentialsDir != "" {
		if network.Node, err = credentials.Load(credentialsDir); err != nil {
			return nil, err
		}
	}
	return ledgerclient.NewDirectory(network, topology.NewNewest(ledgers, 0)), nil
}

// Init is ledgerclient.Cells.Init for the cluster with these ledgers.
func Init(ctx context.Context, ledgers topology.Ledgers, credentialsDir string, waiting func(error)) (m *nodev1.ClusterMap, founded bool, err error) {
	cells, err := DialLedgers(ledgers, credentialsDir)
	if err != nil {
		return nil, false, err
	}
	defer cells.Close()
	return cells.Init(ctx, waiting)
}

// foundAndWait waits for a cluster that has never been ready, and founds it meanwhile. No later start does, so a
// cluster whose disks have gone missing is never taken for a new one.
func (c *Cluster) foundAndWait(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() { _, _, _ = Init(ctx, c.Ledgers, c.ledgerCredentials(), func(error) {}) }() // the ledgers say why, if it does not succeed
	if err := c.waitFor(ctx, c.firstNodes()); err != nil {
		return err
	}
	c.layout.New = false
	return writeJSON(filepath.Join(c.Dir, layoutFile), c.layout)
}
