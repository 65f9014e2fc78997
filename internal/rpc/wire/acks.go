package wire

import (
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
)

const (
	// lookEvery is short enough for two looks before the kernel's timeout: one before the first acknowledgement over the
	// slowest link, and one after.
	lookEvery = timing.SlowRoundTrip / 2
	// maxExtension bounds how late a cut is noticed on a lossy link, where one series follows another.
	maxExtension = 3 * timing.SlowRoundTrip
)

// An ackWatch has the kernel end a connection once nothing has been acknowledged for deadAfter.
//
// The kernel's own timeout counts from the first of a series of retransmissions, whatever is acknowledged meanwhile. When
// a link turns slow, such a series lasts several round trips although nothing is lost. So while packets are
// unacknowledged, an ackWatch looks at the connection, and moves the timeout past each acknowledgement that came in a series.
type ackWatch struct {
	socket    *direct
	deadAfter time.Duration
	watching  atomic.Bool // a look is due, or under way

	// Only look uses these.
	seriesSeenAt time.Time // zero outside a series
	extended     bool
}

// An ackState is how a connection's acknowledgements stand.
type ackState struct {
	awaited, retransmitting bool
	lastAgo                 time.Duration
}

func (w *ackWatch) init(socket *direct, deadAfter time.Duration) {
	w.socket, w.deadAfter = socket, deadAfter
	socket.dropAfter(deadAfter)
}

// watch is called with each write.
func (w *ackWatch) watch() {
	if w.deadAfter > 0 && !w.watching.Swap(true) {
		time.AfterFunc(lookEvery, w.look)
	}
}

func (w *ackWatch) look() {
	acks, now := w.socket.acks(), time.Now()
	switch ackedAt := now.Add(-acks.lastAgo); {
	case !acks.retransmitting:
		if w.extended {
			w.socket.dropAfter(w.deadAfter)
		}
		w.seriesSeenAt, w.extended = time.Time{}, false
	case w.seriesSeenAt.IsZero():
		w.seriesSeenAt = now
	case ackedAt.After(w.seriesSeenAt):
		seriesBegan := w.seriesSeenAt.Add(-lookEvery) // at the earliest
		w.socket.dropAfter(w.deadAfter + min(ackedAt.Sub(seriesBegan)+lookEvery/2, maxExtension))
		w.extended = true
	}
	w.watching.Store(false)
	if acks.awaited {
		w.watch()
	}
}
