package linux

import (
	"context"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/meter"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func hooksOf(p runtime.Process) meter.TestHooks { return meter.ForTests(&p.(*process).stalls) }

// PretendLastLookSawAStall leaves a meter like that of an old sandbox, whose looks are far apart.
func PretendLastLookSawAStall(p runtime.Process, ago time.Duration) {
	hooksOf(p).SpaceLooks(0.9, ago, ago)
}

// IsSeenAsleep reports whether a sandbox has been looked at, and had no stall by the last look.
func IsSeenAsleep(p runtime.Process) bool {
	return hooksOf(p).IsSeenAsleep()
}

// BeLate keeps a worker from looking at a sandbox until the returned function is called.
func BeLate(p runtime.Process) (look func()) {
	return hooksOf(p).BeLate()
}

// PretendTheDiskStalledDuringTheStart is for a sandbox with a scratch disk.
func PretendTheDiskStalledDuringTheStart(p runtime.Process) {
	s := &p.(*process).hostFaults
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delays.stalls--
}

func IsStarved(p runtime.Process) bool { return p.(*process).stalls.Starved(p.(*process).timeout) }

// Starve marks whatever is running in a sandbox as starved.
func Starve(p runtime.Process) {
	hooksOf(p).Starve()
}

// WriteFileFrom is WriteFile by a worker that sends the content only as it comes from source.
func WriteFileFrom(ctx context.Context, p runtime.Process, file *apiv1.File, source io.Reader) error {
	content := contentFrom{runtime.ContentOf(ctx, file.Content), source}
	return p.WriteFile(runtime.WithContent(ctx, content), &apiv1.WriteFileRequest{File: file})
}

type contentFrom struct {
	runtime.Content
	source io.Reader
}

func (c contentFrom) Open() io.ReadCloser { return io.NopCloser(c.source) }

// EndInGrace moves a command's deadline into the past, and then has it end. Call BeLate first.
func EndInGrace(running runtime.Command) {
	c := running.(*command)
	length := hooksOf(c.process).LengthOf(c.timeout)
	_ = c.Order(wire.OrderExtend, -(*length + time.Hour).Microseconds()) // on a busy host it has been extended
	_ = c.Order(wire.OrderSignal, int64(unix.SIGTERM))
	*length = -time.Hour
}

// ErrHeldUp is why a file call's context ends when its time is up.
var ErrHeldUp = errHeldUp

// PretendTimeHasPassed moves the clock of a sandbox, which was stalled for a part of that time.
func PretendTimeHasPassed(p runtime.Process, all, stalled time.Duration) {
	p.(*process).suspension.pastNs.Add(-int64(all))
	hooksOf(p).AddStall(stalled)
}

// AwaitsFilter reports whether a worker has heard that a command's exit waits for one.
func AwaitsFilter(c runtime.Command) bool { return c.(*command).killsAtExit.Load() != nil }

// IsCounted reports whether the kernel has begun to count a sandbox's stalls.
func IsCounted(p runtime.Process) bool {
	return hooksOf(p).IsCounted()
}

// LookNoMore leaves a meter like that of a sandbox which has been awake for hours.
func LookNoMore(p runtime.Process) {
	hooksOf(p).SpaceLooks(0, 0, time.Hour)
}

// Outweigh gives a sandbox the weight of 100 cores.
func Outweigh(p runtime.Process) error { return p.(*process).SetCPURequest(100_000) }
