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
		Short: "Add or drain a cell, while the cluster serves",
		Long: `Each of these makes one change to the cluster's map, and then waits while the ledgers move keys between the cells.
Once the change is made the ledgers go on by themselves, so the command can be interrupted, and run again.`,
	}
	cmd.AddCommand(addCellCommand(), drainCellCommand(), resumeCellCommand())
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
	return withOperator(cmd, func(ctx context.Context, o ledgerclient.Operator, addresses string) (int, error) {
		cells, err := topology.Parse(addresses)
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
	}, setDraining(true))
}

func resumeCellCommand() *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "resume CELL",
		Short: "Undo a drain; the cell gets keys again once it has workers",
	}, setDraining(false))
}

// A cellChange returns the cell that it has changed.
type cellChange func(ctx context.Context, o ledgerclient.Operator, argument string) (cell int, err error)

func setDraining(draining bool) cellChange {
	return func(ctx context.Context, o ledgerclient.Operator, number string) (int, error) {
		cell, err := strconv.Atoi(number)
		if err != nil {
			return 0, fmt.Errorf("%q is not the number of a cell", number)
		}
		return cell, o.SetDraining(ctx, cell, draining)
	}
}

func withOperator(cmd *cobra.Command, change cellChange) *cobra.Command {
	var ledgers topology.Ledgers
	flags := cmd.Flags()
	flags.Var(&ledgers, "ledgers", "the list that every node is given")
	dir := flags.String("credentials", "", "a ledger's or scheduler's directory from 'swarmbox credentials', if the nodes have theirs")
	version := flags.Uint64("if-version", 0, "change nothing unless the cluster's map has this version")
	wait := flags.Duration("wait", 30*time.Minute, "how long to keep trying")
	_ = cmd.MarkFlagRequired("ledgers")

	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		directory, err := cluster.DialDirectory(ledgers, *dir)
		if err != nil {
			return err
		}
		defer directory.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		operator := ledgerclient.Operator{Directory: directory, IfVersion: *version, Waiting: sayWaiting(cmd)}
		cell, err := change(ctx, operator, args[0])
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("it did not finish, and can be run again: %w", err)
		}
		if err != nil {
			return errors.New(apiv1.ErrorOf(err).Message)
		}
		if err := operator.AwaitKeys(ctx, cell); err != nil {
			return fmt.Errorf("the map has changed, and its keys will go on moving: %w", err)
		}
		showMap(cmd, operator.Map(), "has no keys left to move")
		return nil
	}
	return cmd
}
