package wire

import (
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/timing"
)

const (
	// lookEvery is short enough for two looks before the kernel's timeout: one before the first acknowledgement over the
	// slowest link, and one after.
	lookEvery = timing.SlowRoundTrip / 2
	// maxExtension bounds how late a cut is noticed on a lossy link, where one series follows another.
	maxExtension = 3 * timing.SlowRoundTrip
	// So many looks come early, to share a wake-up with the process's periodic work. Thousands at once would delay its calls.
	looksOnBeat = 16
)

// looksDue counts those of all the process's connections.
var looksDue atomic.Int64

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
	ackedBytes   uint64
	extension    time.Duration
}

// An ackState is how a connection's acknowledgements stand.
type ackState struct {
	awaited, retransmitting bool
	bytes                   uint64 // acknowledged so far
	lastAgo                 time.Duration
}

func (w *ackWatch) init(socket *direct, deadAfter time.Duration) {
	w.socket, w.deadAfter = socket, deadAfter
	socket.dropAfter(deadAfter)
}

// watch is called with each write.
func (w *ackWatch) watch() {
	if w.deadAfter > 0 && !w.watching.Swap(true) {
		wait := lookEvery
		if looksDue.Add(1) <= looksOnBeat {
			wait = ctxtime.UntilBeat(lookEvery)
		}
		time.AfterFunc(wait, w.look)
	}
}

func (w *ackWatch) look() {
	looksDue.Add(-1)
	acks, before := w.socket.acks(), w.extension
	w.extend(time.Now(), acks)
	if w.extension != before {
		w.socket.dropAfter(w.deadAfter + w.extension)
	}
	w.watching.Store(false)
	if acks.awaited {
		w.watch()
	}
}

// extend counts only acknowledgements of new bytes. In a cut of one direction, old ones are repeated.
func (w *ackWatch) extend(now time.Time, acks ackState) {
	switch {
	case !acks.retransmitting:
		w.seriesSeenAt, w.extension = time.Time{}, 0
	case w.seriesSeenAt.IsZero():
		w.seriesSeenAt = now
	case acks.bytes > w.ackedBytes:
		seriesBegan := w.seriesSeenAt.Add(-lookEvery) // at the earliest
		w.extension = min(now.Add(-acks.lastAgo).Sub(seriesBegan)+lookEvery/2, maxExtension)
	}
	w.ackedBytes = acks.bytes
}
