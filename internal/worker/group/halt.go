package group

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// Halt implements runtime.Haltable.
func (g *Group) Halt(context.Context) error {
	return sandbox.BadRequest("a group can have no snapshot")
}

// Lose implements runtime.Haltable.
func (g *Group) Lose(why error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ending == nil { // or else it keeps its result
		g.lose(why)
	}
}
