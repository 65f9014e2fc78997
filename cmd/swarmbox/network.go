package main

import (
	"context"

	"github.com/spf13/cobra"
)

func init() { root.AddCommand(setNetworkCommand()) }

func setNetworkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set-network [flags] ID [DESTINATION...]",
		Short: "Replace what a live sandbox may reach, and cut its other connections",
		Example: `  swarmbox set-network $id public
  swarmbox set-network $id '*.example.com:443' model.lab:8000-8100
  swarmbox set-network $id    # nothing`,
		Args: cobra.MinimumNArgs(1),
	}
	return withSession(withJSON(cmd), func(ctx context.Context, s session, args []string) error {
		network, err := s.SetNetwork(ctx, args[0], args[1:])
		if err == nil {
			s.show.Network(network)
		}
		return err
	})
}
