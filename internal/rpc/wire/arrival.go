package wire

import (
	"context"
	"time"

	"google.golang.org/grpc"
)

// The kernel stamps each packet as it comes in. From then until a message is handled, it waits only for this process to have a
// CPU for it. So that wait tells a busy node from a slow link. Messages that are read together all get the last one's stamp.

// Arrival is an option that sets At to when each response reached this machine.
type Arrival struct {
	grpc.EmptyCallOption
	At *time.Time
}

type arrivalKey struct{}

// Queued returns how long ago a handler's call reached this machine, or 0 unless it is Dated.
func Queued(ctx context.Context) time.Duration {
	if at, ok := ctx.Value(arrivalKey{}).(time.Time); ok {
		return time.Since(at)
	}
	return 0
}
