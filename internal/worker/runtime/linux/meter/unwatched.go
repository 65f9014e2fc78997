package meter

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// If a program ends while its worker is paused or late, its threads and their counters are gone by the next look.
// So the helper reads them when a program fails, and that reading stands in for the look.

// LastThreads are the sums over a sandbox's threads as a program of it failed, or passed its deadline. See helper/src/threads.c.
type LastThreads struct {
	Ran, Waited            time.Duration // in all their lives
	Runnable, WaitingForIO int64
}

// An unwatched is a stretch from a look until the worker came back, late for the next.
type unwatched struct {
	from, due, until time.Time
	used             time.Duration
	stalledBefore    time.Duration
	waitedBefore     time.Duration // by the threads that were alive
	stolen           time.Duration // from the CPU that lost most
}

// noteIfLate is called before a measurement moves the meter on.
func (m *Meter) noteIfLate(now time.Time, used time.Duration) {
	if m.due.IsZero() || m.paused || now.Sub(m.due) <= negligibleStall || m.unwatched.due.Equal(m.due) {
		return
	}
	m.unwatched = unwatched{from: m.lookedAt, due: m.due, until: now, used: used - m.used, stalledBefore: m.stalled}
	_, m.unwatched.stolen = m.host.Sample(hostTick).loadSince(m.sample, now.Sub(m.lookedAt)).stolen()
	for _, thread := range m.threads {
		m.unwatched.waitedBefore += thread.waited
	}
}

// stallUntil is the part of the stretch that its CPU time does not account for, as far as the threads show that they wanted more.
// Of that, counters show only the least. The rest may have been a sleep.
func (u unwatched) stallUntil(end time.Time, last LastThreads, limitCores float64) (least, most time.Duration) {
	cores := min(limitCores, float64(max(last.Runnable, 1)))
	shortfall := max(end.Sub(u.from)-time.Duration(float64(u.used)/cores), 0)
	ratio := float64(last.Waited) / float64(max(last.Ran, u.used/maxUnseenRatio, 1))
	waited := min(shortfall, max(last.Waited-u.waitedBefore, time.Duration(ratio*float64(u.used))))
	if last.Runnable > 0 { // its last wait is not counted yet
		return min(waited+u.stolen, shortfall), shortfall
	}
	return waited, waited
}

// NoteEnding counts the stall of a program that ended unwatched.
func (m *Meter) NoteEnding(t *Timeout, ending *apiv1.Result, threads LastThreads, overdue time.Duration, isCommand bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	end := time.UnixMicro(ending.EndedUs)
	if t == nil || m.cgroups == nil || threads == (LastThreads{}) || ending.Reason == apiv1.Reason_timeout && t.usedUpBy(end) {
		return
	}
	m.Parking.unpark()
	if used, err := m.cgroups.CPUUsed(); err == nil {
		m.noteIfLate(time.Now(), used)
	}
	u := m.unwatched
	if end.Before(u.due) || end.Add(-overdue).After(u.until) {
		return
	}
	if isCommand { // the rest of its sandbox has run on since
		u.used = min(u.used, sandbox.Seconds(ending.Usage.CpuS))
	}
	least, most := u.stallUntil(end, threads, m.LimitCores)
	t.leastStall, t.mostStall = u.stalledBefore+least-t.stalledBefore, u.stalledBefore+most-t.stalledBefore
}
