package check

import (
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// logsHold excuses a loss only by a fault of a worker or a ledger.
func (j *judge) logsHold(readers []*history.Logs) {
	for _, r := range readers {
		j.require(logsTrue, !r.Differs, "its logs are not its result's output", r)
		excuses := union(j.faultsOn(history.Worker).maybe(hinders|splits), j.faultsOn(history.Ledger).maybe(hinders|splits)).lingering(aftermath)
		j.require(logsTrue, r.Code == history.OK || r.Code == apiv1.Error_lost && excuses.touch(r.Sent, r.Returned), "its logs ended in an error that no fault explains", r)
	}
}
