package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"
)

func init() { root.AddCommand(nodesCommand(), drainCommand(), acceptKeyLossCommand()) }

func nodesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "nodes",
		Short: "List each cell's ledgers and collectors, and every worker's free capacity",
		Example: `  swarmbox nodes
  swarmbox nodes --json | jq -r '.workers[] | select(.witness) | .name'`,
		Args: cobra.NoArgs,
	}
	return withSession(withJSON(cmd), func(ctx context.Context, s session, _ []string) error {
		fleet, err := s.Fleet(ctx)
		if err == nil {
			s.show.Nodes(fleet)
		}
		return err
	})
}

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain WORKER...",
		Short: "Retire workers without losing anything",
		Long: `Tell workers to accept nothing more. Each lets its sandboxes finish, ships their results, hands on
its keys if it is a witness, and exits with code 0. Its disk is not needed after that.

With --within this is a notice that their machines will be taken away. Before then each stores a snapshot of every
sandbox that has an image, and reports the sandboxes that are left as lost.

This command does not wait.`,
		Example: "  swarmbox drain worker-3\n  swarmbox drain --within 30s m1-0 m1-1",
		Args:    cobra.MinimumNArgs(1),
	}
	within := cmd.Flags().Duration("within", 0, "how soon their machines will be taken away")
	return withSession(cmd, func(ctx context.Context, s session, workers []string) error {
		drain := s.Drain
		if ends := time.Now().Add(*within); cmd.Flags().Changed("within") {
			drain = func(ctx context.Context, worker string) error {
				return s.GiveNotice(ctx, worker, min(*within, max(time.Until(ends), time.Millisecond)))
			}
		}
		for _, worker := range workers {
			if err := drain(ctx, worker); err != nil {
				return err
			}
			s.show.Note("%s is draining, and will exit when its work is done", worker)
		}
		return nil
	})
}

func acceptKeyLossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-key-loss CELL",
		Short: "Let a cell that has lost its witnesses' disks take new keys again",
		Long: `A cell that has lost its witnesses' disks cannot tell a new key from one that it has forgotten, so it
answers "unavailable" until the retention has passed. This command ends that wait. It is refused
for the first 90 s, unless one of the witnesses has restarted, since they may only be cut off.
It also ends a repaired cell's wait for a segment that the store fails to read.

The risk: a key whose sandbox was accepted just before the loss, and never published, could get a
second sandbox if it is sent again. So could a key that only that segment knows. If the disks might
come back, bring them back instead.`,
		Example: "  swarmbox accept-key-loss 0",
		Args:    cobra.ExactArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s session, args []string) error {
		cell, err := strconv.ParseUint(args[0], 10, 32)
		if err != nil {
			return fmt.Errorf("%q is not the number of a cell", args[0])
		}
		err = s.AcceptKeyLoss(ctx, uint32(cell))
		if err == nil {
			s.show.Note("cell %d takes new keys", cell)
		}
		return err
	})
}
