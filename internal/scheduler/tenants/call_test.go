package tenants

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestNoLateCopyOfACallUndoesALaterCall(t *testing.T) {
	m := &nodev1.ClusterMap{Version: 1}
	begin := func(name, token string) *apiv1.SetTenantRequest {
		return &apiv1.SetTenantRequest{Name: name, TokenSha256: credentials.HashToken(token), RevokeTokens: true, Key: token, UnchangedSince: m.Version}
	}
	send := func(req *apiv1.SetTenantRequest) error {
		m.Version++
		return Once(m, req, func() error { return Set(m, req) })
	}
	retried, abandoned, ofAnother := begin("a", "retried"), begin("a", "abandoned"), begin("b", "b")
	require.NoError(t, send(retried))
	require.NoError(t, send(begin("a", "newest")))
	require.NoError(t, send(retried))
	require.ErrorContains(t, send(abandoned), "nothing was changed")
	require.NoError(t, send(ofAnother))
	require.Equal(t, []string{credentials.HashToken("newest")}, new(Tables).Of(m).Named("a").TokenSha256)

	beforeRemoval := begin("a", "late")
	m.Version++
	require.NoError(t, Once(m, &apiv1.RemoveTenantRequest{Name: "a"}, func() error { return Remove(m, "a") }))
	require.ErrorContains(t, send(beforeRemoval), "nothing was changed")
}

func TestAnotherRequestWithAUsedKeyTakesEffect(t *testing.T) {
	m, set := &nodev1.ClusterMap{}, &apiv1.SetTenantRequest{Name: "a", Key: "k"}
	require.NoError(t, Once(m, set, func() error { return Set(m, set) }))
	require.NoError(t, Once(m, &apiv1.RemoveTenantRequest{Name: "a", Key: "k"}, func() error { return Remove(m, "a") }))
	require.Len(t, m.Tenancy.Tenants, 1, "only the default tenant is left")
}
