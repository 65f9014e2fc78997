package ledger

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestEachWorkerHasItsOwnShareOfTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s shares
		require.True(t, s.take("a", shareBurstBytes))
		require.False(t, s.take("a", joinCost))
		require.True(t, s.take("b", joinCost) && s.take("", 2*shareBurstBytes))
		time.Sleep(time.Second)
		require.True(t, s.take("a", shareBytesPerS))
	})
}

func TestACommandThatIsTooLargeNeverReachesTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, huge := newSlowLedger(1), strings.Repeat("x", maxCommandBytes)
		_, err := l.Adopt(t.Context(), &nodev1.AdoptRequest{Winners: []*nodev1.Binding{{Run: huge}}})
		require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(err).GetCode())

		req := l.publishOf(0)
		req.Changes = []*nodev1.Change{{Run: huge}}
		require.NoError(t, l.renew(t.Context(), l.state.Publish(req, time.Now())), "it still renews its lease")
		require.Less(t, l.mostInLog.Load(), int64(renewalBytes))
	})
}

func TestBareRenewalsHaveAShareOfTheirOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s shares
		require.True(t, s.take("a", shareBurstBytes))
		for range publishBurst {
			require.True(t, s.takePublish("a"), "a worker that has sent too many bytes keeps its lease")
		}
		require.False(t, s.takePublish("a"))
		require.True(t, s.takePublish("b") && s.takePublish(""))
	})
}
