package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// Every replica sends every other a pulse at least once a tick, with its own clock and an echo of the
// other's. An echo that advances shows that the link works both ways.
//
// A peer's silence is not counted by the clock, but by how far the echoes of a majority without it
// have advanced. So a dead peer is noticed at once while the others answer. When every link is slow or
// cut, or this replica was paused, nobody is silent and the leader stays.
const (
	// silenceLimit, and a quarter of a round trip, is the silence after which a peer counts as gone.
	// An election then takes a whole one to begin, and is dropped if the leader is heard meanwhile.
	silenceLimit = 400 * time.Millisecond
	// maxEchoStep is the most that one tick adds to a silence, since echoes leap when a cut ends.
	maxEchoStep = 2 * tick
	// outOfTouchAfter outlasts the gap when a link suddenly slows, and TCP waits a round trip before it sends more.
	outOfTouchAfter = timing.SlowRoundTrip * 3 / 2
	// busyAfter is the wait for its disk that a replica tells its peers of.
	busyAfter = 2 * tick
)

// A peer is what this replica knows of another. All its times are by this replica's clock.
type peer struct {
	replica int
	pulse   *ledgerv1.Pulse // the latest, or nil
	foreign bool            // another founding binds it
	heardAt time.Duration
	busyAt  time.Duration // when it last said that it was busy or joining

	echo        time.Duration // the latest that it has echoed
	roundTrip   time.Duration
	silence     time.Duration
	own, others echoClock // its echoes, and those of the majority without it

	outbox

	proof        position // see proveLead
	progress     float64  // see followProgress
	readingChunk bool
	turnedAwayAt time.Duration
	foreignBoot  uint64 // see isStranger
}

// An echoClock turns successive readings of an echo into the time that has passed.
type echoClock struct{ last time.Duration }

func (c *echoClock) step(echo time.Duration) time.Duration {
	passed := min(max(echo-c.last, 0), maxEchoStep)
	c.last = echo
	return passed
}

func (r *Replica) peer(replica int) *peer {
	for _, p := range r.peers {
		if p.replica == replica {
			return p
		}
	}
	return nil
}

// running reports whether the peer, when last heard, took part in Raft.
func (p *peer) running() bool { return p.pulse != nil && !p.pulse.Joining && !p.foreign }

// heeds is false for a pulse of a process with no tenure, for a copy of a pulse, for one that a later one has overtaken,
// and for one from a process that has gone back in time.
func (r *Replica) heeds(p *peer, pulse *ledgerv1.Pulse) bool {
	if r.isStranger(p, pulse) {
		r.turnAway(p, pulse)
		return false
	}
	if r.awaitsOwnFounding(pulse) {
		return false
	}
	r.learnTenures(p, pulse)
	if !r.hasTenure(p, pulse) {
		r.turnAway(p, pulse)
		return false
	}
	wentBack := tenureIn(pulse, p.replica).GetWritten() < tenureIn(p.pulse, p.replica).GetWritten()
	return !r.replaced && (pulse.Boot != p.pulse.GetBoot() || pulse.SentUs > p.pulse.SentUs && !wentBack)
}

func (r *Replica) hear(p *peer, pulse *ledgerv1.Pulse) {
	if pulse.Boot != p.pulse.GetBoot() {
		p.proof, p.echo = position{}, 0
		p.envelope()
	}
	foreign := r.founding.foreignTo(foundingOf(pulse))
	if foreign && !p.foreign {
		r.cfg.Logger.Error("a ledger replica takes no part", "reason", errForeign(r.founding, p.replica, pulse))
	}
	p.pulse, p.heardAt, p.foreign = pulse, r.now(), foreign
	if pulse.Busy || pulse.Joining {
		p.busyAt = p.heardAt
	}
	if echo := time.Duration(pulse.EchoUs) * time.Microsecond; pulse.EchoBoot == r.boot && echo > p.echo {
		p.echo, p.roundTrip = echo, p.heardAt-echo
		p.silence = min(p.silence, max(0, p.others.last-echo))
	}
}

// countSilence is called once a tick. A fresh echo ends a silence at once. Late ones do so only if
// they keep coming, as on a link that is merely slow.
func (r *Replica) countSilence() {
	for _, p := range r.peers {
		passed := p.others.step(r.majorityEcho(func(other *peer) bool { return other != p }))
		if p.own.step(p.echo) > 0 {
			passed = -maxEchoStep
		}
		p.silence = min(max(p.silence+passed, 0), 2*silenceLimit+r.roundTrip())
	}
}

func (r *Replica) silent(p *peer) bool { return p.silence > silenceLimit+r.roundTrip()/4 }

func (p *peer) findsSilent(replica int) bool { return p.pulse.GetSilent()&(1<<replica) != 0 }

// shunned reports whether a majority finds the peer silent. It may still be heard, as a deaf leader is.
func (r *Replica) shunned(p *peer) bool {
	return r.silent(p) && r.majority(func(other *peer) bool { return other.findsSilent(p.replica) && !r.silent(other) })
}

// peersForMajority is how many this replica needs beside itself.
func (r *Replica) peersForMajority() int { return r.cfg.Replicas / 2 }

// majority reports whether this replica and the running peers that pass a test make one.
func (r *Replica) majority(passes func(*peer) bool) bool {
	return r.count(passes) >= r.peersForMajority()
}

// othersMakeMajority is majority without this replica.
func (r *Replica) othersMakeMajority(passes func(*peer) bool) bool {
	return r.count(passes) > r.peersForMajority()
}

func (r *Replica) count(passes func(*peer) bool) (count int) {
	for _, p := range r.peers {
		if p.running() && passes(p) {
			count++
		}
	}
	return count
}

// sorted returns one figure of each running peer that counts, least first.
func sorted[T cmp.Ordered](r *Replica, figure func(*peer) T, counts func(*peer) bool) []T {
	all := make([]T, 0, len(r.peers))
	for _, p := range r.peers {
		if p.running() && counts(p) {
			all = append(all, figure(p))
		}
	}
	slices.Sort(all)
	return all
}

// reachedBy is the most that so many peers have reached. It is zero if too few count.
func reachedBy[T cmp.Ordered](r *Replica, needed int, figure func(*peer) T, counts func(*peer) bool) (none T) {
	if all := sorted(r, figure, counts); needed > 0 && len(all) >= needed {
		return all[len(all)-needed]
	}
	return none
}

func (r *Replica) majorityEcho(counts func(*peer) bool) time.Duration {
	return reachedBy(r, r.peersForMajority(), func(p *peer) time.Duration { return p.echo }, counts)
}

// roundTrip is the latest to the nearest majority.
func (r *Replica) roundTrip() time.Duration {
	return r.leastOfMajority(func(p *peer) time.Duration { return p.roundTrip })
}

// peersRoundTrip is the same for its peers, who may be nearer to each other than to it.
func (r *Replica) peersRoundTrip() time.Duration {
	return r.leastOfMajority(func(p *peer) time.Duration { return time.Duration(p.pulse.RoundTripUs) * time.Microsecond })
}

func (r *Replica) leastOfMajority(roundTrip func(*peer) time.Duration) time.Duration {
	trips := sorted(r, roundTrip, func(p *peer) bool { return p.silence <= silenceLimit })
	if needed := min(r.peersForMajority(), len(trips)); needed > 0 {
		return min(trips[needed-1], timing.SlowRoundTrip)
	}
	return 0
}

// retryGap is the wait for an answer from a peer, before it is asked again.
func (r *Replica) retryGap() time.Duration { return silenceLimit + 3*r.roundTrip() }

func (r *Replica) heardWithin(d time.Duration) func(*peer) bool {
	now := r.now()
	return func(p *peer) bool { return p.pulse != nil && now-p.heardAt < d }
}

func (r *Replica) inTouch() bool { return r.majority(r.heardWithin(outOfTouchAfter)) }

func (r *Replica) busy() bool { return r.diskWait() > busyAfter }

func (r *Replica) pulse() *ledgerv1.Pulse {
	var fetched int64
	if r.awaitsCheckpoint() {
		fetched = r.checkpoints.transfer.offset
	}
	var silent uint32
	for _, p := range r.peers {
		if r.silent(p) {
			silent |= 1 << p.replica
		}
	}
	return &ledgerv1.Pulse{
		Boot: r.boot, OpenedS: r.opened.Unix(), RoundTripUs: r.roundTrip().Microseconds(), FetchedBytes: fetched,
		Term: r.term, Last: r.log.last().proto(), Leads: r.leads(), Leaderless: r.Lead == raft.None, GaveWay: r.gaveWay(), Busy: r.busy(), Silent: silent,
		Checkpoint: r.checkpoint, Checkpointing: r.takingCheckpoint(),
		Joining: r.node == nil, Blank: r.disk.blank, Damaged: r.disk.damage != nil, AcceptedLoss: r.consent.accepted,
		Founding: r.founding.id, Bound: r.founding.bound, Tenures: r.tenures,
	}
}

// mayAsk reports whether a question that was last asked then, or never, is to be asked now.
func (r *Replica) mayAsk(askedAt time.Duration) bool {
	return askedAt == 0 || r.now()-askedAt > r.retryGap()
}
