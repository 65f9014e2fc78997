package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAnErrorInJSONHasWhatItsCallerNeedsToGoOn(t *testing.T) {
	e := &apiv1.Error{Code: apiv1.Error_unavailable, Message: "m", Retryable: true, RetryAfterS: 1}
	require.JSONEq(t, `{"code":"unavailable","message":"m","retryable":true}`, string(errorJSON(e)))

	e.SchedulerTimeUs, e.ObjectFailing, e.Cursor = new(int64(12)), new(true), new("c")
	require.JSONEq(t, `{"code":"unavailable","message":"m","retryable":true,"scheduler_time_us":"12","object_failing":true,"cursor":"c"}`, string(errorJSON(e)))
}
