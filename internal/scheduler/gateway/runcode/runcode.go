// Package runcode serves POST /run_code as SandboxFusion does, for Python and bash, so that a
// trainer built for it can switch by changing a URL.
//
// verl retries only on 504, and scores any other error, or its own timeout, as a failed test. So
// here every fault of the platform is a 504, and it is sent before verl would stop waiting.
package runcode

import (
	"context"
	"net/http"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// lossCheckSeconds is how often a wait for a result stops to see whether the sandbox was lost.
	lossCheckSeconds = 1
	retryPause       = 100 * time.Millisecond
	killTimeout      = 5 * time.Second
)

// Handler runs each request in a sandbox of its own, in the run "run_code".
func Handler(api apiv1.SwarmboxServer) http.Handler { return handler{api} }

type handler struct{ api apiv1.SwarmboxServer }

type arrivalKey struct{}

// WithArrival notes that a request has just arrived. It may wait for room, while its caller's clock runs.
func WithArrival(r *http.Request) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), arrivalKey{}, time.Now()))
}

// Arrival returns what WithArrival noted, or else the present.
func Arrival(r *http.Request) time.Time {
	if arrived, noted := r.Context().Value(arrivalKey{}).(time.Time); noted {
		return arrived
	}
	return time.Now()
}

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer, err := h.serve(r)
	if err != nil {
		WriteError(w, err)
		return
	}
	write(w, http.StatusOK, answer)
}

// WriteError answers with 422 for bad input, and 504 for anything else.
func WriteError(w http.ResponseWriter, err error) {
	e, status := apiv1.ErrorOf(err), http.StatusGatewayTimeout
	if e.Code == apiv1.Error_bad_request {
		status = http.StatusUnprocessableEntity
	}
	write(w, status, response{Status: "SandboxError", Message: e.Message})
}

func write(w http.ResponseWriter, status int, answer response) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = answer.writeJSON(w) // it fails only if the caller has gone
}

func (h handler) serve(r *http.Request) (response, error) {
	req, err := readRequest(r.Body)
	if err != nil {
		return response{}, err
	}
	ctx, cancel := context.WithDeadline(r.Context(), Arrival(r).Add(sandbox.Seconds(req.CompileTimeout+req.RunTimeout)+timing.RunCodeGrace))
	defer cancel()

	result, worker, err := h.run(ctx, req)
	if err != nil {
		return response{}, err
	}
	return respond(result, worker)
}

func (h handler) run(ctx context.Context, req request) (_ *apiv1.Result, worker string, _ error) {
	spec, err := req.spec()
	if err != nil {
		return nil, "", err
	}
	box, err := h.create(ctx, spec)
	if err != nil {
		return nil, "", err
	}
	result, err := h.await(ctx, box.Id)
	if err != nil {
		go h.kill(box.Id) // the answer must not wait for a worker that may be gone
	}
	return result, box.Worker, err
}

// create passes a refusal on at once, and settles an unknown outcome by sending the key again.
func (h handler) create(ctx context.Context, spec *sandbox.Spec) (*apiv1.Sandbox, error) {
	for {
		box, err := h.api.Create(ctx, spec)
		if apiv1.ErrorOf(err).GetCode() != apiv1.Error_unavailable || !pause(ctx) {
			return box, err
		}
	}
}

func (h handler) await(ctx context.Context, id string) (*apiv1.Result, error) {
	for {
		result, err := h.api.GetResult(ctx, &apiv1.WaitRequest{Id: id, WaitS: lossCheckSeconds})
		if err == nil {
			return result, nil
		}
		if box, _ := h.api.Get(ctx, &apiv1.SandboxRequest{Id: id}); box.GetState() == apiv1.State_lost {
			return nil, sandbox.Unavailable("sandbox %s was lost; send the request again", id)
		}
		if !pause(ctx) {
			return nil, sandbox.Unavailable("no result came from sandbox %s in time; send the request again", id)
		}
	}
}

// kill frees the slot early. If it fails, the sandbox's own timeout still ends it.
func (h handler) kill(id string) {
	ctx, cancel := context.WithTimeout(context.Background(), killTimeout)
	defer cancel()
	_, _ = h.api.Kill(ctx, &apiv1.SandboxRequest{Id: id})
}

// pause says whether there is time to try again.
func pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(retryPause):
		return true
	}
}
