package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A worker can come back after any time, with results in its spool. So an incarnation that has ended is forgotten only if its
// spool is known to have been shipped. Any other shrinks to a tombstone, which has just enough to count each result once.
// All of its sandboxes read expired.

const (
	// keptWholeFor is how long an incarnation keeps its records and its worker's description after it has ended.
	keptWholeFor = 7 * 24 * time.Hour
	// maxTombstones is for each certificate. A tombstone takes about 1 KB.
	maxTombstones = 16 << 10
)

// notePrevious records which incarnation last had the disk of a worker that has joined. A copy of a running machine's disk says
// nothing of the original's spool.
func (s *State) notePrevious(req *nodev1.JoinRequest) {
	if joined := s.Joined(req); s.head.Upgraded && joined != nil && !req.PreviousMayLive {
		s.incarnations[joined.Incarnation].Previous = req.Previous
	}
}

// noteShipped marks the incarnations whose disk has since been found to hold none of their results.
func (s *State) noteShipped() {
	for _, inc := range s.incarnations {
		if inc.Last.Number == 0 || inc.Last.EarlierNews {
			continue
		}
		for was := s.incarnations[inc.Previous]; was != nil && was.Ended && !was.Shipped && was.Worker.Name == inc.Worker.Name; was = s.incarnations[was.Previous] {
			was.Shipped = true
		}
	}
}

// mayHaveResults reports whether an incarnation that has ended may have left results in a spool.
func (s *State) mayHaveResults(inc *incarnation) bool {
	if !s.head.Upgraded || inc.Shipped {
		return false
	}
	toldAll := inc.Last.Leaving && !inc.Last.Bare && inc.Last.BacklogMs == 0 && inc.ChangesTaken == inc.Last.Number
	if !toldAll || !inc.Unstored.Empty() {
		return true
	}
	for r := range inc.records.all() {
		if r.segment == 0 {
			return true
		}
	}
	return false
}

// surplusTombstones returns those that are too many to keep. The oldest go first, but any whose worker's name is in use
// before the others, since its disk has probably been replaced.
func (s *State) surplusTombstones() map[*incarnation]bool {
	byCertificate, inUse := map[string][]*incarnation{}, map[string]int{}
	for _, inc := range s.live {
		inUse[inc.Worker.Name] = 1
	}
	for _, inc := range s.incarnations {
		if inc.Tombstone {
			byCertificate[inc.Certificate] = append(byCertificate[inc.Certificate], inc)
		}
	}
	surplus := map[*incarnation]bool{}
	for _, all := range byCertificate {
		if len(all) <= maxTombstones {
			continue
		}
		slices.SortFunc(all, func(a, b *incarnation) int {
			return cmp.Or(inUse[b.Worker.Name]-inUse[a.Worker.Name], cmp.Compare(a.EndedMs, b.EndedMs), cmp.Compare(a.number(), b.number()))
		})
		for _, inc := range all[:len(all)-maxTombstones] {
			surplus[inc] = true
		}
	}
	return surplus
}

// entomb is called before an incarnation's records are dropped for good.
func (inc *incarnation) entomb() {
	inc.Tombstone, inc.ExpiredBelow = true, math.MaxUint64
	inc.Worker, inc.Last = &nodev1.WorkerInfo{Name: inc.Worker.Name, Incarnation: inc.number()}, &nodev1.PublishRequest{Settled: inc.Last.Settled}
	inc.Expired, inc.Unexpired, inc.Exited, inc.UnnotedExpiries, inc.UnnotedExits = nil, nil, nil, nil, nil
	inc.LossesRead, inc.Withheld, inc.LastPanel = nil, nil, nil
	inc.abandoned, inc.labels, inc.adoptions = nil, nil, nil
}

// bury keeps in a tombstone whether a record that is being dropped has had its result.
func (inc *incarnation) bury(r *record) {
	switch {
	case r.segment == 0:
		inc.Unstored = inc.Unstored.With(r.seq)
	case !inc.gone(r.seq):
		inc.Counted = inc.Counted.With(r.seq)
	}
}

// unbury gives a sandbox its record back, if it is still to have a result. Its end has been counted.
func (s *State) unbury(inc *incarnation, exit *nodev1.Change) {
	if !inc.Unstored.Has(exit.Seq) || inc.Counted.Has(exit.Seq) {
		return
	}
	inc.Unstored.Remove(exit.Seq)
	if _, found := inc.search(exit.Seq); !found {
		run := s.runNamed(exit.Run)
		run.Records++
		inc.records.insert(record{seq: exit.Seq, key: sandbox.KeyFrom(exit.Key), specHash: exit.SpecHash, run: run.Number, stateByte: uint8(apiv1.State_lost), expired: true})
	}
}
