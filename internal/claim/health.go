package claim

import (
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/wal"
)

const (
	// diskStuckAfter is how long a witness's log may write nothing of what waits, before the witness says that it cannot vote.
	diskStuckAfter = 3 * time.Second
	// progressLasts is how long a catch-up counts as making progress after it last did.
	progressLasts = longestChunkTimeout
)

// health is what a witness tells its ledger, so that it keeps its seat only while it is of use there.
type health struct {
	mu         sync.Mutex
	durable    wal.Pos
	stuckSince time.Time // zero unless records wait, and the log has stayed at durable
	progressAt time.Time
	writing    bool // it has the whole map, and is making it durable
}

// diskStuck goes by the log's progress, so it covers a full disk, errors and a hang alike.
func (h *health) diskStuck(durable, end wal.Pos, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case durable == end:
		h.stuckSince = time.Time{}
		return false
	case durable != h.durable || h.stuckSince.IsZero():
		h.durable, h.stuckSince = durable, now
	}
	return now.Sub(h.stuckSince) >= diskStuckAfter
}

func (h *health) noteProgress(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.progressAt = now
}

func (h *health) setWriting(writing bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.writing = writing
}

func (h *health) catchingUp(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.writing || now.Sub(h.progressAt) < progressLasts
}
