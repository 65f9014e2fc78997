package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
)

func init() { root.AddCommand(credentialsCommand()) }

func credentialsCommand() *cobra.Command {
	var plan credentials.Plan
	cmd := &cobra.Command{
		Use:   "credentials DIR",
		Short: "Make all of a cluster's certificates, and its token",
		Long: `Make all of a cluster's certificates, and its token.

Run it again to add workers: it makes only the directories that are missing. To renew one, remove its cert.pem first.`,
		Example: `  swarmbox credentials ./credentials --machine m1,m2,m3 --scheduler-host swarmbox.example.com`,
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	machines := flags.StringSlice("machine", nil, "machines, each of which gets one certificate for the workers MACHINE-0, MACHINE-1, ...")
	flags.StringSliceVar(&plan.Workers, "worker", nil, "workers that get a certificate of their own")
	flags.StringSliceVar(&plan.Hosts, "scheduler-host", nil, "names and addresses at which browsers and curl reach schedulers")
	flags.DurationVar(&plan.Validity, "valid-for", credentials.DefaultValidity, "how long the nodes' certificates last")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		for _, machine := range *machines {
			plan.Workers = append(plan.Workers, machine+"-*")
		}
		if err := credentials.Set(args[0]).Issue(plan); err != nil {
			return err
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), `Copy each directory of %s only to where it is needed:
  ledger, collector, scheduler   to nodes of that role, for --credentials
  workers/NAME                   to that machine or worker, for --credentials
  client                         to trainers: SWARMBOX_CA is the path of ca.pem, SWARMBOX_TOKEN the text of token
  monitor                        to Prometheus
  authority                      nowhere: it can make any certificate
`, args[0])
		return err
	}
	return cmd
}
