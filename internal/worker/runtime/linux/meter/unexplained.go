package meter

import "time"

// A hypervisor can cost a sandbox much more than its share of what was stolen. A thread whose CPU is stopped under it loses the
// whole stop. One that waits in the kernel, for a lock or a page of its image, loses what is stolen from those whom it waits for.
// No counter shows either, so a sandbox that stays awake while CPUs are stolen has the benefit of the doubt.

// excusedFraction is below 1 so that a program which keeps itself waiting in the kernel still runs out of time.
const excusedFraction = 0.8

// unexplainedTime is the part of a sandbox's time that is neither work nor a known stall.
type unexplainedTime struct {
	slept  bool          // at the last look, no thread was runnable or waiting in the kernel
	stolen time.Duration // during the part that was carried over
}

// excuse returns how much of an interval's lost time is taken for a stall. The next interval may yet explain the carried part.
func (u *unexplainedTime) excuse(lost, carried, stolen time.Duration, isAwake func() bool) (excused time.Duration) {
	stolen += u.stolen
	sleeps := lost > 0 && !isAwake()
	if lost > 0 && !sleeps && !u.slept {
		excused = min(time.Duration(excusedFraction*float64(lost)), stolen)
	}
	u.slept, u.stolen = sleeps, min(stolen-excused, carried)
	return excused
}

// addExcused extends timeouts. It is a guess, so it starves nothing, and no stall is projected from it.
func (m *Meter) addExcused(excused, length time.Duration) {
	m.stalled += excused
	m.recentRate = max(m.recentRate, min(float64(excused)/float64(max(length, 1)), 1))
	for _, t := range m.timeouts {
		t.doubtful += excused
	}
}

// stolen is the sum over all CPUs, and the most of any one.
func (l hostLoad) stolen() (all, most time.Duration) {
	for _, load := range l {
		all, most = all+load.stolen, max(most, load.stolen)
	}
	return all, most
}
