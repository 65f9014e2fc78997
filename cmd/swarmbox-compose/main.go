// Command swarmbox-compose prints Compose files as a group of services, for swarmbox run --compose and the Python SDK.
// It is a program of its own because linking the parser costs every process 2 MB as it starts, and each node is a process.
package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client/compose"
)

func main() {
	var options compose.Options
	cmd := &cobra.Command{
		Use:          "swarmbox-compose [flags] FILE...",
		Long:         `Check Compose files, and print as JSON the "group" of a create, and the "builds" of the services that have no image yet.`,
		Args:         cobra.MinimumNArgs(1),
		SilenceUsage: true, SilenceErrors: true,
		RunE: func(cmd *cobra.Command, files []string) error {
			options.Files = files
			project, err := compose.Load(cmd.Context(), options)
			if err != nil {
				return err
			}
			out := json.NewEncoder(os.Stdout)
			out.SetIndent("", "  ")
			return out.Encode(project)
		},
	}
	cmd.Flags().StringVar(&options.Main, "main", "", "the main service (default: main, default, or the only one that no other depends on)")
	cmd.Flags().StringVar(&options.Dir, "project-directory", "", "where relative paths start (default: the first file's directory)")
	if err := cmd.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
