package sandbox

import apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"

// BadRequest is for a request that can never succeed.
func BadRequest(format string, args ...any) *apiv1.Error {
	return apiv1.Errorf(apiv1.Error_bad_request, format, args...)
}

// CannotFreeze is the one bad request for a snapshot that says nothing about the sandbox's files.
func CannotFreeze() *apiv1.Error {
	return BadRequest("the sandbox has processes, and its worker has no cgroup v2 hierarchy in which to freeze it")
}

// NotFound is for a sandbox, result or file that does not exist.
func NotFound(format string, args ...any) *apiv1.Error {
	return apiv1.Errorf(apiv1.Error_not_found, format, args...)
}

// Conflict is for a key that names a different request, or a sandbox that has ended.
func Conflict(format string, args ...any) *apiv1.Error {
	return apiv1.Errorf(apiv1.Error_conflict, format, args...)
}

// Expired is for something whose retention has passed.
func Expired(format string, args ...any) *apiv1.Error {
	return apiv1.Errorf(apiv1.Error_expired, format, args...)
}

// ResultLost is for what was stored, and cannot be read back from a store that is up.
func ResultLost(format string, args ...any) *apiv1.Error {
	return apiv1.Errorf(apiv1.Error_result_lost, format, args...)
}

// Lost is for a call on a sandbox that the platform has lost, or no longer knows. The sandbox must be dead.
func Lost(format string, args ...any) *apiv1.Error {
	return apiv1.Errorf(apiv1.Error_lost, format, args...)
}

// Refused promises that the call started nothing.
func Refused(format string, args ...any) *apiv1.Error {
	return apiv1.Errorf(apiv1.Error_refused, format, args...)
}

// Unavailable is for a call whose outcome is unknown.
func Unavailable(format string, args ...any) *apiv1.Error {
	return apiv1.Errorf(apiv1.Error_unavailable, format, args...)
}

// ErrLate answers a call that has reached its worker after its ArriveByUs. Unlike other such errors, it is safe to retry with no key.
var ErrLate = Unavailable("the call was held up on its way to the worker, and has done nothing")
