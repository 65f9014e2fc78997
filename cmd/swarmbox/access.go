//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/pflag"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/process/metrics"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/succession"
)

// accessFlags say who may reach a node, and where it can be watched.
type accessFlags struct {
	credentialsDir string
	insecure       bool
	metricsListen  string
	generation     *succession.Member // nil unless it is a worker that can be upgraded
}

func (a *accessFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&a.credentialsDir, "credentials", "", "this node's directory from 'swarmbox credentials'; needed off loopback")
	flags.BoolVar(&a.insecure, "insecure", false, "without credentials, listen off loopback and serve other users, so that anyone who can connect can do anything")
	flags.StringVar(&a.metricsListen, "metrics-listen", "", "HOST:PORT for /metrics, /healthz, /readyz and /debug/pprof/ (default: off)")
}

// open returns the network of a node that will listen on this address, and serves its metrics
// until the process exits. Call it before the node listens.
func (a *accessFlags) open(role credentials.Role, name, listen string, logger *slog.Logger) (network rpc.Network, err error) {
	network.Insecure = a.insecure
	if a.credentialsDir == "" {
		err = errors.Join(a.checkUnguarded(listen), a.checkUnguarded(a.metricsListen))
	} else {
		network.Node, err = loadCredentials(a.credentialsDir, role, name)
	}
	if err != nil {
		return network, err
	}
	if role == credentials.Scheduler || a.metricsListen != "" {
		network.Observe = metrics.ObserveCall
	}
	if a.metricsListen != "" {
		err = a.serveMetrics(network, role, logger)
	}
	return network, err
}

// serveMetrics keeps to one port through upgrades: a worker gives it up when it is retired, and its successor waits for that.
func (a *accessFlags) serveMetrics(network rpc.Network, role credentials.Role, logger *slog.Logger) error {
	generation := cmp.Or(a.generation, succession.Alone())
	listener, err := network.Listen(a.metricsListen)
	if err != nil && !generation.HasCompany() && !generation.IsRetired() {
		return fmt.Errorf("--metrics-listen: %w", err)
	}
	if err == nil {
		logger.Info("serving metrics", "address", listener.Addr().String())
	}
	go func() {
		for ; err != nil; listener, err = network.Listen(a.metricsListen) {
			if !ctxtime.Sleep(generation.Serving, 100*time.Millisecond) {
				return
			}
		}
		// A node is worth more than its metrics, so it goes on.
		if err := metrics.Serve(generation.Serving, listener, role, network.Node, logger); err != nil {
			logger.Error("metrics have stopped", "error", err)
		}
	}()
	return nil
}

func (a *accessFlags) checkUnguarded(address string) error {
	if address == "" || a.insecure || rpc.IsLoopback(address) {
		return nil
	}
	return fmt.Errorf("%s is not a loopback address, so it needs --credentials (see 'swarmbox credentials'), or else --insecure", address)
}

func loadCredentials(dir string, role credentials.Role, name string) (*credentials.Node, error) {
	node, err := credentials.LoadNode(dir, role)
	if err != nil {
		return nil, err
	}
	if role == credentials.Worker && !node.IsWorker(name) {
		return nil, fmt.Errorf("the certificate in %s is for %q, and this worker's --name is %q", dir, node.Name, name)
	}
	metrics.ExposeExpiry(node)
	return node, nil
}
