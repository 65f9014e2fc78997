package hostdir

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// A returning worker joins first, and does its chores afterwards. They are light unless it has moved:
// it was started under other cgroups than before, and must replace all of its own. Removing thousands
// holds locks that every start needs, so it is not ready until the host's last such worker has finished.
// See journal/cold-slots.md.

// maxMoveWait is for a worker that was stopped in the middle of its move.
const maxMoveWait = 2 * time.Minute

// A Move is one worker's replacing of its cgroups. The zero value is none.
type Move struct {
	hostDir string
	dock    *Dock
	moving  atomic.Bool
	moves   *os.File // the host's file that all movers lock; nil unless it has moved
}

// IsGoingOn is true from an Announce that finds stale cgroups until Finish is done.
func (m *Move) IsGoingOn() bool { return m.moving.Load() }

// Close gives up the move.
func (m *Move) Close() { m.moves.Close() }

// Announce takes a shared lock, which is held until the chores are done.
func (m *Move) Announce(hostDir string, dock *Dock) (err error) {
	m.hostDir, m.dock = hostDir, dock
	if len(dock.Stale) == 0 {
		return nil
	}
	m.moves, err = os.OpenFile(filepath.Join(m.hostDir, "moves"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	m.moving.Store(true)
	return kernel.RetryWhile(unix.EWOULDBLOCK, func() error { return m.lock(unix.LOCK_SH) })
}

func (m *Move) lock(how int) error {
	return unix.Flock(int(m.moves.Fd()), how|unix.LOCK_NB)
}

// Finish removes the old cgroups. A host's workers take turns, or its starts would wait behind hundreds of them for the kernel's locks.
func (m *Move) Finish(ctx context.Context) {
	for began := time.Now(); m.moving.Load(); {
		if len(m.dock.Stale) > 0 {
			m.tryRemovingStale()
		}
		if len(m.dock.Stale) == 0 && m.areAllOver() || time.Since(began) > maxMoveWait {
			_ = m.lock(unix.LOCK_UN)
			m.moving.Store(false)
		} else if !ctxtime.Sleep(ctx, RestockDelay) {
			return
		}
	}
}

func (m *Move) tryRemovingStale() {
	turn, err := kernel.TryLock(filepath.Join(m.hostDir, "chores"))
	if err != nil {
		return
	}
	defer turn.Close()
	m.dock.RemoveStale()
	_ = m.lock(unix.LOCK_UN)
}

func (m *Move) areAllOver() bool {
	defer func() { _ = m.lock(unix.LOCK_UN) }()
	return m.lock(unix.LOCK_EX) == nil
}
