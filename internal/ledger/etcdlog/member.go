package etcdlog

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/features"
	"go.uber.org/zap"
)

const (
	// A follower calls an election after 400 to 750 ms of silence, so that two rounds fit in 2 s.
	tick          = 50 * time.Millisecond
	electionTicks = 8

	raftSnapshotEntries = 1000 // between the points from which etcd replays its WAL
	raftCatchUpEntries  = 300  // kept in memory for a slow follower; beyond them it gets the database
	keptWALFiles        = 4
)

var errEtcdStopped = errors.New("etcd stopped")

// member is one run of the embedded etcd server.
type member struct {
	etcd     *etcdserver.EtcdServer
	handler  http.Handler
	caughtUp atomic.Bool
	// reign ends when the leader is lost or replaced, and with it the requests sent to that leader.
	reign atomic.Pointer[context.Context]
}

func etcdConfig(cfg Config) config.ServerConfig {
	logger := zap.NewNop()
	peers := types.URLsMap{}
	for i, address := range cfg.Peers {
		peers[strconv.Itoa(i)] = types.URLs{peerURL(address)}
	}
	return config.ServerConfig{
		Name:                strconv.Itoa(cfg.Self),
		DataDir:             cfg.Dir,
		PeerURLs:            types.URLs{peerURL(cfg.Peers[cfg.Self])},
		InitialPeerURLsMap:  peers,
		InitialClusterToken: cfg.Name,
		NewCluster:          true,
		Logger:              logger,
		ServerFeatureGate:   features.NewDefaultServerFeatureGate(cfg.Name, logger),

		TickMs:        uint(tick.Milliseconds()),
		ElectionTicks: electionTicks,
		PreVote:       true, // a replica that was away cannot depose a healthy leader

		SnapshotCount:          raftSnapshotEntries,
		SnapshotCatchUpEntries: raftCatchUpEntries,
		MaxSnapFiles:           1,
		MaxWALFiles:            keptWALFiles,
		BackendFreelistType:    bolt.FreelistMapType,
		CompactionBatchLimit:   100, // appends wait while a batch is deleted
		// At its quota etcd refuses writes until an operator steps in. Checkpoints bound the size.
		QuotaBackendBytes: -1,
		MaxRequestBytes:   MaxEntryBytes + 1024,

		WarningApplyDuration: time.Second,
		BcryptCost:           10, // unused, but etcd warns without it
	}
}

func startMember(cfg Config) (*member, error) {
	server, err := etcdserver.NewServer(etcdConfig(cfg))
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	server.Start()
	return &member{etcd: server, handler: etcdhttp.NewPeerHandler(server.Logger(), server)}, nil
}

// run feeds f until ctx ends, which returns nil, or something fails. Then it stops etcd.
func (m *member) run(ctx context.Context, f *follower) error {
	running, stop := context.WithCancelCause(ctx)
	// etcd waits for attached goroutines before it closes its database.
	m.etcd.GoAttach(func() { stop(f.follow(running, m)) })
	m.etcd.GoAttach(func() { m.trackLeader(running) })
	m.etcd.GoAttach(func() { m.catchUp(running, f) })
	select {
	case <-running.Done():
	case <-m.etcd.StoppingNotify():
	}
	stop(errEtcdStopped)
	m.etcd.HardStop()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func (m *member) catchUp(ctx context.Context, f *follower) {
	for m.barrier(ctx, f) != nil {
		if !sleep(ctx, tick/5) {
			return
		}
	}
	m.caughtUp.Store(true)
}

// trackLeader keeps m.reign current. etcd announces a new leader but not a lost one, so it polls too.
func (m *member) trackLeader(ctx context.Context) {
	poll := time.NewTicker(2 * tick)
	defer poll.Stop()
	for ctx.Err() == nil {
		changed, leader := m.etcd.LeaderChangedNotify(), m.etcd.Lead()
		reign, end := context.WithCancel(ctx)
		m.reign.Store(&reign)
		for reign.Err() == nil && m.etcd.Lead() == leader {
			select {
			case <-changed:
				end()
			case <-poll.C:
			case <-ctx.Done():
			}
		}
		end()
	}
}

// withLeader calls request with a context that ends as soon as the present leader is gone. etcd
// itself would wait for seconds.
func (m *member) withLeader(ctx context.Context, request func(context.Context) error) error {
	reign := m.reign.Load()
	if _, ok := m.leader(); !ok || reign == nil {
		return ErrNoLeader
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	defer context.AfterFunc(*reign, cancel)()
	err := request(ctx)
	if err != nil && (*reign).Err() != nil {
		return ErrNoLeader
	}
	return err
}

func (m *member) leader() (replica int, ok bool) {
	leader := m.etcd.Cluster().Member(m.etcd.Leader())
	if leader == nil {
		return 0, false
	}
	replica, err := strconv.Atoi(leader.Name)
	return replica, err == nil
}

func (m *member) barrier(ctx context.Context, f *follower) error {
	return m.withLeader(ctx, func(ctx context.Context) error {
		if err := m.etcd.LinearizableReadNotify(ctx); err != nil {
			return err
		}
		return f.wait(ctx, m.etcd.KV().Rev())
	})
}

func (m *member) put(ctx context.Context, key string, value []byte) (revision int64, err error) {
	reply, err := m.etcd.Put(ctx, &pb.PutRequest{Key: []byte(key), Value: seal(value)})
	return reply.GetHeader().GetRevision(), err
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
