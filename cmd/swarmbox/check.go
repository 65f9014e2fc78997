//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
)

func init() { root.AddCommand(checkCommand()) }

func checkCommand() *cobra.Command {
	var shard, serve string
	var merge, asJSON bool
	cmd := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check a saved history against the promises",
		Long: `Check a saved history against the promises, and print the shortest history that shows each
broken one. It exits non-zero if any is broken.

A HISTORY is a directory that "swarmbox bench" wrote. The history of a run on many machines is in
many directories: give them all, by path or by the address at which --serve offers them. That
address needs no credentials, and gives out the history and nothing else.`,
		Example: `  swarmbox check out/history

  # On every machine that holds a part:
  swarmbox check --serve :7900 out/history
  # On each of two machines, then on any:
  swarmbox check --shard 0/2 http://a:7900 http://b:7900 http://c:7900 > 0.json
  swarmbox check --merge 0.json 1.json`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if serve != "" {
				return serveHistory(cmd.Context(), serve, args)
			}
			findings, err := gatherFindings(cmd.Context(), args, shard, merge)
			if err != nil {
				return err
			}
			if shard != "" {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(findings[0])
			}
			verdict, err := check.Conclude(findings...)
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(verdict)
			} else {
				verdict.Print(cmd.OutOrStdout())
			}
			if !verdict.Passed() {
				return fmt.Errorf("the history breaks %v", verdict.Broken())
			}
			return err
		},
	}
	cmd.Flags().StringVar(&shard, "shard", "", "check only shard `I/N`, counting from 0, and print findings for --merge")
	cmd.Flags().BoolVar(&merge, "merge", false, "give the verdict from files that hold every shard's findings")
	cmd.Flags().StringVar(&serve, "serve", "", "offer the history to other machines at `HOST:PORT`, until stopped")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the verdict as JSON")
	cmd.MarkFlagsMutuallyExclusive("shard", "merge", "serve")
	return cmd
}

func gatherFindings(ctx context.Context, places []string, shardFlag string, merge bool) ([]*check.Findings, error) {
	if merge {
		return loadFindings(places)
	}
	shard := check.Shard{Count: 1}
	if shardFlag != "" {
		if _, err := fmt.Sscanf(shardFlag, "%d/%d", &shard.Index, &shard.Count); err != nil {
			return nil, fmt.Errorf("--shard %q is not like 0/4", shardFlag)
		}
	}
	var parts []history.Part
	for _, place := range places {
		part, err := history.Open(place)
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	findings, err := check.Run(ctx, parts, shard)
	return []*check.Findings{findings}, err
}

func loadFindings(paths []string) (all []*check.Findings, err error) {
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		findings := new(check.Findings)
		if err := json.Unmarshal(data, findings); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, findings)
	}
	return all, nil
}

func serveHistory(ctx context.Context, address string, dirs []string) error {
	if len(dirs) != 1 {
		return errors.New("--serve takes one directory")
	}
	dir, err := history.OpenDir(dirs[0])
	if err != nil {
		return err
	}
	server := &http.Server{Addr: address, Handler: dir, ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
