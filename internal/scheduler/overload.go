package scheduler

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// This file keeps a slow fleet from being made slower. Every hedge and every client's retry is more
// work for it, and without a bound that ends with workers too busy to keep their leases.

const (
	// Each answered offer earns part of a hedge, and a few more are allowed regardless.
	hedgesPerAnswer = 0.25
	maxSavedHedges  = 256
	freeHedgesPerS  = 10

	// A create is overdue after this long. A cell gets no more while it has more that are overdue
	// than it has lately finished in that time.
	overdueAfter = time.Second
	minOverdue   = 8
)

type hedgeBudget struct {
	mu    sync.Mutex
	spent float64
	free  *rate.Limiter
}

func newHedgeBudget() *hedgeBudget {
	return &hedgeBudget{free: rate.NewLimiter(freeHedgesPerS, freeHedgesPerS)}
}

func (b *hedgeBudget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(0, b.spent-hedgesPerAnswer)
}

func (b *hedgeBudget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spent+1 > maxSavedHedges {
		return b.free.Allow()
	}
	b.spent++
	return true
}

// A backlog follows the creates of one home cell. It clears as soon as they finish or time out, so
// there is no state to recover from afterwards.
type backlog struct {
	mu               sync.Mutex
	overdue          int
	finished, before int // in this period, and in the last
	periodBegan      time.Time
}

func (b *backlog) roll() {
	if age := time.Since(b.periodBegan); age > overdueAfter {
		if b.before = b.finished; age > 2*overdueAfter {
			b.before = 0
		}
		b.finished, b.periodBegan = 0, time.Now()
	}
}

func (b *backlog) tooLong() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.roll()
	return b.overdue > max(minOverdue, b.finished, b.before)
}

// add counts creates that have finished in time, and those that have become or ceased to be overdue.
func (b *backlog) add(finished, overdue int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.roll()
	b.finished, b.overdue = b.finished+finished, b.overdue+overdue
}
