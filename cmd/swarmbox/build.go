package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func init() { root.AddCommand(buildCommand()) }

func buildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "build [flags] CONTEXT",
		Short: "Make an image from a Dockerfile",
		Long: `Build the Dockerfile of the directory CONTEXT in the cluster, and print the image's name.

The steps and their output go to standard error. The exit code is 1 if the Dockerfile fails, and 125 if the platform does.`,
		Example: "  swarmbox run --image $(swarmbox build --build-arg VERSION=2 .) -- pytest",
		Args:    cobra.ExactArgs(1),
	}
	var (
		req                = &apiv1.BuildRequest{BuildArgs: map[string]string{}, Secrets: map[string][]byte{}}
		dockerfile, host   string
		buildArgs, secrets []string
		noCache            bool
		registry           registryFlags
	)
	flags := cmd.Flags()
	flags.StringVarP(&dockerfile, "file", "f", "", "the Dockerfile (default CONTEXT/Dockerfile)")
	flags.StringArrayVar(&buildArgs, "build-arg", nil, "set an ARG, as NAME=VALUE, or as NAME to take it from the environment (repeatable)")
	flags.StringVarP(&req.Tag, "tag", "t", "", "also name it build:TAG")
	flags.StringVar(&req.Target, "target", "", "the stage to build (default: the last)")
	flags.StringArrayVar(&secrets, "secret", nil, "for RUN --mount=type=secret, as id=ID,src=PATH or id=ID,env=NAME (repeatable)")
	flags.BoolVar(&noCache, "no-cache", false, "run every RUN again")
	flags.StringSliceVar(&req.AllowNetwork, "allow-network", nil, "what a RUN may connect to, as for run (default: the public hosts that the operator permits)")
	flags.BoolVar(&req.NoNetwork, "no-network", false, "let no RUN connect to anything")
	flags.StringVar(&req.Run, "run", sandbox.BuildRun, "the run of its sandboxes")
	flags.Uint32Var(&req.CpuMillis, "cpu-millis", 0, "the limit on a RUN's CPU, in thousandths of a core (default 4000)")
	flags.Uint32Var(&req.MemoryMib, "memory-mib", 0, "the most memory that a RUN can use (default 2048)")
	flags.Uint32Var(&req.DiskMib, "disk-mib", 0, "the most that a RUN can write (default 16384)")
	flags.StringVar(&host, "registry", "", "the registry that --registry-user is for, such as ghcr.io or docker.io")
	registry.add(flags)
	cmd.MarkFlagsRequiredTogether("registry", "registry-user")
	return withSession(withIsolation(cmd), func(ctx context.Context, s session, args []string) error {
		for _, arg := range buildArgs {
			name, value, given := strings.Cut(arg, "=")
			if !given {
				value, given = os.LookupEnv(name)
			}
			if given {
				req.BuildArgs[name] = value
			}
		}
		for _, secret := range secrets {
			if err := readSecret(secret, req.Secrets); err != nil {
				return fmt.Errorf("--secret: %w", err)
			}
		}
		if noCache {
			req.NoCacheKey = rand.Text()
		}
		if host != "" {
			req.RegistryAuth = map[string]*apiv1.RegistryAuth{host: registry.auth()}
		}
		// A request that is wrong in itself is refused before any step. A later bad request is a step that no worker can run.
		progress := &noticedWriter{Writer: s.show.Err}
		image, err := s.Build(ctx, args[0], dockerfile, req, progress)
		if _, ofPlatform := errors.AsType[*client.Error](err); ofPlatform && (progress.wasUsed || !errors.Is(err, client.ErrBadRequest)) {
			return exitError{platformFailed, err}
		}
		if err == nil {
			fmt.Fprintln(s.show.Out, image)
		}
		return err
	})
}

type noticedWriter struct {
	io.Writer
	wasUsed bool
}

func (w *noticedWriter) Write(text []byte) (int, error) {
	w.wasUsed = w.wasUsed || len(text) > 0
	return w.Writer.Write(text)
}

func readSecret(flag string, secrets map[string][]byte) (err error) {
	fields := map[string]string{}
	for field := range strings.SplitSeq(flag, ",") {
		name, value, _ := strings.Cut(field, "=")
		fields[name] = value
	}
	id, file := fields["id"], cmp.Or(fields["src"], fields["source"])
	value, isSet := os.LookupEnv(cmp.Or(fields["env"], id))
	switch {
	case id == "" || file == "" && !isSet:
		return errors.New("it must be id=ID,src=PATH, or id=ID,env=NAME of a variable that is set")
	case file != "":
		secrets[id], err = os.ReadFile(file)
	default:
		secrets[id] = []byte(value)
	}
	return err
}
