package check

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// A worker is a worker's declaration, and what the fault log means for it.
type worker struct {
	*history.Node
	faults faults
	// troubled is when it, or its way to a quorum of its ledger, may have been impaired, and slowed
	// adds the aftermath.
	troubled, slowed intervals
	// crashes are when it may have been dead, and fences when it may have been unable to publish for
	// long enough to lose its lease. Nothing else excuses a lost sandbox: no fault of a scheduler, a
	// collector, the store, one ledger node or its own disk, no short cut and no slow network.
	crashes, fences intervals
	// newLife is when a repair of its ledger may have fenced it at once.
	newLife intervals
	// fenceVictims are the deaths, in a history with a repair, that neither a client nor the program explains.
	fenceVictims intervals
	// unfit is when its capacity cannot be counted on. A short outage of its ledger is not in it.
	unfit intervals
	// silent is when it surely could not publish for long enough to be fenced, or was killed.
	silent intervals
	// absent is when it surely could not have accepted a sandbox.
	absent intervals
	// halted is when it may have been unable to record an exit.
	halted intervals
	// frozen is when its sandboxes could not be killed, because they did not run either.
	frozen intervals
	// obstacles are when its results may have had no way to a reader, and catchingUp adds the time
	// to work off what piled up.
	obstacles, catchingUp intervals
	// lossObstacles are when the loss of one of its sandboxes may have had none.
	lossObstacles intervals
	// blind is when a fault took its host's observer too.
	blind intervals
}

func (s *setting) newWorker(n *history.Node) *worker {
	own := s.faultsOf[n.Name]
	poorQuorum := s.maybeWithoutQuorum(n, n.Cell, hinders)
	noQuorum := s.maybeWithoutQuorum(n, n.Cell, silences|chokes|jams)
	// A worker kills its sandboxes as soon as it hears that its cell has begun a new life.
	newLife := union(s.each(cellRole{n.Cell, history.Ledger}, forgets)...).lingering(ledgerCatchUp)
	w := &worker{
		Node:          n,
		faults:        own,
		troubled:      union(own.maybe(hinders), poorQuorum),
		crashes:       union(own.maybe(crashes), newLife),
		fences:        union(own.maybe(silences&^crashes|chokes), noQuorum).bridged().grave(harmlessCut),
		newLife:       newLife,
		silent:        union(own.surely(silences), s.surelyWithoutQuorum(n)).grave(fenceAfter),
		absent:        own.surely(crashes | stops | isolates),
		halted:        own.maybe(crashes | stops | drags),
		frozen:        own.maybe(freezes),
		lossObstacles: union(poorQuorum, s.noReading),
	}
	if s.meta.Runtime == "simulated" { // Its sandboxes are timers in the worker's process.
		w.frozen = own.maybe(stops)
	}
	w.slowed = w.troubled.lingering(aftermath)
	w.unfit = union(own.maybe(hinders|splits), w.fences).lingering(aftermath)
	w.obstacles = union(w.troubled, own.maybe(splits), s.noReading, s.allDown(cellRole{n.Cell, history.Collector}))
	w.catchingUp = w.obstacles.lingering(catchUp)
	return w
}

// anyWorker stands in for the worker of a sandbox that could have been anywhere.
func (s *setting) anyWorker() *worker {
	all := func(of func(*worker) intervals) intervals {
		var lists []intervals
		for _, w := range s.workers {
			lists = append(lists, of(w))
		}
		return union(lists...)
	}
	return &worker{
		troubled:      all(func(w *worker) intervals { return w.troubled }),
		slowed:        all(func(w *worker) intervals { return w.slowed }),
		crashes:       all(func(w *worker) intervals { return w.crashes }),
		fences:        all(func(w *worker) intervals { return w.fences }),
		unfit:         all(func(w *worker) intervals { return w.unfit }),
		obstacles:     all(func(w *worker) intervals { return w.obstacles }),
		catchingUp:    all(func(w *worker) intervals { return w.catchingUp }),
		lossObstacles: all(func(w *worker) intervals { return w.lossObstacles }),
		blind:         all(func(w *worker) intervals { return w.blind }),
	}
}

// doneBy returns when a worker must have done what it agreed to in a call. Trouble stops the clock,
// unless it was over before the call was sent.
func (j *judge) doneBy(w *worker, sent, returned history.Time, allowed time.Duration) history.Time {
	if due := returned.Add(allowed); !j.during(sent, due, w.troubled) {
		return due
	}
	return w.slowed.after(returned, allowed)
}

// knownBy returns when what happened on a worker at t must show in reads.
func (j *judge) knownBy(w *worker, t history.Time) history.Time {
	lag := maxStatusLag + j.e
	return min(w.troubled.clearFrom(t, lag).Add(lag), w.slowed.after(t, lag))
}

// storedBy returns when a result that was recorded at t has had so long to reach a reader. An
// obstacle stops the clock, and the promise's 60 s start again after it only if it was that long.
func (j *judge) storedBy(w *worker, t history.Time, allowed time.Duration) history.Time {
	return min(w.obstacles.clearFrom(t, resultWithin).Add(resultWithin), w.catchingUp.after(t, allowed)).Add(j.e)
}

// shippedBy returns when a sandbox's result should no longer be on its worker alone. If nobody saw
// its end, that may have come at any time before a read said so.
func (j *judge) shippedBy(s *sandbox) history.Time {
	end := forever
	if s.proc != nil && s.proc.Gone != 0 {
		end = s.proc.Gone
	}
	if r := s.firstReadExited(); r != nil {
		end = min(end, r.Returned)
	}
	if end == forever {
		return forever
	}
	return j.storedBy(s.worker, end, shipWithin)
}

// lastDeath is the latest that a crash or a fence can end a process. A lease can run out just
// after its cut has healed, and a crowded host takes a while to kill.
func lastDeath(f interval) history.Time {
	return max(f.until.Add(maxStatusLag), f.from.Add(fenceAfter+observeWithin))
}

// mayHaveTaken says whether a crash or a fence can have taken a sandbox: one that came by the given
// time, when the sandbox had been sent, and that its process did not outlive.
func (j *judge) mayHaveTaken(s *sandbox, by history.Time) bool {
	alive := s.sent
	if s.proc != nil {
		alive = max(s.proc.Started, s.proc.Alive)
	}
	took := func(faults intervals, acceptsFor time.Duration) bool {
		return slices.ContainsFunc(faults, func(f interval) bool {
			return f.from <= by.Add(j.e) && s.sent <= f.until.Add(acceptsFor+j.e) && alive <= lastDeath(f).Add(j.e)
		})
	}
	// A worker whose cut has healed accepts more until its lease runs out.
	return took(s.worker.crashes, 0) || took(s.worker.fences, maxStatusLag)
}

// mayHaveKilled says whether a crash or a fence can have killed a process at t. No fence comes
// sooner than a harmless cut would end.
func (j *judge) mayHaveKilled(s *sandbox, t history.Time) bool {
	return j.mayHaveTaken(s, t.Add(-harmlessCut)) || j.mayHaveTaken(s, t) && s.worker.crashes.touch(t.Add(-harmlessCut), t.Add(j.e))
}

// mayHaveErased says whether a worker lost the only copy of a result that it had recorded by exit,
// before that should have been stored. An old disk lacks only what is newer than it.
func (j *judge) mayHaveErased(s *sandbox, exit history.Time) bool {
	stored := j.storedBy(s.worker, exit, shipWithin)
	return slices.ContainsFunc(s.worker.faults, func(f *history.Fault) bool {
		age := time.Duration(f.Amount * float64(time.Second))
		kept := f.Do == "old_disk" && age > 0 && exit.Add(recordWithin+j.e) < f.From.Add(-age)
		return effectOf(f)&erases != 0 && !kept && f.From <= stored && s.lastSignOfLife().Add(-recordWithin) <= orForever(f.Until)
	})
}
