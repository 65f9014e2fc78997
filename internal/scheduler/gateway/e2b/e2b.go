// Package e2b serves the API that E2B's SDKs call, so that a program written for E2B can switch by
// changing a URL and a key. docs/e2b.md says what is served.
//
// E2B has two APIs: one that manages sandboxes (sandboxes.go), and one that a daemon serves inside each
// sandbox (process.go, files.go and filesystem.go). Here the scheduler serves both, by calling the public
// API, and keeps no state. A call for the daemon names its sandbox in a header.
package e2b

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"

	"connectrpc.com/connect"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Body says what a route's requests hold, so that the gateway can limit them.
type Body int

// The kinds of Body.
const (
	JSON       Body = iota
	FramedJSON      // one message of a Connect stream: FrameHeadBytes, and then JSON
	File
)

// FrameHeadBytes come before each message of a Connect stream.
const FrameHeadBytes = 5

// A Route is a pattern for http.ServeMux, and its handler.
type Route struct {
	Pattern string
	Body    Body
	Handler http.Handler
}

type server struct {
	api       apiv1.SwarmboxServer
	baseImage string
	sessions  *sandbox.Sessions
}

// Routes lists all of E2B's paths. Those that are not served answer with an error that says so.
// E2B's default template is baseImage or, if that is empty, the workers' default root.
func Routes(api apiv1.SwarmboxServer, baseImage string) []Route {
	s := server{api, baseImage, &sandbox.Sessions{}}
	routes := []Route{
		rest("POST /sandboxes", s.create),
		rest("POST /v2/sandboxes", s.create),
		rest("GET /v2/sandboxes", s.list),
		rest("GET /sandboxes/{id}", s.get),
		rest("DELETE /sandboxes/{id}", s.kill),
		rest("POST /sandboxes/{id}/timeout", s.setTimeout),
		rest("POST /sandboxes/{id}/connect", s.connect),
		rest("POST /v2/sandboxes/{id}/connect", s.connect),

		{"GET /health", JSON, daemon(s.health)},
		{"GET /files", JSON, daemon(s.download)},
		{"POST /files", File, daemon(s.upload)},

		streaming("/process.Process/Start", s.start),
		streaming("/process.Process/Connect", s.attach),
		unary(s, "/process.Process/List", s.listProcesses),
		unary(s, "/process.Process/SendInput", s.sendInput),
		unary(s, "/process.Process/CloseStdin", s.closeStdin),
		unary(s, "/process.Process/SendSignal", s.sendSignal),
		unary(s, "/process.Process/Update", s.resize),

		unary(s, "/filesystem.Filesystem/Stat", s.stat),
		unary(s, "/filesystem.Filesystem/ListDir", s.listDir),
		unary(s, "/filesystem.Filesystem/MakeDir", s.makeDir),
		unary(s, "/filesystem.Filesystem/Move", s.move),
		unary(s, "/filesystem.Filesystem/Remove", s.remove),
	}
	for _, pattern := range []string{
		"/sandboxes/", "/v2/", "/v3/", "/templates", "/templates/", "/snapshots", "/volumes", "/volumes/", "/secrets", "/secrets/",
		"/process.Process/", "/filesystem.Filesystem/",
	} {
		routes = append(routes, Route{pattern, File, http.HandlerFunc(notServed)})
	}
	return routes
}

// E2B's SDKs send their key in one header, and a sandbox's access token in another. Here both are the cluster's token.
const KeyHeader, AccessTokenHeader = "X-Api-Key", "X-Access-Token"

// Token returns the token that a request has in one of E2B's headers, if any.
func Token(r *http.Request) string {
	return cmp.Or(r.Header.Get(KeyHeader), r.Header.Get(AccessTokenHeader))
}

func notServed(w http.ResponseWriter, r *http.Request) {
	err := fmt.Errorf("this part of E2B's API (%s %.200s) is not served by Swarmbox: see its docs/e2b.md", r.Method, r.URL.Path)
	if IsConnect(r) {
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnimplemented, err))
		return
	}
	writeJSON(w, http.StatusNotImplemented, failure{http.StatusNotImplemented, err.Error()})
}

// A goneError is for a sandbox that has ended, or never was. E2B's SDKs look for its last words.
type goneError struct{ id string }

func (e goneError) Error() string { return fmt.Sprintf("a running sandbox %.64q was not found", e.id) }

func isLost(err error) bool { return apiv1.ErrorOf(err).GetCode() == apiv1.Error_lost }

// inspect returns a goneError if the sandbox has ended. One that was lost has not: E2B's SDKs would call that a timeout.
func (s server) inspect(ctx context.Context, id string) (*apiv1.Details, error) {
	details, err := retry(ctx, s.api.Inspect, &apiv1.SandboxRequest{Id: id})
	if err != nil && !apiv1.ErrorOf(err).Retryable && !isLost(err) {
		return nil, goneError{id}
	}
	return details, err
}

// isDead reports whether an error of inspect says that the sandbox is not live.
func isDead(id string, err error) bool { return errors.Is(err, goneError{id}) || isLost(err) }

// blame replaces the final error of a call on a sandbox, if the sandbox is not live.
func (s server) blame(ctx context.Context, id string, err error) error {
	if err == nil || ctx.Err() != nil || apiv1.ErrorOf(err).Retryable || isLost(err) {
		return err
	}
	if _, state := s.inspect(ctx, id); isDead(id, state) {
		return state
	}
	return err
}

type failure struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

var codes = map[apiv1.Error_Code]struct {
	status  int
	connect connect.Code
}{
	apiv1.Error_bad_request: {http.StatusBadRequest, connect.CodeInvalidArgument},
	apiv1.Error_forbidden:   {http.StatusForbidden, connect.CodePermissionDenied},
	apiv1.Error_not_found:   {http.StatusNotFound, connect.CodeNotFound},
	apiv1.Error_conflict:    {http.StatusConflict, connect.CodeAlreadyExists},
	apiv1.Error_expired:     {http.StatusGone, connect.CodeOutOfRange},
	apiv1.Error_lost:        {http.StatusInternalServerError, connect.CodeAborted},
	apiv1.Error_refused:     {http.StatusTooManyRequests, connect.CodeResourceExhausted},
}

// rest makes a route of the API that manages sandboxes.
func rest(pattern string, handle func(http.ResponseWriter, *http.Request) error) Route {
	return Route{pattern, JSON, withErrors(http.StatusNotFound, handle)}
}

// daemon makes a plain HTTP handler of the daemon's API.
func daemon(handle func(http.ResponseWriter, *http.Request) error) http.Handler {
	return withErrors(http.StatusBadGateway, handle)
}

func withErrors(goneStatus int, handle func(http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := handle(w, r)
		if err == nil {
			return
		}
		e, status := apiv1.ErrorOf(err), http.StatusServiceUnavailable
		if _, gone := errors.AsType[goneError](err); gone {
			status = goneStatus
		} else if code, known := codes[e.Code]; known {
			status = code.status
		}
		if status == http.StatusTooManyRequests {
			w.Header().Set("Retry-After", fmt.Sprint(max(1, math.Ceil(e.RetryAfterS))))
		}
		writeJSON(w, status, failure{status, e.Message})
	})
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // it fails only if the caller has gone
}
