package scheduler

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/swarmbox/swarmbox/internal/async/serial"
	"github.com/swarmbox/swarmbox/internal/process/goruntime"
	"github.com/swarmbox/swarmbox/internal/process/metrics"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A placer runs a dispatch.Placer, one event at a time, and is its World.
type placer struct {
	*Scheduler
	serial.Executor
	core    *dispatch.Placer
	silence silence
}

func (p *placer) Offer(home uint32, offer *placement.Offer, replied func(*nodev1.PlaceResponse, bool)) (cancel func()) {
	ctx, cancel := context.WithTimeout(context.Background(), timing.CreateWithin)
	offeredAt := time.Now()
	p.silence.offered(offeredAt, p.core.UsualResponse())
	goruntime.Go(func() {
		defer cancel()
		req := offer.Request(p.claimant.Panel(home))
		req.SteadyMs = p.clocks.read(time.Now(), offer.Cell())
		if p.clocks.justWoke(time.Now()) { // the time is right again, and would hide how old these creates are
			p.Do(func() { replied(nil, false) })
			return
		}
		metrics.Attempts.Add(float64(len(offer.Specs)))
		var reached peer.Peer
		var arrivedAt time.Time
		unsent := time.Since(offeredAt)
		stream, err := nodev1.NewWorkerClient(offer.Conn().(workerConn)).Place(ctx, req, grpc.Peer(&reached), wire.Dated{}, wire.Arrival{At: &arrivedAt})
		for last := false; !last; {
			var resp *nodev1.PlaceResponse
			if err == nil {
				resp, err = stream.Recv()
			}
			if err == nil {
				p.silence.heard()
			}
			last = err != nil || resp.Last
			if resp.GetLast() {
				_, _ = stream.Recv() // its end, so that there is nothing to cancel
			}
			p.Do(func() {
				if resp != nil {
					resp.QueuedUs += uint32((unsent + time.Since(arrivedAt)).Microseconds())
				}
				replied(resp, reached.Addr != nil)
			})
		}
	})
	return cancel
}

func (p *placer) LookUp(home uint32, keys []*nodev1.Binding, found func(int, *nodev1.Binding)) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), timing.CreateWithin)
		defer cancel()
		_ = p.claimant.Resolve(ctx, home, keys, func(i int, winner *nodev1.Binding) { // their calls time out too
			p.Do(func() { found(i, winner) })
		})
	}()
}

// A workerConn is a placement.Conn.
type workerConn struct{ rpc.Conn }

func (s *Scheduler) dialWorker(cell uint32, life uint64, name, address string) placement.Conn {
	conn := s.cfg.Network.DialNode(rpc.Target{Address: address, Cell: cell, Life: life, Worker: name})
	conn.Connect()
	return workerConn{conn}
}

func (c workerConn) Drop() { go c.Close() }
