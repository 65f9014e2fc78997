package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// maxRun bounds the per-second tables.
const maxRun = 24 * time.Hour

// A setting is what the common bucket says. It does not change once it is prepared.
type setting struct {
	metas     []*history.Meta
	nodes     map[string]*history.Node
	faults    faults
	closed    map[string]bool // by source
	watches   []*history.Watch
	gaps      []*history.Gap
	builds    []*history.Build
	snapshots []*history.Snapshot
	stalls    []*history.Stall
	runKills  map[string][]*history.Kill
	memory    map[string][]*history.Memory // by worker
	// Losses are by ID, and visits by run. resumedVisits are some of visits, in order.
	losses, resumedLosses map[string][]*history.Loss
	visits, resumedVisits map[string][]*history.Visit
	partialVisits         []*history.Visit

	meta *history.Meta
	// e is the clocks' error.
	e                          time.Duration
	cells                      int
	retention, resultRetention time.Duration
	faultsOf                   map[string]faults
	members                    map[cellRole][]*history.Node
	workers                    map[string]*worker
	workersIn                  [history.Buckets][]*worker
	lostIn                     [history.Buckets][]string
	watchesOf                  map[string][]*history.Watch
	anywhere                   *worker
	paths
	storeFaults faults
	storeDown   intervals
	// split is when some nodes may have been cut from the rest, with the aftermath.
	split intervals
	// noReading is when the store, or every scheduler, may have been impaired, or the services split.
	noReading intervals
	// noFeed is when a read of a feed may have failed or left out a cell, with the aftermath.
	noFeed intervals
}

type cellRole struct {
	cell int
	role string
}

func newSetting() *setting {
	return &setting{
		nodes: map[string]*history.Node{}, closed: map[string]bool{}, runKills: map[string][]*history.Kill{},
		losses: map[string][]*history.Loss{}, faultsOf: map[string]faults{}, members: map[cellRole][]*history.Node{},
		workers: map[string]*worker{}, watchesOf: map[string][]*history.Watch{}, memory: map[string][]*history.Memory{},
		resumedLosses: map[string][]*history.Loss{}, visits: map[string][]*history.Visit{}, resumedVisits: map[string][]*history.Visit{},
	}
}

func (s *setting) add(record history.Record) {
	switch r := record.(type) {
	case *history.Meta:
		s.metas = append(s.metas, r)
	case *history.Node:
		s.nodes[r.Name] = r
	case *history.Fault:
		s.faults = append(s.faults, r)
	case *history.Source:
		s.closed[r.Name] = s.closed[r.Name] || r.Closed
	case *history.Watch:
		s.watches = append(s.watches, r)
	case *history.Memory:
		s.memory[r.Worker] = append(s.memory[r.Worker], r)
	case *history.Gap:
		s.gaps = append(s.gaps, r)
	case *history.Build:
		s.builds = append(s.builds, r)
	case *history.Snapshot:
		s.snapshots = append(s.snapshots, r)
	case *history.Stall:
		s.stalls = append(s.stalls, r)
	case *history.Kill:
		s.runKills[r.Run] = append(s.runKills[r.Run], r)
	case *history.Loss:
		if r.Resumed {
			s.resumedLosses[r.ID] = append(s.resumedLosses[r.ID], r)
		} else {
			s.losses[r.ID] = append(s.losses[r.ID], r)
		}
	case *history.Visit:
		if len(r.Missing) > 0 {
			s.partialVisits = append(s.partialVisits, r)
			break
		}
		s.visits[r.Run] = append(s.visits[r.Run], r)
		if r.Resumed {
			s.resumedVisits[r.Run] = append(s.resumedVisits[r.Run], r)
		}
	}
}

// prepare fails if the history cannot be judged at all.
func (s *setting) prepare() error {
	if len(s.metas) != 1 {
		return fmt.Errorf("the history has %d descriptions of its run, not one: is a part missing, or given twice, or did the run not finish?", len(s.metas))
	}
	s.meta, s.e = s.metas[0], s.metas[0].ClockError
	if m := s.meta; m.Start <= 0 || m.End < m.Start || m.End.Sub(m.Start) > maxRun || s.e < 0 || s.e > time.Second {
		return errors.New("the run must last at most a day, and its clocks must agree to a second")
	}
	s.retention, s.resultRetention = cmp.Or(s.meta.Retention, defaultRetention), cmp.Or(s.meta.ResultRetention, defaultResultRetention)
	if err := s.prepareFaults(); err != nil {
		return err
	}
	slices.SortFunc(s.watches, func(a, b *history.Watch) int { return cmp.Compare(a.From, b.From) })
	for _, watch := range s.watches {
		for _, name := range watch.Workers {
			s.watchesOf[name] = append(s.watchesOf[name], watch)
		}
	}
	for _, n := range s.nodes {
		if n.Role == history.Worker {
			w := s.newWorker(n)
			w.blind, _ = s.blindSpots(n)
			s.workers[n.Name] = w
			s.workersIn[history.BucketOf(n.Name)] = append(s.workersIn[history.BucketOf(n.Name)], w)
		}
	}
	s.anywhere = s.anyWorker()
	lately := s.faultsOn(history.Worker, history.Ledger).maybe(hinders | splits).lingering(func(interval) time.Duration { return rejoinWithin })
	s.toWorker = atLeast(2, []intervals{s.anywhere.unfit, lately})
	for id := range s.losses {
		s.lostIn[history.BucketOf(id)] = append(s.lostIn[history.BucketOf(id)], id)
	}
	return nil
}

func (s *setting) prepareFaults() error {
	for _, n := range s.nodes {
		group := cellRole{n.Cell, n.Role}
		if n.Role == history.Scheduler {
			group.cell = 0
		}
		s.cells = max(s.cells, group.cell+1)
		s.members[group] = append(s.members[group], n)
	}
	for _, f := range s.faults {
		if _, known := effects[f.Do]; !known {
			return fmt.Errorf("the fault log has a fault %q, which the checker does not know", f.Do)
		}
		if (f.Undoing == 0) != (f.Until == 0) || !slices.IsSorted([]history.Time{1, f.From, f.InForce, orForever(f.Undoing), orForever(f.Until), forever}) {
			return fmt.Errorf("the times of a fault %q are missing or out of order", f.Do)
		}
		for _, name := range f.Nodes {
			if s.nodes[name] == nil {
				return fmt.Errorf("a fault %q hit %q, which is not a declared node", f.Do, name)
			}
			s.faultsOf[name] = append(s.faultsOf[name], f)
		}
	}
	s.storeFaults, s.paths = s.faultsOn(history.Store), s.findPaths()
	s.storeDown = s.storeFaults.maybe(hinders)
	s.split = s.faultsOn(history.Worker, history.Scheduler, history.Ledger, history.Collector).maybe(splits).lingering(aftermath)
	services := s.faultsOn(history.Scheduler, history.Ledger, history.Collector)
	s.noReading = union(s.storeDown, s.allDown(cellRole{role: history.Scheduler}), services.maybe(splits))
	s.noFeed = union(s.noReading.lingering(aftermath), s.toKey[""], s.faultsOn(history.Collector).maybe(hinders).lingering(aftermath))
	return nil
}

// blindSpots returns when no observer's record of a worker survives, and whether a fault that took
// its machine explains each of them.
func (s *setting) blindSpots(n *history.Node) (blind intervals, explained bool) {
	own, watches := s.faultsOf[n.Name], s.watchesOf[n.Name]
	explained = true
	if len(watches) == 0 || watches[0].From > max(s.meta.Start, n.Joined).Add(s.e) {
		spot := interval{until: forever}
		if len(watches) > 0 {
			spot.until = watches[0].From
		}
		explained = own.maybe(erases).touch(spot.from, spot.until)
		if explained {
			blind = append(blind, spot)
		}
	}
	for i, watch := range watches {
		if s.closed[watch.Source] {
			continue
		}
		until := forever
		if i+1 < len(watches) {
			until = watches[i+1].From
		}
		// The last crash excuses the least.
		latestFirst := own.maybe(crashes)
		slices.Reverse(latestFirst)
		crash, ok := latestFirst.find(watch.From, until)
		explained = explained && ok
		if ok {
			blind = append(blind, interval{from: crash.from.Add(-history.FlushInterval - observeWithin), until: until})
		}
	}
	return blind, explained
}

// stallNote describes the longest times for which a machine kept a writer of the history waiting.
func (s *setting) stallNote() string {
	const shown = 4
	if len(s.stalls) == 0 {
		return ""
	}
	slices.SortFunc(s.stalls, func(a, b *history.Stall) int { return cmp.Compare(b.Length, a.Length) })
	var longest []string
	for _, stall := range s.stalls[:min(shown, len(s.stalls))] {
		longest = append(longest, fmt.Sprintf("%.1f s from second %.0f (%s)", stall.Length.Seconds(), stall.At.Sub(s.meta.Start).Seconds(), stall.Source))
	}
	return fmt.Sprintf("the test bed itself stalled, which excuses nothing: %d syncs of the history took over a second; the longest were %s",
		len(s.stalls), strings.Join(longest, ", "))
}

// sources requires that no part of the evidence is missing.
func (j *judge) sources() {
	observers := map[string]bool{}
	for _, watch := range j.watches {
		observers[watch.Source] = true
	}
	for name, closed := range j.closed {
		j.require(evidence, closed || observers[name], name+" was not written to its end")
	}
	for _, gap := range j.gaps {
		j.require(evidence, false, "an observer missed records", gap)
	}
	j.require(evidence, len(j.workers) > 0, "no worker is declared")
	for _, w := range j.workers {
		_, explained := j.blindSpots(w.Node)
		j.require(evidence, explained, "no observer watched a worker from start to end", w.Node)
	}
}
