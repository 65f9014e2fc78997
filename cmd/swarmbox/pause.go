package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func init() {
	root.AddCommand(pauseCommand(pauseCalls{
		"pause", "Stop sandboxes where they are, or a whole run, and give their CPU back",
		(*client.Client).Pause, (*client.Client).PauseRun, (*client.Client).PauseRunPartial,
	}), pauseCommand(pauseCalls{
		"resume", "Let paused sandboxes go on, or a paused run",
		(*client.Client).Resume, (*client.Client).ResumeRun, (*client.Client).ResumeRunPartial,
	}))
}

// pauseCalls are what pause and resume differ in.
type pauseCalls struct {
	name, short string
	sandbox     func(*client.Client, context.Context, string) (*apiv1.Sandbox, error)
	run         func(*client.Client, context.Context, string) error
	partialRun  func(*client.Client, context.Context, string) (*apiv1.Missing, error)
}

func pauseCommand(calls pauseCalls) *cobra.Command {
	cmd := &cobra.Command{
		Use:     calls.name + " {ID... | --run RUN}",
		Short:   calls.short,
		Example: fmt.Sprintf("  swarmbox %[1]s $id\n  swarmbox %[1]s --run step-7", calls.name),
	}
	run := cmd.Flags().String("run", "", calls.name+" this whole run")
	partial := cmd.Flags().Bool("partial", false, "with --run, "+partialHelp)
	return withSession(withJSON(cmd), func(ctx context.Context, s session, ids []string) (err error) {
		var missing *apiv1.Missing
		switch {
		case (len(ids) == 0) == (*run == ""):
			return errIDOrRun
		case *run == "":
			return showEach(ctx, s, ids, func(ctx context.Context, id string) (*apiv1.Sandbox, error) { return calls.sandbox(s.Client, ctx, id) })
		case *partial:
			missing, err = calls.partialRun(s.Client, ctx, *run)
		default:
			err = calls.run(s.Client, ctx, *run)
		}
		if err = errors.Join(err, incomplete("the "+calls.name, missing)); err == nil {
			s.show.Note("run %s has been %sd", *run, calls.name)
		}
		return err
	})
}
