package gateway

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

func TestARefusalAtTheDoorIsOneThatItsCallerDoesNotScore(t *testing.T) {
	t.Parallel()
	g := serveWithin(t, MinMemoryBytes)
	post := func(path, body string, header http.Header) (status int, code string) {
		req, err := http.NewRequest(http.MethodPost, "http://"+g.address+path, strings.NewReader(body))
		require.NoError(t, err)
		req.Header = header
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		defer resp.Body.Close()
		var answer struct{ Code string }
		require.NoError(t, json.NewDecoder(resp.Body).Decode(&answer))
		return resp.StatusCode, answer.Code
	}
	status, _ := post("/run_code", `{"code": "`+strings.Repeat("7", 2*sandbox.MaxSpecBytes)+`"}`, http.Header{})
	require.Equal(t, http.StatusUnprocessableEntity, status)

	g.until("the budget is whole again", func() bool { return g.calls.Used() == 0 })
	defer g.calls.Open(MinMemoryBytes/2, budget.All, func() {}).Close()
	status, _ = post("/run_code", `{"code": "", "language": "bash"}`, http.Header{})
	require.Equal(t, http.StatusGatewayTimeout, status)
	_, code := post("/process.Process/List", `{}`, http.Header{"Connect-Protocol-Version": {"1"}, "Content-Type": {"application/json"}})
	require.Equal(t, "aborted", code)
}
