package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// This file decides when to ask Raft for an election, and when a leader gives way. Raft's own timeouts
// are fixed, so they either depose every leader on a slow network or replace a dead one late. Nothing
// here bears on safety: it only starts elections, drops messages and makes a leader a follower.
//
// A follower campaigns as soon as its leader is silent (peers.go) or says that it no longer leads.
// Candidates do not split the vote by chance. Of two that ask at once, the one with the shorter log,
// or else the higher number, supports the other and holds back.
const (
	// holdBackFor is the time that an election is given to succeed, after a majority has heard of it.
	holdBackFor = 400 * time.Millisecond
	// campaignEvery repeats the first round of an election, which changes nothing until it succeeds.
	campaignEvery = 2 * tick
	// standAsideFor is how long a leader that gave way leaves the lead to others. It outlasts the next leader's trial, or two
	// replicas that cannot commit would pass the lead between them.
	standAsideFor = 3 * silenceLimit

	// lonelyLimit is how long a leader that hears nobody stays one. It outlasts a harmless cut. Peers
	// that can do without it have replaced it long before.
	lonelyLimit = 2 * outOfTouchAfter
	// slowDiskLimit is how long a leader's disk may lag behind those of a majority.
	slowDiskLimit = 500 * time.Millisecond
	// slowDiskMemory bounds the lag that counts against a leader, so that it outlives no stall that the others shared. A leader
	// that gave way for that would leave the lead to one that can extend no lease until it has committed.
	slowDiskMemory = 2 * slowDiskLimit
	// quickFor is how long the others' disks must have been quick before a leader gives way to them.
	// Disks that are all slow take turns to look quick, and each election costs the requests that are under way.
	quickFor = 3 * time.Second
	// blockedJoinLimit is how long a leader that commits nothing keeps a starting peer waiting for its proof.
	// It outlasts a slow write, and leaves time for an election within a harmless cut.
	blockedJoinLimit = 2500 * time.Millisecond
)

type election struct {
	campaignedAt      time.Duration
	gaveWayAt         time.Duration
	holdFrom, holdFor time.Duration
	lead              leadership
}

// leadership is what a leader watches. Each duration is for how long something has been wrong.
type leadership struct {
	outvoted, stalled, slowDisk, inTheWay, blockedJoin time.Duration

	anyEcho, majorityEcho echoClock
	// These three are as of the last tick.
	progress, othersProgress float64
	commit                   uint64
	awaited                  uint64        // an entry that is yet to be committed,
	awaitedAt                time.Duration // and a time by which it had been sent
}

func (r *Replica) changeRole(to raft.SoftState) {
	if to.RaftState == raft.StateCandidate {
		r.holdBack()
	}
	r.SoftState, r.election.lead = to, leadership{}
	if to.Lead != raft.None {
		r.noteLeader()
	}
}

// holdBack keeps this replica from campaigning while an election that it knows of can still succeed.
func (r *Replica) holdBack() {
	jitter := time.Duration(r.cfg.Random.Int64N(int64(holdBackFor / 2)))
	r.election.holdFrom, r.election.holdFor = r.now(), holdBackFor+jitter
}

// hasHadTime reports whether a peer has had its time to answer the election.
func (r *Replica) hasHadTime(p *peer) bool {
	e := &r.election
	return p.echo >= e.holdFrom+e.holdFor
}

func (r *Replica) holdingBack() bool {
	if r.election.holdFor > 0 && r.majority(r.hasHadTime) {
		r.election.holdFor = 0
	}
	return r.election.holdFor > 0
}

func (r *Replica) campaignIfDue() {
	e := &r.election
	if r.Lead != raft.None {
		if r.leads() || !r.gone(r.peer(int(r.Lead)-1)) {
			return
		}
		_ = r.node.ForgetLeader() // it cannot fail
	}
	recent := r.heardWithin(silenceLimit + r.roundTrip())
	couldVote := func(p *peer) bool {
		return recent(p) && !r.silent(p) && positionOf(p.pulse.Last).compare(r.log.last()) <= 0
	}
	fitToLead := func(p *peer) bool { return recent(p) && !p.pulse.Busy && !p.pulse.GaveWay }
	leavesItToOthers := (r.busy() || r.gaveWay()) && r.othersMakeMajority(fitToLead)
	awaitsOwnVote := len(r.peers) == 0 && r.RaftState != raft.StateFollower
	if !leavesItToOthers && !r.campaignedWithin(campaignEvery) && !r.holdingBack() && r.majority(couldVote) && !awaitsOwnVote {
		e.campaignedAt = r.now()
		_ = r.node.Campaign() // it cannot fail
	}
}

// gone reports whether a follower is to give its leader up. One that is silent but is still heard may
// only be slow, and its entries are taken until a majority agrees.
func (r *Replica) gone(leader *peer) bool {
	steppedDown := !leader.pulse.GetLeads() && leader.pulse.GetTerm() >= r.term
	return steppedDown || !leader.running() || r.shunned(leader) || r.silent(leader) && !r.heardWithin(silenceLimit)(leader)
}

func (r *Replica) gaveWay() bool {
	return r.election.gaveWayAt > 0 && r.now()-r.election.gaveWayAt < standAsideFor
}

func (r *Replica) campaignedWithin(d time.Duration) bool {
	return r.election.campaignedAt > 0 && r.now()-r.election.campaignedAt < d
}

// heedCandidate reports whether Raft is to hear a request for a vote.
func (r *Replica) heedCandidate(from *peer, m *raftpb.Message) bool {
	order := position{m.GetLogTerm(), m.GetIndex()}.compare(r.log.last())
	if r.Lead != raft.None || m.GetTerm() <= r.term || order < 0 {
		return true // to refuse it
	}
	rival := r.RaftState == raft.StatePreCandidate && r.campaignedWithin(2*campaignEvery) && !r.holdingBack()
	if rival && m.GetType() == raftpb.MsgPreVote && order == 0 && from.replica > r.cfg.Self {
		return false
	}
	r.holdBack()
	return true
}

// presumeSupport saves half a round trip of an election. A peer that has no leader is sure to support the replica that
// comes first of all who are left, so that one need not wait to be told.
func (r *Replica) presumeSupport() {
	if r.RaftState != raft.StatePreCandidate || r.holdingBack() {
		return
	}
	isLeft := func(p *peer) bool { return r.heardWithin(silenceLimit)(p) && !r.silent(p) }
	comesBefore := func(p *peer) bool {
		order := positionOf(p.pulse.Last).compare(r.log.last())
		return isLeft(p) && (order > 0 || order == 0 && p.replica < r.cfg.Self)
	}
	if r.count(comesBefore) > 0 {
		return
	}
	term := r.term
	for _, p := range r.peers {
		if p.running() && isLeft(p) && p.pulse.Leaderless && p.pulse.Term == term {
			_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(raftID(p.replica)), Term: new(term + 1)}) // it cannot fail
		}
	}
}

func (r *Replica) tickLeader() {
	r.node.Tick()
	r.resendProbes()
	if reason := r.reasonToGiveWay(); reason != "" {
		r.cfg.Logger.Warn("ledger leader gives way", "reason", reason, "state", r.Describe())
		r.election.gaveWayAt = r.now()
		r.handleReady()
		r.stepDown()
	}
}

// resendProbes saves a new leader the round trips in which Raft finds where each follower's log ends, and
// sends nothing new. The pulses have said where. Raft is given the answers that make it go back there
// and send again, and never one that acknowledges anything.
func (r *Replica) resendProbes() {
	if r.log.at(r.commit).term == r.term {
		return
	}
	var answers []*raftpb.Message
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		p := r.peer(int(id) - 1)
		if p == nil || !p.running() || progress.State != tracker.StateProbe || !r.log.holds(positionOf(p.pulse.Last)) {
			return
		}
		m := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, Term: new(r.term)}
		if last := p.pulse.Last.GetIndex(); last < progress.Next-1 {
			m.Type, m.Reject, m.Index, m.RejectHint = raftpb.MsgAppResp.Enum(), new(true), new(progress.Next-1), &last
		}
		answers = append(answers, m)
	})
	for _, m := range answers {
		_ = r.node.Step(m) // it fails only for an unknown peer
	}
}

// StepDown lets the others elect a leader at once, if this replica is the one. It is for a replica that is stopping.
func (r *Replica) StepDown() {
	if r.leads() {
		r.stepDown()
		r.advance()
	}
}

func (r *Replica) stepDown() {
	r.startRaft()
	r.holdBack()
	for _, p := range r.peers {
		p.envelope()
	}
}

// reasonToGiveWay is called once a tick. It returns nothing if the leader is to stay.
func (r *Replica) reasonToGiveWay() string {
	l := &r.election.lead
	ownDurable, recent := r.followProgress(), r.heardWithin(silenceLimit)
	ready := func(p *peer) bool { return recent(p) && p.echo > p.busyAt }
	quick := func(p *peer) bool { return recent(p) && p.echo > p.busyAt+quickFor }

	var anyEcho time.Duration
	for _, p := range r.peers {
		anyEcho = max(anyEcho, p.echo)
	}
	l.outvoted += l.anyEcho.step(anyEcho)
	if l.majorityEcho.step(r.majorityEcho(func(*peer) bool { return true })) > 0 {
		l.outvoted = 0
	}

	progressOf := func(p *peer) float64 { return p.progress }
	needed := r.peersForMajority()
	progress, othersProgress := reachedBy(r, needed, progressOf, ready), reachedBy(r, needed+1, progressOf, ready)
	moved := progress != l.progress
	if r.busy() { // the others have to commit without it
		needed, moved = needed+1, othersProgress != l.othersProgress
	}
	echo := reachedBy(r, needed, func(p *peer) time.Duration { return p.echo }, ready)
	if r.commit >= l.awaited {
		l.awaited, l.awaitedAt = r.log.last().index, r.now()
	}
	// A peer that echoes a later time has had the entry, and its acknowledgement came before that echo.
	if moved || r.commit != l.commit || echo < l.awaitedAt {
		l.stalled = 0
	} else if r.majority(r.heardWithin(maxEchoStep)) {
		l.stalled += tick
	}

	if ownDurable < l.commit || r.busy() && r.majority(ready) {
		l.slowDisk = min(l.slowDisk+tick, slowDiskMemory)
	} else {
		l.slowDisk = max(0, l.slowDisk-tick)
	}
	l.inTheWay += tick
	if !r.busy() || r.commit != l.commit || !r.othersCouldDoWithout(ready) {
		l.inTheWay = 0
	}
	l.blockedJoin += tick
	if r.commit != l.commit || !r.blocksJoin() {
		l.blockedJoin = 0
	}
	l.progress, l.othersProgress, l.commit = progress, othersProgress, r.commit

	hearsLeader := func(p *peer) bool { return recent(p) && !p.findsSilent(r.cfg.Self) }
	switch {
	case !r.majority(r.heardWithin(lonelyLimit)):
		return "it hears no majority"
	case l.outvoted > 2*(silenceLimit+r.roundTrip()) || l.outvoted > 2*silenceLimit && !r.majority(hearsLeader):
		return "it hears only a minority"
	case l.stalled > silenceLimit+3*r.peersRoundTrip():
		return "a majority answers, but its entries are not committed"
	case l.slowDisk > slowDiskLimit && r.othersMakeMajority(quick):
		return "its disk is slow"
	case l.inTheWay > slowDiskLimit:
		return "its disk is slow, and it does not reach a peer that the others do"
	case l.blockedJoin > blockedJoinLimit:
		return "it cannot commit without a peer that is starting"
	}
	return ""
}

// othersCouldDoWithout reports whether the others would make a majority, with a peer that they reach and this leader does not.
func (r *Replica) othersCouldDoWithout(ready func(*peer) bool) bool {
	outOfReach := func(p *peer) bool {
		return r.silent(p) && r.count(func(other *peer) bool { return ready(other) && !r.silent(other) && !other.findsSilent(p.replica) }) > 0
	}
	return r.count(outOfReach) > 0 && r.othersMakeMajority(func(p *peer) bool { return ready(p) || outOfReach(p) })
}

// blocksJoin reports whether a peer waits for this leader's proof, and could start at once if there were no leader.
func (r *Replica) blocksJoin() bool {
	waits := false
	for _, p := range r.peers {
		if !r.heardWithin(outOfTouchAfter)(p) {
			return false
		}
		waits = waits || p.pulse.Joining && !p.foreign && !r.proven(p)
	}
	return waits
}

// followProgress notes how much of the log each replica has made durable, and returns the leader's own.
// It also offers the checkpoint again to a follower that has yet to take it.
func (r *Replica) followProgress() (ownDurable uint64) {
	var offered []uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := r.peer(int(id) - 1); p != nil {
			// A checkpoint that is on its way counts for less than one entry, so its follower still ranks as the furthest behind.
			fetched := float64(p.pulse.GetFetchedBytes())
			p.progress = float64(progress.Match) + fetched/(fetched+float64(r.checkpoint.GetBytes())+1)
		} else {
			ownDurable = progress.Match
		}
		if progress.State == tracker.StateSnapshot {
			offered = append(offered, id)
		}
	})
	for _, id := range offered {
		r.node.ReportSnapshot(id, raft.SnapshotFailure)
	}
	return ownDurable
}
