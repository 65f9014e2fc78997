package collector

import (
	"cmp"
	"time"

	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The store may share its disks with the ledger, whose every commit then waits for the segments that are being written.
// So the bytes under way are held to a window, which shrinks when commits are slow.
const (
	minWindowBytes, maxWindowBytes = 1 << 20, maxWrites * maxSegmentBytes
	// firstWindowBytes is for a burst that follows a calm, when nothing is known of the disks.
	firstWindowBytes = shipment.SegmentBytes
	calmAfter        = 10 * time.Second
	// A commit that takes slowCommit halves the window, and one that takes under quickCommit may widen it.
	slowCommit, quickCommit = timing.PublishEvery, timing.CommitTime
)

// A window bounds the bytes that are being stored and committed. It does no I/O.
type window struct {
	used   int
	bytes  int       // zero until the first commit
	fullAt time.Time // when it last held a segment back
}

func (w *window) size() int {
	if w.bytes == 0 {
		return firstWindowBytes
	}
	return w.bytes
}

// admits reports whether another segment may begin.
func (w *window) admits(now time.Time) bool {
	if w.used == 0 && now.Sub(w.fullAt) > calmAfter {
		w.bytes = min(w.size(), firstWindowBytes)
	}
	if w.used >= w.size() {
		w.fullAt = now
	}
	return w.used < w.size()
}

// commitTime is the ledger's own part of a call. The rest says nothing of its disks: a collector that is short of CPU, or behind a busy
// link, would shrink its window and store a tenth of what it can.
func commitTime(resp *nodev1.CommitResponse, call time.Duration) time.Duration {
	return cmp.Or(time.Duration(resp.GetTookUs())*time.Microsecond, call)
}

// committed takes the time that a segment's commit took, whether or not it succeeded. Small segments say little of what
// the disks can take, so the window grows only by the bytes that have gone through it.
func (w *window) committed(bytes int, took time.Duration) {
	switch {
	case took >= slowCommit:
		w.bytes = max(w.size()/2, minWindowBytes)
	case took < quickCommit:
		w.bytes = min(w.size()+bytes/2, maxWindowBytes)
	}
}
