// Package scheduler serves the public API. It holds nothing durable: a cached view of the fleet,
// from which it offers sandboxes straight to workers.
//
// A create reads from create.go to package dispatch, whose I/O is in place.go. sandboxes.go, exec.go,
// runs.go and fleet.go route the other calls to the ledger or the worker that can answer them.
package scheduler

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/claim"
	"github.com/swarmbox/swarmbox/internal/images/names"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/process/pauses"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	"github.com/swarmbox/swarmbox/internal/scheduler/feed"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/scheduler/shares"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// callTimeout bounds a call that does not wait on purpose. It outlasts a ledger's election.
	callTimeout = 4 * time.Second
	rewatchWait = 100 * time.Millisecond
	// maxHeldDigests bounds what Config.ViewDelay holds back for one cell.
	maxHeldDigests = 256
	// backlogReadWithin is how long a scheduler that has woken may take to read the calls that wait in its sockets.
	backlogReadWithin = 2 * time.Second
)

// Config is what a scheduler needs.
type Config struct {
	Ledgers topology.Ledgers
	// AddedCells is how many of those come after the first map's.
	AddedCells int
	// ClientAddress, if set, is where clients are told that they can reach it.
	ClientAddress string
	// ViewDelay holds every digest back, to show how placement does with a stale view.
	ViewDelay time.Duration
	// PermitNetwork is what a create's allow_network may name.
	PermitNetwork sandbox.NetworkPolicy
	// RequireIsolation is what every sandbox gets, or empty.
	RequireIsolation string
	// BuildNetwork is what a build reaches if it names nothing. The default is the public part of PermitNetwork.
	BuildNetwork sandbox.NetworkPolicy
	Network      rpc.Network
	Logger       *slog.Logger
}

// A Scheduler implements apiv1.SwarmboxServer; api.proto says what each call does.
type Scheduler struct {
	apiv1.UnimplementedSwarmboxServer
	cfg       Config
	directory *ledgerclient.Directory
	known     knownCells
	peers     *rpc.Peers
	view      *placement.View
	claimant  *claim.Claimant
	feed      *feed.Reader
	images    *names.Cache
	snapshots snapshotCache
	execPeers *rpc.Peers
	placer    *placer
	siblings  atomic.Pointer[[]string]
	// watchErrors has, by cell, why its digests last stopped.
	watchErrors sync.Map
	keysKept    sync.Map // by cell
	startedAt   time.Time
	pauses      pauses.Watch
	clocks      cellClocks
	// awaitedCalls counts those that delay its stop.
	awaitedCalls atomic.Int64
	// unfit has why this version cannot serve the cluster, once that is known.
	unfit chan error

	awaits atomic.Int32 // calls that wait at workers for results

	tables     tenants.Tables
	tenantOfID tenantCache
	sharing    sharing
}

// New returns a scheduler whose view stays empty until Run.
func New(cfg Config) *Scheduler {
	s := &Scheduler{
		cfg:       cfg,
		directory: ledgerclient.NewDirectory(cfg.Network, topology.NewNewest(cfg.Ledgers, cfg.AddedCells)),
		known:     knownCells{added: make(chan struct{}, 1)},
		peers:     rpc.NewPeers(cfg.Network),
		unfit:     make(chan error, 1),
		pauses:    pauses.Watch{Least: timing.CreateWithin, CatchUp: backlogReadWithin},
		clocks:    cellClocks{cells: map[uint32]*cellClock{}},
	}
	s.startedAt = time.Now()
	s.known.ledgers.Store(new(s.directory.Cells()))
	s.execPeers = rpc.NewListeningPeers(cfg.Network)
	s.view = placement.NewView(len(s.ledgers()), rand.New(rand.NewPCG(rand.Uint64(), 0)), s.dialWorker)
	s.placer = &placer{Scheduler: s}
	s.placer.core = dispatch.New(s.placer, s.view, len(s.ledgers()))
	s.claimant = claim.NewClaimant(s.directory, s.peers)
	s.feed = feed.New(s.ledgers(), s.peers, s.view.Collectors, s.isAbsent)
	s.sharing.gate = shares.NewGate(rand.New(rand.NewPCG(rand.Uint64(), 0)))
	s.images = s.newImageCache()
	return s
}

// Run keeps the view up to date until ctx ends, or the cluster's map is one that this version cannot follow.
func (s *Scheduler) Run(ctx context.Context) error {
	defer s.directory.Close()
	defer s.peers.Close()
	defer s.execPeers.Close()
	defer s.view.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { s.carryOutKeptKills(ctx); return nil })
	group.Go(func() error { s.keepSharing(ctx); return nil })
	group.Go(func() error { s.confirmTenants(ctx); return nil })
	group.Go(func() error { s.meetSiblings(ctx); return nil })
	group.Go(func() error { s.pauses.Run(ctx); return nil })
	group.Go(func() error {
		select {
		case err := <-s.unfit:
			return err
		case <-ctx.Done():
			return nil
		}
	})
	for cell := s.directory.FirstCells(); cell < s.directory.GivenCells(); cell++ {
		group.Go(func() error { s.seekMapIn(ctx, uint32(cell)); return nil })
	}
	for followed := 0; ; {
		for ; followed < len(s.ledgers()); followed++ {
			s.follow(ctx, group, uint32(followed))
		}
		select {
		case <-s.known.added:
		case <-ctx.Done():
			return group.Wait()
		}
	}
}

func (s *Scheduler) follow(ctx context.Context, group *errgroup.Group, cell uint32) {
	group.Go(func() error { s.followKeysKept(ctx, cell); return nil })
	held := make(chan heldDigest, maxHeldDigests)
	group.Go(func() error { defer close(held); s.watch(ctx, cell, held); return nil })
	group.Go(func() error {
		for d := range held {
			ctxtime.Sleep(ctx, time.Until(d.due))
			s.view.Update(time.Now(), cell, d.digest, d.first)
		}
		return nil
	})
}

func (s *Scheduler) refuse(why error) {
	select {
	case s.unfit <- why:
	default:
	}
}

// checkCaller comes before a call changes anything. After a long pause, a call's age is unknown: its caller may have sent
// it through another scheduler long ago, and its key may have expired since. A caller that has left need not have closed its connection.
func (s *Scheduler) checkCaller(ctx context.Context) error {
	if s.pauses.JustWoke() || s.clocks.justWoke(time.Now()) {
		return sandbox.Unavailable("this scheduler has just woken from a pause, and did nothing for this call; send it again")
	}
	return ctx.Err()
}

type heldDigest struct {
	digest *nodev1.Digest
	first  bool
	due    time.Time
}

// rewatchPauses pace the calls to a ledger whose replicas all fail them at once.
var rewatchPauses = backoff.Backoff{First: rewatchWait, Longest: timing.PublishEvery / 2}

// watch follows one cell's digests, moving to another replica whenever one fails or goes silent. No error
// ends it, since the scheduler serves the other cells too.
func (s *Scheduler) watch(ctx context.Context, cell uint32, held chan<- heldDigest) {
	// Nothing else would tell an operator of a wrong address or certificate.
	seldom := rate.Sometimes{Interval: time.Minute}
	for pauses := rewatchPauses; ; {
		began := time.Now()
		s.findReplica(ctx, cell)
		for _, replica := range s.ledgers()[cell].ByPreference() {
			err := apiv1.ErrorOf(s.watchReplica(ctx, cell, replica, held))
			if ctx.Err() == nil {
				s.watchErrors.Store(cell, err.Message)
				seldom.Do(func() { s.cfg.Logger.Warn("no digests from a replica", "cell", cell, "error", err) })
			}
		}
		if time.Since(began) > pauses.Longest { // it has worked, or has been slow to fail
			pauses.Reset()
		}
		if !pauses.Wait(ctx) {
			return
		}
	}
}

// findReplica makes a replica that has a quorum the preferred one, if it can do so quickly.
func (s *Scheduler) findReplica(ctx context.Context, cell uint32) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	_, _ = ledgerclient.Insist(ctx, s.ledgers()[cell], readPatience/8, nodev1.LedgerClient.Status, &nodev1.StatusRequest{})
}

func (s *Scheduler) watchReplica(ctx context.Context, cell uint32, replica nodev1.LedgerClient, held chan<- heldDigest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(placement.SilentAfter, cancel)
	defer silence.Stop()
	stream, err := replica.Watch(ctx, &nodev1.WatchRequest{})
	if err != nil {
		return err
	}
	for first, hasMap := true, false; ; first = false {
		digest, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := s.hearMap(digest.Map); err != nil {
			return err
		}
		if cell == topology.MapCell && digest.Map != nil && digest.Map.Version < s.Map().Version {
			go s.offerTenants(ctx)
		}
		if hasMap = hasMap || digest.Map != nil; hasMap {
			s.tables.Confirm(time.Now())
		}
		silence.Reset(placement.SilentAfter)
		s.clocks.hear(time.Now(), cell, digest, first)
		s.claimant.LearnFromLedger(digest.Panel)
		held <- heldDigest{digest, first, time.Now().Add(s.cfg.ViewDelay)}
	}
}

// byCell sorts indexes by their cell, leaving out those below zero, and does each cell's side by side.
func (s *Scheduler) byCell(cells []int, do func(cell uint32, indexes []int)) {
	groups := make([][]int, s.directory.CellCount())
	for i, cell := range cells {
		if cell >= 0 {
			groups[cell] = append(groups[cell], i)
		}
	}
	var calls sync.WaitGroup
	for cell, indexes := range groups {
		if len(indexes) > 0 {
			calls.Go(func() { do(uint32(cell), indexes) })
		}
	}
	calls.Wait()
}
