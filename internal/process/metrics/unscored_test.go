package metrics

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestReportsNameOnlyTheLatestRunsAndKnownCauses(t *testing.T) {
	unscored.Reset()
	unscoredByRun.Reset()
	for n := range 3 * maxReportedRuns {
		ObserveUnscored(&apiv1.ReportUnscoredRequest{Run: fmt.Sprint(n), Counts: []*apiv1.Unscored{{Cause: apiv1.Unscored_Cause(1000 + n), Spoiled: 2}}})
		ObserveUnscored(&apiv1.ReportUnscoredRequest{Run: "busy", Counts: []*apiv1.Unscored{{Cause: apiv1.Unscored_starved, Reruns: 1}}})
	}
	page := httptest.NewRecorder()
	Handler(credentials.Scheduler).ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/", nil))
	require.Equal(t, maxReportedRuns, strings.Count(page.Body.String(), "unscored_by_run_total{"))
	require.Contains(t, page.Body.String(), `unscored_total{cause="other",fate="spoiled"} 300`)
	require.Contains(t, page.Body.String(), `unscored_by_run_total{cause="starved",fate="rerun",run="busy"} 150`)
}
