// Package collector packs the results of many workers into segments, writes each to the store,
// commits it to the ledger, and only then acknowledges it. It also reads results for schedulers.
// It keeps nothing durable, so any of a cell's collectors can do another's work.
package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/images/library"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/process/metrics"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	announceEvery   = time.Second
	announceTimeout = 2 * timing.SlowRoundTrip
	// warnEvery is how often a replica that does not answer is logged, since its address may be wrong.
	warnEvery = 15 * time.Second
	// announceSooner applies until the ledger has answered with a cell ID.
	announceSooner = 100 * time.Millisecond
)

var errNoLedger = errors.New("it has not heard from its ledger, or that has no cell ID yet. A new cluster waits for `swarmbox init`")

// Config is what a collector needs.
type Config struct {
	Listener net.Listener
	// Advertise is the address that others dial. The default is the listener's.
	Advertise  string
	Zone       string
	Cell       int
	Ledgers    topology.Ledgers
	AddedCells int // how many of those come after the first map's
	// Store is a directory or a URL; see store.Open.
	Store   string
	Images  library.Config
	Network rpc.Network
	Logger  *slog.Logger
}

type collector struct {
	nodev1.UnimplementedCollectorServer
	Config
	ctx     context.Context
	refuse  context.CancelCauseFunc // ends Run with an error
	ledger  *ledgerclient.Cell
	cells   *ledgerclient.Directory
	server  *wire.Server
	store   *guardedStore
	library *library.Library
	cache   cache
	turns   *turns
	reads   *reads
	shares  shares
	sizes   *sizes
	// hasCommitted says that a segment has been committed since the collector started.
	hasCommitted  atomic.Bool
	receiptKeeper receiptKeeper
	// sweptEarlier says that a sweep has met segments of an earlier life, since they were last looked over.
	sweptEarlier atomic.Bool
	// notesDue says that the ledger may have notes to store.
	notesDue atomic.Bool
	// owners has each replica's last *nodev1.Owners, so that snapshots are stored while the ledger is down.
	owners sync.Map
	// stamping is held while a stamp is written. It is taken before mu.
	stamping sync.Mutex

	mu        sync.Mutex
	proof     *nodev1.StoreProof
	clockMs   int64
	latest    *nodev1.AnnounceResponse // nil until the ledger has answered with a cell ID
	heardIDAt time.Time
	search    search
	// ownStamp is the last that this collector has written in this life.
	ownStamp    uint64
	dueStamping *stamping
	// drawUnder is the founding of a ledger that is being founded, and formerID the cell ID that a ledger has lost.
	drawUnder uint64
	formerID  string
	// The foundings that were marked in the store when the founding listedUnder was first heard.
	foundings   []uint64
	listedUnder uint64
	// The latest announcement's answer whose receipt is kept, and the receipts that were last read from the store.
	receipt        *nodev1.AnnounceResponse
	storedReceipts [][]byte
	receiptReadAt  time.Time
	lastCommit     *nodev1.CommitResponse
	packer         packer
	due            *time.Timer // calls the packer again
	storeErr       error       // why the store is taken to be down
	probing        bool
}

// Run serves until ctx ends. It starts, and announces itself, whether or not the store is up.
func Run(ctx context.Context, config Config) error {
	objects, err := store.Open(config.Store)
	if err != nil {
		return err
	}
	return RunOn(ctx, config, objects)
}

// RunOn is Run with a store that is already open, such as a simulated one.
func RunOn(ctx context.Context, config Config, objects store.Store) error {
	if err := config.Ledgers.CheckCell(config.Cell); err != nil {
		return err
	}
	config.Advertise = cmp.Or(config.Advertise, config.Listener.Addr().String())
	config.Logger = cmp.Or(config.Logger, slog.Default())
	cells := ledgerclient.NewDirectory(config.Network, topology.NewNewest(config.Ledgers, config.AddedCells))
	defer cells.Close()
	unfit, refuse := context.WithCancelCause(context.Background())
	defer refuse(nil)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(unfit, stop)

	c := &collector{Config: config, ctx: ctx, refuse: refuse, cells: cells, ledger: cells.Cell(uint32(config.Cell)), turns: newTurns(), reads: newReads(), sizes: newSizes()}
	c.store = &guardedStore{Store: objects, folder: c.folder(), cellID: c.cellID, foreign: c.storeFailed}
	c.library = c.newLibrary()
	c.receiptKeeper.readAgain = make(chan struct{}, 1)
	c.server = config.Network.ForResults().NewServer(config.Cell)
	nodev1.RegisterCollectorServer(c.server, c)
	metrics.SetReadiness(c.ready)
	c.mu.Lock()
	c.due = time.AfterFunc(0, c.writeWhenDue)
	c.mu.Unlock()
	maps := ledgerclient.NewMapFollower(cells.Newest)
	go func() {
		if unfit := maps.Run(ctx, c.ledger); unfit != nil {
			refuse(unfit)
		}
	}()
	for replica := range c.ledger.Addresses() {
		go c.announceLoop(replica, maps)
	}
	go c.searchLoop()
	go c.readReceiptLoop()
	go c.receiptLoop()
	go c.sweepLoop()
	go c.sweepStampsLoop()
	go c.followOtherCellsLoop()
	go c.fileLoop()
	go c.notesLoop()
	go c.reindexLoop()
	err := rpc.Serve(ctx, c.server, config.Listener)
	return cmp.Or(context.Cause(unfit), err)
}

func (c *collector) announceLoop(replica int, maps *ledgerclient.MapFollower) {
	warnedAt := time.Now()
	var failedAt time.Time
	var ownersVersion uint32
	for pause := announceSooner; c.ctx.Err() == nil; {
		next := time.Now().Add(pause)
		ctx, cancel := progress.Watch(c.ctx, env.Env{}, announceTimeout)
		req := &nodev1.AnnounceRequest{Address: c.Advertise, Zone: c.Zone, OtherCellId: c.otherCellID(), OwnersVersion: ownersVersion}
		c.reportSearch(req)
		req.Receipts, req.StoreReceiptRead = c.receipts(failedAt)
		req.StoredFoundings, req.ListedUnder = c.storedFoundings()
		resp, err := c.ledger.Replica(replica).Announce(ctx, req)
		cancel()
		if err != nil {
			failedAt, ownersVersion = time.Now(), 0 // it may come back from another disk
		} else if !req.StoreReceiptRead {
			env.Wake(c.receiptKeeper.readAgain)
		}
		if unfit := topology.CheckLevel(resp.GetFeatureLevel()); unfit != nil {
			c.refuse(unfit)
		} else if err == nil {
			c.heard(resp)
			if resp.Owners != nil {
				c.owners.Store(replica, resp.Owners)
				ownersVersion = resp.Owners.Version
			}
			maps.HearVersion(resp.MapVersion)
			pause = announceEvery
			if resp.CellId == "" {
				pause = announceSooner
			}
		} else if c.ctx.Err() == nil && time.Since(warnedAt) > warnEvery {
			warnedAt = time.Now()
			c.Logger.Warn("no answer from a ledger replica", "error", err)
		}
		ctxtime.Sleep(c.ctx, time.Until(next))
	}
}

func (c *collector) heard(resp *nodev1.AnnounceResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if resp.CellId == "" {
		c.beginSearch(resp)
		return
	}
	c.search = search{}
	if resp.NotesDue {
		c.notesDue.Store(true)
	}
	// Until then there is nothing to vouch for, and the ledger may be a restored one whose latest disks will yet come back.
	if len(resp.Receipt) > 0 && c.hasCommitted.Load() {
		c.receipt = resp
	}
	if time.Since(c.heardIDAt) > relistAfter {
		c.listedUnder = 0
	}
	if resp.CellId != c.latest.GetCellId() || foundingMark(resp) != foundingMark(c.latest) || c.listedUnder == 0 && !c.probing {
		c.storeDown(errNotTried)
	}
	if c.server.Life.Swap(resp.Life) != resp.Life {
		c.clockMs, c.proof, c.ownStamp = 0, nil, 0
		go c.recallStamp(resp.Life)
	}
	c.proof = laterProof(c.proof, resp.StoreProof)
	c.latest, c.heardIDAt = resp, time.Now()
	// A replica that is cut off is behind the others.
	c.clockMs = max(c.clockMs, resp.ClockMs)
}

// ready returns nil if the collector can store results.
func (c *collector) ready() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.latest == nil:
		return c.whyNoCellID()
	case c.storeErr != nil:
		return fmt.Errorf("the store is down: %w", c.storeErr)
	}
	return nil
}

// folderAndClock returns what goes in a new segment's name.
func (c *collector) folderAndClock() (folder uint64, clockMs int64, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.latest == nil {
		return 0, 0, c.unavailable(c.whyNoCellID())
	}
	return c.latest.Folder, c.clockMs, nil
}

// folder names the cell's folder in the store.
func (c *collector) folder() string { return folderOf(c.Cell) }

func folderOf(cell int) string { return fmt.Sprint("cell-", cell) }

func (c *collector) unavailable(why any) error {
	return sandbox.Unavailable("the collector at %s is unavailable: %v", c.Advertise, why)
}
