package spool

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/async/env"
)

const (
	// These bound how long a call may stand still. One that moves can take any time.
	minTurnTimeout = 2 * time.Second
	minShipTimeout = 3 * time.Second
	maxShipTimeout = 24 * time.Second
	minBackoff     = 50 * time.Millisecond
	maxBackoff     = 3 * time.Second
	// goHomeAfter is how long a worker stays with another collector than its own.
	goHomeAfter    = 30 * time.Second
	warnAtFailures = 8
	// minBatchBytes is how far a batch shrinks while it keeps failing.
	minBatchBytes = 64 << 10
)

// A route decides which collector to try, when, for how long, and with how much. It does no I/O.
type route struct {
	home        uint32 // spreads workers over collectors, so that each needs one connection
	detour      uint32
	failedAt    time.Time
	failures    int // in a row
	timeout     time.Duration
	turnTimeout time.Duration
	batchBytes  int
	pauses      backoff.Backoff
}

func newRoute(worker string, e env.Env) route {
	home := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(worker))), 0)).Uint32()
	pauses := backoff.Backoff{First: minBackoff, Longest: maxBackoff, Env: e}
	return route{home: home, timeout: minShipTimeout, turnTimeout: minTurnTimeout, batchBytes: bufferBytes, pauses: pauses}
}

func (r *route) pick(collectors []string, now time.Time) (address string, ok bool) {
	if len(collectors) == 0 {
		return "", false
	}
	if now.Sub(r.failedAt) > goHomeAfter {
		r.detour = 0
	}
	return slices.Sorted(slices.Values(collectors))[(r.home+r.detour)%uint32(len(collectors))], true
}

// failed moves on to the next collector, and returns how long to wait first.
func (r *route) failed(now time.Time) time.Duration {
	r.detour, r.failedAt, r.failures = r.detour+1, now, r.failures+1
	return r.pauses.Next()
}

// waited lengthens the timeout after a long wait, so that a slow store still makes progress.
func (r *route) waited(took time.Duration) {
	r.timeout = min(max(r.timeout, 2*took), maxShipTimeout)
}

// askedForTurn lengthens a turn's timeout after a long wait, so that a slow link still gets one.
func (r *route) askedForTurn(took time.Duration) {
	r.turnTimeout = min(max(minTurnTimeout, took*3/2), maxShipTimeout)
}

// shrink halves the batch after one has failed, for a link that breaks before a large one has crossed it.
func (r *route) shrink() { r.batchBytes = max(r.batchBytes/2, minBatchBytes) }

func (r *route) succeeded(took time.Duration) {
	r.batchBytes = min(2*r.batchBytes, bufferBytes)
	r.failures, r.timeout = 0, minShipTimeout
	r.pauses.Reset()
	r.waited(took)
}
