package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func init() {
	cmd := &cobra.Command{
		Use:   "cell",
		Short: "Add or drain a cell, or move a replica of its ledger, while the cluster serves",
		Long: `Each of these makes one change to the cluster's map, and then waits while the ledgers carry it out.
Once the change is made the ledgers go on by themselves, so the command can be interrupted, and run again.`,
	}
	cmd.AddCommand(addCellCommand(), drainCellCommand(), resumeCellCommand(), moveReplicaCommand())
	root.AddCommand(cmd)
}

func addCellCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add ADDRESSES",
		Short: "Found a new cell, and give it its share of the keys",
		Long: `Found the cell whose ledger's replicas have these addresses, and give it its share of the keys.
First start its ledgers, a collector and its workers, with the cluster's --ledgers unchanged, and the addresses
at the end of --added-ledgers. No other node needs a restart.`,
		Example: "  swarmbox cell add d:6000,e:6000,f:6000 --ledgers a:6000,b:6000,c:6000",
	}
	return withOperator(cmd, 1, func(ctx context.Context, o ledgerclient.Operator, args []string) (int, error) {
		cells, err := topology.Parse(args[0])
		if err != nil {
			return 0, err
		}
		if len(cells) > 1 {
			return 0, errors.New("add one cell at a time")
		}
		return o.AddCell(ctx, cells[0])
	})
}

func drainCellCommand() *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "drain CELL",
		Short: "Move a cell's keys to the others, and then drain its workers",
		Long: `Move a cell's keys to the others. Its workers then drain, and exit once their sandboxes have ended.
Keep its ledgers and a collector running, since feeds, lists and kills still ask every cell.`,
	}, 1, setDraining(true))
}

func resumeCellCommand() *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "resume CELL",
		Short: "Undo a drain; the cell gets keys again once it has workers",
	}, 1, setDraining(false))
}

func moveReplicaCommand() *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "move-replica FROM TO",
		Short: "Move one replica of a ledger to another address",
		Long: `Give the place of the ledger replica at one address, which may be down, to a process at another.
First start that process on an empty directory, with the cluster's --ledgers unchanged, and --moved-ledgers LISTED=TO.
The cell is one replica short until the new one has caught up, so this waits until all the others are ready.`,
		Example: "  swarmbox cell move-replica c:6000 d:6000 --ledgers a:6000,b:6000,c:6000",
	}, 2, func(ctx context.Context, o ledgerclient.Operator, args []string) (int, error) {
		return o.MoveReplica(ctx, args[0], args[1])
	})
}

// A cellChange returns the cell that it has changed.
type cellChange func(ctx context.Context, o ledgerclient.Operator, args []string) (cell int, err error)

func setDraining(draining bool) cellChange {
	return func(ctx context.Context, o ledgerclient.Operator, args []string) (int, error) {
		cell, err := strconv.Atoi(args[0])
		if err != nil {
			return 0, fmt.Errorf("%q is not the number of a cell", args[0])
		}
		return cell, o.SetDraining(ctx, cell, draining)
	}
}

func withOperator(cmd *cobra.Command, arguments int, change cellChange) *cobra.Command {
	var ledgers topology.Ledgers
	flags := cmd.Flags()
	flags.Var(&ledgers, "ledgers", "the list that every node is given")
	dir := flags.String("credentials", "", "a ledger's or scheduler's directory from 'swarmbox credentials', if the nodes have theirs")
	version := flags.Uint64("if-version", 0, "change nothing unless the cluster's map has this version")
	wait := flags.Duration("wait", 30*time.Minute, "how long to keep trying")
	_ = cmd.MarkFlagRequired("ledgers")

	cmd.Args = cobra.ExactArgs(arguments)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		directory, err := cluster.DialDirectory(ledgers, *dir)
		if err != nil {
			return err
		}
		defer directory.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		operator := ledgerclient.Operator{Directory: directory, IfVersion: *version, Waiting: sayWaiting(cmd)}
		cell, err := change(ctx, operator, args)
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("it did not finish, and can be run again: %w", err)
		}
		if err != nil {
			return errors.New(apiv1.ErrorOf(err).Message)
		}
		if err := operator.AwaitKeys(ctx, cell); err != nil {
			return fmt.Errorf("the map has changed, and its keys will go on moving: %w", err)
		}
		showMap(cmd, operator.Map(), "is as asked")
		return nil
	}
	return cmd
}
