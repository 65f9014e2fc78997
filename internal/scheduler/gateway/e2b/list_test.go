package e2b

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

type staleLedger struct {
	apiv1.UnimplementedSwarmboxServer
}

func (staleLedger) List(context.Context, *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	return &apiv1.ListResponse{Stale: true}, nil
}

func TestAListThatMayLackSandboxesFails(t *testing.T) {
	w := httptest.NewRecorder()
	rest("", server{api: staleLedger{}}.list).Handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/v2/sandboxes", nil))
	require.Equal(t, http.StatusServiceUnavailable, w.Code)
}
