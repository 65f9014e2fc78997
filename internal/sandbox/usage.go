package sandbox

import (
	"fmt"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// MaxFrozen is the longest stop of a program that passes for ordinary scheduling. In a longer one, its own timers may fire.
const MaxFrozen = 800 * time.Millisecond

// Scorable reports whether a success with this usage is the program's own doing. CheckScorable is for any outcome.
func Scorable(usage *apiv1.Usage) bool { return usage.GetFrozenS() <= MaxFrozen.Seconds() }

// An Outcome is a result, or a command's exit.
type Outcome interface {
	GetExitCode() int32
	GetReason() apiv1.Reason
	GetUsage() *apiv1.Usage
	GetUnscorable() string
}

// The values of an outcome's field unscorable.
const Frozen, Starved = "frozen", "starved"

// WhyUnscorable is what a worker puts in that field. Readers call it too, since outcomes from before the field lack it.
func WhyUnscorable(o Outcome) string {
	switch usage := o.GetUsage(); {
	case o.GetUnscorable() != "":
		return o.GetUnscorable()
	case !Scorable(usage):
		return Frozen
	case usage.GetStarved() && FailedByItself(o):
		return Starved
	}
	return ""
}

// FailedByItself reports whether a program has ended with a code other than 0, and not at a limit or by a kill.
func FailedByItself(o Outcome) bool {
	return o.GetReason() == apiv1.Reason_completed && o.GetExitCode() != 0
}

// CheckScorable fails if the platform has delayed a program so much that its outcome says nothing about it.
func CheckScorable(o Outcome) error {
	switch WhyUnscorable(o) {
	case "":
		return nil
	case Starved:
		return fmt.Errorf("it failed after waiting %.1f s for a CPU or a disk that others had", o.GetUsage().GetStalledS())
	}
	return fmt.Errorf("the platform froze it for %.1f s", o.GetUsage().GetFrozenS())
}

// Evicted says why a sandbox that was evicted is lost.
func Evicted(shortOf apiv1.Supply) error {
	return fmt.Errorf("it was evicted, since it used more than its %v_request_mib while its host was short", shortOf)
}
