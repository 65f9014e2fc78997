package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	firstRestartDelay   = 200 * time.Millisecond
	longestRestartDelay = 30 * time.Second
	// A node that lives this long has started well, so its next restart is quick again.
	settledAfter = 10 * time.Second
)

var errTerminated = errors.New("terminated")

// Run starts the fleet's nodes, and starts again any that fails. One that exits with code 0, as a
// drained worker does, stays down. Run returns when ctx ends or no node is left, and with an error
// if every node fails at its first start, which means that the flags are wrong.
//
// If f.Terminated is closed, it stops the nodes too, but first lets workers drain.
func (f Fleet) Run(ctx context.Context, logger *slog.Logger) error {
	dir, err := filepath.Abs(filepath.Join(f.Dir, string(f.Role)))
	if err != nil {
		return err
	}
	nodes, err := f.nodes(dir, 0)
	if err != nil {
		return err
	}
	lock, err := lockDir(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	switch f.Role {
	case Worker:
		if nodes, err = f.workers(dir); err == nil {
			err = keepDisks(dir, nodes)
		}
	case Ledger:
		err = keepReplicas(dir, nodes)
	}
	if err != nil {
		return err
	}
	s := &supervisor{fleet: f, nodes: nodes, firstCount: len(nodes), dir: dir, logger: logger, finished: map[*Node]bool{}, idle: make(chan struct{})}
	defer func() { Each(s.current(), (*Node).Stop) }()
	supervising, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	if s.giveUp = giveUp; f.Role == Worker {
		if s.orders, err = listenForOrders(dir); err != nil {
			return err
		}
		defer s.orders.Close()
	}
	if err := StartAll(ctx, nodes); err != nil {
		return err
	}
	logger.Info("started", "role", f.Role, "count", len(nodes), "logs", filepath.Join(dir, logsDir))
	if err := s.run(supervising); ctx.Err() != nil {
		return nil
	} else if !errors.Is(err, errTerminated) {
		return err
	}
	switch f.Role {
	case Worker:
		logger.Info("draining; SIGINT stops at once, and loses the live sandboxes")
		return drainWorkers(ctx, s.current())
	case Scheduler:
		logger.Info("draining; SIGINT stops at once, and kills the commands that have no key")
		_ = Terminate(ctx, nodes...) // one that had failed has lost nothing
	}
	return nil
}

// drainWorkers returns nil only if all have drained, so that their disks are not needed.
func drainWorkers(ctx context.Context, workers []*Node) error {
	err := Terminate(ctx, workers...)
	if err == nil && ctx.Err() != nil {
		return errors.New("the drain was interrupted, so the workers' disks may still have results")
	}
	return err
}

// Terminate sends SIGTERM to nodes, which drains workers and schedulers, and waits until they have exited or ctx ends.
// It returns an error if any exit code was not 0.
func Terminate(ctx context.Context, nodes ...*Node) error {
	for _, n := range nodes {
		n.life().signal(syscall.SIGTERM)
		n.Resume()
	}
	var errs []error
	for _, n := range nodes {
		select {
		case <-ctx.Done():
			return nil
		case <-n.Exited():
		}
		if err := n.Wait(); err != nil {
			errs = append(errs, fmt.Errorf("%s did not stop cleanly (%w); see %s", n.Name, err, n.LogPath))
		}
	}
	return errors.Join(errs...)
}

type supervisor struct {
	fleet      Fleet
	firstCount int
	dir        string
	logger     *slog.Logger
	orders     net.Listener // nil unless they are workers
	giveUp     func(error)
	idle       chan struct{} // closed when busy falls to 0

	falseStarts atomic.Int64
	manifestMu  sync.Mutex

	mu          sync.Mutex
	nodes       []*Node
	finished    map[*Node]bool
	busy        int // the nodes that are being kept up, and any upgrade
	isUpgrading bool
	noticeEnds  time.Time
}

func (s *supervisor) current() []*Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.nodes)
}

func (s *supervisor) run(ctx context.Context) error {
	go func() {
		select {
		case <-ctx.Done():
		case <-s.fleet.Terminated:
			s.giveUp(errTerminated)
		}
	}()
	s.writeManifest()
	s.busy = 1
	for _, n := range s.current() {
		s.supervise(ctx, n)
	}
	if s.orders != nil {
		go takeOrders(s.orders, func(o order) error { return s.obey(ctx, o) })
	}
	s.noteIdle()
	<-s.idle
	return context.Cause(ctx)
}

// supervise is called while the supervisor is busy.
func (s *supervisor) supervise(ctx context.Context, n *Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busy++
	go func() {
		defer s.noteIdle()
		s.keepUp(ctx, n)
	}()
}

func (s *supervisor) noteIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy--; s.busy == 0 {
		close(s.idle)
	}
}

func (s *supervisor) keepUp(ctx context.Context, n *Node) {
	var delay time.Duration
	for first := true; ; first = false {
		began := time.Now()
		select {
		case <-ctx.Done():
			return
		case <-n.Exited():
		}
		if n.Wait() == nil {
			s.finish(n)
			return
		}
		if time.Since(began) > settledAfter {
			delay = 0
		} else if first && !n.generation.isSuccessor() && n.exitedByItself() && s.falseStarts.Add(1) == int64(s.firstCount) {
			s.giveUp(fmt.Errorf("every node failed to start. The end of %s:\n%s", n.LogPath, n.LogTail()))
			return
		}
		delay = min(max(firstRestartDelay, 2*delay), longestRestartDelay)
		s.logger.Warn("ended, and will be started again", "node", n.Name, "outcome", n.Outcome(), "within", delay, "log", n.LogPath)
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay/2 + rand.N(delay/2)):
		}
		if err := n.Start(); err != nil {
			s.logger.Error("cannot start", "error", err) // its last life has ended, so this comes round again
		}
		s.writeManifest()
	}
}

func (s *supervisor) finish(n *Node) {
	s.logger.Info("finished, and stays down", "node", n.Name)
	if n.Role == Worker && n.generation.row().IsRetired() {
		s.remove(n)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.finished[n] = true
}

func (s *supervisor) writeManifest() {
	s.manifestMu.Lock()
	defer s.manifestMu.Unlock()
	if err := writeJSON(filepath.Join(s.dir, manifestFile), manifestOf(s.current())); err != nil {
		s.logger.Warn("cannot list the nodes", "error", err)
	}
}
