package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func init() { root.AddCommand(snapshotCommand(), snapshotsCommand(), forkCommand()) }

const endUsage = "kill the sandbox at that instant, so that its files need no copy"

func snapshotCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "snapshot [flags] ID|SNAPSHOT",
		Short: "Make an image of a live sandbox's files, or show a snapshot's state",
		Long: `Make an image of a live sandbox's files, and print its name. Processes are not copied.

Given a snapshot's name, say whether it is pending, stored or lost. It fails if the snapshot is lost.`,
		Example: "  swarmbox run --image $(swarmbox snapshot $id) -- ls /app",
		Args:    cobra.ExactArgs(1),
	}
	var key string
	var keep time.Duration
	var wait, end bool
	cmd.Flags().StringVar(&key, "key", "", "an idempotency key: the same sandbox and key give the same snapshot")
	cmd.Flags().DurationVar(&keep, "keep", 0, "how long to keep it (default: as long as its run's results)")
	cmd.Flags().BoolVar(&end, "end", false, endUsage)
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until it is stored, and so outlives its worker")
	return withSession(withJSON(cmd), func(ctx context.Context, s session, args []string) (err error) {
		var snapshot *apiv1.Snapshot
		exists := sandbox.IsSnapshot(args[0])
		if exists && (key != "" || keep != 0 || end) {
			return errors.New("--end, --keep and --key are for a new snapshot, and cannot change one that exists")
		}
		if exists {
			snapshot, err = s.GetSnapshot(ctx, args[0])
		} else {
			snapshot, err = s.CreateSnapshot(ctx, &apiv1.CreateSnapshotRequest{Id: args[0], Key: key, KeepS: keep.Seconds(), End: end})
		}
		if err == nil && wait {
			snapshot, err = s.WaitSnapshot(ctx, snapshot.Image)
		}
		if err != nil {
			return err
		}
		s.show.Snapshot(snapshot, exists)
		if snapshot.Error != nil {
			return snapshot.Error
		}
		return nil
	})
}

func snapshotsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "snapshots [flags] [ID]",
		Short:   "List the stored snapshots, or those of one sandbox",
		Example: "  swarmbox images rm $(swarmbox snapshots $id)",
		Args:    cobra.MaximumNArgs(1),
	}
	return withSession(withJSON(cmd), func(ctx context.Context, s session, args []string) error {
		snapshots, err := s.ListSnapshots(ctx, append(args, "")[0])
		for _, snapshot := range snapshots {
			s.show.Snapshot(snapshot, false)
		}
		return err
	})
}

func forkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "fork [flags] ID",
		Short:   "Start idle sandboxes with copies of a live sandbox's files",
		Long:    "Start idle sandboxes with copies of a live sandbox's files, and print their IDs. Processes are not copied.",
		Example: "  for fork in $(swarmbox fork -n 8 $id); do swarmbox exec $fork -- make test; done",
		Args:    cobra.ExactArgs(1),
	}
	var key string
	var count uint16
	var end bool
	cmd.Flags().BoolVar(&end, "end", false, endUsage)
	cmd.Flags().StringVar(&key, "key", "", "an idempotency key: the same sandbox and key give the same forks")
	cmd.Flags().Uint16VarP(&count, "count", "n", 1, "how many")
	return withSession(withJSON(cmd), func(ctx context.Context, s session, args []string) error {
		start := s.Fork
		if end {
			start = s.ForkAndEnd
		}
		forks, err := start(ctx, args[0], key, int(count))
		s.progress.End()
		for _, fork := range forks {
			if err = errors.Join(err, fork.Err); fork.Err == nil {
				s.show.Created(fork.Sandbox)
			}
		}
		return err
	})
}
