// Package gateway serves the public API on one port: as gRPC, and as HTTP with JSON.
//
// Connections are told apart once, by their first bytes, so a gRPC call pays nothing for sharing
// the port. HTTP/2 means gRPC; everything else is HTTP/1.1.
//
// door.go decides who gets in, and limits.go what they may make the scheduler hold. http.go applies
// those limits to one protocol, and grpc.go and meter.go to the other.
package gateway

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/swarmbox/swarmbox/internal/process/metrics"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/scheduler/gateway/dashboard"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Config says what to serve, and where.
type Config struct {
	Listener net.Listener
	API      apiv1.SwarmboxServer
	// Tenants returns the newest table. It may be nil, for a cluster that has none.
	Tenants func() *tenants.Table
	// DialPort may be nil, and then no port inside a sandbox is served.
	DialPort PortDialer
	// MemoryBytes is what the process is to stay within, whatever clients do. Zero means the default.
	MemoryBytes int64
	// Draining, if set, is closed when no more calls are to be taken. Those that are open go on until Serve's context ends.
	Draining <-chan struct{}
	Network  rpc.Network
	Logger   *slog.Logger
}

// lastAnswersTake is how long the calls that a stop ends have to say so.
const lastAnswersTake = time.Second

// Serve serves until ctx ends, and closes the listener.
func Serve(ctx context.Context, config Config) error {
	config.API, config.MemoryBytes = measuredAPI{tenants.Scope(config.API)}, cmp.Or(config.MemoryBytes, DefaultMemoryBytes)
	return newDoor(config).serve(ctx, config)
}

func (d door) serve(ctx context.Context, config Config) error {
	listener := d.listener(port.Guard(config.Listener, portLimits(config.MemoryBytes)))
	defer listener.Close()
	d.stopping = ctx
	handler, err := newHandler(config, d)
	if err != nil {
		return err
	}
	httpServer, httpSide := port.NewHTTPServer(handler, config.Logger), newHandOff(listener.Addr())
	defer httpServer.Close()
	grpcServer, grpcSide := newGRPCServer(config, d), newHandOff(listener.Addr())
	defer grpcServer.Stop()

	metrics.SetReadiness(func() error { return ready(config.API) })
	failed := make(chan error, 3)
	go func() { failed <- grpcServer.Serve(grpcSide) }()
	go func() { failed <- httpServer.Serve(httpSide) }()
	go func() { failed <- split(listener, grpcSide, httpSide) }()
	select {
	case <-ctx.Done():
	case <-config.Draining:
		_ = listener.Close()
		go grpcServer.GracefulStop()
		_ = httpServer.Shutdown(ctx) // it fails only when ctx ends
		<-ctx.Done()
	case err := <-failed:
		return fmt.Errorf("serving on %s: %w", config.Listener.Addr(), err)
	}
	answering, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastAnswersTake)
	defer cancel()
	_ = httpServer.Shutdown(answering) // what is left is closed
	return nil
}

// newHandler lists everything that is served over HTTP.
func newHandler(config Config, door door) (http.Handler, error) {
	api, err := newJSONHandler(config.API)
	if err != nil {
		return nil, err
	}
	small := http.NewServeMux()
	small.Handle("/", api)
	small.Handle("GET /metrics", requireOperator(metrics.Handler(credentials.Scheduler, fleetCollector{config.API})))
	routes := http.NewServeMux()
	routes.Handle("/", door.bounded(limit{}, small))
	if config.DialPort != nil {
		door.servePorts(routes, config.DialPort)
	}
	for _, l := range limits {
		if l.route != "" {
			routes.Handle(l.route, door.bounded(l, api))
		}
	}

	// These say nothing about the cluster's contents, and probes and browsers bring no token.
	open := http.NewServeMux()
	open.Handle("/", door.requireToken(routes))
	open.HandleFunc("GET /healthz", metrics.ServeAlive)
	open.HandleFunc("GET /readyz", metrics.ServeReady)
	open.HandleFunc("GET /openapi.json", serveOpenAPI)
	for _, path := range []string{"/run_code", "/sandboxes", "/sandboxes/", "/v2/sandboxes", "/v2/sandboxes/"} {
		open.HandleFunc(path, pointToProxy)
	}
	dashboard.Register(open, small, config.API)
	return door.admit(routedByPort(open)), nil
}

func pointToProxy(w http.ResponseWriter, _ *http.Request) {
	writeError(w, apiv1.Errorf(apiv1.Error_bad_request, "a scheduler serves neither E2B's API nor /run_code: start the trainer with `swarmbox proxy -- COMMAND`"))
}

func serveOpenAPI(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(apiv1.OpenAPI)
}
