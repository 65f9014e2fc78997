package egress

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
)

// A program's close and its shutdown both reach the gateway as the end of the data. After a close the connection must not
// count against the program, whatever its peer does, though what it sent is still to be delivered.

const (
	maxConnections = 128
	// maxCarried also counts those that their programs have closed, and whose peers have yet to take the data.
	maxCarried = 4 * maxConnections
	// StalledAfter is how long a peer may acknowledge nothing. One that is reading acknowledges nothing until a sixteenth of its
	// buffer is free, which under Linux can be 2 MiB.
	StalledAfter = 30 * time.Minute
	// The kernel tells nobody of an acknowledgement, so the gateway looks for one.
	firstLookAfter, lookEvery = time.Millisecond, 250 * time.Millisecond
)

// take waits for one of the places.
func (g *Gateway) take(places chan<- struct{}) {
	for {
		select {
		case places <- struct{}{}:
			return
		case <-time.After(acceptPause):
			g.releaseClosed()
		}
	}
}

// releaseClosed frees the places of the connections that their programs have closed, and ends those that have nothing to deliver.
func (g *Gateway) releaseClosed() {
	for _, c := range g.allConnections() {
		if !g.isClosedInside(c) {
			continue
		}
		c.leavePlace()
		if c.delivered.Load() {
			for _, socket := range c.sockets {
				socket.Close()
			}
		}
	}
}

func (g *Gateway) isClosedInside(c *connection) bool {
	return port.PeerIsClosed(c.accepted, func(request []byte) ([][]byte, error) { return exchange(g.diagnostics, request) })
}

func (g *Gateway) allConnections() []*connection {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.connections))
}

// Delivery returns a number that changes whenever a peer takes more, and whether any has more to take.
func (g *Gateway) Delivery() (progress uint64, pending bool) {
	for _, c := range g.allConnections() {
		if outside := c.outside.Load(); outside != nil {
			acknowledged, more := outside.Delivery()
			progress, pending = progress+acknowledged, pending || more
		}
	}
	return progress, pending
}

// awaitDelivery returns once the peer has taken all that was written, or has stalled, or ctx ends.
func awaitDelivery(ctx context.Context, outside *tunnel.Socket) {
	var before uint64
	for pause, moved := firstLookAfter, time.Now(); time.Since(moved) < StalledAfter; pause = min(2*pause, lookEvery) {
		acknowledged, pending := outside.Delivery()
		if !pending || !ctxtime.Sleep(ctx, pause) {
			return
		}
		if acknowledged != before {
			before, moved = acknowledged, time.Now()
		}
	}
}
