package check

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// witnesses is how many of a cell's workers hold its keys.
const witnesses = 3

// paths say when a client's call may rightly get no answer. Each includes the aftermath.
type paths struct {
	// toScheduler is for any call to one scheduler.
	toScheduler map[string]intervals
	// noScheduler is when all of them may have been impaired at once.
	noScheduler intervals
	// toLedger is for a call through one scheduler to one cell's ledger.
	toLedger map[route]intervals
	// toKey is for a create through one scheduler. Every cell counts.
	toKey map[string]intervals
	// toWorker is for the offer of a new key, which could go to any worker.
	toWorker intervals
	// noWitness is when all of some cell's witnesses may have been down.
	noWitness intervals
	// noVotes leaves out the slow links and disks that witnesses must work through.
	noVotes intervals
	// newLife is when some cell was beginning a new life, and had no witnesses yet.
	newLife intervals
	// keysErased is when they may all have lost their disks.
	keysErased intervals
}

// A route with no scheduler stands for any scheduler, as does the empty name in toScheduler and toKey.
type route struct {
	scheduler string
	cell      int
}

func (s *setting) findPaths() paths {
	p := paths{toScheduler: map[string]intervals{}, toLedger: map[route]intervals{}, toKey: map[string]intervals{}}
	p.noScheduler = s.allDown(cellRole{role: history.Scheduler}).lingering(aftermath)
	p.newLife = beginningAgain(s.faultsOn(history.Ledger).maybe(forgets))
	var cells []int
	for group := range s.members {
		if group.role == history.Ledger {
			cells = append(cells, group.cell)
		} else if group.role == history.Worker {
			p.noWitness = union(p.noWitness, allWitnessesDown(s.each(group, hinders|splits)))
			p.noVotes = union(p.noVotes, allWitnessesDown(s.each(group, silences|splits|chokes|jams)))
			p.keysErased = union(p.keysErased, s.keysErasedIn(group))
		}
	}
	for _, n := range s.members[cellRole{role: history.Scheduler}] {
		p.toScheduler[n.Name] = s.faultsOf[n.Name].maybe(hinders).lingering(aftermath)
		p.toScheduler[""] = union(p.toScheduler[""], p.toScheduler[n.Name])
		for _, cell := range cells {
			trouble := s.troubleBetween(n, cell)
			for _, name := range []string{n.Name, ""} {
				p.toLedger[route{name, cell}] = union(p.toLedger[route{name, cell}], trouble)
				p.toKey[name] = union(p.toKey[name], trouble)
			}
		}
	}
	return p
}

// beginningAgain adds to a ledger's repairs the time until its cell has witnesses.
func beginningAgain(repairs intervals) intervals {
	return repairs.lingering(func(interval) time.Duration { return newLifeWithin })
}

func (s *setting) keysErasedIn(workers cellRole) intervals {
	return atLeast(min(witnesses, len(s.members[workers])), s.each(workers, erases))
}

// troubleBetween returns when a scheduler may have been impaired, or had no ledger in a cell to ask.
// A fault of one ledger node counts only as it begins and ends, which may each take an election.
func (s *setting) troubleBetween(scheduler *history.Node, cell int) intervals {
	var elections intervals
	for _, i := range slices.Concat(s.each(cellRole{cell, history.Ledger}, hinders|splits)...) {
		elections = append(elections, interval{from: i.from, until: i.from.Add(electionWithin)})
		if i.until < forever {
			elections = append(elections, interval{from: i.until, until: i.until.Add(electionWithin)})
		}
	}
	outages := s.withoutQuorum(scheduler, cell, func(own, between faults) intervals { return union(own.maybe(hinders), between.maybe(splits)) })
	return union(union(s.faultsOf[scheduler.Name].maybe(hinders), outages).lingering(aftermath), s.maybeWithoutQuorum(scheduler, cell, hinders), elections)
}

// allWitnessesDown returns when so many of a cell's workers were impaired that all its witnesses may have
// been among them. Who they are is the system's word, so it is not used. After a crash it takes two to resume.
func allWitnessesDown(hit []intervals) intervals {
	all := min(witnesses, len(hit))
	down, allButOne := atLeast(all, hit), atLeast(max(all-1, 1), hit)
	for n, i := range down {
		if longer, _ := allButOne.find(i.until, i.until); i.crash {
			down[n].until = longer.until
		}
	}
	return down.lingering(aftermath)
}

// during says whether a call overlapped any of the intervals.
func (s *setting) during(sent, returned history.Time, lists ...intervals) bool {
	return slices.ContainsFunc(lists, func(is intervals) bool { return is.touch(sent.Add(-s.e), returned.Add(s.e)) })
}

// schedulerCalled is the name of a declared scheduler, or empty.
func (s *setting) schedulerCalled(name string) string {
	if s.nodes[name] == nil {
		return ""
	}
	return name
}

// mayFailRead says whether a fault excuses a read's being unavailable.
func (j *judge) mayFailRead(s *sandbox, r *history.Read) bool {
	return s.worker.Node != nil && j.during(r.Sent, r.Returned, j.toLedger[route{j.schedulerCalled(r.Scheduler), s.worker.Cell}], j.recovering(s))
}

// mayFailCreate says whether a fault excuses a create's outcome being unknown. A key that has its
// sandbox needs only a witness to say so. Another needs the worker that it was offered to as well.
func (j *judge) mayFailCreate(s *sandbox, c *history.Create, wasBound bool) bool {
	if j.during(c.Sent, c.Returned, j.toKey[j.schedulerCalled(c.Scheduler)], j.noWitness, j.split, j.newLife) {
		return true
	}
	return !wasBound && j.during(c.Sent, c.Returned, j.toWorker) || slices.ContainsFunc(j.keysErased, func(erased interval) bool {
		// Keys that were published before then are not in doubt, nor are those that were accepted since.
		safe := wasBound && (j.knownBy(s.worker, s.bound) < erased.from || s.bound > erased.until.Add(rejoinWithin))
		return !safe && j.during(c.Sent, c.Returned, intervals{j.keysInDoubt(erased)})
	})
}

// keysInDoubt is how long a cell whose witnesses' disks were erased takes no new key.
func (s *setting) keysInDoubt(erased interval) interval {
	erased.until = min(erased.until.Add(s.retention+keyLossWithin), forever)
	return erased
}

// storms returns when a create may be refused though there is room: the workers that have it are
// out of a scheduler's reach, or it is held by keys that no witness can decide.
func (s *setting) storms() intervals { return union(s.noWitness, s.undecided()) }

// undecided returns when some worker may have had no way to learn whether it had won some key.
func (s *setting) undecided() intervals {
	is := union(s.noVotes, s.split, s.newLife)
	for _, erased := range s.keysErased {
		is = union(is, intervals{s.keysInDoubt(erased)})
	}
	return is
}

// touches is touch with room for the clocks' error.
func (s *setting) touches(is intervals, from history.Time, length time.Duration) bool {
	return s.during(from, from.Add(length), is)
}
