package network

import (
	"context"
	"maps"
	"net/netip"
	"os"
	"slices"
	"sync"

	"golang.org/x/time/rate"
)

// A Queue is one link that all packets to some hosts cross. It counts them, and can be made narrow.
type Queue struct {
	limiter *rate.Limiter

	mu       sync.Mutex
	most     int
	arrivals map[netip.Addr]int
}

// Queue puts hosts behind a link that has no limit yet.
func (n *Network) Queue(hosts []netip.Addr) (*Queue, Undo, error) {
	const burstPackets = 32
	q := &Queue{limiter: rate.NewLimiter(rate.Inf, burstPackets), most: maxDelayedPackets, arrivals: map[netip.Addr]int{}}
	undo, err := n.divert(hosts, "daddr", 0, q.serve)
	return q, undo, err
}

// Limit sets the link's rate, and how many packets may wait for it. Those that are waiting stay.
func (q *Queue) Limit(packetsPerS float64, most int) {
	q.limiter.SetLimit(rate.Limit(packetsPerS))
	q.mu.Lock()
	defer q.mu.Unlock()
	q.most = min(most, maxDelayedPackets)
}

// Arrivals returns how many packets each host has sent to the link so far, with those that it has dropped or still holds.
func (q *Queue) Arrivals() map[netip.Addr]int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return maps.Clone(q.arrivals)
}

func (q *Queue) serve(tun *os.File) {
	const sourceAt, sourceEnd = 12, 16 // in an IPv4 header
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	line := make(chan []byte, maxDelayedPackets)
	defer close(line)
	go func() {
		for packet := range line {
			if q.limiter.Wait(ctx) == nil {
				_, _ = tun.Write(packet) // a network may lose packets
			}
		}
	}()
	for buffer := make([]byte, mtuBytes); ; {
		size, err := tun.Read(buffer)
		if err != nil {
			return
		}
		q.mu.Lock()
		q.arrivals[netip.AddrFrom4([4]byte(buffer[sourceAt:sourceEnd]))]++
		if len(line) < q.most {
			line <- slices.Clone(buffer[:size])
		}
		q.mu.Unlock()
	}
}
