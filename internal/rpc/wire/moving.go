package wire

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/progress"
)

// A caller may time a call with progress.Watch. The call then counts as moving while its connection is busy with a message
// that is slow to cross, in either direction, since that is its own or is ahead of it.

// movingEvery is how long a message must have been arriving to count as slow, and how often that is then reported.
const movingEvery = 200 * time.Millisecond

// arrivals reads a link's stream, and reports the messages that are slow to arrive.
type arrivals struct {
	link  *link
	since time.Time // when the present message began or was last reported; zero between messages
}

func (a *arrivals) Read(p []byte) (int, error) {
	n, err := a.link.stream.Read(p)
	switch now := time.Now(); {
	case a.since.IsZero():
		a.since = now
	case n > 0 && now.Sub(a.since) >= movingEvery:
		a.since = now
		a.link.moving()
	}
	return n, err
}

// moving tells the link's calls, at the caller's end, that they are getting somewhere.
func (l *link) moving() {
	switch {
	case !l.calling:
		l.write(frame{kind: kindMoving})
	case l.peer == "": // or a hostile callee could keep a call open for ever
		l.mu.Lock()
		calls := slices.Collect(maps.Values(l.calls))
		l.mu.Unlock()
		for _, c := range calls {
			progress.Note(c.ctx)
		}
	}
}

type linkKey struct{}

// StillWorking tells a handler's caller that its calls on this connection are getting somewhere.
func StillWorking(ctx context.Context) {
	l, ok := ctx.Value(linkKey{}).(*link)
	if ok && l.socket.fullerThan(largeBacklogBytes) == nil {
		l.moving()
	}
}
