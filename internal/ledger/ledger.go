// Package ledger is one replica of a cell's ledger. It batches calls into a replicated log (package
// raftlog), applies that log to the cell's state (package state), and answers from the state.
package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/batch"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/ledger/raftlog/core"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/process/metrics"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The default retentions.
const (
	DefaultRetention       = timing.DefaultRetention
	DefaultResultRetention = 24 * time.Hour
)

const (
	choresEvery  = 100 * time.Millisecond
	auditTimeout = 3 * time.Second

	// A replica's writes a second are bounded, however many workers and sandboxes its cell has.
	leaseWritesPerS  = 8
	urgentWritesPerS = 400
	// An entry is closed once it is this large.
	fullEntryBytes = 1 << 20
	// A write waits this long for the one before, which is enough unless the network is slow.
	overlapAfter = 250 * time.Millisecond
)

// Config is what a replica needs.
type Config struct {
	Listener      net.Listener
	Ledgers       topology.Ledgers
	AddedCells    int // how many of those come after the first map's
	Cell, Replica int
	Dir, Zone     string
	// A new cell takes these retentions. One that exists keeps its own, unless they are the Replaced ones.
	Retention, ResultRetention                 time.Duration
	ReplacedRetention, ReplacedResultRetention time.Duration
	Network                                    rpc.Network
	Logger                                     *slog.Logger

	boot uint64
}

// A queue turns many commands into few writes. Do returns nil once the command has been committed, and
// applied on this replica. One whose caller has gone is dropped, since it may be too old to renew a lease.
type queue = batch.Queue[*ledgerv1.Command]

// A Log is a *raftlog.Log, or the simulation's.
type Log interface {
	Append(ctx context.Context, entry []byte) error
	Barrier(ctx context.Context) error
	Unapplied(ctx context.Context) (entries [][]byte, err error)
	Leader() (replica int, ok bool)
	Generation() uint64
	Founding() uint64
	AskConsent(loss raftlog.Loss) (given bool)
	Ready() error
}

type ledger struct {
	nodev1.UnimplementedLedgerServer
	cfg Config
	env env.Env
	log Log
	// cells follows the state's map.
	cells *ledgerclient.Directory
	// heardPresentMap is set once cells has had a map from a replica that is up to date.
	heardPresentMap atomic.Bool
	// dialled has the replicas' addresses as the log has them.
	dialled atomic.Pointer[[]string]
	// comparedWithAll is set by recoverMaps.
	comparedWithAll atomic.Pointer[comparison]
	pausesAgreedAt  sync.Map // by cell
	// Two queues, so that leases never wait behind results or keys.
	leases, urgent *queue
	barriers       *batch.Queue[struct{}]
	extensions     extensions
	admission
	cancels    cancels
	killLoans  killLoans
	collectors roster
	schedulers roster
	digests    digests
	demands    demands
	identity   identity

	mu       sync.RWMutex
	state    *state.State
	feedGrew chan struct{} // closed and replaced when any feed grows
}

// Run serves until ctx ends, or the replica has been moved to another address.
func Run(ctx context.Context, cfg Config) (err error) {
	movedAway := filepath.Join(cfg.Dir, movedAwayFile)
	if to, err := os.ReadFile(movedAway); err == nil {
		cfg.Logger.Warn("this replica has been moved, so it does not start", "to", string(to), "according_to", movedAway)
		return nil
	}
	if cfg.Network.MovedLedgers, err = readMoved(cfg.Dir, cfg.Network.MovedLedgers); err != nil {
		return err
	}
	logConfig, err := cfg.logConfig()
	if err != nil {
		return err
	}
	var log *raftlog.Log
	l := newLedger(ctx, cfg, func(m raftlog.Machine) Log {
		log = raftlog.New(logConfig, m)
		log.SetMoved(movedPeers(cfg.Ledgers[cfg.Cell], cfg.Network.MovedLedgers))
		return log
	})
	l.dialled.Store(new(cfg.members()))
	server := cfg.Network.NewServer(cfg.Cell)
	server.Intercept, server.Urgent = l.admit(server.Intercept), renewals
	nodev1.RegisterLedgerServer(server, l)
	metrics.SetReadiness(l.ready)

	outer := ctx
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return log.Run(ctx) })
	group.Go(func() error { return rpc.Serve(ctx, server, cfg.Listener) })
	for _, loop := range l.loops() {
		group.Go(func() error { loop(ctx); return nil })
	}
	group.Go(func() error { l.askWherePeersAre(ctx); return nil })
	group.Go(func() error { return l.followMoves(ctx, log) })
	if err = group.Wait(); errors.Is(err, errMovedAway) || errors.Is(err, core.ErrReplaced) && l.wasReplacedByAMove(outer) {
		cfg.Logger.Info("this replica has been moved, and its directory is no longer needed", "to", l.addressOf(cfg.Replica))
		return os.WriteFile(movedAway, []byte(l.addressOf(cfg.Replica)), 0o600)
	}
	return err
}

// Simulate is Run for the simulation, which has its own log, and delivers calls to the service through the interceptor.
func Simulate(ctx context.Context, cfg Config, openLog func(raftlog.Machine) Log) (nodev1.LedgerServer, grpc.UnaryServerInterceptor) {
	l := newLedger(ctx, cfg, openLog)
	for _, loop := range l.loops() {
		l.env.Go(func() { loop(ctx) })
	}
	return l, l.admit(nil)
}

func newLedger(ctx context.Context, cfg Config, openLog func(raftlog.Machine) Log) *ledger {
	cfg.boot = cfg.Network.Env().Uint64()
	l := &ledger{
		cfg: cfg, env: cfg.Network.Env(), state: state.New(cfg.stateConfig()),
		feedGrew: make(chan struct{}), admission: newAdmission(), cancels: newCancels(),
		killLoans: killLoans{until: map[uint32]time.Time{}},
	}
	l.cells = ledgerclient.NewDirectory(cfg.Network, topology.NewNewest(cfg.Ledgers, cfg.AddedCells))
	l.log = openLog(l)
	l.leases, l.urgent = l.newQueue(ctx, leaseWritesPerS), l.newQueue(ctx, urgentWritesPerS)
	l.barriers = batch.NewQueue(batch.Config[struct{}]{
		Send: func([]struct{}) error { return l.log.Barrier(ctx) }, PerSecond: barriersPerS, OverlapAfter: overlapAfter, Env: l.env,
	})
	l.extensions.queue = batch.NewQueue(batch.Config[*extension]{
		Send: func(asked []*extension) error { return l.clearExtensions(ctx, asked) }, PerSecond: extensionChecksPerS, OverlapAfter: overlapAfter, Env: l.env,
	})
	return l
}

// loops is a replica's background work.
func (l *ledger) loops() []func(context.Context) {
	return []func(context.Context){l.doChores, l.checkRetentions, l.auditLogged, l.keepMap, l.followPauses, l.moveKeys, l.makeDigests, l.watchKills}
}

func (cfg Config) firstLedgers() topology.Ledgers {
	return cfg.Ledgers[:len(cfg.Ledgers)-cfg.AddedCells]
}

func (cfg Config) stateConfig() state.Config {
	return state.Config{
		Cell: cfg.Cell, Cells: len(cfg.firstLedgers()), Replica: cfg.Replica, Replicas: len(cfg.Ledgers[cfg.Cell]), Boot: cfg.boot, Zone: cfg.Zone,
		Retention:       cmp.Or(cfg.Retention, DefaultRetention),
		ResultRetention: cmp.Or(cfg.ResultRetention, DefaultResultRetention),
	}
}

// members returns where the flags say that the cell's replicas are.
func (cfg Config) members() (members []string) {
	for _, listed := range cfg.Ledgers[cfg.Cell] {
		members = append(members, topology.Moved(cfg.Network.MovedLedgers).Of(listed))
	}
	return members
}

func (cfg Config) logConfig() (c raftlog.Config, err error) {
	// The first map follows from the first number of cells, so the name keeps that number from changing.
	c = raftlog.Config{Dir: cfg.Dir, Self: cfg.Replica, Logger: cfg.Logger, Name: fmt.Sprintf("cell-%d-of-%d", cfg.Cell, len(cfg.firstLedgers()))}
	c.Cell, c.Network = cfg.Cell, cfg.Network
	if c.Peers, err = peerAddresses(cfg.members()); err != nil {
		return c, err
	}
	c.Listen, err = topology.PeerAddress(cfg.Listener.Addr().String())
	return c, err
}

// Apply implements raftlog.Machine.
func (l *ledger) Apply(entry []byte) {
	commands, err := state.ReadEntry(entry)
	if err != nil { // to go on would be to differ from the replicas that can read it
		panic(fmt.Sprintf("the log has an entry that this version of Swarmbox cannot apply, so start a later version: %v", err))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	head, panel := l.state.FeedHead(), l.state.Panel()
	l.state.Apply(commands, l.env.Now())
	l.followMap()
	if l.state.FeedHead() != head {
		close(l.feedGrew)
		l.feedGrew = make(chan struct{})
	}
	l.cancels.stateChanged()
	if now := l.state.Panel(); now.Epoch != panel.Epoch || now.Fast != panel.Fast {
		l.cfg.Logger.Info("panel changed", "epoch", now.Epoch, "fast", now.Fast, "seats", now.SeatNames())
	}
}

// Snapshot implements raftlog.Machine.
func (l *ledger) Snapshot() []byte { return peek(l, (*state.State).Checkpoint) }

// Restore implements raftlog.Machine.
func (l *ledger) Restore(snapshot []byte) error {
	restored, err := state.Restore(l.cfg.stateConfig(), snapshot, l.env.Now())
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	restored.KeepClock(l.state)
	l.state = restored
	l.followMap()
	l.cancels.stateChanged()
	return nil
}

func (l *ledger) newQueue(ctx context.Context, writesPerS rate.Limit) *queue {
	return batch.NewQueue(batch.Config[*ledgerv1.Command]{
		Send:      func(commands []*ledgerv1.Command) error { return l.append(ctx, commands) },
		PerSecond: writesPerS, OverlapAfter: overlapAfter, Size: (*ledgerv1.Command).SizeVT, FullSize: fullEntryBytes, Env: l.env,
	})
}

func (l *ledger) append(ctx context.Context, commands []*ledgerv1.Command) error {
	generation := l.log.Generation()
	if generation == 0 {
		return raftlog.ErrNoLeader
	}
	if generation > peek(l, (*state.State).Generation) { // a new life, before anything else is applied
		commands = slices.Concat([]*ledgerv1.Command{{Found: l.env.Uint64() | 1, Generation: generation, AwaitsMark: true}}, commands)
	}
	entry, err := peek(l, func(s *state.State) *ledgerv1.Batch { return s.Batch(commands, l.env.Now()) }).MarshalVT()
	if err != nil {
		return err
	}
	began := time.Now()
	err = l.log.Append(ctx, entry)
	metrics.Ledger.Wrote(len(entry), began, err)
	return err
}

// ready returns nil if this replica counts towards its group's majority, so that another may be stopped.
func (l *ledger) ready() error {
	return cmp.Or(l.log.Ready(), l.refusal(""))
}

func (l *ledger) leads() bool {
	leader, ok := l.log.Leader()
	return ok && leader == l.cfg.Replica
}

// doChores proposes verdicts, panels and expiry as they fall due.
func (l *ledger) doChores(ctx context.Context) {
	for range l.env.Ticks(ctx, choresEvery) {
		if _, ok := l.log.Leader(); !ok {
			continue
		}
		if !peek(l, (*state.State).HasCaughtUp) { // waiting for the lock would keep every reader out
			l.mu.Lock()
			l.state.CaughtUp(l.env.Now())
			l.mu.Unlock()
		}
		leads := l.leads()
		commands := peek(l, func(s *state.State) []*ledgerv1.Command { return s.Chores(l.env.Now(), leads, l.env.Uint64()) })
		commands = slices.DeleteFunc(l.withIdentityChores(commands), l.isHastyPanel)
		for _, c := range commands {
			if c.Expire != nil {
				c.Expire.KeepsResumes = !l.cellsAgreeOnPauses()
			}
		}
		if len(commands) == 0 {
			continue
		}
		if err := l.append(ctx, commands); err != nil {
			l.cfg.Logger.Debug("chores are put off", "error", err)
		}
	}
}

// auditLogged does for the logged winners what witnesses do for their maps: it forgets those that
// have expired, and gets orphans into their feeds.
func (l *ledger) auditLogged(ctx context.Context) {
	for l.env.Sleep(ctx, min(max(peek(l, (*state.State).Retention)/4, choresEvery), 10*time.Second)) {
		if !l.leads() {
			continue
		}
		auditor := l.cells.Cells().Auditor(auditTimeout)
		for chunk := range chunks(peek(l, (*state.State).LoggedAtHome)) {
			fates, _, _ := auditor.Fates(ctx, chunk)
			byFate := map[nodev1.AuditResponse_Fate][]*nodev1.Binding{}
			for i, fate := range fates {
				byFate[fate] = append(byFate[fate], chunk[i])
			}
			auditor.Adopt(ctx, byFate[nodev1.AuditResponse_ORPHANED])
			if expired := byFate[nodev1.AuditResponse_EXPIRED]; len(expired) > 0 {
				_ = l.submit(ctx, &ledgerv1.Command{Forget: expired}) // the next pass tries again
			}
		}
	}
}
