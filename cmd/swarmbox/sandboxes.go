package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/console"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func init() { root.AddCommand(statusCommand(), lsCommand(), resultsCommand(), killCommand()) }

var errIDOrRun = errors.New("give either a sandbox's ID or --run")

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status [ID...]",
		Short: "Show the state of sandboxes, or with no ID the health of each cell",
		Example: `  swarmbox status
  swarmbox status --json $(swarmbox run -d -- sleep 60)`,
	}
	return withSession(withJSON(cmd), func(ctx context.Context, s session, ids []string) error {
		if len(ids) > 0 {
			return showEach(ctx, s, ids, s.Get)
		}
		fleet, err := s.Fleet(ctx)
		if err == nil {
			s.show.Cells(fleet.Cells)
		}
		return err
	})
}

// showEach makes a call for every ID, even after one has failed.
func showEach(ctx context.Context, s session, ids []string, call func(context.Context, string) (*apiv1.Sandbox, error)) (failures error) {
	var sandboxes []*apiv1.Sandbox
	for _, id := range ids {
		if sb, err := call(ctx, id); err != nil {
			failures = errors.Join(failures, err)
		} else {
			sandboxes = append(sandboxes, sb)
		}
	}
	if len(sandboxes) > 0 {
		s.show.Sandboxes(sandboxes)
	}
	return failures
}

func lsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ls",
		Short: "List the runs, or the sandboxes of one run",
		Example: `  swarmbox ls
  swarmbox ls --run step-7 --state running`,
		Args: cobra.NoArgs,
	}
	run := cmd.Flags().String("run", "", "list this run's sandboxes")
	state := cmd.Flags().String("state", "", "only those that are running, exited or lost")
	limit := cmd.Flags().Int("limit", 1000, "list at most this many; 0 for all")
	return withSession(withJSON(cmd), func(ctx context.Context, s session, _ []string) error {
		req := &apiv1.ListRequest{Run: *run, State: apiv1.State(apiv1.State_value[*state])}
		switch {
		case *state != "" && (req.State == apiv1.State_unknown || req.Run == ""):
			return errors.New("--state must be running, exited or lost, and needs --run")
		case req.Run != "":
			return listRun(ctx, s, req, *limit)
		}
		all, err := s.ListRuns(ctx)
		if err != nil {
			return err
		}
		s.show.Runs(all.Runs)
		if all.GetStale() {
			s.show.Note(staleList)
		}
		return nil
	})
}

const staleList = "this list is stale: a worker's news is over 5 s late, so sandboxes may be missing"

func listRun(ctx context.Context, s session, req *apiv1.ListRequest, limit int) error {
	var sandboxes []*apiv1.Sandbox
	stale := false
	for page, err := range s.ListPages(ctx, req) {
		if err != nil {
			return err
		}
		sandboxes, stale = append(sandboxes, page.Sandboxes...), stale || page.Stale
		if limit > 0 && len(sandboxes) > limit {
			defer s.show.Note("there are more than %d; raise --limit to see them", limit)
			sandboxes = sandboxes[:limit]
			break
		}
	}
	s.show.Sandboxes(sandboxes)
	if stale {
		s.show.Note(staleList)
	}
	return nil
}

func resultsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "results {ID | --run RUN}",
		Short: "Print a sandbox's output, or a run's results and losses",
		Example: `  swarmbox results --follow $(swarmbox run -d -- echo hi)
  swarmbox results --run step-7
  swarmbox results --run step-7 --follow --json | jq -r '.results[].stdout | @base64d'`,
		Args: cobra.MaximumNArgs(1),
	}
	var feed client.Feed
	flags := cmd.Flags()
	flags.StringVar(&feed.Run, "run", "", "read this run's feed")
	flags.StringVar(&feed.Cursor, "cursor", "", "start the feed after the page of --json that had this cursor")
	follow := flags.BoolP("follow", "f", false, "wait for the result, or for more of the feed until Ctrl-C")
	outputDir := flags.String("output-dir", "", "save the sandbox's output files here")
	return withSession(withJSON(cmd), func(ctx context.Context, s session, ids []string) error {
		if (len(ids) == 0) == (feed.Run == "") {
			return errIDOrRun
		}
		if feed.Run != "" {
			return showFeed(ctx, s, feed, *follow)
		}
		result, err := getResult(ctx, s, ids[0], *follow)
		if err != nil {
			return err
		}
		err = s.show.Result(result)
		if *outputDir == "" {
			return err
		}
		return errors.Join(err, console.SaveFiles(*outputDir, result.Files))
	})
}

// getResult tells a result that is not stored yet from one that the platform has lost. The API calls both not found,
// since a lost sandbox's result can still come late.
func getResult(ctx context.Context, s session, id string, wait bool) (*apiv1.Result, error) {
	if wait {
		return s.WaitResult(ctx, id)
	}
	result, err := s.Result(ctx, id)
	if !errors.Is(err, client.ErrNotFound) {
		return result, err
	}
	sb, statusErr := s.Get(ctx, id)
	if statusErr != nil {
		return nil, statusErr
	}
	if sb.State == apiv1.State_lost || sb.ResultLost {
		return s.WaitResult(ctx, id) // which has nothing to wait for
	}
	return nil, err
}

func showFeed(ctx context.Context, s session, feed client.Feed, follow bool) error {
	read := s.Read
	if follow {
		read = s.Follow
	}
	show := console.Feed{Console: s.show}
	for page, err := range read(ctx, feed) {
		if follow && ctx.Err() != nil {
			break
		}
		if err != nil {
			return err
		}
		show.Page(page)
	}
	return nil
}

func killCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "kill {ID... | --run RUN}",
		Short: "Kill sandboxes, or every live sandbox of a run",
		Long:  "Kill sandboxes, or every live sandbox of a run. Each still returns what it had written.",
		Example: `  swarmbox kill $(swarmbox run -d -- sleep 60)
  swarmbox kill --run step-7`,
	}
	run := cmd.Flags().String("run", "", "kill this whole run")
	return withSession(withJSON(cmd), func(ctx context.Context, s session, ids []string) error {
		if (len(ids) == 0) == (*run == "") {
			return errIDOrRun
		}
		if *run == "" {
			return showEach(ctx, s, ids, s.Kill)
		}
		err := s.KillRun(ctx, *run)
		if err == nil {
			s.show.Note("the live sandboxes of %s have been killed", *run)
		}
		return err
	})
}
