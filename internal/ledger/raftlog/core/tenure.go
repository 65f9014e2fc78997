package core

import (
	"cmp"
	"errors"
	"slices"
	"time"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// Two processes can both take themselves for one replica: when its address has passed to a new machine,
// and the old one still runs or boots again. Only one may count, so each replica has a tenure, which names
// a boot. Every pulse lists the greatest tenure that its sender knows for each replica, and only pulses
// of that boot are heard.
//
// A process takes a greater tenure when it first hears from a peer, which shows that it has the address.
// It starts Raft only after a leader's proof or an answer from all (join.go). Either way a majority
// without it has heard of its tenure by then, so no majority includes the process that it replaces.
//
// Tenures go to disk with the next record, so a majority has one there before any entry is committed with its process's help.
// A replica that reboots therefore does not take the replaced process for its peer again.
//
// A machine that is resumed from a snapshot of its memory goes on under the same boot, and has forgotten what it acknowledged
// since. So a tenure also counts the records that its process has written. One that hears a greater count than its own exits.

// tenureStep leaves room between two tenures. A process that restarts with its watermark takes the next
// number without asking, and must stay below one that has replaced it.
const tenureStep = 1 << 16

// ErrReplaced stops a process whose replica has passed to another.
var ErrReplaced = errors.New("another process has taken this ledger replica's address and its place")

// ErrResumed stops a process that has gone back in time. The next one catches up as from any old disk.
var ErrResumed = errors.New("this ledger replica has forgotten writes that its peers heard of, as if its machine was resumed from a snapshot: start it again")

func compareTenures(a, b *ledgerv1.Tenure) int {
	return cmp.Or(cmp.Compare(a.GetNumber(), b.GetNumber()), cmp.Compare(a.GetBoot(), b.GetBoot()), cmp.Compare(a.GetWritten(), b.GetWritten()))
}

func sameBoot(a, b *ledgerv1.Tenure) bool { return a.GetBoot() == b.GetBoot() }

// recallTenures takes the peers' tenures from the disk, once a pulse shows that the disk is this group's. Another founding's would stop them.
func (r *Replica) recallTenures(pulse *ledgerv1.Pulse) {
	if len(r.disk.tenures) != len(r.tenures) || !r.founding.sharedWith(foundingOf(pulse)) {
		return
	}
	for _, p := range r.peers {
		if saved := r.disk.tenures[p.replica]; compareTenures(saved, r.tenures[p.replica]) > 0 {
			r.setTenure(p.replica, saved)
		}
	}
}

// tenureIn returns nil if the pulse has none for the replica.
func tenureIn(pulse *ledgerv1.Pulse, replica int) *ledgerv1.Tenure {
	if replica >= len(pulse.GetTenures()) {
		return nil
	}
	return pulse.Tenures[replica]
}

// countWrites comes before each pulse is sent.
func (r *Replica) countWrites() {
	own := r.tenures[r.cfg.Self]
	if own.Boot == r.boot && own.Written < r.disk.written {
		r.setTenure(r.cfg.Self, &ledgerv1.Tenure{Number: own.Number, Boot: r.boot, Written: r.disk.written})
	}
}

// isStranger is true of a process that may be of another founding, until it shows that it hears this one. One that
// does has the peer's address. One that does not may be left from before a rebuild, and dial an address that has
// passed to this one. Its tenure would stop the real peer.
func (r *Replica) isStranger(from *peer, pulse *ledgerv1.Pulse) bool {
	if r.founding.sharedWith(foundingOf(pulse)) {
		return false
	}
	from.foreignBoot = pulse.Boot
	return pulse.Bound && pulse.ForeignBoot != r.boot && pulse.EchoBoot != r.boot
}

func (r *Replica) learnTenures(from *peer, pulse *ledgerv1.Pulse) {
	r.resumeTenure(pulse)
	r.recallTenures(pulse)
	started := r.node != nil || r.join.installing
	for replica, t := range pulse.Tenures[:min(len(pulse.Tenures), len(r.tenures))] {
		// A peer that may be of another founding cannot speak for a third replica, since that could stop it.
		believed := replica == from.replica || replica == r.cfg.Self && !started || !pulse.Bound || r.founding.sharedWith(foundingOf(pulse))
		if believed && compareTenures(t, r.tenures[replica]) > 0 {
			if replica == r.cfg.Self {
				r.voidWatermark()
			}
			r.setTenure(replica, t)
		}
	}
	latest := r.tenures[r.cfg.Self]
	switch {
	case latest.Boot == r.boot && latest.Written > r.disk.written:
		r.retire(ErrResumed)
	case latest.Boot == r.boot:
	case started:
		r.retire(ErrReplaced)
	default:
		if r.hadTenure { // the other process may have voted since, so what the peers have told this boot is void
			r.boot = r.cfg.Random.Uint64() | 1
		}
		// With the clock, it also exceeds the tenure of an earlier run that this peer has not heard of.
		number := max(latest.Number+tenureStep, uint64(r.host.Now().UnixMicro()))
		r.setTenure(r.cfg.Self, &ledgerv1.Tenure{Number: number, Boot: r.boot})
		r.hadTenure = true
		for _, p := range r.peers {
			p.envelope()
		}
	}
}

// retire ends this process's part in the group.
func (r *Replica) retire(why error) {
	r.replaced = true
	r.dropWatermark()
	r.host.Fail(why)
}

// setTenure does not change the list in place, since pulses share it.
func (r *Replica) setTenure(replica int, t *ledgerv1.Tenure) {
	newBoot := t.Boot != r.tenures[replica].Boot
	r.tenures = slices.Clone(r.tenures)
	r.tenures[replica] = t
	if newBoot || replica == r.cfg.Self {
		r.writeWatermark()
	}
}

// knowsTenures reports whether a peer has stopped hearing every process that this replica knows to have been replaced.
func (r *Replica) knowsTenures(p *peer) bool {
	return p.foreign || !slices.ContainsFunc(r.peers, func(other *peer) bool {
		return !other.foreign && tenureIn(p.pulse, other.replica).GetBoot() != r.tenures[other.replica].Boot
	})
}

func (r *Replica) hasTenure(p *peer, pulse *ledgerv1.Pulse) bool {
	return pulse != nil && pulse.Boot == r.tenures[p.replica].Boot
}

// turnAway notes a pulse of a process that has no tenure. One that has just started has yet to take it.
func (r *Replica) turnAway(p *peer, pulse *ledgerv1.Pulse) {
	age := time.Duration(pulse.SentUs) * time.Microsecond
	if age > complainEvery && (p.turnedAwayAt == 0 || r.now()-p.turnedAwayAt > complainEvery) {
		p.turnedAwayAt = r.now()
		r.cfg.Logger.Warn("a process that calls itself a ledger replica is ignored: it is not reached at that replica's address, "+
			"or another process has replaced it", "peer", p.replica)
	}
}
