package e2b

import (
	"context"
	"math"
	"net/http"
	"time"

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

// A call may reach its worker mostLate, and a large one has more time, at a slow network's speed.
const mostLate, slowBytesPerSecond = 500 * time.Millisecond, 2 << 20

// arriveByUs returns a time by which a call that is sent now should reach its worker. If it is held up for longer, its
// caller may have given up and gone on. So the worker refuses it, and it is sent again if the caller is still waiting.
func (s server) arriveByUs(ctx context.Context, id string, bytes int) (*int64, error) {
	asked := time.Now()
	details, err := s.api.Inspect(ctx, &apiv1.SandboxRequest{Id: id})
	if err != nil {
		return nil, err
	}
	allowed := time.Since(asked) + mostLate + time.Duration(bytes)*time.Second/slowBytesPerSecond
	return new(details.ClockUs + allowed.Microseconds()), nil
}
