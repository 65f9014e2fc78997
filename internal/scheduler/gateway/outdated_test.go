package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestASchedulerThatIsLongCutOffSendsTenantsElsewhere(t *testing.T) {
	m, tables := &nodev1.ClusterMap{}, new(tenants.Tables)
	require.NoError(t, tenants.Set(m, &apiv1.SetTenantRequest{Name: "a", TokenSha256: credentials.HashToken("old")}))
	d := door{node: &credentials.Node{}, tenants: func() *tenants.Table { return tables.Of(m) }}

	tables.Confirm(time.Now().Add(-tenants.TrustedFor - time.Second))
	for _, token := range []string{"old", "new"} {
		_, err := d.identify(token)
		require.Equal(t, errTenantsUnknown, err)
	}

	for call, served := range map[string]bool{
		apiv1.Swarmbox_GetBatch_FullMethodName: true, "GET /v1/sandboxes/sb-0-a": true,
		apiv1.Swarmbox_Create_FullMethodName: false, "DELETE /v1/sandboxes/sb-0-a": false, "GET /v1/sandboxes/sb-0-a/result": false,
	} {
		_, err := d.identifierFor(call)("old")
		require.Equal(t, served, err == nil, call)
	}

	tables.Confirm(time.Now())
	caller, err := d.identify("old")
	require.NoError(t, err)
	require.Equal(t, "a", caller.Tenant)
	_, err = d.identify("new")
	require.Equal(t, errNoToken, err)
}

func TestASchedulerThatMayHaveMissedTheFirstTenantConfinesOperators(t *testing.T) {
	set := credentials.Set(t.TempDir())
	require.NoError(t, set.Issue(credentials.Plan{}))
	node, err := credentials.LoadNode(set.RoleDir(credentials.Scheduler), credentials.Scheduler)
	require.NoError(t, err)
	operator, err := set.Client()
	require.NoError(t, err)
	m, tables := &nodev1.ClusterMap{}, new(tenants.Tables)
	tables.Confirm(time.Now().Add(-2 * tenants.MapArrivesWithin))

	caller, err := door{node: node, tenants: func() *tenants.Table { return tables.Of(m) }}.identify(operator.Token)
	require.NoError(t, err)
	require.Equal(t, &tenants.Caller{Operator: true}, caller)
}
