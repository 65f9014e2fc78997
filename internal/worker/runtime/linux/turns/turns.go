// Package turns lets a few starts of a host into its kernel at once, oldest first, whichever workers have them.
//
// The kernel's locks let a running thread pass those that sleep. On a host that is short of CPU the sleepers wake one at a
// time, so with hundreds of starts inside, most finish quickly and a few take seconds. See journal/starts-take-turns.md.
//
// Workers share one page and no lock, so one that is stopped or killed costs the others only its turns, until they expire.
package turns

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

const (
	// A host has perCore turns for each core, which keeps the cores busy while some starts sleep.
	perCore, fewest, most = 4, 8, 256
	// A turn expires after answerWithin unless its start has woken, and then after lastsFor.
	answerWithin, lastsFor = 50 * time.Millisecond, 250 * time.Millisecond
	// Tickets that are this far apart share a futex.
	bells = 1024
	// A turn is a word: when it expires, in milliseconds of CLOCK_MONOTONIC, above the low bits of its ticket.
	ticketBits = 20
	ticketMask = 1<<ticketBits - 1
)

// Shared is what a host's workers map. Its zero value is an empty line.
type Shared struct {
	issued, called atomic.Int64 // tickets below called may go
	turns          [most]atomic.Int64
	bells          [bells]atomic.Uint32
}

// A Line is one worker's handle on its host's turns.
type Line struct {
	shared *Shared
	turns  []atomic.Int64
	nowMs  func() int64

	mu   sync.Mutex
	last chan struct{} // closed when this worker's latest ticket has been called
}

// New returns the line of a host with so many cores.
func New(shared *Shared, cores float64) *Line {
	return &Line{shared: shared, turns: shared.turns[:min(max(int(perCore*cores), fewest), most)], nowMs: monotonicMs}
}

// A Turn lets one start through. Its zero value is one that has expired.
type Turn struct {
	number int
	word   int64
}

// Take waits for a turn.
func (l *Line) Take() Turn {
	called := make(chan struct{})
	defer close(called)
	l.mu.Lock()
	ticket, before := l.shared.issued.Add(1)-1, l.last
	l.last = called
	l.mu.Unlock()
	if before != nil {
		<-before // so that a worker has one thread in the kernel, and not one for each start
	}
	for bell := &l.shared.bells[ticket%bells]; ; {
		rung := bell.Load()
		l.callNext(ticket)
		ahead := ticket - l.shared.called.Load()
		if ahead < 0 {
			return l.answer(ticket)
		}
		// Nobody rings for a turn that expires. Those at the front look for one, and hundreds behind them need not.
		timeout := unix.NsecToTimespec(int64(answerWithin) * (1 + ahead/int64(len(l.turns))))
		futex(bell, futexWait, rung, &timeout)
	}
}

// Length counts the tickets that have yet to be called. It first calls any that it can, since their workers may all have died.
func (l *Line) Length() int64 {
	l.callNext(-1)
	called := l.shared.called.Load()
	return l.shared.issued.Load() - called
}

// End may be called twice.
func (l *Line) End(t Turn) {
	if t != (Turn{}) && l.turns[t.number].CompareAndSwap(t.word, 0) {
		l.callNext(-1)
	}
}

// callNext gives each free turn to the oldest ticket, and wakes its worker unless that ticket is the caller's own.
func (l *Line) callNext(own int64) {
	for number, now := 0, l.nowMs(); number < len(l.turns); {
		turn, ticket := &l.turns[number], l.shared.called.Load()
		if ticket >= l.shared.issued.Load() {
			return
		}
		old, offered := turn.Load(), word(now, answerWithin, ticket)
		switch expiry := old >> ticketBits; {
		case expiry >= now && expiry < now+time.Minute.Milliseconds(): // a later one is of another boot or time namespace
			number++
		case !turn.CompareAndSwap(old, offered):
		case !l.shared.called.CompareAndSwap(ticket, ticket+1):
			turn.CompareAndSwap(offered, 0)
		case ticket != own:
			bell := &l.shared.bells[ticket%bells]
			bell.Add(1)
			futex(bell, futexWake, most, nil)
		}
	}
}

// answer finds a called ticket's turn. If that has expired, the start goes without one.
func (l *Line) answer(ticket int64) (found Turn) {
	next := word(l.nowMs(), lastsFor, ticket)
	for number := range l.turns {
		old := l.turns[number].Load()
		if old != 0 && old&ticketMask == ticket&ticketMask && l.turns[number].CompareAndSwap(old, next) && next != 0 {
			found, next = Turn{number, next}, 0 // two workers may have offered it one at once
		}
	}
	return found
}

func word(nowMs int64, lasts time.Duration, ticket int64) int64 {
	return (nowMs+lasts.Milliseconds())<<ticketBits | ticket&ticketMask
}

const futexWait, futexWake = 0, 1

// futex ignores errors, because the caller looks again however it was woken.
func futex(bell *atomic.Uint32, operation uintptr, value uint32, timeout *unix.Timespec) {
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(bell)), operation, uintptr(value), uintptr(unsafe.Pointer(timeout)), 0, 0)
}

func monotonicMs() int64 { return time.Duration(kernel.ClockNs(unix.CLOCK_MONOTONIC)).Milliseconds() }
