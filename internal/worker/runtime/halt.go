package runtime

import "context"

// Haltable is a Process that can be given up while its machine is being taken away.
type Haltable interface {
	// Halt is a Pause that nothing ends. From its call, whatever a pause would refuse waits for the sandbox's end.
	// It may be called at any time, and again if it fails.
	Halt(context.Context) error
	// Lose kills the sandbox, and leaves it no result unless it has one.
	Lose(why error)
}
