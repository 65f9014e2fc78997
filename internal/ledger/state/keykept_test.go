package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAKeyMustStayBoundForAWhileAfterItsSandboxHasExpired(t *testing.T) {
	c := newCell()
	w := c.join("host")
	w.publish(change(1, apiv1.State_exited))
	w.ship(1, 1)
	for w.status(1).Error == nil {
		c.pass(time.Second)
	}
	req := &nodev1.AuditRequest{Ids: []*nodev1.ID{{Incarnation: w.next.Incarnation, Seq: 1}}}
	for left := timing.KeyKept; left >= 0; left -= time.Second {
		require.Equal(t, nodev1.AuditResponse_JUST_EXPIRED, c.Audit(req).Fates[0])
		require.GreaterOrEqual(t, c.Audit(req).KeptForMs[0], left.Milliseconds())
		require.Equal(t, apiv1.Error_expired, w.status(1).Error.GetCode())
		published := c.PublishedBindings(0, &Walk{})
		require.Len(t, published, 1, "witnesses that have lost their map must hold it too")
		require.True(t, published[0].MayHaveExpired)
		c.pass(time.Second)
	}
	c.pass(maxClockStep)
	require.Empty(t, c.PublishedBindings(0, &Walk{}))
	require.Equal(t, nodev1.AuditResponse_EXPIRED, c.Audit(req).Fates[0])
	require.Negative(t, c.Audit(req).KeptForMs[0])
}

func TestAnUnknownSandboxIsHeldUpOnlyWhileItsWorkerRenewsWithoutNews(t *testing.T) {
	w := newCell().join("host")
	require.False(t, w.status(1).HeldUp)
	w.next.Bare = true
	w.publish()
	require.True(t, w.status(1).HeldUp)
}
