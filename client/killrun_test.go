package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A doubter leaves the outcome of each kill unknown, unless that names an abandoned call.
type doubter struct{ holder }

func (*doubter) KillRun(_ context.Context, req *apiv1.KillRunRequest) (*apiv1.KillRunResponse, error) {
	if len(req.AbandonedKeys) == 0 {
		return nil, sandbox.Unavailable("it may yet take effect")
	}
	return &apiv1.KillRunResponse{}, nil
}

func TestAKillThatWasGivenUpOnIsAbandonedByTheNext(t *testing.T) {
	c := connectTo(t, &doubter{})
	require.Error(t, c.KillRun(t.Context(), "run"))
	require.NoError(t, c.KillRun(t.Context(), "run"))
}

// An overtaker's clock is far ahead of its client's.
type overtaker struct{ holder }

func (*overtaker) KillRun(_ context.Context, req *apiv1.KillRunRequest) (*apiv1.KillRunResponse, error) {
	if req.BeganUs == 0 {
		return nil, sandbox.BadRequest("it has no date")
	}
	return &apiv1.KillRunResponse{}, sandbox.CheckNotOvertaken(req.BeganUs, 1<<60, time.Now())
}

func TestAKillThatSeemsOvertakenIsDatedAgain(t *testing.T) {
	require.NoError(t, connectTo(t, &overtaker{}).KillRun(t.Context(), "run"))
}

// A flincher fails each kill's first attempt, and takes only a retry that does not claim to be one.
type flincher struct {
	holder
	firsts atomic.Int32
}

func (f *flincher) KillRun(_ context.Context, req *apiv1.KillRunRequest) (*apiv1.KillRunResponse, error) {
	if req.FirstAttempt {
		f.firsts.Add(1)
		return nil, sandbox.CheckNotOvertaken(req.BeganUs, req.BeganUs+1, time.Now())
	}
	return &apiv1.KillRunResponse{}, nil
}

func TestOnlyOneAttemptOfAKillIsItsFirst(t *testing.T) {
	f := &flincher{}
	require.NoError(t, connectTo(t, f).KillRun(t.Context(), "run"))
	require.EqualValues(t, 1, f.firsts.Load())
}
