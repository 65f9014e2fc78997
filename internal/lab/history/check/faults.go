package check

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// An effect is a set of things that a fault does to a node.
type effect uint16

const (
	crashes  effect = 1 << iota // its process dies
	stops                       // its process does not run
	freezes                     // nor does anything else on its host
	isolates                    // nothing passes in either direction
	cuts                        // nothing passes in one direction
	splits                      // nothing passes between the victims and the rest
	lags                        // packets are late or lost
	disk                        // its disk is slow or full
	erases                      // what was on its disk is gone

	silences  = crashes | stops | isolates | cuts
	hinders   = silences | lags | disk
	anyEffect = ^effect(0)
)

var effects = map[string]effect{
	"kill":              crashes,
	"power_loss":        crashes,
	"torn_spool":        crashes,
	"corrupt_spool":     crashes | erases,
	"old_disk":          crashes | erases,
	"wipe_disk":         crashes | erases,
	"destroy":           crashes | erases,
	"pause":             stops,
	"freeze":            stops | freezes,
	"partition":         isolates,
	"partition_one_way": cuts,
	"partition_inbound": cuts,
	"split":             splits,
	"delay":             lags,
	"loss":              lags,
	"slow_disk":         disk,
	"full_disk":         disk,
	"clock_jump":        0, // It excuses nothing.
}

type faults []*history.Fault

// maybe returns when any of the effects may have been in force. It is for excusing the system.
func (fs faults) maybe(of effect) intervals {
	return fs.when(of, func(f *history.Fault) (from, until history.Time) { return f.From, f.Until })
}

// surely returns when one of the effects was in force. It is for making demands of the system.
func (fs faults) surely(of effect) intervals {
	return fs.when(of, func(f *history.Fault) (from, until history.Time) { return f.InForce, f.Undoing })
}

func (fs faults) when(of effect, times func(*history.Fault) (from, until history.Time)) (out intervals) {
	for _, f := range fs {
		if e := effects[f.Do]; e&of != 0 {
			from, until := times(f)
			out = append(out, interval{from: from, until: orForever(until), cause: f, crash: e&crashes != 0})
		}
	}
	return union(0, out)
}

// A worker is a worker's declaration, and what the fault log means for it.
type worker struct {
	*history.Node
	// troubled is when it, or its way to a quorum of its ledger, may have been impaired.
	troubled intervals
	// noQuorum is the part of that which is due to its ledger.
	noQuorum intervals
	// mayLose is the part of that which excuses a lost sandbox. Faults of schedulers, collectors,
	// the store, one ledger node, its own disk, and short cuts are not in it.
	mayLose intervals
	// crashes are when it may have been dead. Unlike in mayLose, close ones are not joined.
	crashes intervals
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
	// erased is when it lost its disk, or went away for good.
	erased intervals
	// obstacles are when its results may have had no way to a reader.
	obstacles intervals
	// ledgerTrouble is when any node of its ledger may have been impaired.
	ledgerTrouble intervals
	// blind is when a fault took its host's observer too.
	blind intervals
}

func (s *setting) newWorker(n *history.Node) *worker {
	own := s.faultsOf[n.Name]
	noQuorum, surelyNoQuorum := s.quorumLoss(n)
	w := &worker{
		Node:     n,
		noQuorum: noQuorum,
		troubled: union(0, own.maybe(hinders|splits), noQuorum),
		mayLose:  union(faultGap, own.maybe(silences|lags), noQuorum).grave(harmlessCut),
		crashes:  own.maybe(crashes),
		silent:   union(0, own.surely(silences), surelyNoQuorum).grave(fenceAfter),
		absent:   own.surely(crashes | stops | isolates),
		halted:   own.maybe(crashes | stops | disk),
		frozen:   own.maybe(freezes),
		erased:   own.maybe(erases),
	}
	w.unfit = union(0, own.maybe(hinders|splits), w.mayLose)
	if s.meta.Runtime == "simulated" { // Its sandboxes are timers in the worker's process.
		w.frozen = own.maybe(stops)
	}
	if last := len(w.mayLose) - 1; last >= 0 && w.mayLose[last].until == forever {
		w.erased = append(w.erased, w.mayLose[last])
	}
	for _, ledger := range s.members[cellRole{n.Cell, history.Ledger}] {
		w.ledgerTrouble = union(0, w.ledgerTrouble, s.faultsOf[ledger.Name].maybe(anyEffect))
	}
	w.obstacles = union(0, w.troubled, s.noReading, s.allDown(cellRole{n.Cell, history.Collector}))
	return w
}

// quorumLoss returns when a worker may have had, and surely had, no quorum of its ledger to talk to.
func (s *setting) quorumLoss(w *history.Node) (maybe, surely intervals) {
	ledgers := s.members[cellRole{w.Cell, history.Ledger}]
	var maybeDown, surelyDown []intervals
	for _, ledger := range ledgers {
		own := s.faultsOf[ledger.Name]
		// A split matters if it has exactly one of the two among its victims.
		var between faults
		for _, f := range slices.Concat(own, s.faultsOf[w.Name]) {
			if slices.Contains(own, f) != slices.Contains(s.faultsOf[w.Name], f) {
				between = append(between, f)
			}
		}
		restarts := own.maybe(crashes)
		for i := range restarts {
			restarts[i].until = min(restarts[i].until.Add(ledgerRecovery), forever)
		}
		maybeDown = append(maybeDown, union(0, own.maybe(hinders), restarts, between.maybe(splits)))
		surelyDown = append(surelyDown, union(0, own.surely(silences), between.surely(splits)))
	}
	blocking := len(ledgers) - len(ledgers)/2
	surely = atLeast(blocking, surelyDown)
	for i := range surely {
		surely[i].crash = false // The worker lives on, so only the length counts.
	}
	return atLeast(blocking, maybeDown), surely
}

// allDown returns when every node of a group may have been impaired.
func (s *setting) allDown(group cellRole) intervals {
	var down []intervals
	for _, n := range s.members[group] {
		if own := s.faultsOf[n.Name].maybe(anyEffect); len(own) > 0 {
			down = append(down, own)
		}
	}
	if len(down) < len(s.members[group]) {
		return nil
	}
	return atLeast(len(down), down)
}

// faultsOn returns the faults that hit a node of any of the roles.
func (s *setting) faultsOn(roles ...string) (out faults) {
	for _, f := range s.faults {
		if slices.ContainsFunc(f.Nodes, func(name string) bool {
			return s.nodes[name] != nil && slices.Contains(roles, s.nodes[name].Role)
		}) {
			out = append(out, f)
		}
	}
	return out
}

// allWitnesses returns when so many of some cell's workers suffered one of the effects that all its
// witnesses may have been among them. Who the witnesses are is the system's word, so it is not used.
func (s *setting) allWitnesses(of effect) (out intervals) {
	const witnesses = 3
	for group, nodes := range s.members {
		if group.role != history.Worker {
			continue
		}
		var hit []intervals
		for _, n := range nodes {
			hit = append(hit, s.faultsOf[n.Name].maybe(of))
		}
		out = union(0, out, atLeast(min(witnesses, len(nodes)), hit))
	}
	return out
}

// keysInDoubt returns the time after a cell may have lost the disks of all its witnesses, when it
// is right to answer creates with an error.
func (s *setting) keysInDoubt() intervals {
	erased := s.allWitnesses(erases)
	for i := range erased {
		erased[i].until = forever
	}
	return erased
}

// storms returns when faults may rightly have kept creates from succeeding. The loss of schedulers,
// collectors, the store, one ledger node or two witnesses may not.
func (s *setting) storms() intervals {
	all := []intervals{s.allWitnesses(anyEffect), s.keysInDoubt(), s.faults.maybe(splits)}
	for _, w := range s.workers {
		all = append(all, w.noQuorum)
	}
	return union(0, all...)
}

// calm says whether nothing but the store was faulty from rejoinWithin before from, to until.
func (s *setting) calm(from, until history.Time) bool {
	return !s.unsettled.touch(from.Add(-rejoinWithin-s.e), until.Add(s.e))
}

// touches is touch with room for the clocks' error.
func (s *setting) touches(is intervals, from history.Time, length time.Duration) bool {
	return is.touch(from.Add(-s.e), from.Add(length+s.e))
}
