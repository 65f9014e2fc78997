package raftlog

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/raftlog/core"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

const (
	// So many envelopes wait for a peer that does not read. Raft bounds the bytes of its entries.
	maxQueuedPulses, maxQueuedLarge = 1024, 2
	// staleAfter drops what was sent while there was no connection.
	staleAfter = 200 * time.Millisecond
	// redialEvery is quick, since a peer that has restarted cannot join until it is dialled.
	redialEvery                     = 50 * time.Millisecond
	unreachableAfter, complainEvery = 5 * time.Second, 30 * time.Second
)

type queued struct {
	envelope *ledgerv1.Envelope
	at       time.Time
}

type outbox struct{ pulses, large chan queued }

func (o outbox) put(e *ledgerv1.Envelope) {
	queue := o.pulses
	if e.Pulse == nil {
		queue = o.large
	}
	select {
	case queue <- queued{e, time.Now()}:
	default:
	}
}

// A route is where a peer is dialled, until that changes.
type route struct {
	address string
	ctx     context.Context
	end     context.CancelFunc
}

// SetPeers replaces Config.Peers by a list of the same length. It is called by one goroutine at a time.
func (l *Log) SetPeers(peers []string) {
	for i, address := range peers {
		old := l.routes[i].Load()
		if old != nil && old.address == address {
			continue
		}
		ctx, end := context.WithCancel(context.Background())
		if l.routes[i].Store(&route{address, ctx, end}); old != nil {
			old.end()
		}
	}
}

func (l *Log) startSenders(ctx context.Context) {
	l.outboxes = make([][2]outbox, len(l.cfg.Peers))
	for peer := range l.cfg.Peers {
		for _, on := range []core.Connection{core.Main, core.Spare} {
			if peer != l.cfg.Self {
				l.outboxes[peer][on] = outbox{make(chan queued, maxQueuedPulses), make(chan queued, maxQueuedLarge)}
				go l.keepSending(ctx, peer, on)
			}
		}
	}
}

func (l *Log) keepSending(ctx context.Context, peer int, on core.Connection) {
	var complainedAt time.Time
	for workedAt := time.Now(); ctx.Err() == nil; {
		began := time.Now()
		worked, err := l.sendTo(ctx, peer, on)
		if worked {
			workedAt = time.Now()
		}
		pause := redialEvery
		if why := apiv1.ErrorOf(err); time.Since(workedAt) > unreachableAfter || why.GetCode() == apiv1.Error_conflict {
			pause = timing.RedialEvery
			if on == core.Main && time.Since(complainedAt) > complainEvery {
				complainedAt = time.Now()
				l.cfg.Logger.Warn("ledger replica cannot reach a peer", "address", l.routes[peer].Load().address, "error", why.GetMessage())
			}
		}
		ctxtime.Sleep(ctx, pause-time.Since(began))
	}
}

// sendTo makes one connection, and returns whether it got as far as a stream, and why it has ended.
func (l *Log) sendTo(ctx context.Context, peer int, on core.Connection) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	to := l.routes[peer].Load()
	defer context.AfterFunc(to.ctx, cancel)()
	conn := l.cfg.Network.DialReplica(rpc.Target{Address: to.address, Cell: uint32(l.cfg.Cell)}, on == core.Spare)
	defer conn.Close()
	began := time.Now()
	stream, err := ledgerv1.NewReplicaClient(conn).Deliver(ctx)
	if err != nil && time.Since(began) > time.Second {
		// The dial is slow, and was not refused. On a slow link it takes several round trips.
		stream, err = ledgerv1.NewReplicaClient(conn).Deliver(ctx, grpc.WaitForReady(true))
	}
	if err != nil {
		return false, err
	}
	ended, connected := make(chan error, 1), time.Now()
	go func() { ended <- stream.RecvMsg(new(apiv1.Empty)) }()
	compress := newCompressor()
	err = stream.Send(&ledgerv1.Delivery{From: uint32(l.cfg.Self), FromAddress: l.cfg.Peers[l.cfg.Self], To: l.replicaCfg.Identity(peer) + core.FormatSuffix})
	for outbox := l.outboxes[peer][on]; err == nil; {
		var next queued
		select {
		case next = <-outbox.pulses:
		case next = <-outbox.large:
		case err := <-ended:
			return true, err
		}
		if connected.Sub(next.at) < staleAfter {
			compressed := compress(next.envelope)
			sentBytesMetric.Add(float64(len(compressed)))
			err = stream.Send(&ledgerv1.Delivery{Envelopes: compressed})
		}
	}
	return true, <-ended
}

func (l *Log) servePeers(ctx context.Context, listener net.Listener) error {
	server := l.cfg.Network.NewReplicaServer(l.cfg.Cell)
	ledgerv1.RegisterReplicaServer(server, receiver{log: l})
	return rpc.Serve(ctx, server, listener)
}

type receiver struct {
	ledgerv1.UnimplementedReplicaServer
	log *Log
}

func (r receiver) Deliver(stream grpc.ClientStreamingServer[ledgerv1.Delivery, apiv1.Empty]) error {
	first, err := stream.Recv()
	if own := r.log.replicaCfg.Identity(r.log.cfg.Self) + core.FormatSuffix; err == nil && first.To != own {
		return apiv1.Errorf(apiv1.Error_conflict, "wrong ledger group: it is %s, not %.200s", own, first.To)
	}
	if err != nil {
		return err
	}
	receive := func() (*ledgerv1.Delivery, error) {
		delivery, err := stream.Recv()
		if to := r.log.movedTo(int(first.From)); to != "" && to != first.FromAddress {
			return nil, apiv1.Errorf(apiv1.Error_conflict, "replica %d has been moved, and its peer port is now %s", first.From, to)
		}
		return delivery, err
	}
	return decompress(receive, func(e *ledgerv1.Envelope) {
		r.log.with(func(r *core.Replica) { r.Receive(int(first.From), e) })
	})
}

// SetMoved gives the peer addresses of the replicas that have been moved. A process that is left at an earlier one is not heard.
// Two such could dial each other, which each would take as proof of its address, and so take their successors' tenures.
func (l *Log) SetMoved(to map[int]string) { l.moved.Store(&to) }

func (l *Log) movedTo(replica int) string {
	if moved := l.moved.Load(); moved != nil {
		return (*moved)[replica]
	}
	return ""
}
