package check

import (
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// guestsHold excuses a loss only by a fault of the job's own worker, or of its ledger.
func (j *judge) guestsHold(guests []*history.Guest) {
	for _, g := range guests {
		j.require(isolationTrue, g.Got == "" || g.Unscorable || g.Got == g.Want, "it had another kernel, or another verdict than its program's", g)
		own := slices.DeleteFunc(slices.Clone(j.faults), func(f *history.Fault) bool { return !slices.Contains(f.Nodes, g.Worker) })
		excuses := union(own.maybe(hinders|splits), j.faultsOn(history.Ledger).maybe(hinders|splits)).lingering(aftermath)
		j.require(isolationNoEscape, g.Got != "" || excuses.touch(g.Sent, g.Read), "it was lost with no fault to explain that", g)
	}
}
