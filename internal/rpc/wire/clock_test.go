package wire

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Putting the caller's clock back makes its next call look as if it had been held up for so long.
func TestADatedCallLosesTheTimeThatItWasHeldUp(t *testing.T) {
	left := make(chan time.Duration, 1)
	f := &fake{unary: func(ctx context.Context, _ []byte) ([]byte, error) {
		deadline, _ := ctx.Deadline()
		left <- time.Until(deadline)
		return nil, nil
	}}
	conn := dial(t, f.serve(t))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Hour)
	defer cancel()
	requireLeft := func(want time.Duration) {
		_, err := ask(ctx, conn, nil, Dated{})
		require.NoError(t, err)
		require.InDelta(t, want.Hours(), (<-left).Hours(), 0.1)
	}
	requireLeft(10 * time.Hour)
	clock := &conn.link.clock

	clock.skipped.Add(int64(-3 * time.Hour))
	requireLeft(7 * time.Hour)
	requireLeft(10 * time.Hour) // the callee has told it the time

	clock.skipped.Add(int64(5 * time.Hour))
	requireLeft(10 * time.Hour)
	clock.skipped.Add(int64(-11 * time.Hour))
	_, err := ask(ctx, conn, nil, Dated{})
	require.Equal(t, codes.Unavailable, status.Code(err), "a caller's clock that was ahead hides nothing")
	require.Empty(t, left)
	requireLeft(10 * time.Hour)
}
