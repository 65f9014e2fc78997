package e2b

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"

	"connectrpc.com/connect"

	"github.com/swarmbox/swarmbox/client"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A goneError is for a sandbox that has ended, or never was. E2B's SDKs look for its last words.
type goneError struct{ id string }

func (e goneError) Error() string { return fmt.Sprintf("a running sandbox %.64q was not found", e.id) }

// errorOf is apiv1.ErrorOf, for the client's errors too.
func errorOf(err error) *apiv1.Error {
	e, ok := errors.AsType[*client.Error](err)
	if !ok {
		return apiv1.ErrorOf(err)
	}
	code := e.Code
	if e.Kind == client.ErrUnavailable { // whatever its last attempt was told
		code = apiv1.Error_unavailable
	}
	converted := apiv1.Errorf(code, "%s", e.Message)
	converted.RetryAfterS = e.RetryAfter.Seconds()
	return converted
}

func isLost(err error) bool { return errors.Is(err, client.ErrLost) }

// isPlatforms reports whether an error says nothing about the sandbox or the request.
func isPlatforms(err error) bool {
	return errorOf(err).Retryable || isLost(err) || errors.Is(err, client.ErrUnauthenticated)
}

// inspect returns a goneError if the sandbox has ended. One that was lost has not: E2B's SDKs would call that a timeout.
func (s server) inspect(ctx context.Context, id string) (*apiv1.Details, error) {
	details, err := s.client.Inspect(ctx, id)
	if err != nil && !isPlatforms(err) {
		return nil, goneError{id}
	}
	return details, err
}

// isDead reports whether an error of inspect says that the sandbox is not live.
func isDead(id string, err error) bool { return errors.Is(err, goneError{id}) || isLost(err) }

// blame replaces the final error of a call on a sandbox, if the sandbox is not live.
func (s server) blame(ctx context.Context, id string, err error) error {
	if err == nil || ctx.Err() != nil || isPlatforms(err) {
		return err
	}
	if _, state := s.inspect(ctx, id); isDead(id, state) {
		return state
	}
	return err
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

type failure struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

// platformStatus is for a fault of the platform. For a 503 the SDKs raise what is no SandboxException, and says that nothing was changed.
const platformStatus = http.StatusInternalServerError

// writeError answers a plain HTTP call. E2B's two APIs have different statuses for a sandbox that has ended.
func writeError(w http.ResponseWriter, goneStatus int, err error) {
	e, status := errorOf(err), platformStatus
	if _, gone := errors.AsType[goneError](err); gone {
		status = goneStatus
	} else if code, known := codes[e.Code]; known {
		status = code.status
	}
	if status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", fmt.Sprint(max(1, math.Ceil(e.RetryAfterS))))
	}
	// The Go client has retried. The SDK's own retry would outlast its timeout, whose error does not name the cause.
	w.Header().Set("Should-Retry", "false")
	writeJSON(w, status, failure{status, e.Message})
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // it fails only if the caller has gone
}

// errTimedOut is the only error that blames a command for being slow.
var errTimedOut = errors.New("the command ran out of time")

// connectError answers a call of Connect's protocol. E2B's SDKs raise a timeout for canceled, deadline_exceeded and
// unavailable, so a fault of the platform is aborted.
func connectError(err error) error {
	if err == nil {
		return nil
	}
	e, code := errorOf(err), connect.CodeAborted
	if _, gone := errors.AsType[goneError](err); gone {
		code = connect.CodeUnavailable // which is what they expect of a sandbox that has ended
	} else if err == errTimedOut {
		code = connect.CodeDeadlineExceeded
	} else if known, ok := codes[e.Code]; ok {
		code = known.connect
	}
	return connect.NewError(code, errors.New(e.Message))
}
