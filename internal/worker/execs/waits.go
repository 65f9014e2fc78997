package execs

import (
	"cmp"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// outputBytesPerS is how fast a command may expect its output to be taken. Were every wait excused, a command could escape
// its timeout's verdict by printing for ever.
const outputBytesPerS = 32 << 20

// readerWaits adds up how long a command has waited for its output to be read.
type readerWaits struct {
	since   time.Time // zero unless it is waiting
	printed int
	// These are of the waits that have ended.
	total, longest time.Duration
}

func (w *readerWaits) begin() {
	if w.since.IsZero() {
		w.since = time.Now()
	}
}

func (w *readerWaits) end(printed int) {
	w.printed += printed
	if !w.since.IsZero() {
		wait := time.Since(w.since)
		w.total, w.longest, w.since = w.total+wait, max(w.longest, wait), time.Time{}
	}
}

// heldUp is how much time a stalled or slow reader has cost the command. That reader may be a scheduler or a link.
func (w readerWaits) heldUp() time.Duration {
	w.end(0)
	return max(w.longest, w.total-sandbox.Seconds(float64(w.printed)/outputBytesPerS))
}

// surelyAStall is longer than a client takes to empty the buffers on the way to it, unless its link is very slow.
const surelyAStall = 3 * time.Second

// excuse completes an exit, and keeps a failure that the waits may have caused from being scored. A command that failed by itself
// is excused only by one wait that is well above all its others together, or is surely a stall. A client that reads slowly causes many long ones.
func (w readerWaits) excuse(exit *apiv1.ExecEvent_Exit) {
	if exit == nil {
		return
	}
	var wait time.Duration
	if exit.Reason == apiv1.Reason_timeout {
		wait = w.heldUp()
	} else if sandbox.FailedByItself(exit) && w.longest > min(w.total-w.longest+sandbox.MaxFrozen, surelyAStall) {
		wait = w.longest
	}
	if wait > 0 {
		exit.Usage = cmp.Or(exit.Usage, &apiv1.Usage{})
		exit.Usage.FrozenS = max(exit.Usage.FrozenS, wait.Seconds())
	}
	exit.Unscorable = sandbox.WhyUnscorable(exit)
}
