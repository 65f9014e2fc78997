package console

import (
	"fmt"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Snapshot shows a snapshot's name, and its state too if that was asked for.
func (c Console) Snapshot(snapshot *apiv1.Snapshot, withState bool) {
	switch {
	case c.JSON:
		c.json(snapshot)
	case withState:
		fmt.Fprintln(c.Out, snapshot.Image, snapshot.State)
	default:
		fmt.Fprintln(c.Out, snapshot.Image)
	}
}
