package linux

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// A returning worker joins first, and does its chores afterwards. They are light unless it has moved:
// it was started under other cgroups than before, and must replace all of its own. Removing thousands
// holds locks that every start needs, so it is not ready until the host's last such worker has finished.
// See journal/cold-slots.md.

// maxMoveWait is for a worker that was stopped in the middle of its move.
const maxMoveWait = 2 * time.Minute

func (r *linuxRuntime) Ready() bool { return !r.moving.Load() }

// announceMove takes a shared lock, which is held until the chores are done.
func (r *linuxRuntime) announceMove() (err error) {
	if len(r.dock.stale) == 0 {
		return nil
	}
	r.moves, err = os.OpenFile(filepath.Join(r.hostDir, "moves"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	r.undo = append(r.undo, r.moves.Close)
	r.moving.Store(true)
	return retryWhile(unix.EWOULDBLOCK, func() error { return r.lockMoves(unix.LOCK_SH) })
}

func (r *linuxRuntime) lockMoves(how int) error {
	return unix.Flock(int(r.moves.Fd()), how|unix.LOCK_NB)
}

// catchUp does what stockUp has put off. A host's workers take turns, or its starts would wait behind
// hundreds of them for the kernel's locks.
func (e *enclosure) catchUp() {
	for began := time.Now(); e.returning || !e.Ready(); {
		if e.returning {
			e.tryChores()
		}
		if !e.Ready() && (!e.returning && e.movesAreOver() || time.Since(began) > maxMoveWait) {
			e.moving.Store(false)
		}
		if (e.returning || !e.Ready()) && !ctxtime.Sleep(e.broken, restockDelay) {
			return
		}
	}
}

func (e *enclosure) tryChores() {
	turn, err := tryLock(filepath.Join(e.hostDir, "chores"))
	if err != nil {
		return
	}
	defer turn.Close()
	e.dock.removeStale()
	e.restock(e.broken)
	e.returning = false
	if e.moves != nil {
		_ = e.lockMoves(unix.LOCK_UN)
	}
}

func (r *linuxRuntime) movesAreOver() bool {
	defer func() { _ = r.lockMoves(unix.LOCK_UN) }()
	return r.lockMoves(unix.LOCK_EX) == nil
}
