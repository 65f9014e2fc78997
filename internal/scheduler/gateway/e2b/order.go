package e2b

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// E2B's SDKs give their calls no ID, so one that was held up looks like any other. But each call is made to open its
// own connection, and the time of that opening orders writes and timeouts.
type sentKey struct{}

// WithOpening notes when a connection was opened, for the first request that it carries.
func WithOpening(r *http.Request, opened time.Time) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), sentKey{}, opened))
}

func sentAt(ctx context.Context) time.Time {
	if opened, first := ctx.Value(sentKey{}).(time.Time); first {
		return opened
	}
	return time.Now()
}

// OnePerConnection has a handler close its connection after its answer.
func OnePerConnection(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close")
		next.ServeHTTP(w, r)
	})
}

// A date is late by as long as its question took to reach the worker. So after a slow answer the worker is asked again.
const promptAnswer, maxClockReadings = 20 * time.Millisecond, 2

// sentUs returns when a request was sent, by the clock of its sandbox's worker. That orders it among the calls of every
// scheduler, however long it then takes to reach the worker.
func (s server) sentUs(ctx context.Context, id string) (int64, error) {
	sent, dateUs := sentAt(ctx), int64(math.MaxInt64)
	for range maxClockReadings {
		asked := time.Now()
		details, err := s.inspect(ctx, id)
		if err != nil {
			return 0, err
		}
		dateUs = min(dateUs, details.ClockUs-asked.Sub(sent).Microseconds())
		if time.Since(asked) < promptAnswer {
			break
		}
	}
	return dateUs, nil
}

// A call may reach its worker mostLate.
const mostLate = 500 * time.Millisecond

// A write also has time for its bytes. Each time that it comes late, its link is taken to be slower, or it might never get through.
const firstBytesPerSecond, slowerBy, leastBytesPerSecond = 2 << 20, 16, 8 << 10

func isLate(err error) bool { return apiv1.ErrorOf(err).GetMessage() == sandbox.ErrLate.Message }

// arriveByUs returns a time by which a call that is sent now should reach its worker. If it is held up for longer, its
// caller may have given up and gone on. So the worker refuses it, and it is sent again if the caller is still waiting.
func (s server) arriveByUs(ctx context.Context, id string, transfer time.Duration) (*int64, error) {
	asked := time.Now()
	details, err := s.api.Inspect(ctx, &apiv1.SandboxRequest{Id: id})
	if err != nil {
		return nil, err
	}
	allowed := time.Since(asked) + mostLate + transfer
	return new(details.ClockUs + allowed.Microseconds()), nil
}
