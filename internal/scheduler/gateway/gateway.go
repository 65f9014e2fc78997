// Package gateway serves the public API on one port: as gRPC, and as HTTP with JSON.
//
// Connections are told apart once, by their first bytes, so a gRPC call pays nothing for sharing
// the port. HTTP/2 means gRPC; everything else is HTTP/1.1.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/soheilhy/cmux"

	"github.com/swarmbox/swarmbox/internal/platform/credentials"
	"github.com/swarmbox/swarmbox/internal/platform/metrics"
	"github.com/swarmbox/swarmbox/internal/platform/rpc"
	"github.com/swarmbox/swarmbox/internal/scheduler/gateway/dashboard"
	"github.com/swarmbox/swarmbox/internal/scheduler/gateway/runcode"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// headerTimeout bounds the wait for a connection's first bytes, and for a request's headers.
	headerTimeout  = 10 * time.Second
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 1 << 20
)

// Config says what to serve, and where.
type Config struct {
	Listener net.Listener
	API      apiv1.SwarmboxServer
	Network  rpc.Network
	Logger   *slog.Logger
}

// Serve serves until ctx ends, and closes the listener.
func Serve(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	config.API = measuredAPI{config.API}
	door := newDoor(config)
	handler, err := newHandler(config, door)
	if err != nil {
		return err
	}
	httpServer := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	}
	defer httpServer.Close()
	grpcServer := config.Network.NewPublicServer(door.grpcOptions()...)
	apiv1.RegisterSwarmboxServer(grpcServer, config.API)
	defer grpcServer.Stop()

	port := cmux.New(door.listener(config.Listener))
	port.SetReadTimeout(headerTimeout)
	defer port.Close()
	grpcListener, httpListener := port.Match(cmux.HTTP2()), port.Match(cmux.Any())

	failed := make(chan error, 3)
	go func() { failed <- grpcServer.Serve(grpcListener) }()
	go func() { failed <- httpServer.Serve(httpListener) }()
	go func() { failed <- port.Serve() }()
	select {
	case <-ctx.Done():
		return nil
	case err := <-failed:
		return fmt.Errorf("serving on %s: %w", config.Listener.Addr(), err)
	}
}

// newHandler lists everything that is served over HTTP.
func newHandler(config Config, door door) (http.Handler, error) {
	api, err := newJSONHandler(config.API)
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.Handle("/", api)
	routes.Handle("POST /run_code", runcode.Handler(config.API))
	routes.Handle("GET /metrics", metrics.Handler(credentials.Scheduler, fleetCollector{config.API}))

	// These say nothing about the cluster's contents, and probes and browsers bring no token.
	open := http.NewServeMux()
	open.Handle("/", door.requireToken(routes))
	open.HandleFunc("GET /healthz", metrics.ServeAlive)
	open.Handle("GET /readyz", readyHandler(config.API))
	open.HandleFunc("GET /openapi.json", serveOpenAPI)
	dashboard.Register(open, routes, config.API)
	return door.refuseOtherSites(boundBodies(open)), nil
}

func serveOpenAPI(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(apiv1.OpenAPI)
}
