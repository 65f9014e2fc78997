package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

var httpStatuses = map[apiv1.Error_Code]int{
	apiv1.Error_bad_request:     http.StatusBadRequest,
	apiv1.Error_unauthenticated: http.StatusUnauthorized,
	apiv1.Error_forbidden:       http.StatusForbidden,
	apiv1.Error_not_found:       http.StatusNotFound,
	apiv1.Error_conflict:        http.StatusConflict,
	apiv1.Error_expired:         http.StatusGone,
	apiv1.Error_result_lost:     http.StatusGone,
	apiv1.Error_lost:            http.StatusGone,
	apiv1.Error_refused:         http.StatusTooManyRequests,
	apiv1.Error_unavailable:     http.StatusServiceUnavailable,
}

// strictJSON reads a body as exactly one JSON value with no unknown fields, whatever its content
// type claims, and writes the field names of api.proto with their zero values.
type strictJSON struct{ *runtime.JSONPb }

var jsonFormat = strictJSON{&runtime.JSONPb{
	MarshalOptions: protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true},
}}

func (f strictJSON) NewDecoder(body io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(v any) error {
		ready, ok := body.(readyBody)
		if !ok || ready.Len() == 0 {
			return io.EOF
		}
		data := ready.Bytes()
		// The library's decoder stops after the first value, and would overlook what follows.
		if !json.Valid(data) {
			return fmt.Errorf("the body is not JSON: %w", json.Unmarshal(data, new(struct{})))
		}
		if file, ok := v.(**apiv1.File); ok { // which the library would copy three times over
			*file = &apiv1.File{}
			v = *file
		}
		return f.Unmarshal(data, v)
	})
}

// newJSONHandler serves the routes of http.yaml by calling api in this process.
func newJSONHandler(api apiv1.SwarmboxServer) (http.Handler, error) {
	mux := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, jsonFormat),
		runtime.WithIncomingHeaderMatcher(func(string) (string, bool) { return "", false }),
		runtime.WithUnescapingMode(runtime.UnescapingModeAllExceptReserved),
		runtime.WithDisablePathLengthFallback(),
		runtime.WithErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, _ *http.Request, err error) {
			if malformed, ok := errors.AsType[*runtime.HTTPStatusError](err); ok {
				err = apiv1.Errorf(apiv1.Error_bad_request, "%v", malformed.Err)
			}
			writeError(w, err)
		}),
		runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, r *http.Request, status int) {
			code := apiv1.Error_bad_request
			if status == http.StatusNotFound {
				code = apiv1.Error_not_found
			}
			writeError(w, apiv1.Errorf(code, "%s %.200q is not part of the API; see /openapi.json", r.Method, r.URL.Path))
		}),
	)
	if err := apiv1.RegisterSwarmboxHandlerServer(context.Background(), mux, api); err != nil {
		return nil, err
	}
	// The generated code cannot stream within a process. A later route overrides an earlier one.
	return mux, errors.Join(
		mux.HandlePath(http.MethodPost, "/v1/sandboxes/{id}/exec", execHandler(api)),
		mux.HandlePath(http.MethodGet, "/v1/sandboxes/{id}/exec", attachHandler(api)),
		mux.HandlePath(http.MethodPost, "/v1/workers/{worker}/drain", drainHandler(api)))
}

// drainHandler reads both the body and the query. The generated code reads only one, and a notice that is overlooked
// is a plain drain, which saves no sandbox.
func drainHandler(api apiv1.SwarmboxServer) runtime.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request, path map[string]string) {
		request := &apiv1.DrainRequest{}
		var err error
		if body, ok := r.Body.(readyBody); ok && string(bytes.TrimSpace(body.Bytes())) != "null" { // which some clients send for no body
			err = jsonFormat.NewDecoder(body).Decode(request)
		}
		if err == nil || err == io.EOF {
			err = runtime.PopulateQueryParameters(request, r.URL.Query(), utilities.NewDoubleArray(nil))
		}
		if err != nil {
			writeError(w, apiv1.Errorf(apiv1.Error_bad_request, "%v", err))
			return
		}
		request.Worker = path["worker"]
		if _, err := api.Drain(r.Context(), request); err != nil {
			writeError(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, "{}")
	}
}

func writeError(w http.ResponseWriter, err error) {
	e := apiv1.ErrorOf(err)
	status, known := httpStatuses[e.Code]
	if !known {
		status = http.StatusServiceUnavailable
	}
	switch status {
	case http.StatusTooManyRequests:
		w.Header().Set("Retry-After", fmt.Sprint(max(1, math.Ceil(e.RetryAfterS)))) // in whole seconds
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(append(errorJSON(e), '\n'))
}

// errorJSON leaves out when to retry, which HTTP has a header for.
func errorJSON(e *apiv1.Error) []byte {
	fields := map[string]any{"code": e.Code.String(), "message": e.Message, "retryable": e.Retryable}
	if e.Cursor != nil {
		fields["cursor"] = *e.Cursor
	}
	if e.ObjectFailing != nil {
		fields["object_failing"] = *e.ObjectFailing
	}
	if e.SchedulerTimeUs != nil {
		fields["scheduler_time_us"] = fmt.Sprint(*e.SchedulerTimeUs) // a string, like every int64 of the API
	}
	data, _ := json.Marshal(fields) // it cannot fail
	return data
}
