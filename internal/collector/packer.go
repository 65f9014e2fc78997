package collector

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A segment that is not full is written at most this often on average, unless results come one at
	// a time. A short burst of them goes at once, so that an idle cluster answers quickly.
	segmentEvery = 400 * time.Millisecond
	segmentBurst = 4
	// After a calm, so many are written at a brisker pace, so that a small step's last results are not long in coming.
	briskEvery, briskSegments = 150 * time.Millisecond, 32
	// One that a client is waiting for is written at once, but no more often on average than lone results are, since the ledger
	// keeps the name of every segment. The burst costs it about 30 MB.
	awaitedEvery, awaitedBurst = shipment.LoneEvery, 100_000
	// maxAwaitedWrites lets those that are awaited meanwhile share a segment.
	maxAwaitedWrites = 2
	// maxSegmentBytes stops a segment from taking another request.
	maxSegmentBytes = 2 * shipment.SegmentBytes
	maxWrites       = 8
	maxQueuedBytes  = 64 << 20
	// Requests that are sent ahead have a queue of their own, and one write at a time beyond the others'.
	maxAheadQueuedBytes, aheadSegmentBytes = 8 << 20, 1 << 20
	// stuckAfter is how long every write may stand still before new requests are refused.
	stuckAfter = 2 * time.Second
)

// A parcel is one worker's request, and the way to answer it.
type parcel struct {
	request   *nodev1.ShipRequest
	bytes     int
	exitBytes int
	done      chan outcome
}

type outcome struct {
	response *nodev1.ShipResponse
	err      error
}

// A packer decides which requests make a segment, and when to write it. It does no I/O.
type packer struct {
	ahead                              aheadQueue
	queue                              []parcel
	queuedBytes                        int
	queuedResults                      int
	writes                             int // under way
	window                             window
	progressAt                         time.Time // when a write last moved or ended, or began with none under way
	awaited                            bool      // a client is waiting for something in the queue
	credit, briskCredit, awaitedCredit credit    // for segments that are not full
	loneAt                             time.Time // when one result may be written by itself; zero unless the last was
}

// A credit is a token bucket, kept as the time of its next token.
type credit struct{ at time.Time }

// spend takes a token even if there is none, but never puts the next more than one interval off.
func (c *credit) spend(now time.Time, every time.Duration, burst int) {
	c.at = now.Add(min(max(c.at.Sub(now), -time.Duration(burst-1)*every), 0) + every)
}

// refusal says why no request can be taken now, or returns "".
func (p *packer) refusal(now time.Time) string {
	switch {
	case p.queuedBytes >= maxQueuedBytes:
		return "its queue is full"
	case !p.moving(now):
		return "its store or ledger is not answering"
	}
	return ""
}

// moving is false if writes are under way, and all of them are stuck.
func (p *packer) moving(now time.Time) bool {
	return p.writes == 0 || now.Sub(p.progressAt) <= stuckAfter
}

// refusalOf is refusal, for a request that may have been sent ahead.
func (p *packer) refusalOf(item parcel, now time.Time) string {
	switch {
	case !item.request.Ahead:
		return p.refusal(now)
	case item.bytes > shipment.AheadBytes+sandbox.MaxNameBytes || p.ahead.bytes >= maxAheadQueuedBytes:
		return "it has no room for results that are sent ahead"
	}
	return ""
}

type aheadQueue struct {
	parcels []parcel
	bytes   int
	writing bool
}

// next returns the parcels of a segment to write now, if there are any.
func (q *aheadQueue) next() (taken []parcel) {
	if q.writing {
		return nil
	}
	for left := q.bytes - aheadSegmentBytes; len(q.parcels) > 0 && q.bytes > left; q.parcels = slices.Delete(q.parcels, 0, 1) {
		taken, q.bytes, q.writing = append(taken, q.parcels[0]), q.bytes-q.parcels[0].bytes, true
	}
	return taken
}

func (p *packer) add(item parcel) {
	if item.request.Ahead {
		p.ahead.parcels, p.ahead.bytes = append(p.ahead.parcels, item), p.ahead.bytes+item.bytes
		return
	}
	p.queue = append(p.queue, item)
	p.awaited = p.awaited || item.request.Awaited
	p.queuedBytes += item.bytes
	p.queuedResults += len(item.request.Shipments)
}

// next returns the parcels of a segment to write now. If there are none, it returns how long until
// there will be, or zero if only add or finished can change that.
func (p *packer) next(now time.Time) (parcels []parcel, wait time.Duration) {
	if parcels := p.ahead.next(); parcels != nil {
		return parcels, 0
	}
	if len(p.queue) == 0 || p.writes == maxWrites || !p.window.admits(now) {
		return nil, 0
	}
	full := p.queuedBytes >= shipment.SegmentBytes || p.queuedResults >= shipment.SegmentResults
	lone, due := p.queuedResults == 1, p.credit.at
	if p.briskCredit.at.After(due) {
		due = p.briskCredit.at
	}
	if lone && !p.loneAt.IsZero() && p.loneAt.Before(due) {
		due = p.loneAt
	}
	if p.awaited && p.writes < maxAwaitedWrites && p.awaitedCredit.at.Before(due) {
		due = p.awaitedCredit.at
	}
	if !full && now.Before(due) {
		return nil, due.Sub(now)
	}
	p.loneAt = time.Time{}
	if lone {
		p.loneAt = now.Add(shipment.LoneEvery)
	}
	p.credit.spend(now, segmentEvery, briskSegments)
	p.briskCredit.spend(now, briskEvery, segmentBurst)
	p.awaitedCredit.spend(now, awaitedEvery, awaitedBurst)
	p.writes++
	if p.writes == 1 {
		p.progressAt = now
	}
	return p.take(), 0
}

func (p *packer) take() []parcel {
	var n, bytes, count, exitBytes int
	room := min(maxSegmentBytes, p.window.size()-p.window.used)
	for ; n < len(p.queue) && bytes < room && count < shipment.SegmentResults && exitBytes < shipment.ExitBytes; n++ {
		exitBytes += p.queue[n].exitBytes
		bytes += p.queue[n].bytes
		count += len(p.queue[n].request.Shipments)
	}
	taken := slices.Clone(p.queue[:n])
	p.queue = slices.Delete(p.queue, 0, n)
	p.awaited = p.awaited && len(p.queue) > 0
	p.queuedBytes -= bytes
	p.queuedResults -= count
	p.window.used += bytes
	return taken
}

// finished notes that a write has ended, well or badly.
func (p *packer) finished(parcels []parcel, now time.Time) {
	if len(parcels) > 0 && parcels[0].request.GetAhead() {
		p.ahead.writing = false
		return
	}
	p.writes--
	for _, item := range parcels {
		p.window.used -= item.bytes
	}
	p.progressAt = now
}
