package spool

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/memory/buffers"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/wal"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A full batch is more than a segment, so that a collector writes it without waiting, and a
	// backlog drains as fast as the store can take it. The buffer has room to spare, since records
	// do not fill it exactly.
	fullBatchBytes = shipment.SegmentBytes * 9 / 8
	bufferBytes    = shipment.SegmentBytes * 5 / 4
	// A batch this large is worth a call, and does not wait to grow.
	lingerBelowBytes = 256 << 10
	// crowdedFor is how long a worker lets its batches grow after a collector has said that it is busy.
	crowdedFor = 20 * time.Second
	// tidyAfter bounds how long shipped results stay on disk, to be shipped again after a restart.
	tidyAfter = 20 * time.Second
	// postponedPause keeps a result that the store never takes from being sent without a pause.
	postponedPause = time.Second
)

var errNoCollector = errors.New("the cell has no collector")

// Shipping says where results go.
type Shipping struct {
	Worker string
	Peers  *rpc.Peers
	Cell   uint32
	// Collectors returns the cell's life and the addresses of its collectors, as far as they are known.
	Collectors func() (life uint64, addresses []string)
	// Linger, if set, returns how long a small batch should be given to grow, while the cell is busy.
	Linger func() time.Duration
	// Unreadable is told of each exit that this Spool recorded and cannot read back.
	Unreadable func(incarnation uint32, exit *nodev1.Change)
}

type shipper struct {
	Shipping
	spool  *Spool
	env    env.Env
	route  route
	tidyAt time.Time // zero unless shipped results are on disk

	crowdedAt  time.Time // zero if its last results had their segment to themselves
	catchingUp bool      // from a failure until its backlog has gone
}

// A batch is the intact records of a stretch of the log.
type batch struct {
	shipments []*nodev1.Shipment
	positions []wal.Pos
	end       wal.Pos
	// retried has the postponed records that the stretch was read for. If there are any, the batch has no others.
	retried []postponed
}

// Ship sends recorded results to collectors, oldest first, until ctx ends. It deletes them only
// once they are acknowledged. Only one call may run at a time.
func (s *Spool) Ship(ctx context.Context, to Shipping) {
	sh := &shipper{Shipping: to, spool: s, env: s.env, route: newRoute(to.Worker, s.env)}
	for sh.awaitWork(ctx) {
		small := s.Bytes() < lingerBelowBytes
		sh.catchingUp = sh.route.failures > 0 || sh.catchingUp && !small
		if to.Linger != nil && small && sh.env.Since(sh.crowdedAt) < crowdedFor {
			sh.linger(ctx, to.Linger())
		}
		err := sh.shipBatch(ctx)
		if err == nil || ctx.Err() != nil {
			continue
		}
		level := slog.LevelDebug
		if sh.route.failures == warnAtFailures {
			level = slog.LevelWarn
		}
		slog.Log(ctx, level, "cannot ship results; they wait on disk", "bytes", s.Bytes(), "error", err)
		sh.env.Sleep(ctx, sh.route.failed(sh.env.Now()))
	}
	if !sh.tidyAt.IsZero() {
		sh.tidyUp()
	}
}

// awaitWork returns true when there is something to ship, and false when ctx ends.
func (sh *shipper) awaitWork(ctx context.Context) bool {
	for ctx.Err() == nil {
		sh.spool.offerRefusedAgain()
		if _, durable, _ := sh.spool.log.Bounds(); int64(durable) > sh.spool.shipped.Load() || len(sh.spool.dueAgain()) > 0 {
			return true
		}
		if _, err := env.ReceiveBy(ctx, sh.env, sh.spool.recorded, sh.tidyAt); err == env.ErrDeadline {
			sh.tidyUp()
		}
	}
	return false
}

func (sh *shipper) shipBatch(ctx context.Context) error {
	life, addresses := sh.Collectors()
	address, ok := sh.route.pick(addresses, sh.env.Now())
	if !ok {
		return errNoCollector
	}
	collector := nodev1.NewCollectorClient(sh.Peers.Conn(rpc.Target{Address: address, Cell: sh.Cell, Life: life}))
	// Ask for a turn first, or a fleet would read and send its whole backlog at every try.
	for waiting := sh.catchingUp; waiting; {
		start, wanted := sh.env.Now(), min(sh.spool.Bytes(), fullBatchBytes, int64(sh.route.batchBytes))
		resp, err := sh.send(ctx, collector, &nodev1.ShipRequest{WantsBytes: uint32(wanted)}, sh.route.turnTimeout)
		if took := sh.env.Since(start); err == nil || took >= sh.route.turnTimeout {
			sh.route.askedForTurn(took)
		}
		if err != nil {
			return err
		}
		waiting = resp.NotYet
	}
	buffer := buffers.Pool.Get(int(min(sh.spool.Bytes(), bufferBytes)))
	defer buffers.Pool.Put(buffer)
	b, err := sh.spool.readBatch(*buffer, sh.route.batchBytes)
	if err != nil {
		return err
	}
	if len(b.shipments) == 0 {
		sh.acknowledged(b, nil)
		return nil
	}
	start := sh.env.Now()
	resp, err := sh.sendBatch(ctx, collector, b)
	if err == progress.ErrStalled {
		sh.route.waited(sh.route.timeout)
	}
	if err != nil {
		sh.route.shrink()
		return err
	}
	sh.route.succeeded(sh.env.Since(start))
	sh.crowdedAt = time.Time{}
	if resp.Crowded {
		sh.crowdedAt = sh.env.Now()
	}
	left := resp.Postponed
	if err := sh.spool.setAside(b.shipments, resp.RefusedIncarnations); err != nil {
		slog.Error("refused results stay in the spool", "error", err)
		for i, shipped := range b.shipments {
			if slices.Contains(resp.RefusedIncarnations, shipped.Incarnation) {
				left = append(left, uint32(i))
			}
		}
	}
	sh.acknowledged(b, left)
	if len(left) > 0 {
		sh.route.failed(sh.env.Now()) // another collector may do better
		sh.env.Sleep(ctx, postponedPause)
	}
	return nil
}

// send gives a call up only once it has stood still for the timeout.
func (sh *shipper) send(ctx context.Context, to nodev1.CollectorClient, req *nodev1.ShipRequest, timeout time.Duration) (*nodev1.ShipResponse, error) {
	ctx, cancel := progress.Watch(ctx, sh.env, timeout)
	defer cancel()
	req.Worker = sh.Worker
	resp, err := to.Ship(ctx, req)
	return resp, progress.Explain(ctx, err)
}

// acknowledged is done with a batch, but for the shipments at the indexes that are left.
func (sh *shipper) acknowledged(b batch, left []uint32) {
	var exits []exit
	for _, p := range b.retried {
		exits = append(exits, p.exit)
	}
	if b.retried == nil {
		exits = sh.spool.takeExits(b.end)
	}
	changes := make([]*nodev1.Change, len(b.positions))
	for _, e := range exits {
		if i, found := slices.BinarySearch(b.positions, e.at); found {
			changes[i] = e.change
		} else if e.change != nil {
			slog.Error("a recorded result cannot be read back", "incarnation", e.incarnation, "seq", e.change.GetSeq())
			sh.Unreadable(e.incarnation, e.change)
		}
	}
	for i, shipped := range b.shipments {
		if slices.Contains(left, uint32(i)) {
			sh.spool.postpone(exit{at: b.positions[i], incarnation: shipped.Incarnation, change: changes[i], bytes: shipped.SizeVT()})
		}
	}
	sh.spool.forgetPostponed(len(b.retried))
	if b.retried == nil {
		sh.spool.setShipped(b.end)
	}
	if sh.spool.nearlyFull.Load() || sh.spool.writeFailing.Load() {
		sh.tidyUp()
		return
	}
	sh.trim()
	if sh.tidyAt.IsZero() {
		sh.tidyAt = sh.env.Now().Add(tidyAfter)
	}
}

// tidyUp ends the log's last file, so that it too can be deleted.
func (sh *shipper) tidyUp() {
	sh.tidyAt = time.Time{}
	sh.spool.log.Rotate()
	sh.trim()
}

func (sh *shipper) trim() {
	if err := sh.spool.log.Trim(wal.Pos(sh.spool.shipped.Load()), sh.spool.postponedPositions()...); err != nil {
		slog.Warn("cannot delete shipped results", "error", err)
	}
}

// readBatch reads the postponed records that are due, or else the oldest that have not been sent. They share buffer's memory.
// One that is over maxBytes comes alone.
func (s *Spool) readBatch(buffer []byte, maxBytes int) (batch, error) {
	b, due := batch{end: wal.Pos(s.shipped.Load())}, s.dueAgain()
	_, end, _ := s.log.Bounds()
	if len(due) > 0 {
		b.end, end = due[0].at, due[len(due)-1].at+1
	}
	for until := min(end, b.end+fullBatchBytes); b.end < until && len(buffer) > 0; {
		next, err := s.log.Read(b.end, buffer, func(at wal.Pos, record []byte) {
			if _, isDue := search(due, at); len(due) > 0 && !isDue {
				return
			}
			if sh := (&nodev1.Shipment{}); sh.UnmarshalVTUnsafe(record) == nil && sh.Exit != nil {
				b.shipments, b.positions = append(b.shipments, sh), append(b.positions, at)
			}
		})
		if s.note(&s.reads, err); err != nil {
			return batch{}, err
		}
		buffer, b.end = buffer[min(int(next-b.end), len(buffer)):], next
	}
	if n := min(shipment.Fit(b.shipments), shipment.FitBytes(b.shipments, maxBytes)); len(b.shipments) > n {
		b = batch{shipments: b.shipments[:n], positions: b.positions[:n], end: b.positions[n]}
	}
	n, _ := search(due, b.end)
	b.retried = due[:n] // nil if none is due
	return b, nil
}

// takeExits forgets the exits before a position, and returns them.
func (s *Spool) takeExits(before wal.Pos) []exit {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.backlogFrom = before
	s.takeInherited(before)
	n := 0
	for n < len(s.unshipped) && s.unshipped[n].at < before {
		s.takeFromBacklog(s.unshipped[n].entry())
		n++
	}
	taken := s.unshipped[:n:n]
	s.unshipped = s.unshipped[n:]
	if len(s.unshipped) == 0 {
		s.unshipped = nil
	}
	return taken
}
