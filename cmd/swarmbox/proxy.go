//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/proxy"
	"github.com/swarmbox/swarmbox/internal/proxy/keeper"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

func init() { root.AddCommand(proxyCommand(), keeperCommand()) }

// addProxyFlags adds the flags that up has too, and returns what they set.
func addProxyFlags(flags *pflag.FlagSet) *proxy.Config {
	config := &proxy.Config{}
	flags.StringVar(&config.E2BBaseImage, "e2b-base-image", "", "the image for E2B's default template (default: the workers' default root)")
	flags.Uint32Var(&config.E2BPack, "pack", 0, "reserve the CPU of E2B's sandboxes only while they run commands, and 1/`N` of their memory and disk")
	flags.Func("run-code-preload", "Python `modules` to preload for /run_code, such as numpy,sympy", func(list string) error {
		config.RunCodePreload = append(config.RunCodePreload, strings.Split(list, ",")...)
		return sandbox.CheckModules(config.RunCodePreload)
	})
	return config
}

func proxyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "proxy [flags] -- COMMAND [ARG...]",
		Short: "Run a trainer, with E2B's API and /run_code on loopback",
		Long: `Run a command, and serve it E2B's API and SandboxFusion's /run_code on loopback, through any scheduler that answers.

The command gets E2B_API_URL, E2B_SANDBOX_URL, E2B_API_KEY, SANDBOX_FUSION_ENDPOINT and, for verl,
SANDBOX_FUSION_URL. Signals are passed on, and the exit code is the command's.

The command would score the proxy's death as its programs' failure. So when the proxy ends, for any
reason, the command and all its descendants are killed first.`,
		Example: `  swarmbox proxy -- python train.py
  swarmbox proxy --listen 127.0.0.1:8080 -- ray start --block --address head:6379`,
		Args: cobra.MinimumNArgs(1),
	}
	cmd.Flags().SetInterspersed(false)
	listen := cmd.Flags().String("listen", "127.0.0.1:0", "a loopback HOST:PORT to serve on; port 0 is any that is free")
	config := addProxyFlags(cmd.Flags())
	withSession(withIsolation(cmd), func(ctx context.Context, s session, command []string) error {
		if !rpc.IsLoopback(*listen) {
			return fmt.Errorf("--listen must be a loopback HOST:PORT, and %s is not: run a proxy on each machine that calls one", *listen)
		}
		if _, err := s.Cells(ctx); err != nil { // a wrong address or token must not wait for the trainer's first call
			return err
		}
		listener, err := port.ListenForOwner(*listen)
		if err != nil {
			return err
		}
		link, err := keeper.Start(command, proxy.Environment(listener.Addr()), proxy.WhenStalled())
		if err != nil {
			return err
		}
		config.Listener, config.Client, config.Logger = link.Hold(listener), s.Client, slog.Default()
		failed := make(chan error, 1)
		go func() {
			// A signal is the command's to act on, and it may make calls while it does.
			failed <- proxy.Serve(context.WithoutCancel(ctx), *config)
			link.Kill()
		}()
		code, err := link.Wait()
		select {
		case err = <-failed:
		default:
		}
		return exitError{code, err}
	})
	retryFor := cmd.Flags().Lookup("retry-for")
	retryFor.DefValue, retryFor.Usage = client.DefaultRetryFor.String(), "how long a call of E2B's is retried when the cluster is full or does not answer"
	_ = retryFor.Value.Set(retryFor.DefValue)
	return cmd
}

func keeperCommand() *cobra.Command {
	return &cobra.Command{
		Use: keeper.Subcommand, Hidden: true, DisableFlagParsing: true, Args: cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			link, err := strconv.Atoi(args[0])
			if err != nil {
				return err
			}
			code, err := keeper.Keep(link, args[1:], proxy.WhenStalled())
			return exitError{code, err}
		},
	}
}

// serveLocal serves a local cluster's own address until ctx ends. That has the proxy's protocols, and the public API too.
func serveLocal(ctx context.Context, c *cluster.Cluster, config proxy.Config) (url string, err error) {
	config.Logger = slog.Default()
	settings := client.Config{URLs: c.URLs()}
	var schedulers []string
	for _, n := range c.Role(cluster.Scheduler) {
		schedulers = append(schedulers, n.Address)
	}
	url, config.Relay = "http://"+c.ProxyAddress, proxy.NewRelay(schedulers, nil)
	if c.TLS {
		set := cluster.CredentialsIn(c.Dir)
		secrets, secretsErr := set.Client()
		settings.CAFile, settings.Token, err = set.ClientSettings()
		if err := errors.Join(secretsErr, err); err != nil {
			return "", err
		}
		url, config.Relay = "https://"+c.ProxyAddress, proxy.NewRelay(schedulers, secrets.TLS)
		if config.Credentials, err = credentials.LoadNode(set.RoleDir(credentials.Scheduler), credentials.Scheduler); err != nil {
			return "", err
		}
	}
	if config.Listener, err = (rpc.Network{Node: config.Credentials}).Listen(c.ProxyAddress); err != nil {
		return "", err
	}
	if config.Client, err = client.New(settings); err != nil {
		return "", errors.Join(err, config.Listener.Close())
	}
	go func() {
		defer config.Client.Close()
		if err := proxy.Serve(ctx, config); err != nil {
			slog.Error("the cluster's address has stopped serving", "error", err)
		}
	}()
	return url, nil
}
