package e2b

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

type staleLedger struct {
	apiv1.UnimplementedSwarmboxServer
	until time.Time
}

func (l staleLedger) List(context.Context, *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	return &apiv1.ListResponse{Stale: time.Now().Before(l.until)}, nil
}

func TestAListThatMayLackSandboxesFails(t *testing.T) {
	for staleFor, want := range map[time.Duration]int{time.Second: http.StatusOK, time.Hour: http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			w, api := httptest.NewRecorder(), staleLedger{until: time.Now().Add(staleFor)}
			rest("", server{api: api}.list).Handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/v2/sandboxes", nil))
			require.Equal(t, want, w.Code)
		})
	}
}
