package sandbox

import "time"

// CheckNotOvertaken refuses a call, such as a pause, that began before the last one on its subject took effect. Its caller
// may have given it up, and made that one. The error has a time at which it can begin again, even if its caller's clock is slow.
func CheckNotOvertaken(beganUs, lastCallUs int64, now time.Time) error {
	if beganUs == 0 || beganUs >= lastCallUs {
		return nil
	}
	err := Conflict("another call has taken effect since this one began, so it has done nothing; send it again with began_us set to scheduler_time_us")
	err.SchedulerTimeUs = new(max(lastCallUs, now.UnixMicro()))
	return err
}
