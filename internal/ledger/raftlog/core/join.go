package core

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/wal"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// A replica cannot tell whether its disk is old: it may have acknowledged entries and cast votes
// that the disk does not hold. So it never trusts the disk alone. Before it starts Raft it takes a
// log that holds all that it can have acknowledged, from one of two places:
//
//   - a leader, which first commits an entry without this replica to prove that it still leads;
//   - with no leader, the most advanced log of all the replicas, every one of which must answer.
//     A committed entry was on a majority of disks, so it is there unless that many are bad.
//
// The copy replaces the replica's own log in one write. Only a disk that a watermark vouches for needs
// neither (watermark.go).
const (
	// A term has three parts. The highest is the clock at the founding or at the last accepted loss, in
	// seconds. The next counts the accepted losses. The lowest counts elections.
	clockShift, lossesShift = 32, 22
)

func lossesOf(term uint64) uint64 { return term % (1 << clockShift) >> lossesShift }

type join struct {
	waitingFor error
	copy       *logCopy // nil until there is a source
	installing bool
}

// source says where a starting replica takes its log from.
type source struct {
	replica int
	atLeast position // the copy is whole once it reaches this
	term    uint64   // the latest in which this replica can have voted
	// founding is the ID in that log, if it has one.
	founding uint64
}

// A logCopy begins as the replica's own log, and becomes the source's.
type logCopy struct {
	from       source
	log        tail
	checkpoint *ledgerv1.CheckpointFile
	commit     uint64
	restart    bool   // it keeps nothing of the replica's own
	keptUpTo   uint64 // the last index at which it is the same as that

	request uint64
	askedAt time.Duration // zero if it is to ask now
}

// Generation is one more than the number of losses that the group has accepted since its founding.
// It is zero until the replica has caught up.
func (r *Replica) Generation() uint64 {
	if !r.requests.caughtUp {
		return 0
	}
	return 1 + lossesOf(r.term)
}

func (r *Replica) advanceJoin() {
	j := &r.join
	if j.installing {
		return
	}
	from, err := r.findSource()
	j.waitingFor = err
	if j.copy != nil && (err != nil || j.copy.from.replica != from.replica || j.copy.from.founding != from.founding) {
		j.copy = nil
		r.endTransfer()
	}
	if err != nil {
		return
	}
	if j.copy == nil {
		j.copy = &logCopy{
			log: tail{r.log.start, slices.Clip(r.log.entries)}, checkpoint: r.checkpoint, commit: r.commit,
			restart: r.disk.blank, keptUpTo: r.log.last().index, request: r.cfg.Random.Uint64(),
		}
		if r.founding.id != from.founding { // its own log has no request, and equal positions would prove nothing
			j.copy = &logCopy{restart: true, request: j.copy.request}
		}
	}
	c := j.copy
	c.from = from
	switch {
	case from.replica == r.cfg.Self:
		r.install(c)
	case r.checkpoints.transfer == nil && r.mayAsk(c.askedAt):
		c.askedAt = r.now()
		after := []*ledgerv1.Position{c.log.last().proto(), c.log.at(c.commit).proto()}
		r.peer(from.replica).envelope().LogRequest = &ledgerv1.LogRequest{Number: c.request, After: after}
	}
}

// findSource believes only pulses that were sent since this replica started, and lately.
func (r *Replica) findSource() (source, error) {
	all, missing := make([]*ledgerv1.Pulse, r.cfg.Replicas), -1
	var proven source
	for _, p := range r.peers {
		switch proof := positionOf(p.pulse.GetProof()); {
		case !r.hasTenure(p, p.pulse) || p.pulse.EchoBoot != r.boot || !r.heardWithin(outOfTouchAfter)(p):
			missing = p.replica
		case p.foreign && p.pulse.Leads:
			return source{}, errForeign(r.founding, p.replica, p.pulse)
		case proof.compare(proven.atLeast) > 0 && r.founding.follows(foundingOf(p.pulse)):
			proven = source{p.replica, proof, max(p.pulse.Term, r.term), p.pulse.Founding}
		}
		all[p.replica] = p.pulse
	}
	switch {
	case proven.atLeast.index > 0:
		return proven, nil
	case r.node == nil && r.mayResume():
		return source{r.cfg.Self, r.log.last(), r.term, r.founding.id}, nil
	case missing >= 0:
		return source{}, fmt.Errorf("no peer has shown that it leads, so all must answer, and replica %d does not", missing)
	}
	for _, p := range r.peers {
		if !r.knowsTenures(p) { // it could still take an earlier leader's entries, in a term that nobody remembers
			return source{}, fmt.Errorf("no peer has shown that it leads, so all must hear each other, and replica %d does not", p.replica)
		}
	}
	all[r.cfg.Self] = r.pulse()
	return choose(all, r.cfg.Self)
}

func errForeign(own founding, replica int, p *ledgerv1.Pulse) error {
	return fmt.Errorf("wrong ledger directory: this one is of founding %016x, and that of replica %d is of founding %016x. "+
		"Neither will be changed. Put the right directory back, or empty the wrong one", own.id, replica, p.Founding)
}

// choose picks the most advanced log of a group that has no leader. A replica that no founding
// binds follows the first of its peers' foundings that can go on.
func choose(all []*ledgerv1.Pulse, self int) (best source, err error) {
	if own := foundingOf(all[self]); own.bound || !slices.ContainsFunc(all, (*ledgerv1.Pulse).GetBound) {
		return chooseWithin(own, all, self)
	}
	for _, p := range all {
		if p.Bound {
			best, err = chooseWithin(foundingOf(p), all, self)
			if err == nil {
				return best, nil
			}
		}
	}
	if foundings := boundFoundings(all); len(foundings) > 1 {
		// Each of those replicas asks for its own consent. This one cannot say which is right.
		err = fmt.Errorf("its peers' directories are of different foundings: %016x", foundings)
	}
	return source{}, err
}

func boundFoundings(all []*ledgerv1.Pulse) (ids []uint64) {
	for _, p := range all {
		if p.Bound && !slices.Contains(ids, p.Founding) {
			ids = append(ids, p.Founding)
		}
	}
	return ids
}

// chooseWithin takes no log that lacks the founding, and counts a disk that had no part in it as empty.
func chooseWithin(f founding, all []*ledgerv1.Pulse, self int) (source, error) {
	best, blanks, damaged := source{replica: self}, 0, false
	var foreign []int
	var openedS int64
	for replica, p := range all {
		if f.foreignTo(foundingOf(p)) {
			foreign = append(foreign, replica)
			continue
		}
		if p.Leads {
			// It may be about to commit an entry that only it has, counting an acknowledgement that this disk has
			// forgotten.
			return source{}, fmt.Errorf("replica %d has yet to show that it still leads", replica)
		}
		last, usable := positionOf(p.Last), !p.Blank && f.follows(foundingOf(p))
		if !usable && !awaitsFounding(f, p, all) {
			blanks++
		}
		if order := last.compare(best.atLeast); usable && (order > 0 || order == 0 && replica == self) {
			best.replica, best.atLeast, best.founding = replica, last, p.Founding
		}
		openedS, best.term, damaged = max(openedS, p.OpenedS), max(best.term, mayHaveVotedIn(p)), damaged || p.Damaged
	}
	if len(foreign) > len(all)/2 {
		return source{}, errForeign(f, foreign[0], all[foreign[0]])
	}
	blanks += len(foreign)
	isNew := best.atLeast.index == 0 && !damaged
	lost := blanks > len(all)/2 && !isNew
	if lost {
		loss := lossOfDisks(cmp.Or(best.founding, f.id), best, blanks, len(all))
		if !slices.ContainsFunc(all, func(p *ledgerv1.Pulse) bool { return p.AcceptedLoss == loss.Name }) {
			return source{}, loss
		}
	}
	if best.term == 0 || lost || lossesOf(best.term) < lossesOf(best.atLeast.term) {
		// The clock puts the new terms above those on the disks that were given up, so that one which
		// comes back is merely old. Replicas may read different clocks. They all count the same losses,
		// from the log that is kept, so the cell begins one life.
		clock, losses := max(uint64(openedS), best.term>>clockShift+1), lossesOf(best.atLeast.term)
		if lost {
			losses++
		}
		best.term = clock<<clockShift + losses<<lossesShift
	}
	return best, nil
}

// mayHaveVotedIn returns the latest term in which a replica can have voted. One that is starting may have lost its last votes.
func mayHaveVotedIn(p *ledgerv1.Pulse) uint64 {
	if p.Joining && p.Term > 0 {
		return p.Term + maxUnsyncedTerms
	}
	return p.Term
}

// awaitsFounding reports whether a sound disk began with a founding, and has yet to get that entry. Its term shows it.
func awaitsFounding(f founding, p *ledgerv1.Pulse, all []*ledgerv1.Pulse) bool {
	return !p.Blank && slices.ContainsFunc(all, func(other *ledgerv1.Pulse) bool {
		return other.Founding == f.id && other.Term>>clockShift == p.Term>>clockShift
	})
}

// lossOfDisks is named for the log that would be kept.
func lossOfDisks(founding uint64, kept source, blanks, disks int) Loss {
	cost := fmt.Sprintf("all that followed entry %d, the last of replica %d,", kept.atLeast.index, kept.replica)
	if kept.atLeast.index == 0 {
		cost = "the whole log"
	}
	return Loss{
		Name: fmt.Sprintf("disks-%016x-%x-%d", founding, kept.atLeast.term, kept.atLeast.index),
		Cost: fmt.Sprintf("%d of %d disks are empty or damaged, or of another founding than %016x, so committed entries may be gone. "+
			"Bring a disk back if you can. Otherwise %s is given up, and the cell's running sandboxes are lost", blanks, disks, founding, cost),
	}
}

// proveLead commits an empty entry for each peer that is joining. That takes a majority of the others,
// and comes after all that the peer ever acknowledged.
func (r *Replica) proveLead() {
	for _, p := range r.peers {
		if r.leads() && p.pulse.GetJoining() && !p.foreign && p.proof.term != r.term && r.node.Propose(nil) == nil {
			r.handleReady()
			p.proof = r.log.last()
		}
	}
}

func (r *Replica) proven(p *peer) bool {
	return r.leads() && p.pulse.GetJoining() && p.proof.term == r.term && p.proof.index <= r.commit
}

func (r *Replica) serveLog(p *peer, request *ledgerv1.LogRequest) {
	if !foundingOf(p.pulse).follows(r.founding) {
		return
	}
	answer := &ledgerv1.LogAnswer{Number: request.Number, Commit: r.commit}
	if i := slices.IndexFunc(request.After, func(p *ledgerv1.Position) bool { return r.log.holds(positionOf(p)) }); i >= 0 {
		answer.After = request.After[i]
		answer.Entries = encodeEntries(r.log.between(answer.After.Index, r.log.last().index, batchBytes))
	} else {
		answer.Checkpoint = r.checkpoint
	}
	r.host.Send(p.replica, Spare, &ledgerv1.Envelope{LogAnswer: answer})
}

func (r *Replica) takeLog(answer *ledgerv1.LogAnswer) {
	c := r.join.copy
	if c == nil || r.join.installing || answer.Number != c.request {
		return
	}
	c.request++
	if answer.After == nil {
		r.fetch(&transfer{file: answer.Checkpoint, from: r.peer(c.from.replica), urgent: true, then: func() {
			start := positionOf(answer.Checkpoint.GetPosition())
			c.log, c.checkpoint, c.commit, c.keptUpTo, c.restart, c.askedAt = tail{start: start}, answer.Checkpoint, start.index, start.index, true, 0
		}})
		return
	}
	after := positionOf(answer.After)
	if !c.log.holds(after) {
		return
	}
	c.log.replaceAfter(after.index, decodeEntries(after.index, answer.Entries))
	c.keptUpTo, c.commit = min(c.keptUpTo, after.index), max(c.commit, min(answer.Commit, c.log.last().index))
	if c.log.last().compare(c.from.atLeast) >= 0 {
		r.cfg.Logger.Info("ledger replica takes a peer's log", "peer", c.from.replica,
			"own_index", r.log.last().index, "with_checkpoint", c.checkpoint != r.checkpoint, "index", c.log.last().index)
		r.install(c)
	} else if len(answer.Entries) > 0 {
		c.askedAt = 0
	}
}

// install starts Raft on the copy, once that is durable. It records a vote for itself, so that the
// replica cannot repeat a vote in that term which its disk has forgotten.
func (r *Replica) install(c *logCopy) {
	// The source may not know that the founding is committed. A replica that does stays bound.
	f := findFounding(c.checkpoint, c.log, c.commit)
	f.bound = f.bound || r.founding == founding{f.id, true}
	r.founding = f
	record := r.checkpointRecord(c.checkpoint, c.restart)
	record.Term, record.Vote, record.Commit = max(c.from.term, c.log.last().term), raftID(r.cfg.Self), c.commit
	record.FirstIndex, record.Entries = c.keptUpTo+1, encodeEntries(c.log.between(c.keptUpTo, c.log.last().index, math.MaxUint64))
	r.join.installing = true
	r.write(record)
	obsolete := r.disk.obsolete(c.log.start.index)
	r.whenDurable(func() {
		// Damaged records go first, or the next start would distrust the whole disk.
		r.trim(obsolete, func() {
			r.log, r.checkpoint, r.term, r.vote, r.commit = c.log, c.checkpoint, record.Term, record.Vote, c.commit
			r.join, r.disk.blank, r.disk.damage = join{}, false, nil
			r.startRaft()
		})
	})
}

// trim tries until it has removed the log on disk before a place. Only a damaged disk has to wait for that.
func (r *Replica) trim(before wal.Pos, then func()) {
	var err error
	r.host.Disk(func() { err = r.disk.wal.Trim(before) }, r.thenAdvance(func() {
		if err == nil || r.disk.damage == nil {
			then()
			return
		}
		r.join.waitingFor = fmt.Errorf("it cannot remove its damaged log: %w", err)
		r.after(syncRetryGap, func() { r.trim(before, then) })
	}))
}
