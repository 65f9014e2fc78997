package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
)

func init() { root.AddCommand(historyCommand()) }

func historyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history [flags] ID",
		Short: "Show where a sandbox that has ended ran, and its last commands",
		Args:  cobra.ExactArgs(1),
	}
	var feed client.Feed
	cmd.Flags().StringVar(&feed.Run, "run", "", "the run whose feed has its result, if its ID has expired")
	return withSession(withJSON(cmd), func(ctx context.Context, s session, args []string) error {
		result, err := findResult(ctx, s, feed, args[0], false)
		if err == nil {
			s.show.History(result)
		}
		return err
	})
}
