package tenants

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type emptyStream struct{ grpc.ServerStream }

func (emptyStream) RecvMsg(any) error        { return nil }
func (emptyStream) Context() context.Context { return context.Background() }

// A call that is passed on to no server panics, and one that Scope does not know is refused before that.
func TestEveryCallOfTheAPIIsScoped(t *testing.T) {
	const advice = "%s is refused: give it a method in scope.go if it names a run, and otherwise in byid.go"
	for _, call := range apiv1.Swarmbox_ServiceDesc.Methods {
		require.Panics(t, func() { _, _ = call.Handler(Scope(nil), t.Context(), emptyStream{}.RecvMsg, nil) }, advice, call.MethodName)
	}
	for _, call := range apiv1.Swarmbox_ServiceDesc.Streams {
		require.Panics(t, func() { _ = call.Handler(Scope(nil), emptyStream{}) }, advice, call.StreamName)
	}
}

func TestAChangeKeepsWhatItLeavesOut(t *testing.T) {
	m := &nodev1.ClusterMap{}
	require.NoError(t, Set(m, &apiv1.SetTenantRequest{Name: "a", Share: new(uint32(3)), Cap: &apiv1.Resources{Slots: 5}, TokenSha256: credentials.HashToken("old")}))
	require.NoError(t, Set(m, &apiv1.SetTenantRequest{Name: "a", TokenSha256: credentials.HashToken("new"), RevokeTokens: true}))
	table := new(Tables).Of(m)
	require.EqualValues(t, 3, table.Named("a").Share)
	require.EqualValues(t, 5, table.Named("a").Cap.Slots)
	require.Nil(t, table.OfToken("old"))
	require.Equal(t, "a", table.OfToken("new").Tenant)

	for _, bad := range []*apiv1.SetTenantRequest{
		{}, {Name: "a~b"}, {Name: "A"}, {Name: strings.Repeat("a", 33)}, {Name: "b", Share: new(uint32(0))}, {Name: "b", TokenSha256: "new"},
		{Name: "b", TokenSha256: credentials.HashToken("new")}, {Name: "b", Cap: &apiv1.Resources{MemoryMib: -1}}, {Name: "a", Reserve: &apiv1.Resources{Slots: 6}},
	} {
		require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(Set(m.CloneVT(), bad)).GetCode(), bad)
	}
	require.Error(t, Remove(m, "default"))
	require.NoError(t, Remove(m, "a"))
	require.True(t, new(Tables).Of(m).InUse(), "what it has left is still not the default tenant's")
	require.Nil(t, new(Tables).Of(m).CheckCreate(&sandbox.Spec{Run: "run"}))
	require.Equal(t, apiv1.Error_forbidden, new(Tables).Of(m).CheckCreate(&sandbox.Spec{Run: sandbox.Scoped("a", "run")}).GetCode())
}
