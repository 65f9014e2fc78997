package state

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// One step of a walk passes over at most so many records, and picks at most so many of them.
const (
	recordsPerStep = 16 << 10
	picksPerStep   = 256
)

// A Walk goes through a cell's millions of records in order of ID, in short steps between which the
// state may change.
type Walk struct {
	After sandbox.ID
	Done  bool
	// Overdue is set by List if it has met a sandbox that may be dead by now. Its pages must not be given out then.
	Overdue bool
	// Unsure is set by List if it has left out a sandbox that has no status, since a repair has left that in doubt,
	// or if the feed still lacks some of an earlier life's results.
	Unsure bool
	// Labels are those of all that a list has found so far, if it asks for them encoded.
	Labels [][]byte
}

// walk takes one step, and yields the records that it picks.
func (s *State) walk(w *Walk, pick func(*incarnation, *record) bool) iter.Seq2[*incarnation, *record] {
	return func(yield func(*incarnation, *record) bool) {
		passed, picked := 0, 0
		numbers := s.numbers.Iter()
		for more := numbers.Seek(w.After.Incarnation); more; more = numbers.Next() {
			if numbers.Key() != w.After.Incarnation {
				w.After = sandbox.ID{Incarnation: numbers.Key()}
			}
			passed++
			if passed > recordsPerStep {
				return
			}
			if w.After.Seq == math.MaxUint64 {
				continue
			}
			inc := s.incarnations[numbers.Key()]
			for r := range inc.records.from(w.After.Seq + 1) {
				passed++
				if passed > recordsPerStep || picked == picksPerStep {
					return
				}
				w.After.Seq = r.seq
				if pick(inc, r) {
					picked++
					if !yield(inc, r) {
						return
					}
				}
			}
		}
		w.Done = true
	}
}

// List returns those of a run's sandboxes that the walk's next step finds.
func (s *State) List(req *nodev1.ListRequest, w *Walk, now time.Time) (found []*apiv1.Sandbox) {
	w.Unsure = w.Unsure || s.NeedsReindex() // a trainer that resumes must not take its feed for complete
	run := s.runs[req.Run]
	if run == nil {
		w.Done = true
		return nil
	}
	wanted := func(inc *incarnation, r *record) bool {
		if r.expired || r.run != run.Number || req.Label != "" && !inc.hasLabel(r, req.Label) {
			return false
		}
		if req.ForKill != nil && !s.killIsFor(req.ForKill, r) {
			return false
		}
		if s.awaitsNews(nodev1.AuditResponse_KEPT, inc, r.seq, r) {
			w.Unsure = true
			return false
		}
		if s.overdue(inc, r, now) { // whatever state is asked for, since it may belong in any
			w.Overdue = true
			return false
		}
		return req.State == apiv1.State_unknown || req.State == inc.stateOf(r)
	}
	for inc, r := range s.walk(w, wanted) {
		found, w.Labels = append(found, s.describe(inc, r, now)), append(w.Labels, inc.labels[r.seq])
	}
	return found
}

// PublishedBindings returns the bindings of one home cell's keys, and of those that are leaving it, that the walk's next step finds.
func (s *State) PublishedBindings(home uint32, w *Walk) (bindings []*nodev1.Binding) {
	homes := s.homes()
	bound := func(inc *incarnation, r *record) bool {
		// An earlier life's sandbox may have expired long before its record did, and its key have been used again.
		justExpired := r.expired && !inc.Earlier && s.keyKeptFor(r) > 0
		return (!r.expired || justExpired) && concerns(homes, home, r.key)
	}
	for inc, r := range s.walk(w, bound) {
		binding := &nodev1.Binding{
			Key: slices.Clone(r.key[:]), Id: s.id(inc, r).Proto(), SpecHash: r.specHash,
			Run: s.runName(r.run), Worker: inc.Worker.Name, MayHaveExpired: inc.Earlier || r.expired,
		}
		bindings = append(bindings, binding.Sealed(inc.Secret)) // a witness may have to tell a later life of it
	}
	return bindings
}
