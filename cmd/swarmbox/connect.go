package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/client/dockerlogin"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/console"
)

// A session is what a command needs in order to talk to a cluster, and to the person.
type session struct {
	*client.Client
	show     console.Console
	progress *console.Progress
}

// withSession gives a command the flags that find a cluster, and makes action its work.
func withSession(cmd *cobra.Command, action func(context.Context, session, []string) error) *cobra.Command {
	var (
		config client.Config
		dir    string
	)
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&config.URLs, "url", nil, "schedulers to use, as http://HOST:PORT,... (default: those of --dir)")
	flags.StringVar(&dir, "dir", cluster.DefaultDir(), "the directory of a cluster that 'swarmbox up' is running")
	flags.StringVar(&config.CAFile, "ca", "", "the cluster's ca.pem, which turns TLS on (default: that of --dir)")
	flags.StringVar(&config.Token, "token", "", "a tenant's or an operator's token; SWARMBOX_TOKEN keeps it out of process listings")
	flags.DurationVar(&config.RetryFor, "retry-for", 10*time.Second, "how long to retry when the cluster is full or does not answer")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(config.URLs) == 0 {
			if err := findLocal(dir, &config); err != nil {
				return err
			}
		}
		if config.RetryFor == 0 {
			config.RetryFor = -1 // to the client, zero is its default
		}
		config.RetryRefusedFor = config.RetryFor
		asJSON, _ := flags.GetBool("json")                 // false if the command has no such flag
		config.Isolation, _ = flags.GetString("isolation") // likewise
		ctx, stop := context.WithCancel(cmd.Context())
		defer stop()
		out := &console.CheckedWriter{To: cmd.OutOrStdout(), OnError: stop}
		show := console.Console{Out: out, Err: cmd.ErrOrStderr(), JSON: asJSON}
		progress := show.ImageProgress()
		config.ImageProgress, config.RegistryLogin = progress.Show, new(dockerlogin.Logins).Of
		c, err := client.New(config)
		if err != nil {
			return err
		}
		defer c.Close()
		err = action(ctx, session{c, show, progress}, args)
		if out.Err != nil {
			return fmt.Errorf("writing the output: %w", out.Err)
		}
		return err
	}
	return cmd
}

// findLocal points config at the cluster that runs in dir.
func findLocal(dir string, config *client.Config) (err error) {
	config.URLs, err = cluster.Find(dir)
	if err != nil {
		return err
	}
	if config.CAFile == "" && strings.HasPrefix(config.URLs[0], "https://") {
		var operators string
		config.CAFile, operators, err = cluster.CredentialsIn(dir).ClientSettings()
		config.Token = cmp.Or(config.Token, operators)
	}
	return err
}

func withIsolation(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String("isolation", "", "gvisor, to give each sandbox a kernel of its own")
	return cmd
}

func withJSON(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Bool("json", false, "print one JSON object a line, with the fields of the HTTP API")
	return cmd
}
