package images

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestABuildReachesAPrivateHostOnlyIfItAsks(t *testing.T) {
	private := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer private.Close()
	config := workers(1, 8)
	config.PermitNetwork = []string{private.Listener.Addr().String()}
	w, dir := startWorkshop(t, config), newContext(t, onBase+"RUN wget -qO /got "+private.URL)

	_, err := w.try(t, dir, nil, io.Discard)
	require.ErrorContains(t, err, "--allow-network")
	w.build(t, dir, &apiv1.BuildRequest{AllowNetwork: config.PermitNetwork})
}
