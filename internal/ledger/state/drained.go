package state

import "slices"

// A worker that is down or cut off may have results on its disk. Only its own goodbye says that it has none.

// maxMissingWorkers bounds a digest.
const maxMissingWorkers = 64

// saidDrained is false if it left sandboxes or results behind. A worker of an earlier version says draining all the same.
func (inc *incarnation) saidDrained() bool {
	return inc.Last.Leaving && inc.Last.Draining && !inc.Retired && !inc.Last.EarlierNews
}

// noteDrained follows a goodbye. A worker that drains speaks for the earlier ones of its name, which is how
// an operator gives up a disk that is gone.
func (s *State) noteDrained(inc *incarnation) {
	if !s.head.Upgraded || !inc.saidDrained() {
		return
	}
	for _, earlier := range s.incarnations {
		if (earlier.Ended || earlier.Retired) && earlier.Worker.Name == inc.Worker.Name {
			earlier.Drained = true
		}
	}
}

// missingWorkers names those whose disks may have results. It is for a cell in which none is serving.
func (s *State) missingWorkers() (names []string) {
	for _, inc := range s.incarnations {
		if !inc.Drained && !inc.Shipped && !inc.saidDrained() && inc.Worker.Name != "" { // earlier versions marked none
			names = append(names, inc.Worker.Name)
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), maxMissingWorkers)]
}
