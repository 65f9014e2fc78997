package e2b

import (
	"context"
	"encoding/json"
	"net/http"

	"connectrpc.com/connect"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A target is the sandbox that a call for the daemon is about, and the user to act as.
type target struct{ id, user string }

func targetOf(header http.Header) (target, error) {
	id := header.Get(sandboxHeader)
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

var handlerOptions = connect.WithHandlerOptions(connect.WithCodec(jsonCodec{}), connect.WithCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxJSONBytes))

type empty struct{}

// unary makes a handler for a call that is no command of the caller's, and so never reads as a timeout.
func unary[Request, Response any](handle func(context.Context, target, *Request) (*Response, error)) http.Handler {
	return connect.NewUnaryHandler("", func(ctx context.Context, request *connect.Request[Request]) (*connect.Response[Response], error) {
		to, err := targetOf(request.Header())
		if err != nil {
			return nil, connectError(err)
		}
		ctx, cancel := beforeDeadline(ctx)
		defer cancel()
		response, err := handle(ctx, to, request.Msg)
		if err != nil {
			return nil, connectError(explain(ctx, err))
		}
		return connect.NewResponse(response), nil
	}, handlerOptions)
}

func streaming[Request, Response any](handle func(context.Context, target, *Request, func(*Response) error) error) http.Handler {
	return connect.NewServerStreamHandler("", func(ctx context.Context, request *connect.Request[Request], stream *connect.ServerStream[Response]) error {
		to, err := targetOf(request.Header())
		if err == nil {
			err = handle(ctx, to, request.Msg, stream.Send)
		}
		return connectError(err)
	}, handlerOptions)
}

// explain replaces an error that beforeDeadline has caused.
func explain(ctx context.Context, err error) error {
	if context.Cause(ctx) == errOutOfTime {
		return errOutOfTime
	}
	return err
}
