package fence

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A ping waits where a start would: behind the spawner's other orders, for a CPU, and for whatever has stalled the
// spawner. So it shows a host that cannot start a sandbox before one has been accepted there.

// pingLasts is how long an answer stands for later offers too, so that a burst of them shares a few pings.
const pingLasts = 10 * time.Millisecond

// pings has at most one out at a time.
type pings struct {
	mu         sync.Mutex
	sentAt     time.Time
	answeredAt time.Time
	answer     chan struct{} // closed by the answer; nil if no ping is out
}

// Responds reports whether the spawner answers a ping within patience.
func (f *Fence) Responds(ctx context.Context, patience time.Duration) bool {
	p := &f.pings
	p.mu.Lock()
	if time.Since(p.answeredAt) < pingLasts {
		p.mu.Unlock()
		return true
	}
	if p.answer == nil {
		p.sentAt, p.answer = time.Now(), make(chan struct{})
		go f.ping() // a stalled spawner's socket may be full
	}
	answer, timer := p.answer, time.NewTimer(time.Until(p.sentAt.Add(patience)))
	p.mu.Unlock()
	defer timer.Stop()
	select {
	case <-answer:
		return true
	case <-timer.C:
	case <-ctx.Done():
	case <-f.Broken.Done():
	}
	return false
}

func (f *Fence) ping() {
	if f.Spawner.Order(wire.OrderPing, 0) != nil {
		f.pings.noteAnswer() // so that the next offer sends another
	}
}

func (p *pings) noteAnswer() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.answer != nil {
		close(p.answer)
	}
	p.answeredAt, p.answer = time.Now(), nil
}
