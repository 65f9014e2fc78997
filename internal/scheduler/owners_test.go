package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestNothingOfASandboxIsToldWhereATokenOrAnOwnerIsInDoubt(t *testing.T) {
	m, tables := &nodev1.ClusterMap{}, new(tenants.Tables)
	require.NoError(t, tenants.Set(m, &apiv1.SetTenantRequest{Name: "a"}))
	read := func(run string, state apiv1.State) *nodev1.Status {
		whole := &apiv1.Sandbox{Id: "id", State: state, Run: run, Worker: "w", Stale: state == apiv1.State_accepted}
		return statusFor(&tenants.Caller{Tenant: "a"}, tables.Of(m), "id", run, &nodev1.Status{Sandbox: whole})
	}
	bareLoss := &apiv1.Sandbox{Id: "id", State: apiv1.State_lost}
	require.Equal(t, "w", read("a~r", apiv1.State_lost).Sandbox.Worker)
	require.Equal(t, &apiv1.Sandbox{Id: "id", State: apiv1.State_accepted, Stale: true}, read("", apiv1.State_accepted).Sandbox)
	require.Equal(t, bareLoss, read("", apiv1.State_lost).Sandbox)

	tables.Confirm(time.Now().Add(-tenants.TrustedFor - time.Second))
	require.Equal(t, bareLoss, read("a~r", apiv1.State_lost).Sandbox)
	require.Equal(t, apiv1.Error_unavailable, read("a~r", apiv1.State_running).Error.GetCode())
	require.Equal(t, apiv1.Error_unavailable, read("b~r", apiv1.State_lost).Error.GetCode())
}
