package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/console"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// platformFailed is the exit code when there is no program's code to pass on.
const platformFailed = 125

func init() { root.AddCommand(runCommand()) }

// programFlags are shared by run and exec.
type programFlags struct {
	env     []string
	stdin   bool
	timeout time.Duration
	cpuTime time.Duration

	outputIsVerdict bool
}

func (p *programFlags) add(flags *pflag.FlagSet, defaultTimeout time.Duration, stdinUsage string) {
	flags.BoolVarP(&p.stdin, "stdin", "i", false, stdinUsage)
	flags.StringArrayVarP(&p.env, "env", "e", nil, "set a variable, as NAME=VALUE (repeatable)")
	flags.DurationVar(&p.timeout, "timeout", defaultTimeout, "kill the program after this long")
	flags.DurationVar(&p.cpuTime, "cpu-time", 0, "kill the program once it has used this much CPU time")
	flags.BoolVar(&p.outputIsVerdict, "output-is-verdict", false, "its output is graded, so a delay makes it unscorable even if it exits with 0")
}

func (p *programFlags) read(ctx context.Context) (env map[string]string, stdin []byte, err error) {
	env, err = namedValues("env", p.env)
	if err != nil || !p.stdin {
		return env, nil, err
	}
	stdin, err = console.ReadInput(ctx, os.Stdin)
	return env, stdin, err
}

func namedValues(flag string, pairs []string) (map[string]string, error) {
	values := map[string]string{}
	for _, pair := range pairs {
		name, value, ok := strings.Cut(pair, "=")
		if !ok {
			return nil, fmt.Errorf("--%s %q must be NAME=VALUE", flag, pair)
		}
		values[name] = value
	}
	return values, nil
}

// passExitCode makes a command's own failures tell apart from those of the program that it runs. A closed pipe or a lost
// terminal is one of those failures, and must not end this process before it has killed the program.
func passExitCode(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		signal.Ignore(syscall.SIGPIPE)
		if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
			defer stop()
			cmd.SetContext(ctx)
		}
		err := run(cmd, args)
		if _, chosen := errors.AsType[exitError](err); chosen || err == nil {
			return err
		}
		return exitError{platformFailed, err}
	}
	return cmd
}

type runFlags struct {
	programFlags
	request       apiv1.CreateRequest
	registry      registryFlags
	files, labels []string
	outputDir     string
	detach        bool
	composeFiles  []string
	mainService   string
}

func runCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run [flags] -- COMMAND [ARG...]",
		Short: "Run a command in a new sandbox",
		Long: `Run a command in a new sandbox, print its output as it comes and exit with its code.

The code is 125 if the sandbox could not be created or was lost, or if the program exited with 0
and some of its output, or a file of --output, is missing. Ctrl-C kills the sandbox.`,
		Example: `  swarmbox run -- python3 -c 'print(6 * 7)'
  echo hello | swarmbox run -i -- tr a-z A-Z
  swarmbox run -f solve.py -o answer.txt --memory-mib 128 --timeout 10s -- python3 solve.py
  swarmbox run --image python:3.13-slim -- python -V
  swarmbox run --compose compose.yaml -- pytest
  swarmbox run --detach --run step-7 --key task-3 -- sleep 600`,
	}
	r := &runFlags{}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if r.request.Idle || r.request.Image != "" || len(r.composeFiles) > 0 { // which may have a command of its own
			return nil
		}
		return cobra.MinimumNArgs(1)(cmd, args)
	}
	flags := cmd.Flags()
	flags.SetInterspersed(false)
	flags.StringVar(&r.request.Run, "run", sandbox.DefaultRun, "the run that it belongs to")
	flags.StringVar(&r.request.Key, "key", "", "an idempotency key: the same run and key give the same sandbox")
	flags.BoolVarP(&r.detach, "detach", "d", false, "print the sandbox's ID, and do not wait")
	flags.BoolVar(&r.request.Idle, "idle", false, "run no command, and wait for exec; implies --detach")
	r.add(flags, sandbox.DefaultTimeout, "read standard input to its end, and give it to the program")
	flags.StringArrayVarP(&r.files, "file", "f", nil, "copy a file or directory in, as PATH or NAME=PATH (repeatable)")
	flags.StringArrayVarP(&r.request.OutputFiles, "output", "o", nil, "copy a file out when it ends (repeatable)")
	flags.StringVar(&r.outputDir, "output-dir", ".", "where to put those files")
	flags.StringArrayVarP(&r.labels, "label", "l", nil, "attach a label, as NAME=VALUE (repeatable)")
	flags.Uint32Var(&r.request.CpuMillis, "cpu-millis", sandbox.DefaultCPUMillis, "the limit on CPU, in thousandths of a core")
	flags.Uint32Var(&r.request.CpuRequestMillis, "cpu-request-millis", 0, "the CPU that is reserved for it (default: --cpu-millis)")
	flags.Uint32Var(&r.request.FullCpuRequestMillis, "full-cpu-request-millis", 0, "the CPU that is reserved for it while an exec runs in it (default: --cpu-request-millis)")
	flags.Uint32Var(&r.request.MemoryMib, "memory-mib", sandbox.DefaultMemoryMiB, "the most memory that it can use")
	flags.Uint32Var(&r.request.MemoryRequestMib, "memory-request-mib", 0, "the memory that is reserved for it, above which it can be evicted (default: --memory-mib)")
	flags.Uint32Var(&r.request.Priority, "priority", 0, "from 0 to 9: a higher one gets its tenant's room first")
	flags.Uint32Var(&r.request.MaxProcesses, "max-processes", 0, "how many processes and threads it may have (default 4096)")
	flags.StringSliceVar(&r.request.Preload, "preload", nil, "Python modules that workers may keep imported, so that later runs start sooner")
	flags.Uint32Var(&r.request.MaxResultBytes, "max-result-bytes", sandbox.DefaultResultBytes, "how much output to keep")
	flags.StringVar(&r.request.Image, "image", "", "an OCI image to run in; with no COMMAND, its own is run")
	flags.StringArrayVar(&r.composeFiles, "compose", nil, "run a Compose file's services as a group; limits are then each one's defaults (repeatable)")
	flags.StringVar(&r.mainService, "main", "", "with --compose, the main service (default: main, default, or the only one that no other depends on)")
	r.registry.add(flags)
	flags.StringVarP(&r.request.User, "user", "u", "", "whom to run as, in place of the image's user")
	flags.BoolVar(&r.request.WholeImage, "whole-image", false, "start only once the worker has all of the image")
	flags.Uint32Var(&r.request.DiskMib, "disk-mib", 0, "the quota for what is written to the image (default 4096)")
	flags.Uint32Var(&r.request.DiskRequestMib, "disk-request-mib", 0, "the disk that is reserved for it (default: --disk-mib)")
	flags.StringSliceVar(&r.request.AllowNetwork, "allow-network", nil, "let it connect to public, HOST:PORT, *.DOMAIN:PORT or ADDRESS/BITS:FIRST-LAST, if the operator permits (repeatable)")
	flags.BoolVar(&r.request.SnapshotAtExit, "snapshot", false, "make an image of its files when it ends, and print that name on standard error")
	flags.StringVar(&r.request.Root, "root", "", "a root filesystem that workers were given (default: the host's /usr)")
	flags.BoolVar(&r.request.WritableRoot, "writable-root", false, "put a private writable layer on the root")
	return passExitCode(withSession(withJSON(withIsolation(cmd)), r.run))
}

func (r *runFlags) run(ctx context.Context, s session, command []string) error {
	req := &r.request
	req.Command, req.TimeoutS, req.CpuTimeS = command, r.timeout.Seconds(), r.cpuTime.Seconds()
	req.OutputIsVerdict = r.outputIsVerdict
	var errs [3]error
	req.Labels, errs[0] = namedValues("label", r.labels)
	req.Files, errs[1] = console.LoadFiles(r.files)
	req.Env, req.Stdin, errs[2] = r.read(ctx)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	if req.Image != "" {
		req.RegistryAuth = r.registry.auth()
		// This sees a tag that has just been pushed. The create has the last word, since its key may be bound.
		_, _ = s.PrepareImage(ctx, req.Image, req.RegistryAuth)
	}
	var err error
	if len(r.composeFiles) > 0 {
		if req.Group, err = r.loadGroup(ctx, s); err != nil {
			return err
		}
	}
	detach := r.detach || req.Idle
	findable := detach && req.Key != "" // its caller can ask again, so an interrupt leaves it running
	var sb *apiv1.Sandbox
	if findable {
		sb, err = s.Create(ctx, req)
	} else {
		sb, err = createOrUndo(ctx, s, req)
	}
	s.progress.End()
	if err != nil {
		return err
	}
	if req.Idle && req.Group != nil { // so that the next call is not refused
		if _, err := s.WaitUp(ctx, sb.Id); err != nil && ctx.Err() == nil {
			return fmt.Errorf("%s: %w", sb.Id, err)
		}
	}
	if findable || detach && ctx.Err() == nil {
		s.show.Created(sb) // if that fails, ctx ends
	}
	if findable || detach && ctx.Err() == nil {
		return nil
	}
	var result *apiv1.Result
	if s.show.JSON {
		result, err = s.WaitResult(ctx, sb.Id)
	} else {
		result, err = printUntilResult(ctx, s, sb.Id)
	}
	if ctx.Err() != nil {
		_, err = s.Kill(context.WithoutCancel(ctx), sb.Id)
		if err == nil {
			err = errors.New("interrupted, and killed")
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", sb.Id, err)
	}
	err = errors.Join(s.show.Result(result), console.SaveFiles(r.outputDir, result.Files), r.checkOutputFiles(s, result))
	if result.Snapshot != nil {
		s.show.Note("its files are in %s", *result.Snapshot)
	}
	if err != nil {
		return err
	}
	return exitError{code: int(result.ExitCode)}
}

// checkOutputFiles keeps an older copy on this machine from passing for a file that did not come back.
func (r *runFlags) checkOutputFiles(s session, result *apiv1.Result) error {
	missing := slices.DeleteFunc(slices.Clone(r.request.OutputFiles), func(name string) bool {
		return slices.ContainsFunc(result.Files, func(file *apiv1.File) bool { return path.Clean(file.Path) == path.Clean(name) })
	})
	if len(missing) == 0 {
		return nil
	}
	err := fmt.Errorf("the result lacks the output files %q", missing)
	if result.ExitCode == 0 {
		return err
	}
	s.show.Note("%v", err)
	return nil
}

// createOrUndo voids the key if the outcome stays unknown, and kills its sandbox. That may have started, or the create may
// still be on its way. A caller that has a key is to send it again, unless it has interrupted this.
func createOrUndo(ctx context.Context, s session, req *apiv1.CreateRequest) (*apiv1.Sandbox, error) {
	sb, err := s.Create(ctx, req)
	failure, failed := errors.AsType[*client.Error](err)
	interrupted := ctx.Err() != nil
	if !failed || failure.Kind != client.ErrUnavailable || req.Key != "" && !interrupted {
		return sb, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), client.DefaultAttemptTimeout)
	defer cancel()
	req.Key = failure.Key
	sb, voidErr := s.Void(ctx, req)
	if interrupted {
		return sb, voidErr // which the caller kills
	}
	if voidErr == nil {
		_, voidErr = s.Kill(ctx, sb.Id)
	}
	if voidErr != nil {
		return nil, fmt.Errorf("%w; the sandbox may yet run, under the key %s", err, req.Key)
	}
	return nil, err
}
