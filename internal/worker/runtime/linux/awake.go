package linux

import (
	"context"
	"time"
)

// watchForPauses holds the clock for the rest of a sandbox's life. A lean one has no network, so its program needs its worker only
// once it is visited or calls for a broker.
func (p *process) watchForPauses(since time.Time) {
	p.holdsClock.Do(func() {
		p.enclosure.awake.Hold(since)
		context.AfterFunc(p.live, p.enclosure.awake.Release)
	})
}
