package sandbox

import (
	"encoding/binary"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// MaxPause is how long one pause stops timeouts for, so that a sandbox which is forgotten still ends.
const MaxPause = MaxTimeout

// MaxAbandonedKeys bounds those of one pause or resume.
const MaxAbandonedKeys = 8

// ErrPaused answers a call that a paused sandbox would have to run for. It is a refusal, so that no client blames the program.
var ErrPaused = retryIn(1, Refused("the sandbox is paused"))

// NoCPUToResume is the refusal of a resume.
func NoCPUToResume(format string, args ...any) *apiv1.Error {
	return retryIn(1, Refused(format, args...))
}

func retryIn(seconds float64, err *apiv1.Error) *apiv1.Error {
	err.RetryAfterS = seconds
	return err
}

// RunHash stands for a run in the list of those that are paused. Unlike a fingerprint, no other run can be made to share it.
func RunHash(run string) uint64 { return Nonce(run, "") }

// Nonce stands for the key of a call on a run or a sandbox.
func Nonce(subject, key string) uint64 {
	hash := KeyOf(&Spec{Run: subject, Key: key})
	return binary.BigEndian.Uint64(hash[:])
}
