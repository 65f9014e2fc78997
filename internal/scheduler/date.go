package scheduler

import (
	"math"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// checkDate refuses a create that was held up on its way, since its key may have expired and its job been run by another.
// A date in the future is refused too, or a client whose clock is fast would have no such guard.
func checkDate(date *apiv1.Date, now time.Time) error {
	if date == nil {
		return nil
	}
	if !(date.GoodForS > 0) { // or not a number
		return sandbox.BadRequest("a date's good_for_s must be over 0, and this has %v", date.GoodForS)
	}
	if ageS := now.Sub(time.UnixMicro(date.SentUs)).Seconds(); math.Abs(ageS) > date.GoodForS {
		err := sandbox.Unavailable("this create is dated %.1f s from the scheduler's clock, so nothing was done for it; send it again, dated by scheduler_time_us", -ageS)
		err.SchedulerTimeUs = new(now.UnixMicro())
		return err
	}
	return nil
}
