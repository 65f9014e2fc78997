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
	repairedMs  int64 // since the latest repair of any cell, or -1
}

// NewPauseOrder begins with the clock, which puts a call after those that only a missing cell has had.
func NewPauseOrder(now time.Time) PauseOrder {
	return PauseOrder{next: uint64(now.UnixMicro()), repairedMs: -1}
}

// Hear takes one cell's date for the call.
func (o *PauseOrder) Hear(date *nodev1.PauseDate) {
	o.taken, o.next = max(o.taken, date.GetOrder()), max(o.next, date.GetLatestOrder()+1)
	o.last, o.replaced = max(o.last, date.GetRunOrder()), o.replaced || date.GetReplaced()
	o.HearOfRepair(date)
}

// HearOfRepair takes a date that must not change the call's place.
func (o *PauseOrder) HearOfRepair(date *nodev1.PauseDate) {
	if date != nil && date.RepairedMs != nil && (o.repairedMs < 0 || *date.RepairedMs < o.repairedMs) {
		o.repairedMs = max(0, *date.RepairedMs)
	}
}

// Replaced reports whether a later call has undone an earlier attempt of this one.
func (o *PauseOrder) Replaced() bool { return o.replaced }

// CheckNotOvertaken passes a call that has its place already, unless a cell may have forgotten that since it began.
func (o *PauseOrder) CheckNotOvertaken(beganUs int64, now time.Time) error {
	if o.repairedMs >= 0 {
		if err := sandbox.CheckNotOvertaken(beganUs, now.UnixMicro()-1000*o.repairedMs, now); err != nil {
			return err
		}
	}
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
