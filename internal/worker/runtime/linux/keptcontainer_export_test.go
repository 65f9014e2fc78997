package linux

import "github.com/swarmbox/swarmbox/internal/worker/runtime"

// InitUsesLeft falls by one with each sandbox of an init. It is 0 if the init could not stay.
func InitUsesLeft(p runtime.Process) int { return p.(*process).initUsesLeft }
