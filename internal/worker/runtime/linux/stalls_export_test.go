package linux

import (
	"context"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// PretendLastLookSawAStall leaves a meter like that of an old sandbox, whose looks are far apart.
func PretendLastLookSawAStall(p runtime.Process, ago time.Duration) {
	m := &p.(*process).stalls
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rate, m.lookedAt, m.due = 0.9, time.Now().Add(-ago), time.Now().Add(ago)
	m.timer.Reset(ago)
}

// IsSeenAsleep reports whether a sandbox has been looked at, and had no stall by the last look.
func IsSeenAsleep(p runtime.Process) bool {
	m := &p.(*process).stalls
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.threads != nil && m.rate == 0 && !m.cgroups.hasRunnableThread()
}

// BeLate keeps a worker from looking at a sandbox until the returned function is called.
func BeLate(p runtime.Process) (look func()) {
	m := &p.(*process).stalls
	m.mu.Lock()
	return m.mu.Unlock
}

// PretendTheDiskStalledDuringTheStart is for a sandbox with a scratch disk.
func PretendTheDiskStalledDuringTheStart(p runtime.Process) {
	s := &p.(*process).hostFaults
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delays.stalls--
}

// Starve marks whatever is running in a sandbox as starved.
func Starve(p runtime.Process) {
	defer BeLate(p)()
	for _, t := range p.(*process).stalls.timeouts {
		t.starved = true
	}
}

// WriteFileFrom is WriteFile by a worker that sends the content only as it comes from source.
func WriteFileFrom(ctx context.Context, p runtime.Process, file *apiv1.File, source io.Reader) error {
	return p.(*process).writeFileFrom(ctx, &apiv1.WriteFileRequest{File: file}, source)
}

// EndInGrace moves a command's deadline into the past, and then has it end. Call BeLate first.
func EndInGrace(running runtime.Command) {
	c := running.(*command)
	_ = c.order(orderExtend, -c.timeout.length.Microseconds())
	_ = c.order(orderSignal, int64(unix.SIGTERM))
	c.timeout.length = -time.Hour
}

// ErrHeldUp is why a file call's context ends when its time is up.
var ErrHeldUp = errHeldUp

// PretendTimeHasPassed moves the clock of a sandbox, which was stalled for a part of that time.
func PretendTimeHasPassed(p runtime.Process, all, stalled time.Duration) {
	defer BeLate(p)()
	p.(*process).suspension.pastNs.Add(-int64(all))
	p.(*process).stalls.stalled += stalled
}

// AwaitsFilter reports whether a worker has heard that a command's exit waits for one.
func AwaitsFilter(c runtime.Command) bool { return c.(*command).killsAtExit.Load() != nil }
