package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/console"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func resultsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "results {ID [--run RUN] | --run RUN}",
		Short: "Print a sandbox's output, or a run's results and losses",
		Long: "Print a sandbox's output, or a run's results and losses.\n\n" +
			"A run's feed keeps a result for longer than the cluster keeps its ID. Give both the ID and --run to find it there.",
		Example: `  swarmbox results --follow $(swarmbox run -d -- echo hi)
  swarmbox results --run step-7
  swarmbox results --run step-7 --follow --json | jq -r '.results[].stdout | @base64d'`,
		Args: cobra.MaximumNArgs(1),
	}
	var feed client.Feed
	flags := cmd.Flags()
	flags.StringVar(&feed.Run, "run", "", "read this run's feed")
	flags.StringVar(&feed.Cursor, "cursor", "", "start the feed after the page of --json that had this cursor")
	flags.BoolVar(&feed.Partial, "partial", false, "for a run's feed, "+partialHelp)
	follow := flags.BoolP("follow", "f", false, "wait for the result, or for more of the feed until Ctrl-C")
	outputDir := flags.String("output-dir", "", "save the sandbox's output files here")
	return withSession(withJSON(cmd), func(ctx context.Context, s session, ids []string) error {
		switch {
		case len(ids) == 0 && feed.Run == "":
			return errIDOrRun
		case len(ids) == 0:
			return showFeed(ctx, s, feed, *follow)
		}
		result, err := findResult(ctx, s, feed, ids[0], *follow)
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

// findResult looks in the feed for the result of an ID that has expired.
func findResult(ctx context.Context, s session, feed client.Feed, id string, wait bool) (*apiv1.Result, error) {
	result, err := getResult(ctx, s, id, wait)
	if errors.Is(err, client.ErrExpired) {
		return findInFeed(ctx, s, feed, id, err)
	}
	return result, err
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

// maxRunsSearched is how many runs' feeds are read for a result whose run was not given. A larger cluster's would take too long.
const maxRunsSearched = 16

// findInFeed looks for the result of an ID that has expired.
func findInFeed(ctx context.Context, s session, feed client.Feed, id string, expired error) (*apiv1.Result, error) {
	runs := []string{feed.Run}
	if feed.Run == "" {
		all, err := s.Runs(ctx)
		if err != nil {
			return nil, err
		}
		if len(all) > maxRunsSearched {
			return nil, fmt.Errorf("%w; its run's feed may still have its result, so give --run too", expired)
		}
		runs = nil
		for _, run := range all {
			runs = append(runs, run.Name)
		}
	}
	s.show.Note("%s has expired, so its result is looked for in the feeds", id)
	feed.WithUnreadable, feed.Partial = true, false
	for _, feed.Run = range runs {
		for page, err := range s.Read(ctx, feed) {
			if err != nil {
				return nil, err
			}
			if i := slices.IndexFunc(page.Results, func(r *apiv1.Result) bool { return r.Id == id }); i >= 0 {
				return page.Results[i], nil
			}
			if slices.Contains(page.Unreadable, id) {
				return nil, fmt.Errorf("%w: the store is failing to give the result of %s", client.ErrUnavailable, id)
			}
		}
	}
	return nil, expired
}

// showFeed names the results that the store is failing, and waits for them.
func showFeed(ctx context.Context, s session, feed client.Feed, follow bool) error {
	show, named := console.Feed{Console: s.show}, map[string]bool{}
	read, owed := s.Read, false
	var missing *apiv1.Missing
	if follow {
		read = s.Follow
	}
	for _, feed.WithUnreadable = range []bool{true, false} {
		for page, err := range read(ctx, feed) {
			if follow && ctx.Err() != nil {
				return nil
			}
			if err != nil {
				return err
			}
			show.Page(page)
			if follow && missing == nil && page.Missing != nil {
				s.show.Note("going on without cells %v, whose results will come once they are back", page.Missing.Cells)
			}
			missing = page.Missing
			feed.Cursor, owed = page.Cursor, len(page.Unreadable) > 0
			for _, id := range page.Unreadable {
				if !named[id] {
					named[id] = true
					s.show.Note("waiting for the result of %s, which the store is failing to give", id)
				}
			}
		}
		if !owed {
			break
		}
	}
	return incomplete("the feed", missing)
}
