package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func init() { root.AddCommand(logsCommand(), statsCommand()) }

func logsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "logs [flags] ID",
		Short:   "Print what a sandbox's program has printed, while it runs or after",
		Long:    "Print a sandbox's own stdout and stderr, up to its --max-result-bytes. Those of its commands are in attach and history.",
		Example: "  swarmbox logs -f $(swarmbox run -d -- sh -c 'for i in 1 2 3; do echo $i; sleep 1; done')",
		Args:    cobra.ExactArgs(1),
	}
	follow := cmd.Flags().BoolP("follow", "f", false, "go on until the program ends, or Ctrl-C, which leaves it running")
	service := cmd.Flags().StringP("service", "s", "", "in a group, whose output (default: the main service's)")
	return withSession(cmd, func(ctx context.Context, s session, args []string) error {
		logs := s.Service(args[0], *service).Logs()
		logs.OnTruncated = s.show.Truncated
		if !*follow {
			return logs.Copy(ctx, s.show.Out, s.show.Err)
		}
		if err := logs.Follow(ctx, s.show.Out, s.show.Err); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

// followAfter spares the many programs that end sooner a call.
const followAfter = 100 * time.Millisecond

// printUntilResult prints a program's output as it comes. It returns the result with only the output that is left to print.
func printUntilResult(ctx context.Context, s session, id string) (*apiv1.Result, error) {
	logs, stopped := s.Logs(id), make(chan struct{})
	following, stop := context.WithCancel(ctx)
	go func() {
		defer close(stopped)
		if ctxtime.Sleep(following, followAfter) {
			_ = logs.Follow(following, s.show.Out, s.show.Err) // the result has the rest
		}
	}()
	result, err := s.WaitResult(ctx, id)
	stop()
	select {
	case <-stopped:
	case <-ctx.Done(): // it may be writing to a pipe that nobody reads
		return nil, ctx.Err()
	}
	if err == nil && (result.Reason != apiv1.Reason_failed_to_start || len(result.Services) == 0 || logs.Ended) { // or else it has the group's error in their place
		rest := sandbox.LastLogs(result, &apiv1.ReadLogsRequest{StdoutOffset: logs.StdoutOffset, StderrOffset: logs.StderrOffset})
		result.Stdout, result.Stderr = rest.Stdout, rest.Stderr
	}
	return result, err
}

func statsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stats [flags] ID",
		Short: "Show a live sandbox's use of CPU, memory and disk",
		Args:  cobra.ExactArgs(1),
	}
	window := cmd.Flags().Duration("window", time.Second, "how long to measure its CPU for; with 0 that is the mean since its start")
	service := cmd.Flags().StringP("service", "s", "", "in a group, whose (default: the main service's)")
	return withSession(withJSON(cmd), func(ctx context.Context, s session, args []string) error {
		stats, err := s.Service(args[0], *service).Stats(ctx, *window)
		if err == nil {
			s.show.Stats(stats)
		}
		return err
	})
}
