package state

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// maxIdleRuns bounds the runs that are kept only for their counts. Feeds do not need them.
const maxIdleRuns = 100_000

type run struct {
	*ledgerv1.Run
	fingerprint uint32
	starts      []uint64 // the position at which each of its entries in the tail begins
}

// runNamed finds or adds a run, which the caller must then give a record or an entry.
func (s *State) runNamed(name string) *run {
	if r := s.runs[name]; r != nil && r.idle() {
		s.idleRuns.Delete(idleRun{r.Last, r.Number})
	}
	if s.runs[name] == nil {
		// The counter wraps, and a run can last for ever. Zero stands for no run.
		s.head.LastRun++
		for s.head.LastRun == 0 || s.runsByNumber[s.head.LastRun] != nil {
			s.head.LastRun++
		}
		s.addRun(&ledgerv1.Run{Number: s.head.LastRun, Name: name, Counts: &apiv1.Counts{}, BeganMs: s.steadyMs(), Reopened: s.mayHaveDropped(name)})
	}
	return s.runs[name]
}

func (s *State) addRun(saved *ledgerv1.Run) {
	r := &run{Run: saved, fingerprint: feedindex.Fingerprint(saved.Name)}
	s.runs[r.Name], s.runsByNumber[r.Number] = r, r
	s.runNames.Load(r.Name)
}

// runName is empty for a sandbox that has not been published.
func (s *State) runName(number uint32) string {
	if r := s.runsByNumber[number]; r != nil {
		return r.Name
	}
	return ""
}

// An idleRun is one that neither a record nor the tail of the feed refers to.
type idleRun struct {
	last   uint64
	number uint32
}

func (a idleRun) before(b idleRun) bool {
	return a.last < b.last || a.last == b.last && a.number < b.number
}

func (r *run) idle() bool { return r.Records == 0 && len(r.starts) == 0 }

func (s *State) noteIfIdle(r *run) {
	if r.idle() {
		s.idleRuns.Set(idleRun{r.Last, r.Number})
	}
}

// releaseRun is called when a record no longer refers to a run.
func (s *State) releaseRun(number uint32) {
	r := s.runsByNumber[number]
	r.Records--
	s.noteIfIdle(r)
}

// expireRuns drops idle runs, once their results have expired or sooner if there are too many. Those whose last
// result is oldest go first. It returns how many it dropped.
func (s *State) expireRuns() (dropped int) {
	for ; dropped < maxDrops; dropped++ {
		oldest, found := s.idleRuns.Min()
		if !found || oldest.last > s.head.FeedExpired && s.idleRuns.Len() <= maxIdleRuns {
			break
		}
		s.idleRuns.PopMin()
		if oldest.last > s.head.FeedExpired {
			s.noteRunLost()
			if s.head.Upgraded {
				s.head.RunsDroppedThrough = max(s.head.RunsDroppedThrough, oldest.last)
			}
		}
		r := s.runsByNumber[oldest.number]
		delete(s.runs, r.Name)
		delete(s.runsByNumber, r.Number)
		s.runNames.Delete(r.Name)
	}
	return dropped
}

// hasDroppedRuns reports whether the feed still has entries of a run whose counts were dropped.
func (s *State) hasDroppedRuns() bool { return s.head.RunsDroppedThrough > s.head.FeedExpired }

// mayHaveDropped reports whether a run that is not kept may be such a one. It was idle, so its entries are all in index files.
func (s *State) mayHaveDropped(name string) bool {
	fingerprint := feedindex.Fingerprint(name)
	return s.hasDroppedRuns() && slices.ContainsFunc(s.head.IndexFiles, func(file *nodev1.IndexFile) bool {
		_, found := slices.BinarySearch(file.Runs, fingerprint)
		return found
	})
}

func (s *State) noteRunLost() { s.head.RunLostMs = new(s.steadyMs()) }

func (s *State) mayHaveLostARun() bool {
	return s.head.RunLostMs != nil && s.age(*s.head.RunLostMs) <= s.ResultRetention()
}

// keysKept is for how long no sandbox of a run that has a result in the feed will have expired.
func (s *State) keysKept(name string) time.Duration {
	if s.mayHaveLostARun() {
		return 0
	}
	if r := s.runs[name]; r != nil {
		return max(0, s.Retention()-s.age(r.BeganMs))
	}
	return s.Retention()
}

// KeysKept is keysKept for every run.
func (s *State) KeysKept() *nodev1.KeysKeptResponse {
	all := &nodev1.KeysKeptResponse{LongestMs: s.keysKept("").Milliseconds()}
	for _, r := range s.runs {
		all.Add(r.fingerprint, max(0, s.Retention()-s.age(r.BeganMs)))
	}
	return all
}

// ListRuns counts the sandboxes of one run, or of the first so many whose names follow the cursor.
func (s *State) ListRuns(req *apiv1.ListRunsRequest) *apiv1.ListRunsResponse {
	resp := &apiv1.ListRunsResponse{}
	add := func(name string) bool {
		if r := s.runs[name]; r != nil && name != req.Cursor {
			listed := &apiv1.Run{Name: name, Counts: r.Counts.CloneVT()}
			if r.Reopened {
				listed.Counts, listed.Running = nil, new(r.Counts.Running)
			}
			if s.isPaused(name) {
				listed.Paused = new(true)
			}
			resp.Runs = append(resp.Runs, listed)
		}
		return len(resp.Runs) < int(req.Limit)
	}
	if req.WithKeysKept {
		resp.KeysKeptS = new(s.keysKept(req.Run).Seconds())
	}
	if s.hasDroppedRuns() && (req.Run == "" || s.runs[req.Run] == nil && s.mayHaveDropped(req.Run)) {
		resp.Incomplete = new(true)
	}
	if req.Run != "" {
		add(req.Run)
	} else {
		s.ascendRuns(req.Cursor, add)
	}
	return resp
}

// ascendRuns visits one tenant's runs from a name on. Only the default tenant's are not all together.
func (s *State) ascendRuns(from string, visit func(name string) bool) {
	tenant := sandbox.TenantOf(from)
	for more := true; more; {
		more = false
		s.runNames.Ascend(from, func(name string) bool {
			other := sandbox.TenantOf(name)
			if other != tenant {
				from, more = sandbox.Scoped(other, "\xff"), tenant == ""
			}
			return other == tenant && visit(name)
		})
	}
}
