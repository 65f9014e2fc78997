package state

import (
	"cmp"
	"slices"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// If an incarnation ends before it has published a sandbox, the witnesses that hold the sandbox's key report it, and the
// ledger adopts it as lost. Any worker can be a witness, so the report must have the seal of the sandbox's own worker. A new life
// may lack the secret to check that with. So an adoption also takes nothing from anyone:
// every run that is named is told of the loss, and the owner's result goes to the run that the owner names.

// An adoption is one run's claim to one of an incarnation's sandboxes.
type adoption struct {
	seq uint64
	run string
}

func (s *State) adopt(req *nodev1.AdoptRequest) {
	for _, b := range req.Winners {
		if s.awaitsSecret(b) {
			continue
		}
		s.recall(b.Id.GetIncarnation(), b.Worker)
		inc := s.incarnations[b.Id.GetIncarnation()]
		if inc == nil || !inc.Ended && !inc.isAbandoned(b.Id.GetSeq()) && !s.adoptedElsewhere(inc, adoption{b.Id.GetSeq(), b.Run}) {
			continue
		}
		if len(inc.Secret) > 0 && b.Seal != b.SealFor(inc.Secret) {
			continue
		}
		if claim := (adoption{b.Id.GetSeq(), b.Run}); s.adoptedElsewhere(inc, claim) {
			if !inc.Recovering { // or else it is audited again
				s.adoptAgain(inc, claim)
			}
			continue
		}
		_, known := inc.search(b.Id.GetSeq())
		r := s.recordFor(inc, &nodev1.Change{Seq: b.Id.GetSeq(), Key: b.Key, SpecHash: b.SpecHash, Run: b.Run})
		if r == nil {
			continue
		}
		r.adopted = r.adopted || !known
		switch {
		case req.Fenced && b.Worker == inc.Worker.Name:
			s.loseForSure(inc, r)
		case !inc.Recovering: // or else its result may yet come
			s.lose(inc, r)
		}
	}
}

// orphansComeWithin covers a witness's wait for its next audit, and that audit.
const orphansComeWithin = timing.StatusLag

func (s *State) awaitOrphans() { s.orphansDueMs = s.steadyMs() + orphansComeWithin.Milliseconds() }

// mayLackOrphans reports whether sandboxes of an incarnation that has just been given up may have yet to be adopted.
func (s *State) mayLackOrphans() bool { return s.steadyMs() < s.orphansDueMs }

// followOrphans comes after each entry. Witnesses audit nothing while they are catching up, or have no lease.
func (s *State) followOrphans() {
	if s.mayLackOrphans() && (!s.head.Panel.Fast || s.settledSeats() == 0) {
		s.awaitOrphans()
	}
}

// awaitsSecret reports whether notes that have yet to be read may show a report to be false. It must then be made again.
// The wait ends in time for the life's first witnesses to get the keys that only workers know.
func (s *State) awaitsSecret(b *nodev1.Binding) bool {
	return s.notesMayName(b.Id.GetIncarnation()) && s.age(s.head.Recovery.BeganMs) < deafWitnessGrace-lastLifeEndsWithin
}

// PutsOff reports whether some of a request would not be taken yet.
func (s *State) PutsOff(req *nodev1.AdoptRequest) bool {
	return slices.ContainsFunc(req.Winners, s.awaitsSecret)
}

// adoptedElsewhere reports whether a sandbox is known only from adoptions, none of which named this run.
func (s *State) adoptedElsewhere(inc *incarnation, claim adoption) bool {
	r, found := inc.search(claim.seq)
	return found && r.adopted && s.runName(r.run) != claim.run && !inc.adoptions[claim]
}

// adoptAgain tells one more run that a sandbox is lost, and leaves its record as it is.
func (s *State) adoptAgain(inc *incarnation, claim adoption) {
	inc.noteAdoption(claim)
	run := s.runNamed(claim.run)
	run.Counts.Lost++
	s.appendFeed(inc.number(), &record{seq: claim.seq, run: run.Number}, itemLost)
}

func (inc *incarnation) noteAdoption(claim adoption) {
	if inc.adoptions == nil {
		inc.adoptions = map[adoption]bool{}
	}
	inc.adoptions[claim] = true
}

// reclaim replaces what a witness said of an adopted sandbox with what its owner says.
func (s *State) reclaim(inc *incarnation, r *record, exit *nodev1.Change) {
	run := s.runNamed(exit.Run)
	if s.adoptedElsewhere(inc, adoption{r.seq, exit.Run}) {
		run.Counts.Lost++
	}
	run.Records++
	s.releaseRun(r.run)
	r.run, r.key, r.specHash, r.adopted = run.Number, sandbox.KeyFrom(exit.Key), exit.SpecHash, false
	if !r.expired {
		inc.keepLabels(exit)
	}
}

func (inc *incarnation) sortedAdoptions() (saved []*ledgerv1.Adoption) {
	for claim := range inc.adoptions {
		saved = append(saved, &ledgerv1.Adoption{Seq: claim.seq, Run: claim.run})
	}
	slices.SortFunc(saved, func(a, b *ledgerv1.Adoption) int { return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Run, b.Run)) })
	return saved
}
