package runtime

import (
	goscheduler "runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/timing"
)

// yieldAfter is how long a worker works at a backlog of exits before it offers its CPU to other processes. If dozens of
// workers each used the kernel's whole slice, every message would wait for all of them.
const yieldAfter = 100 * time.Microsecond

// yieldUntil is the wait from which a backlog yields no more. Beside processes that never rest, each yield costs their
// whole slices, and statuses would be late for that alone.
const yieldUntil = timing.StatusLag / 2

// An ExitQueue makes a worker's exits take turns. Go runs goroutines in order, so on a host that is short of CPU
// thousands of exits would otherwise come before the next start, and before the renewal of the lease.
// Its zero value is ready for use.
type ExitQueue struct {
	mu    sync.Mutex
	exits []queuedExit // oldest first; the first has the turn

	worked time.Duration // since the last yield; guarded by the turn
}

type queuedExit struct {
	since time.Time
	turn  chan struct{}
}

// InTurn waits for a turn, and does an exit's work in it. That work may use the CPU, but must wait for nothing.
func (q *ExitQueue) InTurn(work func()) {
	<-q.join()
	defer q.leave()
	// All else that is ready goes first. With one thread, that is also what makes the other exits find the turn taken.
	goscheduler.Gosched()
	began := time.Now()
	work()
	q.worked += time.Since(began)
	if q.shouldYield() {
		q.worked = 0
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // it cannot fail
	}
}

func (q *ExitQueue) shouldYield() bool {
	wait := q.LongestWait()
	return q.worked >= yieldAfter && wait > 0 && wait < yieldUntil
}

func (q *ExitQueue) join() <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	turn := make(chan struct{})
	if len(q.exits) == 0 {
		close(turn)
	}
	q.exits = append(q.exits, queuedExit{time.Now(), turn})
	return turn
}

func (q *ExitQueue) leave() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.exits[0], q.exits = queuedExit{}, q.exits[1:]
	if len(q.exits) > 0 {
		close(q.exits[0].turn)
	}
}

// LongestWait is how long the oldest exit has been waiting for its turn.
func (q *ExitQueue) LongestWait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.exits) < 2 {
		return 0
	}
	return time.Since(q.exits[1].since)
}
