package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func init() { root.AddCommand(initCommand()) }

// sayWaitingEvery is how often a command says what it is waiting for.
const sayWaitingEvery = 5 * time.Second

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a new cluster, once",
		Long: `Found a new cluster: give each cell its ID, and the cluster its first map. Until then its nodes wait.
It needs every cell's ledger, and a collector that can reach the store, and waits for those to start.

Run it once, by hand. On a cluster that is founded it changes nothing, and prints the map. It refuses one
that has lost a ledger, if any cell, store, collector or worker shows that. If they are all missing
it cannot tell, so never put it in a script that runs at each start.

'swarmbox up' and a cluster of 0.4.0 need no such step.`,
		Example: "  swarmbox init --ledgers a:6000,b:6000,c:6000 --credentials credentials/ledger",
		Args:    cobra.NoArgs,
	}
	var ledgers topology.Ledgers
	flags := cmd.Flags()
	flags.Var(&ledgers, "ledgers", "the list that every node is given")
	dir := flags.String("credentials", "", "a ledger's, collector's or scheduler's directory from 'swarmbox credentials', if the nodes have theirs")
	flags.Bool("insecure", false, "taken because nodes take it; init listens on no port")
	wait := flags.Duration("wait", 5*time.Minute, "how long to keep trying")
	_ = cmd.MarkFlagRequired("ledgers")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		m, founded, err := cluster.Init(ctx, ledgers, *dir, sayWaiting(cmd))
		switch {
		case err != nil && apiv1.ErrorOf(err).Code == apiv1.Error_conflict:
			return fmt.Errorf("%s. Nothing was founded; see Repair in docs/operations.md", apiv1.ErrorOf(err).Message)
		case err != nil:
			return fmt.Errorf("it did not finish, and can be run again: %w", err)
		}
		outcome := "was founded already"
		if founded {
			outcome = "is founded"
		}
		showMap(cmd, m, outcome)
		return nil
	}
	return cmd
}

func sayWaiting(cmd *cobra.Command) func(why error) {
	seldom := rate.NewLimiter(rate.Every(sayWaitingEvery), 1)
	seldom.Allow() // a short wait says nothing
	return func(why error) {
		if seldom.Allow() {
			fmt.Fprintln(cmd.ErrOrStderr(), "still waiting:", why)
		}
	}
}

func showMap(cmd *cobra.Command, m *nodev1.ClusterMap, outcome string) {
	out, ranges := cmd.OutOrStdout(), topology.RangeCounts(m)
	fmt.Fprintf(out, "cluster %016x %s: map version %d, feature level %d, %d ranges of keys\n", m.Id, outcome, m.Version, m.FeatureLevel, len(m.Homes))
	for number, cell := range m.Cells {
		fmt.Fprintf(out, "cell %d: ID %s, %d ranges, ledgers %s\n", number, cell.Id, ranges[number], topology.Ledgers{cell.Members})
	}
	if moved := topology.MovedIn(m); len(moved) > 0 {
		fmt.Fprintf(out, "SWARMBOX_MOVED_LEDGERS=%s\n", moved)
	}
}
