package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestTokens(t *testing.T) {
	set := credentials.Set(t.TempDir())
	require.NoError(t, set.Issue(credentials.Plan{}))
	node, err := credentials.LoadNode(set.RoleDir(credentials.Scheduler), credentials.Scheduler)
	require.NoError(t, err)
	good, err := set.Client()
	require.NoError(t, err)
	address := serve(t, Config{Network: rpc.Network{Node: node}})

	caller, err := door{node: node, tenants: func() *tenants.Table { return new(tenants.Tables).Of(nil) }}.identify(good.Token)
	require.NoError(t, err)
	require.Equal(t, &tenants.Caller{Operator: true}, caller, "with no map, there may be tenants")

	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: good.TLS.Clone(), ForceAttemptHTTP2: true}}
	status := func(method, path, token string) int {
		request, err := http.NewRequest(method, "https://"+address+path, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, _ := send(t, browser, request)
		return response.StatusCode
	}
	require.Equal(t, 200, status("POST", "/v1/sandboxes", good.Token))
	require.Equal(t, 200, status("GET", "/metrics", good.Token))
	require.Equal(t, 200, status("GET", "/healthz", ""))
	for _, wrong := range []string{"", "wrong"} {
		require.Equal(t, 401, status("POST", "/v1/sandboxes", wrong))
		require.Equal(t, 401, status("GET", "/metrics", wrong))
		require.Equal(t, 401, status("GET", "/dashboard/data/stats", wrong))
	}

	for token, want := range map[string]apiv1.Error_Code{good.Token: 0, "wrong": apiv1.Error_unauthenticated} {
		conn := rpc.Network{Client: &credentials.Client{TLS: good.TLS, Token: token}}.DialPublic(address)
		defer conn.Close()
		api := apiv1.NewSwarmboxClient(conn)
		_, err := api.Create(t.Context(), &apiv1.CreateRequest{})
		require.Equal(t, want, apiv1.ErrorOf(err).GetCode(), err)
		stream, err := api.Exec(t.Context(), &apiv1.ExecRequest{})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.Equal(t, want, apiv1.ErrorOf(err).GetCode(), err)
	}
}

func TestOtherSitesAreRefused(t *testing.T) {
	address := serve(t, Config{})
	for _, c := range []struct {
		host, header, value string
		status              int
	}{
		{address, "Origin", "http://" + address, 200},
		{"localhost:1", "Sec-Fetch-Site", "same-origin", 200},
		{address, "Origin", "http://example.com", 403},
		{address, "Origin", "null", 403},
		{address, "Sec-Fetch-Site", "cross-site", 403},
		{address, "Sec-Fetch-Site", "same-site", 403},
		{"rebound.example.com", "Sec-Fetch-Site", "same-origin", 403},
	} {
		request, err := http.NewRequest("POST", "http://"+address+"/v1/sandboxes", strings.NewReader("{}"))
		require.NoError(t, err)
		request.Host = c.host
		request.Header.Set(c.header, c.value)
		response, _ := send(t, http.DefaultClient, request)
		require.Equal(t, c.status, response.StatusCode, c)
	}
}
