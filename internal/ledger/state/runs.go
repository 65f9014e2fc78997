package state

import (
	"cmp"
	"slices"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// maxIdleRuns bounds the runs that are kept only for their counts. Feeds do not need them.
const maxIdleRuns = 100_000

type run struct {
	*ledgerv1.Run
	fingerprint uint32
	starts      []uint64 // the position at which each of its entries in the tail begins
}

func (s *State) runNamed(name string) *run {
	if s.runs[name] == nil {
		// The counter wraps, and a run can last for ever. Zero stands for no run.
		s.head.LastRun++
		for s.head.LastRun == 0 || s.runsByNumber[s.head.LastRun] != nil {
			s.head.LastRun++
		}
		s.addRun(&ledgerv1.Run{Number: s.head.LastRun, Name: name, Counts: &apiv1.Counts{}})
	}
	return s.runs[name]
}

func (s *State) addRun(saved *ledgerv1.Run) {
	r := &run{Run: saved, fingerprint: feedindex.Fingerprint(saved.Name)}
	s.runs[r.Name], s.runsByNumber[r.Number] = r, r
	s.runNames.Insert(r.Name)
}

// runName is empty for a sandbox that has not been published.
func (s *State) runName(number uint32) string {
	if r := s.runsByNumber[number]; r != nil {
		return r.Name
	}
	return ""
}

// expireRuns drops the runs that nothing refers to, once their results have expired or sooner if
// there are too many. Those whose last result is oldest go first.
func (s *State) expireRuns() {
	var idle []*run
	for _, r := range s.runs {
		if r.Records == 0 && len(r.starts) == 0 {
			idle = append(idle, r)
		}
	}
	if len(idle) > maxIdleRuns {
		slices.SortFunc(idle, func(a, b *run) int { return cmp.Compare(a.Last, b.Last) })
	}
	for i, r := range idle {
		if r.Last <= s.head.FeedExpired || i < len(idle)-maxIdleRuns {
			delete(s.runs, r.Name)
			delete(s.runsByNumber, r.Number)
			s.runNames.Delete(r.Name)
		}
	}
}

// ListRuns counts the sandboxes of one run, or of the first so many whose names follow the cursor.
func (s *State) ListRuns(req *apiv1.ListRunsRequest) *apiv1.ListRunsResponse {
	resp := &apiv1.ListRunsResponse{}
	add := func(name string) bool {
		if r := s.runs[name]; r != nil && name != req.Cursor {
			resp.Runs = append(resp.Runs, &apiv1.Run{Name: name, Counts: r.Counts.CloneVT()})
		}
		return len(resp.Runs) < int(req.Limit)
	}
	if req.Run != "" {
		add(req.Run)
	} else {
		s.runNames.Ascend(req.Cursor, add)
	}
	return resp
}
