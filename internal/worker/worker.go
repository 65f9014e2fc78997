// Package worker runs sandboxes, and is the only source of truth about them and its capacity.
//
// A create reads from admit.go to lifecycle.go, and package admission says what to accept.
// incarnation.go keeps the lease, drain.go ends the worker, and calls.go, exec.go and kill.go serve calls on live sandboxes.
package worker

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/claim"
	"github.com/swarmbox/swarmbox/internal/claim/witness"
	"github.com/swarmbox/swarmbox/internal/images/cache"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/process/metrics"
	"github.com/swarmbox/swarmbox/internal/process/pauses"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/succession"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	"github.com/swarmbox/swarmbox/internal/wal"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/execs"
	"github.com/swarmbox/swarmbox/internal/worker/group"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/spool"
	"github.com/swarmbox/swarmbox/internal/worker/warm"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// backlogBytes is the default room in the spool for results that wait for the store.
const backlogBytes = 4 << 30

// exitsHeardWithin is how long a worker that has woken may take to hear of the exits that it missed.
const exitsHeardWithin = time.Second

// Config is what a worker needs.
type Config struct {
	Name      string
	Listener  net.Listener
	Advertise string // the default is the listener's address
	Host      string // workers of one host fail together, so witnesses are spread over hosts
	Zone      string // likewise
	Ledgers   topology.Ledgers
	Cell      int
	Dir       string
	Capacity  sandbox.Resources
	// AddedCells is how many of Ledgers come after the first map's.
	AddedCells int
	// SpoolBytes bounds unshipped results, together with the most that live sandboxes could return.
	SpoolBytes int64
	// ScratchMiB bounds the sum of live sandboxes' requests for disk. By default each is reserved on the disk. ImageCacheBytes bounds the images on disk.
	ScratchMiB, ImageCacheBytes int64
	PreferredWitness            bool
	// Lean says that its sandboxes can have no network.
	Lean bool
	// Once Terminated is closed the worker drains, for at most DrainTimeout.
	Terminated   <-chan struct{}
	DrainTimeout time.Duration
	// Generation may be nil. ImagesFrom is the Dir of the generation before it, if any.
	Generation *succession.Member
	ImagesFrom string
	// OpenRuntime is called once the worker holds the lock on Dir.
	OpenRuntime func(dir string) (runtime.Runtime, error)
	Network     rpc.Network
	Logger      *slog.Logger
}

type worker struct {
	nodev1.UnimplementedWorkerServer
	cfg        Config
	info       *nodev1.WorkerInfo
	secret     []byte // seals its bindings
	server     *wire.Server
	disk       *disk
	runtime    runtime.Runtime
	images     *cache.Cache
	templates  *warm.Templates
	spool      *spool.Spool
	ledger     *ledgerclient.Cell
	bulkLedger *ledgerclient.Cell // the same, through other connections
	claimant   *claim.Claimant
	keeper     *claim.Keeper
	execs      *execs.Store
	// Its sandboxes run on while it is paused, so its first publishes afterwards are new, and yet may be far behind.
	pauses    pauses.Watch
	seatWatch atomic.Pointer[seatWatch] // nil unless it is a witness

	clusterMap  *ledgerclient.MapFollower
	startedAt   time.Time // when it began to serve
	cellDrained sync.Once

	collectors atomic.Pointer[[]string]
	news       chan struct{} // asks for a publish
	lingerMs   atomic.Uint32 // as the ledger last asked

	noticeCame       chan struct{} // closed at the first
	lateReservations atomic.Int64  // see reserveDisk
	drainIsOverdue   atomic.Bool

	requestMargin *semaphore.Weighted // of marginRequestBytes
	uploadTurn    sync.Mutex          // held while an upload takes its room on the disk
	collections   rate.Sometimes

	// mu guards what follows, and the incarnation with its lease and sandboxes. It is never held
	// over I/O.
	mu                sync.Mutex
	current           *incarnation // nil between incarnations
	desk              *admission.Desk
	draining          bool
	notice            *notice     // nil until it has had one
	supervisorsNotice time.Time   // the end of the last that came from there
	startFailedAt     time.Time   // when the host last failed a start
	newsFrom          time.Time   // until when news of sandboxes lingers
	newsTimer         *time.Timer // set while some does
	losses            []loss      // oldest first
	removals          removals
}

// Run serves until ctx ends, which loses the live sandboxes, or until the worker has drained.
// A drain that is given up is an error.
func Run(ctx context.Context, cfg Config) error {
	cfg.SpoolBytes = cmp.Or(cfg.SpoolBytes, cfg.Capacity.Slots*sandbox.DefaultResultBytes+backlogBytes)
	cfg.Generation = cmp.Or(cfg.Generation, succession.Alone())
	w := &worker{cfg: cfg, secret: []byte(cryptorand.Text()), news: make(chan struct{}, 1), noticeCame: make(chan struct{})}
	w.execs, w.collections.Interval = execs.NewStore(w), time.Second
	w.collectors.Store(new([]string))
	w.clusterMap = ledgerclient.NewMapFollower(topology.NewNewest(cfg.Ledgers, cfg.AddedCells))
	var err error
	w.disk, err = openDisk(cfg)
	if err != nil {
		return err
	}
	defer w.disk.close()
	w.runtime, err = openRuntime(ctx, cfg)
	if err != nil {
		return fmt.Errorf("opening the runtime: %w", err)
	}
	defer w.runtime.Close()
	w.runtime.BorrowFrom(w)
	w.spool, err = spool.Open(wal.OS, filepath.Join(cfg.Dir, "spool"))
	if err != nil {
		return fmt.Errorf("opening the spool: %w", err)
	}
	defer w.spool.Close()

	w.pauses.Least, w.pauses.CatchUp = timing.NoticedPause, exitsHeardWithin
	kind := sandbox.Kind{
		Capacity: cfg.Capacity, Roots: w.runtime.Roots(), Runtime: w.runtime.Name(),
		Features: sandbox.FeaturesOf(w.runtime.CheckImages() == nil, cfg.Lean) | sandbox.Raises, LargestDiskMiB: w.largestDiskMiB(),
	}
	if _, ok := w.runtime.(runtime.Grouper); ok && kind.Features&sandbox.Images != 0 {
		kind.Features |= sandbox.Groups
	}
	if slices.Contains(w.runtime.Isolations(), sandbox.IsolationGVisor) {
		kind.Features |= sandbox.GVisor
	}
	w.info = kind.Info()
	w.info.Name, w.info.Address, w.info.Host = cfg.Name, cmp.Or(cfg.Advertise, cfg.Listener.Addr().String()), cfg.Host
	w.info.Zone = cfg.Zone
	w.info.Boot, w.info.Pid, w.info.PreferredWitness = rand.Uint64(), uint32(os.Getpid()), cfg.PreferredWitness
	w.templates = w.newTemplates()
	w.desk = admission.New(admission.Config{
		Cell: uint32(cfg.Cell), Kind: kind, SpoolBytes: cfg.SpoolBytes, ScratchMiB: cfg.ScratchMiB, Needs: group.Needs(w.runtime), Host: w.runtime.Host(), Generations: cfg.Generation,
		SpooledBy: func(tenant string) (int64, bool) { return w.spool.BytesOf(tenant), w.hasTenants() },
	})
	keys, err := witness.Open(wal.OS, filepath.Join(cfg.Dir, "witness"), cfg.Name, w.info.Boot)
	if err != nil {
		return fmt.Errorf("opening the witness's map: %w", err)
	}
	defer keys.Close()
	if err := w.disk.keepWatermark(keys, cfg.Logger); err != nil {
		return fmt.Errorf("removing a watermark that is out of date: %w", err)
	}

	ledgers, peers := ledgerclient.NewDirectory(cfg.Network, w.clusterMap.Newest), rpc.NewPeers(cfg.Network)
	defer ledgers.Close()
	defer peers.Close()
	bulk := rpc.NewPeers(cfg.Network.ForResults()) // so that no claim waits behind an image
	defer bulk.Close()
	w.images, err = w.openImages(bulk)
	if err != nil {
		return fmt.Errorf("opening the cache of images: %w", err)
	}
	defer w.images.Close()
	bulkLedgers := ledgerclient.NewDirectory(cfg.Network, w.clusterMap.Newest)
	defer bulkLedgers.Close()
	w.bulkLedger = bulkLedgers.Cell(uint32(cfg.Cell))
	w.ledger, w.claimant = ledgers.Cell(uint32(cfg.Cell)), claim.NewClaimant(ledgers, peers)
	witnessLedgers := ledgerclient.NewDirectory(cfg.Network, w.clusterMap.Newest)
	defer witnessLedgers.Close()
	w.keeper = claim.NewKeeper(keys, w.claimant, witnessLedgers, uint32(cfg.Cell), cfg.Logger, w.tell)
	w.keeper.BeforeRelay = w.letVotesGoFirst
	debug.FreeOSMemory() // opening the runtime takes twice the heap that a worker needs afterwards, and a host has hundreds
	return w.serve(ctx)
}

// openRuntime waits for as long as the host takes to end what the worker's last run left, as when its kernel has stalled.
// No other worker can be using the directory, since this one has its lock.
func openRuntime(ctx context.Context, cfg Config) (runtime.Runtime, error) {
	for {
		opened, err := cfg.OpenRuntime(filepath.Join(cfg.Dir, "runtime")) // which waits for some seconds itself
		if !errors.Is(err, runtime.ErrStillDying) {
			return opened, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-cfg.Terminated:
			return nil, err
		default:
			cfg.Logger.Warn("still waiting to start", "because", err)
		}
	}
}

func (w *worker) serve(ctx context.Context) error {
	w.startedAt = time.Now()
	w.server = w.cfg.Network.NewServer(w.cfg.Cell)
	w.requestMargin, w.server.HoldLarge = semaphore.NewWeighted(marginRequestBytes), w.holdRequest
	nodev1.RegisterWorkerServer(w.server, w)
	nodev1.RegisterWitnessServer(w.server, w.keeper)
	metrics.SetReadiness(w.ready)

	// The rest goes on until the last incarnation has left, so that its results can be shipped.
	group, ctx := errgroup.WithContext(ctx)
	rest, stop := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error { defer stop(); return w.liveUntilDrained(ctx) })
	group.Go(func() error { return rpc.Serve(rest, w.server, w.cfg.Listener) })
	group.Go(func() error { w.keeper.Run(rest); return nil })
	group.Go(func() error { return w.clusterMap.Run(rest, w.bulkLedger) })
	group.Go(func() error { w.dropImagesWhenRetired(rest); return nil })
	group.Go(func() error { w.serveNotice(rest); return nil })
	group.Go(func() error { w.pauses.Run(rest); return nil })
	for _, ship := range []func(context.Context, spool.Shipping){w.spool.Ship, w.spool.ShipAhead} {
		group.Go(func() error {
			peers := rpc.NewPeers(w.cfg.Network.ForResults())
			defer peers.Close()
			collectors := func() (uint64, []string) { return w.server.Life.Load(), *w.collectors.Load() }
			ship(rest, spool.Shipping{
				Worker: w.cfg.Name, Cell: uint32(w.cfg.Cell), Peers: peers, Collectors: collectors, Linger: w.linger, Unreadable: w.unreadable,
			})
			return nil
		})
	}
	return group.Wait()
}

// tell asks for a publish soon.
func (w *worker) tell() { env.Wake(w.news) }

func (w *worker) linger() time.Duration { return time.Duration(w.lingerMs.Load()) * time.Millisecond }

// tellLater is for news of sandboxes, which can wait for more. It is called with mu held.
func (w *worker) tellLater() {
	if w.newsTimer == nil {
		w.newsTimer = time.AfterFunc(time.Until(w.newsFrom), w.tell)
	}
}
