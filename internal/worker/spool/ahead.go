package spool

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/wal"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// One tenant's large results must not hold up another's small ones. So a copy of each small result that is late is sent ahead,
// with tenants taking turns. The result is still shipped in its order, and the ledger counts whichever comes first.
// A copy that fails goes back into its line, since an outage is what makes a backlog.

const (
	// A result is late after so long, beyond the time that it may wait for company.
	lateAfter  = time.Second
	aheadEvery = 250 * time.Millisecond
	// smallBytes is the largest result that is sent ahead, and maxInLine how many of one tenant's may be waiting for that.
	smallBytes, maxInLine = 64 << 10, 1024
	// frameBytes is more than the log adds to a record.
	frameBytes = 64
)

// A backlog is what one tenant has of what has not been shipped.
type backlog struct {
	bytes int64
	small []entry // that have yet to be sent ahead, in the order of the log
}

// An entry is a result's place in the log.
type entry struct {
	at         wal.Pos
	bytes      int
	tenant     string
	recordedAt time.Time
}

func (e exit) entry() entry {
	return entry{e.at, e.bytes, sandbox.TenantOf(e.change.GetRun()), e.recordedAt}
}

// addToBacklog, putInLine and takeFromBacklog are called with mu held.
func (s *Spool) addToBacklog(e entry) {
	b := s.backlogs[e.tenant]
	b.bytes += int64(e.bytes)
	s.backlogs[e.tenant] = b
	if s.sendsAhead && e.bytes <= smallBytes && len(b.small) < maxInLine {
		s.putInLine(e)
	}
}

func (s *Spool) putInLine(e entry) {
	b := s.backlogs[e.tenant]
	i, _ := slices.BinarySearchFunc(b.small, e, func(a, b entry) int { return cmp.Compare(a.at, b.at) })
	b.small = slices.Insert(b.small, i, e)
	s.backlogs[e.tenant] = b
	env.Wake(s.inLine)
}

// takeFromBacklog is called in the order of the log.
func (s *Spool) takeFromBacklog(e entry) {
	b := s.backlogs[e.tenant]
	if b.bytes -= int64(e.bytes); len(b.small) > 0 && b.small[0].at == e.at {
		b.small = b.small[1:]
	}
	if s.backlogs[e.tenant] = b; b.bytes == 0 {
		delete(s.backlogs, e.tenant)
	}
}

// BytesOf returns one tenant's part of Bytes, but for what a collector has postponed. What an earlier process left
// may be any tenant's until it has been read.
func (s *Spool) BytesOf(tenant string) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backlogs[tenant].bytes + s.inherited.unreadBytes()
}

// SendAhead turns ShipAhead on, for the results that are recorded from now on, and those that an earlier process left.
func (s *Spool) SendAhead() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.sendsAhead {
		s.sendsAhead = true
		env.Wake(s.inLine)
	}
}

// ShipAhead runs until ctx ends. Its connections should not be Ship's, whose buffers may be full.
func (s *Spool) ShipAhead(ctx context.Context, to Shipping) {
	sh := &shipper{Shipping: to, spool: s, env: s.env, route: newRoute(to.Worker, s.env)}
	for ctx.Err() == nil {
		allRead := s.readInherited(ctx)
		// After a failure one result goes alone, or a fleet would send whole batches all through an outage.
		switch late, more := s.takeLate(s.env.Now().Add(-lateAfter-to.Linger()), sh.route.failures > 0); {
		case len(late) > 0:
			if err := sh.sendAhead(ctx, late); err != nil {
				slog.Debug("cannot send results ahead", "error", err)
				s.putBack(late)
				s.env.Sleep(ctx, sh.route.failed(s.env.Now()))
			}
		case more || !allRead:
			s.env.Sleep(ctx, aheadEvery)
		default:
			_, _ = env.Receive(ctx, s.env, s.inLine) // it fails only when ctx ends
		}
	}
}

// takeLate takes a batch of those that were recorded before a time out of their lines, and says whether any are left.
func (s *Spool) takeLate(before time.Time, onlyOne bool) (late []entry, more bool) {
	_, durable, _ := s.log.Bounds()
	s.mu.Lock()
	defer s.mu.Unlock()
	// Those with the least waiting go first, since a batch may have no room for one of each.
	tenants := slices.SortedFunc(maps.Keys(s.backlogs), func(a, b string) int { return cmp.Compare(s.backlogs[a].bytes, s.backlogs[b].bytes) })
	for bytes := 0; len(tenants) > 0; tenants = tenants[1:] {
		b := s.backlogs[tenants[0]]
		if more = more || len(b.small) > 0; len(b.small) == 0 || b.small[0].at >= durable || b.small[0].recordedAt.After(before) {
			continue
		}
		if bytes += b.small[0].bytes + frameBytes; bytes > shipment.AheadBytes || onlyOne && len(late) > 0 {
			break
		}
		late, b.small = append(late, b.small[0]), b.small[1:]
		s.backlogs[tenants[0]], tenants = b, append(tenants, tenants[0])
	}
	return late, more
}

func (s *Spool) putBack(late []entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range late {
		if e.at >= s.backlogFrom {
			s.putInLine(e)
		}
	}
}

func (sh *shipper) sendAhead(ctx context.Context, late []entry) error {
	life, addresses := sh.Collectors()
	address, ok := sh.route.pick(addresses, sh.env.Now())
	if !ok {
		return errNoCollector
	}
	var copies []*nodev1.Shipment
	for _, e := range late {
		_, err := sh.spool.log.Read(e.at, make([]byte, e.bytes+frameBytes), func(at wal.Pos, record []byte) {
			if copied := (&nodev1.Shipment{}); at == e.at && copied.UnmarshalVTUnsafe(record) == nil {
				copies = append(copies, copied)
			}
		})
		if err != nil {
			return err
		}
	}
	if len(copies) == 0 { // they have been shipped meanwhile
		return nil
	}
	collector, began := nodev1.NewCollectorClient(sh.Peers.Conn(rpc.Target{Address: address, Cell: sh.Cell, Life: life})), sh.env.Now()
	_, err := sh.send(ctx, collector, &nodev1.ShipRequest{Shipments: copies[:shipment.Fit(copies)], Ahead: true}, sh.route.timeout)
	if err == nil {
		sh.route.succeeded(sh.env.Since(began))
	}
	return err
}
