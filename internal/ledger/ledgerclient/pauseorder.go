package ledgerclient

import (
	"cmp"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A PauseOrder finds the place of one call among its run's pauses, resumes and kills.
type PauseOrder struct {
	taken, next uint64
	last        uint64 // of the run's latest call
	replaced    bool
}

// NewPauseOrder begins with the clock, which puts a call after those that only a missing cell has had.
func NewPauseOrder(now time.Time) PauseOrder { return PauseOrder{next: uint64(now.UnixMicro())} }

// Hear takes one cell's date for the call.
func (o *PauseOrder) Hear(date *nodev1.PauseDate) {
	o.taken, o.next = max(o.taken, date.GetOrder()), max(o.next, date.GetLatestOrder()+1)
	o.last, o.replaced = max(o.last, date.GetRunOrder()), o.replaced || date.GetReplaced()
}

// Replaced reports whether a later call has undone an earlier attempt of this one.
func (o *PauseOrder) Replaced() bool { return o.replaced }

// CheckNotOvertaken passes a call that has its place already.
func (o *PauseOrder) CheckNotOvertaken(beganUs int64, now time.Time) error {
	if o.taken != 0 {
		return nil
	}
	return sandbox.CheckNotOvertaken(beganUs, int64(o.last), now)
}

// Place returns a copy of the call for the cell that gave a date.
func (o *PauseOrder) Place(call *nodev1.SetRunPausedRequest, date *nodev1.PauseDate) *nodev1.SetRunPausedRequest {
	call = call.CloneVT()
	call.Order, call.BeganMs = cmp.Or(o.taken, o.next), date.GetClockMs()
	return call
}
