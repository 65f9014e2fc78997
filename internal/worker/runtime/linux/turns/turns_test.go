package turns

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A host has the fewest turns, and a clock that moves only when it is told to.
type host struct {
	Shared
	nowMs atomic.Int64
}

func (h *host) newWorker() *Line {
	l := New(&h.Shared, 1)
	l.nowMs = func() int64 { return 1 + h.nowMs.Load() }
	return l
}

func (h *host) pass(d time.Duration) { h.nowMs.Add(d.Milliseconds() + 1) }

func takeAll(l *Line) (held []Turn) {
	for range l.turns {
		held = append(held, l.Take())
	}
	return held
}

// join returns once the start has its ticket.
func (h *host) join(l *Line, then func(Turn)) {
	before := h.issued.Load()
	go func() { then(l.Take()) }()
	for h.issued.Load() == before {
		time.Sleep(100 * time.Microsecond)
	}
}

func TestStartsGoOldestFirstWhicheverWorkersHaveThem(t *testing.T) {
	const starts = 100
	h, order := new(host), make(chan int, starts)
	workers := []*Line{h.newWorker(), h.newWorker(), h.newWorker()}
	held := takeAll(workers[0])
	for n := range starts {
		l := workers[n*n/7%len(workers)]
		h.join(l, func(turn Turn) {
			order <- n
			l.End(turn)
		})
	}
	require.Empty(t, order)
	workers[0].End(held[0])
	workers[0].End(held[0])
	for n := range starts {
		require.Equal(t, n, <-order)
	}
}

func TestNoMoreAreInsideThanThereAreTurns(t *testing.T) {
	h := new(host)
	var inside, excess atomic.Int64
	var starts sync.WaitGroup
	for range 8 {
		l := h.newWorker()
		for range 20 {
			starts.Go(func() {
				for range 20 {
					turn := l.Take()
					if inside.Add(1) > fewest && turn != (Turn{}) {
						excess.Add(1)
					}
					time.Sleep(50 * time.Microsecond)
					inside.Add(-1)
					l.End(turn)
				}
			})
		}
	}
	starts.Wait()
	require.Zero(t, excess.Load())
}

func TestAStoppedWorkerCostsOnlyItsTurnsUntilTheyExpire(t *testing.T) {
	h, done := new(host), make(chan Turn, 1)
	stopped := h.newWorker()
	held := takeAll(stopped)
	h.issued.Add(fewest) // its tickets, which it will not answer
	h.join(h.newWorker(), func(turn Turn) { done <- turn })

	h.pass(lastsFor)
	for h.called.Load() < 2*fewest {
		time.Sleep(time.Millisecond)
	}
	require.Empty(t, done)
	h.pass(answerWithin)
	turn := <-done
	stopped.End(held[turn.number])
	require.Equal(t, turn.word, h.turns[turn.number].Load(), "a turn that has expired is not given back")
}

func TestATurnOfAnEarlierBootIsFree(t *testing.T) {
	h := new(host)
	h.pass(time.Hour)
	takeAll(h.newWorker())
	h.nowMs.Store(0)
	require.NotZero(t, h.newWorker().Take())
}

func TestADeadWorkersTicketsLeaveTheLineWithNobodyBehindThem(t *testing.T) {
	h := new(host)
	l := h.newWorker()
	h.issued.Add(3 * fewest)
	for left := int64(2 * fewest); left >= 0; left -= fewest {
		require.Equal(t, left, l.Length())
		h.pass(answerWithin)
	}
}
