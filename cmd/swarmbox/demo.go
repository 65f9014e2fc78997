//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/demo"
)

func init() {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a cluster, run real sandboxes, verify every result, and clean up",
		Args:  cobra.NoArgs,
	}
	count := cmd.Flags().Int("sandboxes", 5000, "how many sandboxes to run")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *count < 1 {
			return errors.New("--sandboxes must be at least 1")
		}
		return runDemo(cmd.Context(), *count, cmd.OutOrStdout())
	}
	root.AddCommand(cmd)
}

func runDemo(ctx context.Context, count int, out io.Writer) error {
	dir, err := os.MkdirTemp("", "swarmbox-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	fmt.Fprintln(out, "Starting 4 workers, 2 schedulers, 3 ledger nodes and 2 collectors, each its own process.")
	plan := cluster.Plan{Cells: 1, Schedulers: 2, Workers: []cluster.Workers{{Count: 4, Slots: 64}}}
	local, err := startLocal(ctx, cluster.Config{Plan: plan, Dir: dir, AllowUntraced: true, AllowNoLimits: true}, out)
	if err != nil {
		return err
	}
	defer local.Close()
	c, err := client.New(client.Config{URLs: local.URLs()})
	if err != nil {
		return err
	}
	defer c.Close()
	return demo.Run(ctx, c, count, out)
}
