package main

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

func init() { root.AddCommand(copyCommand()) }

func copyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cp [flags] {PATH ID:PATH | ID:PATH PATH}",
		Short: "Copy a file or a tree into or out of a live sandbox",
		Long: `Copy a file or a tree into or out of a live sandbox, as cp -r would.

If the target is a directory, the source goes into it. A source that ends in /. stands for its contents.
A relative path inside starts at the working directory. A tree needs sh and tar there.`,
		Example: `  swarmbox cp tests $id:/app
  swarmbox cp $id:/logs/. logs`,
		Args: cobra.ExactArgs(2),
	}
	user := cmd.Flags().StringP("user", "u", "", "whom to read or write as, in a sandbox that has an image")
	service := cmd.Flags().StringP("service", "s", "", "in a group, whose files (default: the main service's)")
	return withSession(cmd, func(ctx context.Context, s session, args []string) error {
		fromID, source := splitPlace(args[0])
		toID, target := splitPlace(args[1])
		if (fromID == "") == (toID == "") {
			return errors.New("one of the two places must be ID:PATH, and the other a path on this machine")
		}
		inside := s.Service(fromID+toID, *service)
		inside.User = *user
		if toID != "" {
			return inside.CopyIn(ctx, source, target)
		}
		leftOut, err := inside.CopyOut(ctx, source, target)
		for _, name := range leftOut {
			s.show.Note("left out %q, which is a special file, or a link that leads out of the copy", name)
		}
		return err
	})
}

// splitPlace gives no ID for a local path, which may have a colon too.
func splitPlace(place string) (id, path string) {
	id, path, hasColon := strings.Cut(place, ":")
	if _, err := sandbox.ParseID(id); err != nil || !hasColon {
		return "", place
	} else if path == "" {
		return id, "."
	}
	return id, path
}
