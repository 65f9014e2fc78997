package sandbox

import (
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// MaxFrozen is the longest stop of a program that passes for ordinary scheduling. In a longer one, its own timers may fire.
const MaxFrozen = 800 * time.Millisecond

// Scorable reports whether an outcome with this usage is the program's own doing.
func Scorable(usage *apiv1.Usage) bool { return usage.GetFrozenS() <= MaxFrozen.Seconds() }
