package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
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
	partial := cmd.Flags().Bool("partial", false, partialHelp)
	return withSession(withJSON(cmd), func(ctx context.Context, s session, _ []string) error {
		req := &apiv1.ListRequest{Run: *run, State: apiv1.State(apiv1.State_value[*state]), Partial: *partial}
		switch {
		case *state != "" && (req.State == apiv1.State_unknown || req.Run == ""):
			return errors.New("--state must be running, exited or lost, and needs --run")
		case req.Run != "":
			return listRun(ctx, s, req, *limit)
		}
		listRuns := s.ListRuns
		if *partial {
			listRuns = s.ListRunsPartial
		}
		all, err := listRuns(ctx)
		if err != nil {
			return err
		}
		s.show.Runs(all.Runs)
		if all.GetStale() {
			s.show.Note(staleList)
		}
		if all.GetIncomplete() {
			s.show.Note("there are too many idle runs to list them all; the feeds of the others are whole")
		}
		return incomplete("the list", all.Missing)
	})
}

const partialHelp = "do not wait for cells that are out of reach; if any is left out, name it and exit with an error"

func incomplete(what string, missing *apiv1.Missing) error {
	if missing == nil {
		return nil
	}
	return fmt.Errorf("%w: %s is incomplete, since of %d cells these are out of reach: %v", client.ErrUnavailable, what, missing.Of, missing.Cells)
}

const staleList = "this list is stale: a worker's news is over 5 s late, so sandboxes may be missing"

func listRun(ctx context.Context, s session, req *apiv1.ListRequest, limit int) error {
	var sandboxes []*apiv1.Sandbox
	var missing *apiv1.Missing
	stale := false
	for page, err := range s.ListPages(ctx, req) {
		if err != nil {
			return err
		}
		sandboxes, stale = append(sandboxes, page.Sandboxes...), stale || page.Stale
		missing = missing.Union(page.Missing)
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
	return incomplete("the list", missing)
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
	partial := cmd.Flags().Bool("partial", false, "with --run, "+partialHelp)
	return withSession(withJSON(cmd), func(ctx context.Context, s session, ids []string) error {
		if (len(ids) == 0) == (*run == "") {
			return errIDOrRun
		}
		if *run == "" {
			return showEach(ctx, s, ids, s.Kill)
		}
		err := killRun(ctx, s, *run, *partial)
		if err == nil {
			s.show.Note("the live sandboxes of %s have been killed", *run)
		}
		return err
	})
}

func killRun(ctx context.Context, s session, run string, partial bool) error {
	if !partial {
		return s.KillRun(ctx, run)
	}
	missing, err := s.KillRunPartial(ctx, run)
	return errors.Join(err, incomplete("the kill", missing))
}
