// Package e2b serves the API that E2B's SDKs call, so that a program written for E2B runs unchanged. docs/e2b.md says
// what is served.
//
// E2B has two APIs: one that manages sandboxes (sandboxes.go), and one that a daemon serves inside each
// sandbox (process.go, files.go and filesystem.go). Here both are served over the Go client. A call for the daemon
// names its sandbox in a header.
package e2b

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// maxJSONBytes has room for the largest spec, or a large piece of input, in base64.
	maxJSONBytes = 2 * sandbox.MaxSpecBytes
	// restTimeout is less than the minute after which the SDKs give up, on a call that does not say its deadline.
	restTimeout = 50 * time.Second
	// Each call for the inside of a sandbox names its port.
	portHeader, daemonPort = "E2b-Sandbox-Port", "49983"
)

// Config is what the routes need.
type Config struct {
	Client *client.Client
	// BaseImage is E2B's default template. If it is empty, that is the workers' default root.
	BaseImage string
	// Pack is as for sandbox.Pack.
	Pack   uint32
	Tokens AccessTokens
	// HungUp reports whether a request's caller has closed its connection by now.
	HungUp func(*http.Request) bool
}

type server struct {
	client      *client.Client
	baseImage   string
	pack        uint32
	tokens      AccessTokens
	uploadBytes *semaphore.Weighted
	templates   *templates
	builds      *builds
	kills       *ownKills
	recent      *recent
	// countSpoiled counts a command that gets the platform's error in place of its outcome.
	countSpoiled func(apiv1.Unscored_Cause)
}

// Routes has a handler for each of E2B's paths, by its pattern for http.ServeMux. Those that are not served answer with an
// error that says so.
func Routes(config Config) map[string]http.Handler {
	countSpoiled := func(cause apiv1.Unscored_Cause) {
		config.Client.ReportUnscored(run, &apiv1.Unscored{Cause: cause, Spoiled: 1})
	}
	s := server{config.Client, config.BaseImage, config.Pack, config.Tokens, semaphore.NewWeighted(maxUploadingBytes), &templates{}, &builds{byID: map[string]*build{}}, &ownKills{}, &recent{}, countSpoiled}
	routes := map[string]http.Handler{
		"POST /sandboxes":                 rest(s.create),
		"POST /v2/sandboxes":              rest(s.create),
		"GET /v2/sandboxes":               rest(s.list),
		"GET /sandboxes/{id}":             rest(s.get),
		"GET /sandboxes/{id}/metrics":     rest(s.metrics),
		"DELETE /sandboxes/{id}":          rest(s.kill),
		"POST /sandboxes/{id}/timeout":    rest(s.setTimeout),
		"PUT /sandboxes/{id}/network":     rest(s.updateNetwork),
		"POST /sandboxes/{id}/connect":    rest(s.connect),
		"POST /v2/sandboxes/{id}/connect": rest(s.connect),
		"POST /sandboxes/{id}/pause":      rest(s.pause),

		"POST /sandboxes/{id}/snapshots": rest(s.snapshot),
		"POST /sandboxes/{id}/fork":      rest(s.fork),
		"GET /snapshots":                 rest(s.listSnapshots),

		"POST /v3/templates":                          rest(s.requestBuild),
		"GET /templates/{name}/files/{hash}":          rest(s.linkToUpload),
		"PUT /templates/{name}/files/{hash}":          daemon(s.receiveUpload), // rest would cut it short
		"POST /v2/templates/{name}/builds/{build}":    rest(s.startBuild),
		"GET /templates/{name}/builds/{build}/status": rest(s.buildStatus),
		"GET /templates/aliases/{name}":               rest(s.getTemplate),
		"DELETE /templates/{name}":                    rest(s.deleteTemplate),

		"GET /health": daemon(s.health),
		"GET /files":  daemon(s.download),
		"POST /files": daemon(s.upload),

		"POST /process.Process/Start":      streaming(s.start),
		"POST /process.Process/Connect":    streaming(s.attach),
		"POST /process.Process/List":       unary(s.listProcesses),
		"POST /process.Process/SendInput":  unary(s.sendInput),
		"POST /process.Process/CloseStdin": unary(s.closeStdin),
		"POST /process.Process/SendSignal": unary(s.sendSignal),
		"POST /process.Process/Update":     unary(s.resize),

		"POST /filesystem.Filesystem/Stat":    unary(s.stat),
		"POST /filesystem.Filesystem/ListDir": unary(s.listDir),
		"POST /filesystem.Filesystem/MakeDir": unary(s.makeDir),
		"POST /filesystem.Filesystem/Move":    unary(s.move),
		"POST /filesystem.Filesystem/Remove":  unary(s.remove),
	}
	calls := &openCalls{hungUp: config.HungUp, bySandbox: map[string][]*openCall{}}
	for pattern, handler := range routes {
		routes[pattern] = calls.inOrder(handler)
	}
	for _, pattern := range []string{
		"/sandboxes/", "/v2/", "/v3/", "/templates", "/templates/", "/snapshots", "/volumes", "/volumes/", "/secrets", "/secrets/",
		"/process.Process/", "/filesystem.Filesystem/",
	} {
		routes[pattern] = http.HandlerFunc(notServed)
	}
	return routes
}

// RefuseOtherPorts answers the calls that E2B would pass on to a server inside a sandbox, such as e2b-code-interpreter's.
func RefuseOtherPorts(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		port := r.Header.Get(portHeader)
		if port == "" || port == daemonPort {
			next.ServeHTTP(w, r)
			return
		}
		writeJSON(w, http.StatusNotImplemented, failure{http.StatusNotImplemented, fmt.Sprintf("calls to a sandbox's port %.8q, such as those of "+
			"e2b-code-interpreter, are not served by Swarmbox's proxy: use commands.run, or a scheduler's /v1/sandboxes/ID/ports/PORT/", port)})
	})
}

func notServed(w http.ResponseWriter, r *http.Request) {
	err := fmt.Errorf("this part of E2B's API (%s %.200s) is not served by Swarmbox: see its docs/e2b.md", r.Method, r.URL.Path)
	if r.Header.Get("Connect-Protocol-Version") != "" {
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnimplemented, err))
		return
	}
	writeJSON(w, http.StatusNotImplemented, failure{http.StatusNotImplemented, err.Error()})
}

// rest makes a handler of the API that manages sandboxes.
func rest(handle func(http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), restTimeout)
		defer cancel()
		r.Body = http.MaxBytesReader(w, r.Body, maxJSONBytes)
		if err := handle(w, r.WithContext(ctx)); err != nil {
			writeError(w, http.StatusNotFound, err)
		}
	})
}

// daemon makes a plain HTTP handler of the daemon's API.
func daemon(handle func(http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := handle(w, r); err != nil {
			writeError(w, http.StatusBadGateway, err)
		}
	})
}
