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

	// A create is overdue after this long, which is well before any client gives up on it. There are
	// too many when they are over half of those that finished in such a time.
	overdueAfter = 500 * time.Millisecond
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

// backlogs follow the creates of each home cell, and of all together, since with many cells each
// sees too few creates to tell. They clear as soon as the creates finish or time out, so there is no
// state to recover from afterwards.
type backlogs struct {
	mu    sync.Mutex
	cells []backlog
	all   backlog
}

// tooLong reports whether a cell should be given no more creates for now.
func (b *backlogs) tooLong(cell uint32) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.cells[cell].tooLong() || b.cells[cell].overdue > 0 && b.all.tooLong()
}

// add counts creates that have finished in time, and those that have become or ceased to be overdue.
func (b *backlogs) add(cell uint32, finished, overdue int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, one := range [...]*backlog{&b.cells[cell], &b.all} {
		one.roll()
		one.finished, one.overdue = one.finished+finished, one.overdue+overdue
	}
}

type backlog struct {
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
	b.roll()
	return b.overdue > max(minOverdue, b.finished/2, b.before/2)
}
