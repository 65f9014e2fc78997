// Command swarmbox is every role of a cluster, and the tools for people. It holds wiring and flags only.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/swarmbox/swarmbox/internal/cli/console"
)

var root = &cobra.Command{
	Use:   "swarmbox",
	Short: "Sandboxes for reinforcement learning, with no central store on the creation path",
	Long: `Sandboxes for reinforcement learning, with no central store on the creation path.

Any flag can also be set in the environment: --some-flag is SWARMBOX_SOME_FLAG.`,
	Example: `  swarmbox up                 # in one terminal
  swarmbox run -- echo hi     # in another`,
	SilenceUsage:      true,
	SilenceErrors:     true,
	PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return flagsFromEnvironment(cmd.Flags()) },
}

// interrupted ends at SIGINT. A command's own context ends at SIGTERM too, which only workers and schedulers tell apart:
// they drain at SIGTERM, however often it comes, and stop at once at SIGINT.
var interrupted context.Context

func main() {
	interrupted, _ = signal.NotifyContext(context.Background(), os.Interrupt)
	ctx, _ := signal.NotifyContext(interrupted, syscall.SIGTERM)
	groupCommands()
	out := &console.CheckedWriter{To: os.Stdout}
	root.SetOut(out)
	err := root.ExecuteContext(ctx)
	if err == nil && out.Err != nil {
		err = fmt.Errorf("writing the output: %w", out.Err)
	}
	exit, ok := errors.AsType[exitError](err)
	if !ok && err != nil {
		exit = exitError{1, err}
	}
	if exit.err != nil {
		fmt.Fprintln(os.Stderr, "swarmbox:", exit.err)
	}
	os.Exit(exit.code)
}

// exitError chooses the exit code. With no err, nothing is printed.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string { return fmt.Sprintf("exit code %d: %v", e.code, e.err) }

func flagsFromEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		name := "SWARMBOX_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value, ok := os.LookupEnv(name); ok && !f.Changed && err == nil {
			if err = flags.Set(f.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
		}
	})
	return err
}
