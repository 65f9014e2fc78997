// Package apiv1 is the public API, generated from api.proto, and its errors.
package apiv1

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var grpcCodes = map[Error_Code]codes.Code{
	Error_bad_request:     codes.InvalidArgument,
	Error_not_found:       codes.NotFound,
	Error_conflict:        codes.AlreadyExists,
	Error_expired:         codes.OutOfRange,
	Error_refused:         codes.ResourceExhausted,
	Error_unavailable:     codes.Unavailable,
	Error_unauthenticated: codes.Unauthenticated,
	Error_forbidden:       codes.PermissionDenied,
	Error_result_lost:     codes.DataLoss,
	Error_lost:            codes.DataLoss,
}

// Errorf returns an Error that says whether to retry.
func Errorf(code Error_Code, format string, args ...any) *Error {
	return &Error{
		Code:      code,
		Message:   fmt.Sprintf(format, args...),
		Retryable: code == Error_refused || code == Error_unavailable,
	}
}

func (e *Error) Error() string { return e.Code.String() + ": " + e.Message }

// GRPCStatus lets a gRPC handler return an Error as it is.
func (e *Error) GRPCStatus() *status.Status {
	s := status.New(grpcCodes[e.Code], e.Message)
	if detailed, err := s.WithDetails(e); err == nil {
		return detailed
	}
	return s
}

// ErrorOf finds the Error in err, which may have crossed gRPC. Anything else, such as a timeout
// or a broken connection, leaves the outcome unknown. It returns nil for nil.
func ErrorOf(err error) *Error {
	if err == nil {
		return nil
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	s := status.Convert(err)
	for _, detail := range s.Details() {
		if e, ok := detail.(*Error); ok {
			return e
		}
	}
	// gRPC itself says ResourceExhausted of a message that is too large.
	if s.Code() == codes.InvalidArgument || s.Code() == codes.ResourceExhausted {
		return Errorf(Error_bad_request, "%s", s.Message())
	}
	// A missing token is refused before the call begins, where there is no room for details.
	if s.Code() == codes.Unauthenticated {
		return Errorf(Error_unauthenticated, "%s", s.Message())
	}
	return Errorf(Error_unavailable, "%s", s.Message())
}
