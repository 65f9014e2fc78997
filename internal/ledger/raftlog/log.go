// Package raftlog is a replicated log with checkpoints. It runs one replica (package core) on real
// files, goroutines and time, and connects it to its peers (peers.go).
package raftlog

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/raftlog/core"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/wal"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

const (
	// MaxEntryBytes is the largest entry that Append takes.
	MaxEntryBytes = 8 << 20
	// handOverTime is the most that a leader which is told to stop waits to hear of a successor.
	handOverTime = 400 * time.Millisecond
)

// ErrNoLeader means that this replica knows no leader, or lost the one that it had asked.
var ErrNoLeader = core.ErrNoLeader

// Machine is the state that the log builds.
type Machine = core.Machine

// A Loss is what an operator is asked to accept.
type Loss = core.Loss

// Config describes one replica of a group.
type Config struct {
	Dir     string
	Peers   []string // HOST:PORT of each replica's peer port, this one's included
	Self    int      // this replica's index in Peers
	Listen  string   // HOST:PORT to bind
	Name    string   // names the group; a directory or a peer of another name is refused
	Cell    int
	Network rpc.Network  `json:"-"`
	Logger  *slog.Logger `json:"-"`
}

// Log is one replica of the log.
type Log struct {
	cfg        Config
	replicaCfg core.Config
	outboxes   [][2]outbox // by replica and connection
	stop       context.CancelCauseFunc
	jobs       sync.WaitGroup
	routes     []atomic.Pointer[route] // by replica
	moved      atomic.Pointer[map[int]string]

	mu      sync.Mutex
	replica *core.Replica // nil unless Run is running it
	stopped chan struct{}
}

// New returns a replica that does nothing until Run.
func New(cfg Config, m Machine) *Log {
	l := &Log{cfg: cfg, routes: make([]atomic.Pointer[route], len(cfg.Peers)), stopped: make(chan struct{}), replicaCfg: core.Config{
		Self: cfg.Self, Replicas: len(cfg.Peers), Name: cfg.Name, FS: wal.OS, Dir: cfg.Dir, Machine: m,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: cfg.Logger,
	}}
	l.SetPeers(cfg.Peers)
	return l
}

// Run joins the group and applies its entries until ctx ends, and then returns nil. It returns an
// error only for what waiting cannot cure, such as another group's directory.
func (l *Log) Run(ctx context.Context) error {
	defer close(l.stopped)
	if l.cfg.Self < 0 || l.cfg.Self >= len(l.cfg.Peers) {
		return fmt.Errorf("there is no %s", l.replicaCfg.Identity(l.cfg.Self))
	}
	lock, err := lockDir(l.cfg.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	listener, err := l.cfg.Network.Listen(l.cfg.Listen)
	if err != nil {
		return fmt.Errorf("ledger peer port: %w", err)
	}
	defer listener.Close()

	l.replicaCfg.WatermarksDir, err = wal.WatermarksDir("ledger")
	if err == nil {
		l.replicaCfg.Watermarks = wal.OS
	} else {
		l.cfg.Logger.Warn("ledger replica has nowhere to keep its watermark, so after a restart it will need a leader or all of its peers", "error", err)
	}

	running, stop := context.WithCancelCause(context.WithoutCancel(ctx)) // which outlasts ctx, for the handover
	defer stop(nil)
	l.stop = stop
	l.startSenders(running)
	l.mu.Lock()
	l.replica, err = core.Open(l.replicaCfg, host{l})
	l.mu.Unlock()
	if err != nil {
		return err
	}
	defer l.close()
	go func() { stop(l.servePeers(running, listener)) }()
	go l.exportHealth(running)

	select {
	case <-running.Done():
		return context.Cause(running)
	case <-ctx.Done():
		l.handOver(running)
		return nil
	}
}

// lockDir keeps other processes out until it is closed.
func lockDir(path string) (io.Closer, error) {
	if err := wal.OS.MakeDir(path); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		dir.Close()
		return nil, fmt.Errorf("%s is in use by another ledger: %w", path, err)
	}
	return dir, nil
}

// handOver spares the group the wait for a silent leader.
func (l *Log) handOver(ctx context.Context) {
	if leader, ok := l.Leader(); !ok || leader != l.cfg.Self || len(l.cfg.Peers) == 1 {
		return
	}
	l.with((*core.Replica).StepDown)
	ctx, cancel := context.WithTimeout(ctx, handOverTime)
	defer cancel()
	for range ctxtime.Ticks(ctx, 5*time.Millisecond) {
		if _, ok := l.Leader(); ok {
			return
		}
	}
}

// close returns once nothing more will touch the directory.
func (l *Log) close() {
	l.mu.Lock()
	r := l.replica
	l.replica = nil
	l.mu.Unlock()
	l.jobs.Wait()
	r.Close()
}

// with calls the replica, and reports whether it is running.
func (l *Log) with(call func(*core.Replica)) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.replica != nil {
		call(l.replica)
	}
	return l.replica != nil
}

// Append returns nil once entry is committed and the local Machine has applied it. After an
// error the entry may still commit.
func (l *Log) Append(ctx context.Context, entry []byte) error {
	if len(entry) > MaxEntryBytes {
		return fmt.Errorf("log entry of %d bytes is over the limit of %d", len(entry), MaxEntryBytes)
	}
	return l.request(ctx, func(r *core.Replica, done func(error)) { r.Append(entry, done) })
}

// Barrier returns nil once the local Machine has applied all that committed before the call.
func (l *Log) Barrier(ctx context.Context) error { return l.request(ctx, (*core.Replica).Barrier) }

// Unapplied returns the end of the log, which has all that committed before the call and is not yet applied. It needs no leader.
func (l *Log) Unapplied(ctx context.Context) ([][]byte, error) {
	var unapplied [][]byte
	err := l.request(ctx, func(r *core.Replica, done func(error)) {
		r.Unapplied(func(entries [][]byte, err error) { unapplied = entries; done(err) })
	})
	if err != nil {
		return nil, err
	}
	return unapplied, nil
}

func (l *Log) request(ctx context.Context, start func(*core.Replica, func(error))) error {
	done := make(chan error, 1)
	if !l.with(func(r *core.Replica) { start(r, func(err error) { done <- err }) }) {
		return core.ErrCatchingUp
	}
	select {
	case err := <-done:
		return err
	case <-l.stopped:
		return ErrNoLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Leader returns the replica that leads. ok is false if none is known, or if this replica has
// not caught up.
func (l *Log) Leader() (leader int, ok bool) {
	l.with(func(r *core.Replica) { leader, ok = r.Leader() })
	return leader, ok
}

// Generation is one more than the number of losses that the group has accepted since its founding.
// It is zero until the replica has caught up.
func (l *Log) Generation() (generation uint64) {
	l.with(func(r *core.Replica) { generation = r.Generation() })
	return generation
}

// Founding returns the ID of the group's founding. It is zero until the replica has caught up.
func (l *Log) Founding() (id uint64) {
	l.with(func(r *core.Replica) { id = r.Founding() })
	return id
}

// AskConsent says which loss the Machine has found, if any, and reports whether this replica's operator
// has accepted it. It does not wait. The zero Loss removes the files of the last one.
func (l *Log) AskConsent(loss Loss) (given bool) {
	l.with(func(r *core.Replica) { given = r.AskConsent(loss) })
	return given
}

// Ready returns nil if the replica counts towards its group's majority, and otherwise says why it does not.
func (l *Log) Ready() error {
	err := core.ErrCatchingUp
	l.with(func(r *core.Replica) { err = r.Ready() })
	return err
}

// Describe returns what it takes to explain a stall.
func (l *Log) Describe() (state string) {
	l.with(func(r *core.Replica) { state = r.Describe() })
	return state
}

// host implements core.Host. The replica calls it with mu held.
type host struct{ *Log }

func (host) Now() time.Time { return time.Now() }

func (h host) resume(then func()) { h.with(func(*core.Replica) { then() }) }

func (h host) After(wait time.Duration, then func()) { time.AfterFunc(wait, func() { h.resume(then) }) }

func (h host) Disk(work, then func()) { h.Compute(work, then) }

func (h host) Compute(work, then func()) {
	h.jobs.Go(func() {
		work()
		h.resume(then)
	})
}

func (h host) Send(to int, on core.Connection, e *ledgerv1.Envelope) { h.outboxes[to][on].put(e) }

func (h host) Fail(err error) { h.stop(err) }
