package client

import (
	"cmp"
	"errors"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// The kinds of Error, for errors.Is.
var (
	// ErrBadRequest means that sending the request again will not help.
	ErrBadRequest = errors.New("bad request")
	// ErrNotFound means that there is no such sandbox or file, or no result yet.
	ErrNotFound = errors.New("not found")
	// ErrConflict means that the key names a different request, or that the sandbox has ended.
	ErrConflict = errors.New("conflict")
	// ErrExpired means that it was kept for its retention, and is gone.
	ErrExpired = errors.New("expired")
	// ErrRefused means that there was no room, and that nothing was or will be started.
	ErrRefused = errors.New("refused")
	// ErrUnavailable means that the outcome is unknown. Retry a create with the Error's Key.
	ErrUnavailable = errors.New("unavailable")
	// ErrUnauthenticated means that credentials are missing or wrong.
	ErrUnauthenticated = errors.New("unauthenticated")
	// ErrForbidden means that the caller, or the sandbox's user, may not do this.
	ErrForbidden = errors.New("forbidden")
	// ErrLost means that the platform lost the sandbox or its result, or no longer knows the sandbox.
	// It says nothing about the program.
	ErrLost = errors.New("lost")
)

var errNoAnswer = apiv1.Errorf(apiv1.Error_unavailable, "the scheduler gave no answer")

var kinds = map[apiv1.Error_Code]error{
	apiv1.Error_bad_request:     ErrBadRequest,
	apiv1.Error_not_found:       ErrNotFound,
	apiv1.Error_conflict:        ErrConflict,
	apiv1.Error_expired:         ErrExpired,
	apiv1.Error_refused:         ErrRefused,
	apiv1.Error_unauthenticated: ErrUnauthenticated,
	apiv1.Error_forbidden:       ErrForbidden,
	apiv1.Error_result_lost:     ErrLost,
	apiv1.Error_lost:            ErrLost,
}

// An Error is a call's failure, after any retries.
type Error struct {
	// Kind is one of this package's Err variables.
	Kind    error
	Message string
	// Code is the API's, of the last attempt.
	Code apiv1.Error_Code
	// RetryAfter is how long the cluster asked to be left alone, if it did.
	RetryAfter time.Duration
	// Image is set if a create was refused only because its image is on its way.
	Image *apiv1.Image
	// ObjectFailing is set if the store is failing the object that has a result, and all else may well work.
	ObjectFailing bool
	// Key is set for a create or an Exec. It is the request's, or the one that the client made up.
	Key string
	// Cursor is set if only a part of a feed is lost or has expired. Reading from it goes on without that part.
	// It is also set if one cell has been repaired. Reading from it then gives that cell's results again, and no other's.
	Cursor string

	cause           error // the context's error, if that ended the call
	schedulerTimeUs int64
}

func (e *Error) Error() string { return e.Kind.Error() + ": " + e.Message }

// Is matches the error's kind.
func (e *Error) Is(target error) bool { return target == e.Kind }

// Unwrap returns the context's error, if that ended the call.
func (e *Error) Unwrap() error { return e.cause }

// Retryable reports whether the same call might succeed later.
func (e *Error) Retryable() bool { return e.Kind == ErrRefused || e.Kind == ErrUnavailable }

func errorOf(err error) *Error {
	e := apiv1.ErrorOf(err)
	retryAfter := time.Duration(e.RetryAfterS * float64(time.Second))
	return &Error{Kind: cmp.Or(kinds[e.Code], ErrUnavailable), Message: e.Message, Code: e.Code, RetryAfter: retryAfter, Image: e.Image, ObjectFailing: e.GetObjectFailing(), Cursor: e.GetCursor(), schedulerTimeUs: e.GetSchedulerTimeUs()}
}
