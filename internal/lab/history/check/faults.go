package check

import (
	"cmp"
	"slices"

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
	chokes                      // so late, or so many, that it may be as good as cut off
	drags                       // its disk is slow
	jams                        // so slow, or so full, that nothing may get written
	erases                      // what was on its disk is gone
	damages                     // a few bytes on its disk are wrong
	forgets                     // an operator has given up what it held; see losses.go

	silences = crashes | stops | isolates | cuts
	hinders  = silences | lags | drags
)

var effects = map[string]effect{
	"kill":              crashes,
	"restart":           crashes,
	"drain":             0, // A worker's restart by SIGTERM. It excuses nothing.
	"power_loss":        crashes,
	"torn_spool":        crashes,
	"corrupt_spool":     crashes | damages,
	"old_disk":          crashes | erases,
	"wipe_disk":         crashes | erases,
	"destroy":           crashes | erases,
	"pause":             stops,
	"freeze":            stops | freezes,
	"starve":            0, // It excuses nothing.
	"partition":         isolates,
	"partition_one_way": cuts,
	"partition_inbound": cuts,
	"split":             splits,
	"delay":             lags | chokes,
	"loss":              lags | chokes,
	"slow_disk":         drags | jams,
	"full_disk":         drags | jams,
	"damage_segments":   damages,
	"damage_cache":      0, // which excuses nothing
	"restore_segments":  damages,
	"lose_index":        0,       // It excuses one error of a feed; see cursors.
	"empty_store":       crashes, // It excuses only what an outage of the store does.
	"swap_addresses":    crashes,
	"impostor":          crashes,
	"take_over":         crashes, // Its attacks excuse nothing.
	"rebuild":           crashes | forgets,
	"accept_loss":       crashes | forgets,
	"roll_back":         crashes | forgets,
	"accept_key_loss":   crashes | erases | forgets,
	"add_cell":          0, // These excuse nothing.
	"drain_cell":        0,
	"move_replica":      0,
	"upgrade":           0,
	"notice":            crashes | erases,
	"clock_jump":        0, // It excuses nothing.
}

// effectOf takes a fault's amount into account.
func effectOf(f *history.Fault) effect {
	switch {
	case f.Do == "delay" && f.Amount <= trivialDelayMs, f.Do == "loss" && f.Amount <= trivialLossPercent:
		return 0
	case f.Do == "delay" && f.Amount <= harmlessDelayMs, f.Do == "loss" && f.Amount <= harmlessLossPercent:
		return lags
	case f.Do == "slow_disk" && f.Amount > 0 && f.Amount <= harmlessStallMs:
		return drags
	}
	return effects[f.Do]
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
		if e := effectOf(f); e&of != 0 {
			from, until := times(f)
			out = append(out, interval{from: from, until: orForever(until), cause: f, crash: e&crashes != 0})
		}
	}
	return union(out)
}

// hit says whether a fault with one of the effects began in [from, until].
func (fs faults) hit(of effect, from, until history.Time) bool {
	return slices.ContainsFunc(fs, func(f *history.Fault) bool { return effectOf(f)&of != 0 && from <= f.From && f.From <= until })
}

// mayDamage is how many results the faults may have damaged: one for each place that they wrote to.
func (fs faults) mayDamage() (results int64) {
	for _, f := range fs {
		if effectOf(f)&damages != 0 {
			results += int64(len(f.Nodes)) * int64(cmp.Or(f.Amount, 1))
		}
	}
	return results
}

// faultsOn returns the faults that hit a node of any of the roles.
func (s *setting) faultsOn(roles ...string) (out faults) {
	for _, f := range s.faults {
		if slices.ContainsFunc(f.Nodes, func(name string) bool { return slices.Contains(roles, s.nodes[name].Role) }) {
			out = append(out, f)
		}
	}
	return out
}

// each returns, for each node of a group, when it may have suffered one of the effects.
func (s *setting) each(group cellRole, of effect) (lists []intervals) {
	for _, n := range s.members[group] {
		lists = append(lists, s.faultsOf[n.Name].maybe(of))
	}
	return lists
}

// allDown returns when every node of a group may have been impaired.
func (s *setting) allDown(group cellRole) intervals {
	return atLeast(len(s.members[group]), s.each(group, hinders))
}

// between returns the faults that hit one of two nodes and not the other.
func (s *setting) between(a, b *history.Node) faults {
	ofA, ofB := s.faultsOf[a.Name], s.faultsOf[b.Name]
	return slices.DeleteFunc(slices.Concat(ofA, ofB), func(f *history.Fault) bool { return slices.Contains(ofA, f) == slices.Contains(ofB, f) })
}

// withoutQuorum returns when a node had too few of a cell's ledger nodes to talk to, given when one
// is out of reach. That is told from the ledger node's own faults, and the splits between the two.
func (s *setting) withoutQuorum(n *history.Node, cell int, outOfReach func(own, between faults) intervals) intervals {
	ledgers := s.members[cellRole{cell, history.Ledger}]
	var down []intervals
	for _, ledger := range ledgers {
		down = append(down, outOfReach(s.faultsOf[ledger.Name], s.between(n, ledger)))
	}
	return atLeast(len(ledgers)-len(ledgers)/2, down)
}

// maybeWithoutQuorum allows a ledger node that was restarted some time to catch up.
func (s *setting) maybeWithoutQuorum(n *history.Node, cell int, of effect) intervals {
	return s.withoutQuorum(n, cell, func(own, between faults) intervals {
		return union(own.maybe(of), own.maybe(crashes).lingering(ledgerCatchUp), between.maybe(splits))
	}).survived()
}

func (s *setting) surelyWithoutQuorum(n *history.Node) intervals {
	return s.withoutQuorum(n, n.Cell, func(own, between faults) intervals {
		return union(own.surely(silences), between.surely(splits))
	}).survived()
}
