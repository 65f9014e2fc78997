package check

import "github.com/swarmbox/swarmbox/internal/lab/history"

// networks excuses no fault, since a probe that a fault has spoiled is not recorded.
func (j *judge) networks(changes []*history.Network) {
	for _, change := range changes {
		j.require(networkHolds, change.Reached == change.Allowed, "a new connection did not follow the last confirmed change", change)
		j.require(networkHolds, change.Allowed || !change.Held, "a connection outlived the change that forbade it", change)
	}
}
