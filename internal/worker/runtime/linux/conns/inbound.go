// Package conns bounds the connections into a sandbox, and says how long its connections outlast it.
package conns

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// TCP does not tell whether a client that has ended its data has gone, or is waiting for an answer. So such a half-closed
// connection is kept, but in a place of another kind. When those are full, the one that has been silent for longest is reset.

// These bound the connections into one sandbox, whose buffers are the worker's.
const MaxDialled, maxHalfClosed = 256, 256

var errHalfClosedTooLong = sandbox.Unavailable("the sandbox has %d connections whose clients have ended, and was silent on this one for longest", maxHalfClosed)

// InboundPlaces counts one sandbox's connections.
type InboundPlaces struct {
	mu         sync.Mutex
	open       int
	halfClosed []*Dialled
}

// A Dialled is a connection into a sandbox.
type Dialled struct {
	tunnel.End
	Places  *InboundPlaces
	Release func()
	Drop    context.CancelCauseFunc
	// readingSince is nil while what the sandbox has sent is being passed on.
	readingSince atomic.Pointer[time.Time]
	leftOpen     bool // it no longer counts in places.open, whose mutex guards this
}

func (d *Dialled) Read(p []byte) (int, error) {
	d.readingSince.Store(new(time.Now()))
	defer d.readingSince.Store(nil)
	return d.End.Read(p)
}

func (d *Dialled) CloseWrite() error {
	err := d.End.CloseWrite()
	if err == nil {
		d.Places.noteHalfClosed(d)
	}
	return err
}

func (d *Dialled) Close() error {
	defer d.Release()
	return d.End.Close()
}

func (p *InboundPlaces) Take() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open == MaxDialled {
		return false
	}
	p.open++
	return true
}

func (p *InboundPlaces) Leave(d *Dialled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaveLocked(d)
}

func (p *InboundPlaces) leaveLocked(d *Dialled) {
	if !d.leftOpen {
		d.leftOpen = true
		p.open--
	}
	p.halfClosed = slices.DeleteFunc(p.halfClosed, func(other *Dialled) bool { return other == d })
}

// noteHalfClosed leaves a connection in its open place if all the half-closed ones are still delivering.
func (p *InboundPlaces) noteHalfClosed(d *Dialled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if d.leftOpen || len(p.halfClosed) == maxHalfClosed && !p.dropQuietestLocked() {
		return
	}
	p.leaveLocked(d)
	p.halfClosed = append(p.halfClosed, d)
}

func (p *InboundPlaces) dropQuietestLocked() bool {
	var quietest *Dialled
	earliest := time.Now()
	for _, d := range p.halfClosed {
		if since := d.readingSince.Load(); since != nil && since.Before(earliest) {
			quietest, earliest = d, *since
		}
	}
	if quietest != nil {
		p.leaveLocked(quietest)
		quietest.Drop(errHalfClosedTooLong)
	}
	return quietest != nil
}
