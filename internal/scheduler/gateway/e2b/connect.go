package e2b

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A target is the sandbox that a call for the daemon is about, and the user to act as.
type target struct{ id, user string }

func targetOf(header http.Header) (target, error) {
	id := header.Get("E2b-Sandbox-Id")
	if id == "" {
		return target{}, sandbox.BadRequest("the header E2b-Sandbox-Id is missing; signed URLs are not served")
	}
	user, _, _ := (&http.Request{Header: header}).BasicAuth()
	return target{id, user}, nil
}

// jsonCodec lets Connect's handlers use plain structs. E2B's SDKs only send JSON.
type jsonCodec struct{}

func (jsonCodec) Name() string                           { return "json" }
func (jsonCodec) Marshal(value any) ([]byte, error)      { return json.Marshal(value) }
func (jsonCodec) Unmarshal(data []byte, value any) error { return json.Unmarshal(data, value) }

// A compressed request could be far larger than the gateway has allowed for.
var handlerOptions = connect.WithHandlerOptions(connect.WithCodec(jsonCodec{}), connect.WithCompression("gzip", nil, nil))

type empty struct{}

func unary[Request, Response any](s server, path string, handle func(context.Context, target, *Request) (*Response, error)) Route {
	call := func(ctx context.Context, request *connect.Request[Request]) (*connect.Response[Response], error) {
		to, err := targetOf(request.Header())
		if err != nil {
			return nil, connectError(ctx, err)
		}
		watched, stop := s.watchDeadline(ctx, to.id, "", nil)
		defer stop()
		response, err := handle(watched, to, request.Msg)
		if err != nil && context.Cause(watched) == errUnconfirmed {
			err = errUnconfirmed
		}
		if err != nil {
			return nil, connectError(ctx, err)
		}
		return connect.NewResponse(response), nil
	}
	return Route{"POST " + path, JSON, connect.NewUnaryHandler(path, call, handlerOptions)}
}

func streaming[Request, Response any](path string, handle func(context.Context, target, *Request, func(*Response) error) error) Route {
	call := func(ctx context.Context, request *connect.Request[Request], stream *connect.ServerStream[Response]) error {
		to, err := targetOf(request.Header())
		if err == nil {
			err = handle(ctx, to, request.Msg, stream.Send)
		}
		return connectError(ctx, err)
	}
	return Route{"POST " + path, FramedJSON, connect.NewServerStreamHandler(path, call, handlerOptions)}
}

func connectError(ctx context.Context, err error) error {
	ours, ended := errors.AsType[*apiv1.Error](context.Cause(ctx))
	switch {
	case err != nil && ended: // the gateway has ended the call, and not its caller
		err = ours
	case err == nil, errors.Is(err, context.DeadlineExceeded):
		return err
	case ctx.Err() != nil:
		return ctx.Err()
	}
	e := apiv1.ErrorOf(err)
	if code, known := codes[e.Code]; known {
		return connect.NewError(code.connect, errors.New(e.Message))
	}
	// E2B's SDKs raise a timeout for unavailable. That is what they expect of a sandbox that has ended, and of nothing else.
	if _, gone := errors.AsType[goneError](err); gone {
		return connect.NewError(connect.CodeUnavailable, errors.New(e.Message))
	}
	return connect.NewError(connect.CodeAborted, errors.New(e.Message))
}

// IsConnect reports whether a request is a call of Connect's protocol.
func IsConnect(r *http.Request) bool { return r.Header.Get("Connect-Protocol-Version") != "" }

// WriteConnectError answers such a call, if it was refused before its handler.
func WriteConnectError(w http.ResponseWriter, r *http.Request, err error) {
	_ = connect.NewErrorWriter().Write(w, r, connectError(r.Context(), err)) // it fails only if the caller has gone
}
