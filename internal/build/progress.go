package build

import (
	"fmt"
	"maps"
	"sync"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// heartbeat lets a caller tell a quiet step from a scheduler that has hung.
const heartbeat = time.Second

// progress sends the parts of a build's logs that no earlier call has.
type progress struct {
	mu    sync.Mutex
	shown map[string]uint64
	send  func(*apiv1.BuildEvent) error // if it fails, the call's context ends
	beat  *time.Timer                   // nil once it has stopped
}

func newProgress(shown map[string]uint64, send func(*apiv1.BuildEvent) error) *progress {
	p := &progress{shown: map[string]uint64{}, send: send}
	maps.Copy(p.shown, shown)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.beat = time.AfterFunc(heartbeat, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.beat != nil && send(&apiv1.BuildEvent{}) == nil {
			p.beat.Reset(heartbeat)
		}
	})
	return p
}

func (p *progress) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.beat.Stop()
	p.beat = nil
}

// write takes the text that a log has before an offset, and reports whether any of it is new.
func (p *progress) write(log string, text []byte, end uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.beat == nil || end <= p.shown[log] {
		return false
	}
	fresh := min(uint64(len(text)), end-p.shown[log])
	p.shown[log] = end
	_ = p.send(&apiv1.BuildEvent{Log: log, Text: text[uint64(len(text))-fresh:], End: end})
	return true
}

// sayOnce writes a log that is one line, whose words may differ in a later call.
func (p *progress) sayOnce(log, format string, args ...any) bool {
	const longerThanAnyLine = 1 << 30
	return p.write(log, fmt.Appendf(nil, format+"\n", args...), longerThanAnyLine)
}
