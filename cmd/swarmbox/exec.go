package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/console"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func init() { root.AddCommand(execCommand(), attachCommand(), signalCommand(), inspectCommand()) }

type execFlags struct {
	programFlags
	request          apiv1.ExecRequest
	terminal, detach bool
	killScope        string
}

func execCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exec [flags] ID -- COMMAND [ARG...]",
		Short: "Run one more command in a live sandbox",
		Long: `Run one more command in a live sandbox, print its output as it comes and exit with its code.

The command runs once, whichever schedulers fail meanwhile. Ctrl-C or a failure kills it, unless it has a --key.
The code is 125 if the sandbox has ended, was lost or cannot be reached. With -i or -t, a second
exec with the same --key fails if the command has had input: use attach to add more.`,
		Example: `  id=$(swarmbox run --idle)
  swarmbox exec -i $id -- sh -c 'cat > solve.py' < solve.py
  swarmbox exec $id -- python3 solve.py
  swarmbox exec -t $id -- bash
  swarmbox exec -d --key server $id -- python3 -m http.server 8000`,
		Args: cobra.MinimumNArgs(2),
	}
	e, flags := &execFlags{}, cmd.Flags()
	e.add(flags, 0, "pass standard input to the command, as it comes")
	flags.BoolVarP(&e.terminal, "terminal", "t", false, "give the command a terminal, and connect this one to it")
	flags.StringVar(&e.request.Cwd, "cwd", "", "the directory to run in (default: the sandbox's working directory)")
	flags.StringVarP(&e.request.User, "user", "u", "", "whom to run as, in a sandbox that has an image")
	flags.StringVarP(&e.request.Service, "service", "s", "", "in a group, the service to run it in (default: the main one)")
	flags.StringVar(&e.request.Key, "key", "", "names the command: the same key gives the same execution")
	flags.BoolVarP(&e.detach, "detach", "d", false, "print the command's key, and do not wait")
	flags.StringVar(&e.killScope, "kill-scope", "session", "what a timeout or Ctrl-C kills: session (all but daemons), process (only the first) or descendants")
	// Flags may follow the ID, but those after the command's name are the command's.
	flags.SetInterspersed(false)
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		if err := flags.Parse(args[1:]); err != nil {
			return err
		}
		e.request.Command = flags.Args()
		return cobra.MinimumNArgs(1)(cmd, flags.Args())
	}
	return passExitCode(withSession(cmd, e.run))
}

func (e *execFlags) run(ctx context.Context, s session, args []string) (err error) {
	req := &e.request
	req.Id, req.TimeoutS, req.OpenStdin = args[0], e.timeout.Seconds(), e.stdin
	req.Background = e.detach || e.terminal
	req.CpuTimeS, req.OutputIsVerdict = e.cpuTime.Seconds(), e.outputIsVerdict
	scope, known := apiv1.ExecRequest_KillScope_value[e.killScope]
	if !known {
		return fmt.Errorf("--kill-scope %q must be session, process or descendants", e.killScope)
	}
	req.KillScope = apiv1.ExecRequest_KillScope(scope)
	req.Env, err = namedValues("env", e.env)
	if err != nil {
		return err
	}
	if e.terminal {
		req.Terminal = console.DescribeTerminal(req.Env)
	}
	findable := req.Key != ""
	req.Key = cmp.Or(req.Key, rand.Text())
	err = e.startAndFollow(ctx, s)
	_, exited := errors.AsType[exitError](err)
	if findable || exited || errors.Is(err, client.ErrLost) || err == nil && ctx.Err() == nil {
		return err
	}
	// Nobody has its key, so it must not run on.
	interrupted := ctx.Err() != nil
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), client.DefaultAttemptTimeout)
	defer cancel()
	killErr := s.Command(req.Id, req.Key).Cancel(ctx)
	switch {
	case interrupted:
		return cmp.Or(killErr, errors.New("interrupted, and killed"))
	case errors.Is(killErr, client.ErrUnavailable):
		return fmt.Errorf("%w; the command may still be running, under the key %s", err, req.Key)
	}
	return err
}

func (e *execFlags) startAndFollow(ctx context.Context, s session) error {
	command, err := s.StartExec(ctx, &e.request)
	if err != nil {
		return err
	}
	if e.detach {
		s.show.Key(command.Key)
		return nil
	}
	return follow(ctx, s, command, e.stdin, e.terminal)
}

func follow(ctx context.Context, s session, command *client.Command, stdin, terminal bool) error {
	exit, err := s.show.Follow(ctx, command, stdin, terminal)
	if err != nil {
		return err
	}
	s.show.Reason(exit.Reason)
	s.show.Unscorable(exit)
	return exitError{code: int(exit.ExitCode)}
}

func attachCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attach [flags] ID KEY",
		Short: "Follow a command that was started with a key",
		Long:  "Print a command's output, from the start and then as it comes, and exit with its code. Ctrl-C leaves it running.",
		Args:  cobra.ExactArgs(2),
	}
	stdin := cmd.Flags().BoolP("stdin", "i", false, "pass standard input to the command, which must have been started with -i")
	terminal := cmd.Flags().BoolP("terminal", "t", false, "connect this terminal to the command's")
	offset := cmd.Flags().Uint64("offset", 0, "skip this many bytes of output")
	return passExitCode(withSession(cmd, func(ctx context.Context, s session, args []string) error {
		command := s.Command(args[0], args[1])
		command.Offset = *offset
		return follow(ctx, s, command, *stdin, *terminal)
	}))
}

func signalCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "signal ID KEY SIGNAL",
		Short:   "Signal a command that was started with a key",
		Example: "  swarmbox signal $id server TERM",
		Args:    cobra.ExactArgs(3),
	}
	return withSession(cmd, func(ctx context.Context, s session, args []string) error {
		signal, err := console.ParseSignal(args[2])
		if err != nil {
			return err
		}
		return s.Command(args[0], args[1]).Signal(ctx, signal)
	})
}

func inspectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "inspect [flags] ID",
		Short:   "Show a live sandbox's deadline and commands, or change its deadline or its CPU request",
		Example: "  swarmbox inspect --set-timeout 30m $id",
		Args:    cobra.ExactArgs(1),
	}
	var timeout time.Duration
	cmd.Flags().DurationVar(&timeout, "set-timeout", 0, "first move the deadline to this long from now")
	cpuRequest := cmd.Flags().Uint32("set-cpu-request-millis", 0, "first change the CPU that is reserved for it, and wait until it has that")
	return withSession(withJSON(cmd), func(ctx context.Context, s session, args []string) (err error) {
		var details *apiv1.Details
		if cmd.Flags().Changed("set-cpu-request-millis") {
			if _, err = s.SetCPURequest(ctx, args[0], *cpuRequest); err != nil {
				return err
			}
		}
		if cmd.Flags().Changed("set-timeout") {
			details, err = s.SetTimeout(ctx, args[0], timeout)
		} else {
			details, err = s.Inspect(ctx, args[0])
		}
		if err != nil {
			return err
		}
		if details.Usage != nil && s.show.JSON && len(details.Services) == 0 {
			stats, _ := s.Stats(ctx, args[0], 0) // which a worker with no cgroups lacks
			details.Usage.CpuS, details.Usage.PeakMemoryMib = stats.GetCpuS(), stats.GetPeakMemoryMib()
		}
		s.show.Details(details)
		return nil
	})
}
