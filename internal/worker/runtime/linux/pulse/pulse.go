// Package pulse paces a worker's periodic work, so that an idle worker seldom wakes.
package pulse

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// Beat is the period of what watches sandboxes that are awake. All such periods divide a second, so they share their wake-ups.
const Beat = 250 * time.Millisecond

// A Pulse paces one goroutine's periodic work, which is frequent only while some sandbox needs it. Waking up is most of what
// an idle worker costs.
type Pulse struct {
	every, everyAtRest time.Duration // the second is 0 for never
	// delay puts off the first beat after a rest. A sandbox that is soon parked then costs one wake-up, that of its look.
	delay time.Duration
	timer *time.Timer

	mu        sync.Mutex
	users     int
	notBefore time.Time
}

func New(every, everyAtRest, delay time.Duration) *Pulse {
	p := &Pulse{every: every, everyAtRest: everyAtRest, delay: delay, timer: time.NewTimer(time.Hour)}
	p.timer.Stop()
	return p
}

// Add changes the number of sandboxes that need the frequent beat.
func (p *Pulse) Add(users int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	wasAtRest := p.users == 0
	if p.users += users; wasAtRest != (p.users == 0) {
		p.notBefore = ctxtime.NearestBeat(time.Now().Add(p.delay), p.every)
		p.armLocked()
	}
}

func (p *Pulse) armLocked() {
	switch wait := time.Until(p.notBefore); {
	case p.users > 0 && wait > 0 && (p.everyAtRest == 0 || wait < ctxtime.UntilBeat(p.everyAtRest)):
		p.timer.Reset(wait)
	case p.users > 0 && wait <= 0:
		p.timer.Reset(ctxtime.UntilBeat(p.every))
	case p.everyAtRest > 0:
		p.timer.Reset(ctxtime.UntilBeat(p.everyAtRest))
	default:
		p.timer.Stop()
	}
}

// Await reports false if ctx has ended.
func (p *Pulse) Await(ctx context.Context) bool {
	p.mu.Lock()
	p.armLocked()
	p.mu.Unlock()
	select {
	case <-p.timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
