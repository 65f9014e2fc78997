package check

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// homeOf returns the cell whose witnesses decide a sandbox's key, as docs/architecture.md defines it.
func (j *judge) homeOf(s *sandbox) int {
	sum := sha256.Sum256([]byte(s.offer.Run + "/" + s.key))
	return int(binary.BigEndian.Uint64(sum[:]) % uint64(max(j.cells, 1)))
}

// undecidedFor is undecidedAt for a sandbox's own worker and key. If keys have moved, a history does not show which cell had it.
func (j *judge) undecidedFor(s *sandbox) (is intervals) {
	if !slices.ContainsFunc(j.faults, func(f *history.Fault) bool { return f.Do == "add_cell" || f.Do == "drain_cell" }) {
		return j.undecidedAt(s.worker, j.homeOf(s))
	}
	for cell := range j.cells {
		is = union(is, j.undecidedAt(s.worker, cell))
	}
	return is
}

// undecidedAt returns when one worker may have had no way to learn whether it had won a key of one cell: no witness
// there could vote, or a split left it with too few of them and no ledger to decide in their place.
func (s *setting) undecidedAt(w *worker, home int) intervals {
	if w.Node == nil {
		return s.undecided()
	}
	workers, ledgers := cellRole{home, history.Worker}, cellRole{home, history.Ledger}
	var unheard, apart []intervals
	for _, n := range s.members[workers] {
		split := s.between(w.Node, n).maybe(splits)
		unheard, apart = append(unheard, union(s.faultsOf[n.Name].maybe(silences|chokes|jams), split)), append(apart, split)
	}
	for _, n := range s.members[ledgers] {
		apart = append(apart, s.between(w.Node, n).maybe(splits))
	}
	noLedger := s.maybeWithoutQuorum(w.Node, home, silences|chokes|jams)
	is := union(allWitnessesDown(unheard), overlap(union(apart...), noLedger).lingering(aftermath), beginningAgain(union(s.each(ledgers, forgets)...)))
	for _, erased := range s.keysErasedIn(workers) {
		is = union(is, intervals{s.keysInDoubt(erased)})
	}
	return overlap(is, s.undecided())
}

// mayHaveAbandoned says whether a worker can have given up on a sandbox by some time, because a fault kept it from
// hearing its witnesses for all of decideWithin. Such a sandbox never has a process. A fault that began
// well after the key was bound does not explain why it had not started by then.
func (j *judge) mayHaveAbandoned(s *sandbox, by history.Time) bool {
	return s.proc == nil && slices.ContainsFunc(j.undecidedFor(s), func(i interval) bool {
		givenUp := max(i.from.Add(-observeWithin), s.sent).Add(decideWithin - j.e)
		return i.from.Add(-maxStatusLag) <= s.bound && givenUp <= min(i.until, by)
	})
}
