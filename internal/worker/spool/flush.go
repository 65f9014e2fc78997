package spool

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/wal"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Results wait for company, at the disk and at the collector, only while nobody is waiting for them.

// hurryTimeout is longer than a collector lets a segment grow.
const hurryTimeout = time.Second

// SyncSoon has what has been recorded synced at once. It does not wait.
func (s *Spool) SyncSoon() { env.Wake(s.syncWanted) }

// Flush has a result that is on disk stored at once, and returns when a collector has answered for it. It does nothing for
// one that has left the spool, or is part of a backlog.
func (s *Spool) Flush(ctx context.Context, incarnation uint32, seq uint64) error {
	end := s.justAfter(incarnation, seq)
	for {
		s.mu.Lock()
		if s.shipped.Load() >= int64(end) {
			s.mu.Unlock()
			return nil
		}
		moved, hurry := s.shippedMoved, s.hurryBatch
		s.awaitedEnd, s.hurryBatch = max(s.awaitedEnd, end), nil
		s.mu.Unlock()
		env.Wake(s.recorded)
		if hurry != nil {
			s.env.Go(hurry)
		}
		if _, err := env.Receive(ctx, s.env, moved); err != nil {
			return err
		}
	}
}

// justAfter returns the position after the start of a recent result that is yet to be shipped, or zero.
func (s *Spool) justAfter(incarnation uint32, seq uint64) wal.Pos {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.unshipped[max(0, len(s.unshipped)-shipment.SegmentResults):] {
		if e.incarnation == incarnation && e.change.GetSeq() == seq {
			return e.at + 1
		}
	}
	return 0
}

func (s *Spool) setShipped(end wal.Pos) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shipped.Store(int64(end))
	close(s.shippedMoved)
	s.shippedMoved = make(chan struct{})
}

// awaited reports whether a Flush wants the next batch. If none does, one that comes later calls hurry, which may be nil.
func (s *Spool) awaited(hurry func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if int64(s.awaitedEnd) > s.shipped.Load() {
		return true
	}
	s.hurryBatch = hurry
	return false
}

// linger lets a batch grow for a time, or until it is awaited.
func (sh *shipper) linger(ctx context.Context, d time.Duration) {
	for until := sh.env.Now().Add(d); !sh.spool.awaited(nil); {
		if _, err := env.ReceiveBy(ctx, sh.env, sh.spool.recorded, until); err != nil {
			return
		}
	}
}

// sendBatch tells the collector if the batch is awaited, or comes to be before it is answered.
func (sh *shipper) sendBatch(ctx context.Context, to nodev1.CollectorClient, b batch) (*nodev1.ShipResponse, error) {
	awaited := sh.spool.awaited(func() {
		_, _ = sh.send(ctx, to, &nodev1.ShipRequest{Awaited: true}, hurryTimeout) // failing that, the batch only takes its usual time
	})
	defer sh.spool.awaited(nil)
	return sh.send(ctx, to, &nodev1.ShipRequest{Shipments: b.shipments, Awaited: awaited}, sh.route.timeout)
}
