package rpc

import (
	"sync"
	"time"

	"google.golang.org/grpc"
)

// forgetAfter is how long an unused connection is kept. It is longer than any bounded call.
const forgetAfter = 5 * time.Minute

// Peers shares one connection per address, and closes those that go unused. A call that may last
// longer than a few minutes should dial its own.
type Peers struct {
	network Network

	mu      sync.Mutex
	peers   map[string]*peer
	sweptAt time.Time
}

type peer struct {
	conn   *grpc.ClientConn
	usedAt time.Time
}

// NewPeers returns an empty set.
func NewPeers(network Network) *Peers {
	return &Peers{network: network, peers: map[string]*peer{}}
}

// Network is for dialling a connection that is not shared.
func (p *Peers) Network() Network { return p.network }

// Conn returns the connection to address.
func (p *Peers) Conn(address string) *grpc.ClientConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	found := p.peers[address]
	if found == nil {
		found = &peer{conn: p.network.Dial(address)}
		p.peers[address] = found
	}
	found.usedAt = now
	if now.Sub(p.sweptAt) > forgetAfter {
		p.sweptAt = now
		p.closeUnusedSince(now.Add(-forgetAfter))
	}
	return found.conn
}

// Close closes every connection.
func (p *Peers) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closeUnusedSince(time.Now().Add(time.Hour))
}

func (p *Peers) closeUnusedSince(t time.Time) {
	for address, peer := range p.peers {
		if peer.usedAt.Before(t) {
			_ = peer.conn.Close()
			delete(p.peers, address)
		}
	}
}
