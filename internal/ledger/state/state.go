// Package state is one cell's state machine: incarnations and their leases, sandbox records, the
// panel of witnesses, and the index of results. It does no I/O and reads no clock: log entries and
// the time go in, and answers and commands to propose come out.
//
// Every replica applies the same entries and so holds the same state, except for the readings of
// its own monotonic clock, which only ever decide what to propose.
package state

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// maxClockStep is the most that one entry adds to the age of anything. Entries come every second.
const maxClockStep = 2 * time.Second

// Config describes the cell.
type Config struct {
	Cell, Cells       int
	Replica, Replicas int
	Boot              uint64 // random for each run of the process
	Zone              string
	// These are this replica's flags, and only decide what it proposes. The cell's own are in its log: see retention.go.
	Retention, ResultRetention time.Duration
}

// State is not safe for concurrent use, though methods that only read may run side by side.
// Messages that it is given or hands out are never changed afterwards.
type State struct {
	cfg Config

	head          *ledgerv1.Header
	incarnations  map[uint32]*incarnation
	numbers       btree.Set[uint32] // of the incarnations
	live          []*incarnation    // in order of number
	runs          map[string]*run
	runsByNumber  map[uint32]*run
	runNames      btree.Set[string]
	idleRuns      *btree.BTreeG[idleRun]
	tail          []item // the end of the feed that is not in an index file
	cancelNumbers map[cancelKey]uint64
	latestCancels map[string]uint64                        // by run, the latest that workers are told of
	latestKills   map[uint32]uint64                        // the same, by a run's fingerprint
	killResumes   map[string][]*nodev1.SetRunPausedRequest // by run, those of its cancellations
	killing       map[uint32]int                           // by a run's fingerprint, how many live workers are killing it
	logged        map[sandbox.Key]*nodev1.Binding
	segments      map[segmentName]bool
	spent         map[segmentName]bool // see Header.Spent

	clockZero  time.Time // when the cell's clock read zero, by this replica's own
	caughtUpAt time.Time // entries applied before this are a replay, and say nothing of the present
	appliedAt  time.Time
	resumedAt  time.Time // the end of the last pause in the log
	backAt     time.Time // the same, but a run of pauses counts from its first: on slow disks every commit ends one
	expiredAt  time.Time
	// When a join or a publish was last applied, whose receipt therefore showed no rollback.
	heardWorkerAt      time.Time
	heardEarlierWorker bool
	sawLifeBegin       bool
	// The next incarnation as of when this replica caught up.
	firstNewIncarnation uint32
	// That pause's start and end, by this replica's reading of the cell's clock.
	pausedAtMs, resumedAtMs int64
	// The latest renewal of any worker, and the end of the last silence that they all shared.
	lastRenewedAt, heardAgainAt time.Time
	orphansDueMs                int64 // see mayLackOrphans
	renewalGaps                 renewalGaps
}

// New returns the state of a cell whose log is empty.
func New(cfg Config) *State {
	return &State{
		cfg: cfg,
		head: &ledgerv1.Header{
			Counts: &apiv1.Counts{},
			Panel:  &nodev1.Panel{Cell: uint32(cfg.Cell), Epoch: 1, Base: 1},
		},
		incarnations:  map[uint32]*incarnation{},
		runs:          map[string]*run{},
		runsByNumber:  map[uint32]*run{},
		cancelNumbers: map[cancelKey]uint64{},
		latestCancels: map[string]uint64{},
		killResumes:   map[string][]*nodev1.SetRunPausedRequest{},
		latestKills:   map[uint32]uint64{},
		idleRuns:      btree.NewBTreeGOptions(idleRun.before, btree.Options{NoLocks: true}),
		killing:       map[uint32]int{},
		logged:        map[sandbox.Key]*nodev1.Binding{},
		segments:      map[segmentName]bool{},
		spent:         map[segmentName]bool{},
	}
}

// Batch returns the entry of the log that proposes some commands now.
//
// Entries that are proposed while the ledger cannot commit are all applied at once afterwards. If each aged
// the state, a loss or a result in the first could expire before anyone had been able to read it. So
// together they add at most maxClockStep, and the entries that follow add only the time since the pause.
func (s *State) Batch(commands []*ledgerv1.Command, now time.Time) *ledgerv1.Batch {
	step := min(maxClockStep, now.Sub(s.resumedAt))
	return &ledgerv1.Batch{ClockMs: s.ClockMs(now), SteadyLimitMs: s.steadyMs() + step.Milliseconds(), Commands: commands, Boot: s.cfg.Boot}
}

// Apply applies the next entry of the log.
func (s *State) Apply(batch *ledgerv1.Batch, now time.Time) {
	// If all the workers are cut off, the log counts as paused, and none of them as quiet.
	if !onlySilences(batch) {
		if now.Sub(s.appliedAt) > timing.LogPause {
			if s.appliedAt.Sub(s.resumedAt) > warmAfter || now.Sub(s.appliedAt) > timing.StaleAfter {
				s.backAt = now
			}
			s.resumedAt = now
			s.pausedAtMs, s.resumedAtMs = s.head.ClockMs, s.ClockMs(now)
		}
		s.appliedAt = now
	}
	s.advanceClock(batch, now)
	s.countEntry(batch.Boot)

	for _, c := range batch.Commands {
		if s.TiesWith(receiptIn(c)) {
			s.head.LifeRank++
		}
		switch {
		case c.Founding != nil:
			s.found(c.Founding)
		case s.Life() == 0: // nothing counts until the cell is founded
		case c.Found != 0:
			s.acceptLoss(c)
		case c.AcceptRollback != nil:
			s.acceptRollback(c)
		case s.RolledBack():
		case s.Lacks(receiptIn(c)):
			s.head.RolledBack, s.head.ShownLifeRank = true, rankOf(receiptIn(c))
		case len(c.StoredFoundings) > 0:
			s.noteFoundings(c.StoredFoundings)
		case c.Map != nil:
			s.setMap(c.Map)
		case c.ChangeMap != nil:
			s.changeMap(c)
		case c.ImportKeys != nil:
			s.importKeys(c.ImportKeys)
		case c.Retain != nil:
			s.retain(c.Retain)
		case c.ReplicaZone != nil:
			s.noteZone(c.ReplicaZone)
		case c.Join != nil:
			s.join(c, now)
			s.notePrevious(c.Join)
			s.hearWorker(c.Vouches, now)
		case c.Publish != nil:
			s.publish(c, now)
			number := c.Publish.Request.GetIncarnation()
			s.hearWorker(s.incarnations[number] != nil && s.PredatesReplica(number), now)
		case c.Verdict != nil:
			s.verdict(c.Verdict)
		case c.Silence != nil:
			s.noteSilence(c.Silence, now)
		case c.Reseat != nil:
			s.reseat(c.Reseat)
		case c.Decide != nil:
			s.decide(c.Decide)
		case c.Adopt != nil:
			s.adopt(c.Adopt)
		case c.Commit.GetReindex():
			s.reindex(c.Commit)
		case c.Commit != nil:
			s.commit(c.Commit)
			s.hearShippers(c.Commit)
		case c.Reindexed != 0:
			s.noteReindexed(&nodev1.ReindexRequest{Life: c.Reindexed, Done: true})
		case c.PartlyReindexed != nil:
			s.noteReindexed(c.PartlyReindexed)
		case c.File != nil:
			s.file(c.File)
		case c.Damage != nil:
			s.noteDamage(c.Damage)
		case c.CancelRun != nil:
			s.cancelRun(c.CancelRun)
		case c.SetRunPaused != nil:
			s.setRunPaused(c.SetRunPaused)
		case c.KeepKills != nil:
			s.keepKills(c.KeepKills)
		case c.DropKills != nil:
			s.dropKills(c.DropKills)
		case c.AbandonBase != 0:
			s.abandonBase(c.AbandonBase)
		case c.AbandonUnreadKeys != 0:
			s.abandonUnreadKeys(c.AbandonUnreadKeys)
		case c.Forget != nil:
			s.forget(c.Forget)
		case c.ExpireMore:
			s.expireFeed()
			s.expireRecordsAndRuns()
		case c.Expire != nil:
			s.expire(c.Expire)
			s.nextTerm()
			s.expiredAt = now
		}
	}
	s.advanceRecovery()
	s.giveUpSpools()
	s.followOrphans()
}

// CaughtUp says that the replica has finished replaying the log. Only the first call counts.
func (s *State) CaughtUp(now time.Time) {
	if s.caughtUpAt.IsZero() {
		s.caughtUpAt, s.firstNewIncarnation = now, s.head.NextIncarnation
		s.heardEarlierWorker = !s.HasHadWorkers()
	}
}

// HasCaughtUp reports whether CaughtUp has been called.
func (s *State) HasCaughtUp() bool { return !s.caughtUpAt.IsZero() }

// Chores returns what this replica should propose. It is called several times a second. Any replica
// gives verdicts, so that one which has just restarted and become leader does not delay them.
//
// Until the cell is founded, its founding is the only chore. The caller fills in what the store has shown, or waits.
func (s *State) Chores(now time.Time, leader bool, random uint64) []*ledgerv1.Command {
	if s.Life() == 0 {
		return []*ledgerv1.Command{s.Founding("", false, 0, random)}
	}
	if s.RolledBack() {
		return nil
	}
	commands := append(s.verdicts(now, leader), s.silences(now, leader)...)
	if !s.HasHeardFlags() {
		commands = append(commands, &ledgerv1.Command{Retain: s.flags()})
	}
	if c := s.zoneChore(); c != nil {
		commands = append(commands, c)
	}
	if !leader {
		return commands
	}
	if c := s.panelChore(now, random); c != nil {
		commands = append(commands, c)
	}
	// Notes that have yet to be read may have longer retentions.
	if !s.head.Upgraded || !s.AwaitsNotes() && now.Sub(s.expiredAt) >= min(s.Retention()/8, s.ResultRetention()/8, maxExpireEvery) {
		commands = append(commands, &ledgerv1.Command{Expire: &ledgerv1.Expire{Upgraded: true}})
	}
	if s.head.MoreToExpire {
		commands = append(commands, &ledgerv1.Command{ExpireMore: true})
	}
	if len(s.live) == 0 && now.Sub(s.appliedAt) >= maxClockStep/2 {
		commands = append(commands, &ledgerv1.Command{}) // no publishes are moving the clock on
	}
	return commands
}

// ClockMs reads the cell's clock, which counts the time that the cell has been up. It is made of
// monotonic clocks only, so no step of a wall clock can expire anything early.
func (s *State) ClockMs(now time.Time) int64 {
	if s.clockZero.IsZero() {
		return 0
	}
	return now.Sub(s.clockZero).Milliseconds()
}

func (s *State) advanceClock(batch *ledgerv1.Batch, now time.Time) {
	passed := max(0, batch.ClockMs-s.head.ClockMs)
	aged := min(passed, maxClockStep.Milliseconds())
	if batch.SteadyLimitMs != 0 {
		aged = min(aged, max(0, batch.SteadyLimitMs-s.steadyMs()))
	}
	s.head.ClockMs += passed
	s.head.LeaptMs += passed - aged
	if s.clockZero.IsZero() || s.head.ClockMs > s.ClockMs(now) {
		s.clockZero = now.Add(-time.Duration(s.head.ClockMs) * time.Millisecond)
	}
}

// steadyMs is the cell's clock as of the last entry, less any leaps forward. A replica that was cut off while the others
// restarted comes back with a clock far ahead of theirs, and that must not expire anything early.
func (s *State) steadyMs() int64 { return s.head.ClockMs - s.head.LeaptMs }

// age is the time since steadyMs read ms.
func (s *State) age(ms int64) time.Duration {
	return time.Duration(s.steadyMs()-ms) * time.Millisecond
}
