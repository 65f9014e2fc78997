// Package runcode serves POST /run_code as SandboxFusion does, for Python and bash, so that a
// trainer built for it can switch by changing a URL.
//
// verl scores any failed call, or its own timeout, as a failed test. So a call waits out every fault of the platform, for as
// long as its caller stays, and code whose sandbox is lost or frozen is run again.
package runcode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// maxRuns keeps code that somehow loses its own sandbox from holding up its trainer for good.
	maxRuns = 10
	// Code that names no limit, and needs more than a sandbox's default, is run again with each of these.
	// The last is the limit of SandboxFusion's own isolation, so code that needs more fails there too.
	moreMemoryMiB, mostMemoryMiB = 2048, 4096
	// maxBodyBytes has room for the largest stdin, in which JSON may escape every other byte, beside a large file in base64.
	maxBodyBytes = 256 << 20
	retryPause   = 250 * time.Millisecond
	warnEvery    = 10 * time.Second
)

// A Cluster is the part of *client.Client that is used here.
type Cluster interface {
	Create(context.Context, *apiv1.CreateRequest) (*apiv1.Sandbox, error)
	WaitResult(ctx context.Context, id string) (*apiv1.Result, error)
	Kill(ctx context.Context, id string) (*apiv1.Sandbox, error)
	WriteFile(ctx context.Context, id string, file *apiv1.File) error
	Exec(ctx context.Context, req *apiv1.ExecRequest, stdout, stderr io.Writer) (*apiv1.ExecEvent_Exit, error)
	ReadFile(ctx context.Context, id, path string) (*apiv1.File, error)
	ReportUnscored(run string, count *apiv1.Unscored)
}

// Handler runs each request in a sandbox of its own, in the run "run_code". preload is for requests that have none.
func Handler(cluster Cluster, logger *slog.Logger, preload ...string) http.Handler {
	return &handler{cluster: cluster, preload: preload, logger: logger, warn: rate.Sometimes{Interval: warnEvery}, large: semaphore.NewWeighted(largeRunsAtOnce)}
}

type handler struct {
	cluster Cluster
	preload []string
	logger  *slog.Logger
	warn    rate.Sometimes
	large   *semaphore.Weighted
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	status, answer := http.StatusOK, response{}
	req, err := readRequest(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	_, _ = io.Copy(io.Discard, r.Body) // a caller that is still sending would see a broken connection, and not the error
	if req.Preload == nil {
		req.Preload = h.preload
	}
	begun := false
	if err == nil {
		done := make(chan struct{})
		go func() {
			defer close(done)
			answer, err = h.score(r.Context(), req)
		}()
		begun = keepWaiting(w, sandbox.Seconds(req.CompileTimeout+req.RunTimeout)+timing.RunCodeGrace, done)
	}
	if err != nil {
		status, answer = http.StatusGatewayTimeout, response{Status: "SandboxError", Message: err.Error()}
		if isBadRequest(err) {
			status = http.StatusUnprocessableEntity
		}
		if r.Context().Err() == nil {
			h.logger.Error("/run_code has given up, which its caller may score as a failed test", "error", err)
		}
	}
	if !begun {
		w.WriteHeader(status)
	}
	_ = answer.writeJSON(w) // it fails only if the caller has gone
}

// keepWaiting returns when done is closed. verl's timeout is for each read, and not for the whole call. So just before that
// would fire, the answer begins with white space, which JSON allows.
func keepWaiting(w http.ResponseWriter, first time.Duration, done <-chan struct{}) (begun bool) {
	for wait := first; ; wait, begun = timing.RunCodeGrace/2, true {
		select {
		case <-done:
			return begun
		case <-time.After(wait):
			_, _ = w.Write([]byte{' '}) // if the caller has gone, the request's context ends
			_ = http.NewResponseController(w).Flush()
		}
	}
}

func isBadRequest(err error) bool {
	return errors.Is(err, client.ErrBadRequest) || apiv1.ErrorOf(err).GetCode() == apiv1.Error_bad_request
}

// score runs the code until it has an outcome of its own.
func (h *handler) score(ctx context.Context, req request) (answer response, err error) {
	namesLimit, printsMuch := req.MemoryLimitMB > 0, false
	for n := 1; n <= maxRuns; n++ {
		answer, err = h.run(ctx, req.spec(), printsMuch)
		if answer.onlyCut && !printsMuch {
			printsMuch, err = true, errors.New("its output did not fit in a result")
			continue
		}
		if answer.outOfMemory && !namesLimit && req.MemoryLimitMB < mostMemoryMiB {
			req.MemoryLimitMB = max(moreMemoryMiB, 2*max(req.MemoryLimitMB, 0))
			err = errors.New("it ran out of memory below the default limit")
			continue
		}
		if err == nil || isBadRequest(err) || ctx.Err() != nil {
			return answer, err
		}
		count := &apiv1.Unscored{Cause: client.CauseOf(answer.spoiled, err), Reruns: 1}
		if n == maxRuns {
			count.Reruns, count.Spoiled = 0, 1
		}
		h.cluster.ReportUnscored(runName, count)
		h.warn.Do(func() { h.logger.Warn("/run_code is running code again", "cause", count.Cause, "error", err) })
	}
	return answer, fmt.Errorf("none of %d runs had an outcome; the last: %w", maxRuns, err)
}

func (h *handler) run(ctx context.Context, spec *sandbox.Spec, printsMuch bool) (response, error) {
	if printsMuch || !fitsInACreate(spec) {
		return h.runLarge(ctx, spec)
	}
	box, err := h.create(ctx, spec)
	if err != nil {
		return response{}, err
	}
	result, err := outlast(ctx, h, func() (*apiv1.Result, error) { return h.cluster.WaitResult(ctx, box.Id) })
	if err != nil {
		h.killSoon(ctx, box.Id)
		return response{}, err
	}
	return respond(result, box.Worker)
}

func (h *handler) create(ctx context.Context, spec *sandbox.Spec) (*apiv1.Sandbox, error) {
	if err := sandbox.Normalize(spec); err != nil {
		return nil, err
	}
	return outlast(ctx, h, func() (*apiv1.Sandbox, error) {
		box, err := h.cluster.Create(ctx, spec)
		spec.FirstAttempt = spec.FirstAttempt && errors.Is(err, client.ErrRefused)
		return box, err
	})
}

// killSoon frees a slot early. If it fails, the sandbox's own timeout still ends it.
func (h *handler) killSoon(ctx context.Context, id string) {
	go func() { _, _ = h.cluster.Kill(context.WithoutCancel(ctx), id) }()
}

// mayPass reports whether the cluster is full, does not answer, or does not know the proxy's token. A result that the store
// cannot read is not waited for, since another run replaces it.
func mayPass(err error) bool {
	e, ok := errors.AsType[*client.Error](err)
	return ok && !e.ObjectFailing && (e.Retryable() || e.Kind == client.ErrUnauthenticated)
}

// outlast repeats a call for as long as its failure may pass.
func outlast[T any](ctx context.Context, h *handler, call func() (T, error)) (T, error) {
	for {
		value, err := call()
		if !mayPass(err) || !ctxtime.Sleep(ctx, retryPause) {
			return value, err
		}
		h.warn.Do(func() { h.logger.Warn("/run_code is waiting for the cluster", "error", err) })
	}
}
