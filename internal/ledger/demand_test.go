package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestDemandIsSummedOnceAllHaveReportedAndUntilOneGoesSilent(t *testing.T) {
	var d demands
	report := func(after time.Duration, scheduler uint64) (*nodev1.DemandResponse, error) {
		return d.report(time.Unix(1e9, 0).Add(after), &nodev1.DemandRequest{Scheduler: scheduler, Uses: []*nodev1.Use{{Tenant: "a", StartedPerKs: int64(scheduler)}}})
	}
	_, err := report(0, 1)
	require.Error(t, err)
	sum, _ := report(time.Second, 2)
	require.EqualValues(t, 3, sum.Uses[0].StartedPerKs)
	require.EqualValues(t, 2, sum.Own[0].StartedPerKs)
	sum, _ = report(2*time.Second, 2)
	require.EqualValues(t, 1, sum.Schedulers)
}
