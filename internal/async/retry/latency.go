package retry

import "time"

// MinPatience and MaxPatience bound how long a call is waited for before it counts as slow.
const MinPatience, MaxPatience = 50 * time.Millisecond, 2 * time.Second

// Latency follows the calls to some like peers, to tell one slow peer from slowness that all share.
// Its zero value is ready for use.
type Latency struct {
	usual         time.Duration // a moving mean
	lastSent      time.Time
	lastQuickSent time.Time // of the calls that were answered within Patience
}

// Usual is about how long an answer takes.
func (l *Latency) Usual() time.Duration { return l.usual }

// Patience is how long a call may take before it counts as slow.
func (l *Latency) Patience() time.Duration { return min(MinPatience+3*l.usual, MaxPatience) }

// Sent notes a call.
func (l *Latency) Sent(now time.Time) { l.lastSent = now }

// Answered notes the answer to a call. One that was slow moves the mean only a little.
func (l *Latency) Answered(sentAt, now time.Time) {
	took := now.Sub(sentAt)
	if took <= l.Patience() && sentAt.After(l.lastQuickSent) {
		l.lastQuickSent = sentAt
	}
	l.usual += (min(took, l.Patience()) - l.usual) / 8
}

// Overtaken reports whether a slow call's own peer is to blame: a later call has been answered quickly,
// as in TCP's RACK, or there is no later call to compare with. In a stall of all peers it is true of at
// most the newest call.
func (l *Latency) Overtaken(sentAt time.Time) bool {
	return l.lastQuickSent.After(sentAt) || !l.lastSent.After(sentAt)
}

// QuickSince reports whether a call that was sent after some time has been answered quickly.
func (l *Latency) QuickSince(t time.Time) bool { return l.lastQuickSent.After(t) }
