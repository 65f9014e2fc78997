package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/claim/round"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func inTerm(panel *nodev1.Panel, term uint32) *nodev1.Panel {
	panel = panel.CloneVT()
	panel.Term = term
	return panel
}

// expire has each witness find that its sandbox is kept, and a retention later that it is not.
func expire(ws ...*Witness) {
	for _, w := range ws {
		for i, fate := range []nodev1.AuditResponse_Fate{nodev1.AuditResponse_KEPT, nodev1.AuditResponse_EXPIRED} {
			at := now.Add(time.Duration(i) * time.Minute)
			w.Audited(w.Due(at)(), []nodev1.AuditResponse_Fate{fate}, time.Minute, at)
		}
	}
}

// sweep is each witness's chore in some terms, beside a ledger that has logged this winner.
func sweep(panel *nodev1.Panel, from, to uint32, logged *nodev1.Binding, ws ...*Witness) {
	for term := from; term <= to; term++ {
		for _, w := range ws {
			w.Hear(inTerm(panel, term), now)
			w.Sweep(inTerm(panel, term), func(*nodev1.DecideRequest) *nodev1.DecideResponse {
				return &nodev1.DecideResponse{Panel: inTerm(panel, term), Winners: []*nodev1.Binding{logged}}
			})
		}
	}
}

func TestAnExpiredKeyIsFreedTwoTermsLaterInTheSameEpoch(t *testing.T) {
	ws, _, panel := seatThree(t)
	vote(t, panel, 1, ws...)
	expire(ws...)
	sweep(panel, 5, 6, &nodev1.Binding{}, ws...)
	require.EqualValues(t, 1, vote(t, inTerm(panel, 6), 2, ws...).Winner(0).Id.Seq)

	sweep(panel, 7, 7, &nodev1.Binding{}, ws...)
	require.Empty(t, ws[0].held)
	require.False(t, vote(t, inTerm(panel, 5), 2, ws...).CanPropose(), "a ballot from before it expired")
	require.EqualValues(t, 3, vote(t, inTerm(panel, 6), 3, ws...).Winner(0).Id.Seq)
}

func TestAnExpiredKeyIsKeptWhileTheLedgerHasIt(t *testing.T) {
	ws, _, panel := seatThree(t)
	vote(t, panel, 1, ws[0])
	expire(ws[0])
	sweep(panel, 1, 9, candidate(1), ws[0])
	require.Len(t, ws[0].held, 1)
	sweep(panel, 10, 13, &nodev1.Binding{}, ws[0])
	require.Empty(t, ws[0].held)
}

func TestAnExpiredKeyIsFreedAsSoonAsTheLedgerHasForgottenIt(t *testing.T) {
	ws, _, panel := seatThree(t)
	vote(t, panel, 1, ws[0])
	expire(ws[0])
	sweep(fast(panel), 1, 3, candidate(1), ws[0])
	require.Len(t, ws[0].held, 1)
	sweep(fast(panel), 3, 3, &nodev1.Binding{}, ws[0])
	require.Empty(t, ws[0].held, "its two terms have passed already")
}

func TestAnExpiredLoserGivesWayToTheLoggedWinner(t *testing.T) {
	ws, _, panel := seatThree(t)
	vote(t, panel, 1, ws[0])
	vote(t, panel, 2, ws[1:]...)
	expire(ws[0])
	sweep(panel, 1, 3, candidate(2), ws[0])
	require.EqualValues(t, 2, vote(t, inTerm(panel, 3), 3, ws...).Winner(0).Id.Seq)
}

func TestAnExpiredCandidateIsNeverHandedBackToTheLedger(t *testing.T) {
	ws, _, panel := seatThree(t)
	vote(t, panel, 1, ws[:2]...)
	expire(ws[:2]...)
	ballot := vote(t, panel, 2, ws[0])
	require.Nil(t, proposal(ballot).Id)
	require.Nil(t, ballot.Logged(0, &nodev1.Binding{}), "another witness may hold the candidate, so it is put to the vote again")
	require.True(t, ballot.Logged(0, candidate(1)).Expired, "the ledger has yet to forget it")
	lookUp := round.NewBallot(panel, []*nodev1.Binding{{Key: candidate(1).Key}})
	lookUp.Count(ws[0].Claim(lookUp.Request(&nodev1.Seat{Boot: ws[0].boot}), now))
	require.True(t, lookUp.Logged(0, &nodev1.Binding{}).Expired, "the key is not free yet")
	require.EqualValues(t, 2, proposal(vote(t, panel, 2, ws[0], ws[2])).Id.Seq)
}

// The second sandbox reached one witness before the first reached another, whose old disk has that.
func TestAnOldDiskDoesNotBringBackAKeysEarlierSandbox(t *testing.T) {
	ws, disks, panel := seatThree(t)
	vote(t, inTerm(panel, 1), 2, ws[1])
	vote(t, inTerm(panel, 2), 1, ws[0])
	old := disks[0].PowerLoss()
	expire(ws[0])
	sweep(panel, 2, 4, &nodev1.Binding{}, ws[0])
	require.EqualValues(t, 2, vote(t, inTerm(panel, 4), 2, ws...).Winner(0).Id.Seq)

	ws = []*Witness{open(t, old, 10), open(t, disks[1].PowerLoss(), 11), open(t, waltest.NewDisk(1), 22)}
	next := panelOf(3, panel, ws...)
	settle(t, ws[0], next, nil, ws...)
	require.EqualValues(t, 2, proposal(vote(t, next, 0, ws[0])).Id.Seq)
}

func TestAKeyOutlastsItsCreatesOtherCandidatesHoweverShortTheRetention(t *testing.T) {
	ws, disks, panel := seatThree(t)
	vote(t, panel, 1, ws...)
	w, lastClaim := ws[0], timing.CreateWithin+timing.DecideWithin // of a hedge that was sent as the create ran out of time
	audit(w, nodev1.AuditResponse_JUST_EXPIRED, timing.KeyKept, now)
	w.Due(now.Add(lastClaim - time.Second))
	sweep(panel, 1, 9, &nodev1.Binding{}, w)
	require.True(t, vote(t, inTerm(panel, 9), 2, w).Logged(0, candidate(1)).Expired)
	require.Len(t, merge(panel, w).held, 1, "a newcomer must hold it too")
	require.NoError(t, w.rewrite(panel.Epoch))
	require.Len(t, open(t, disks[0].PowerLoss(), 10).held, 1, "and so must its disk")

	w.Due(now.Add(lastClaim))
	require.Empty(t, merge(panel, w).held)
	sweep(panel, 9, 9, &nodev1.Binding{}, w)
	require.Empty(t, w.held, "the two terms have passed meanwhile")
}

func TestANewcomerFreesAKeyThatItCopiedAsExpiredWithoutWaitingTwoTerms(t *testing.T) {
	ws, _, panel := seatThree(t)
	vote(t, panel, 1, ws...)
	audit(ws[0], nodev1.AuditResponse_JUST_EXPIRED, timing.KeyKept, now)
	w := open(t, waltest.NewDisk(9), 9)
	next := inTerm(panelOf(3, panel, w), 5)
	settle(t, w, next, nil, ws[0])
	require.Nil(t, proposal(vote(t, next, 2, w)).Id)
	require.Len(t, merge(next, w).held, 1)

	audit(w, nodev1.AuditResponse_JUST_EXPIRED, time.Second, now)
	sweep(next, 5, 5, &nodev1.Binding{}, w)
	require.Len(t, w.held, 1)
	w.Due(now.Add(time.Second))
	sweep(next, 5, 5, &nodev1.Binding{}, w)
	require.Empty(t, w.held)
}

func TestALoserIsInDoubtBeforeItCanWinAFreedKey(t *testing.T) {
	ws, _, panel := seatThree(t)
	w := ws[0]
	w.Audited(&Audit{}, nil, time.Hour, now) // it learns the retention
	vote(t, panel, 1, w)
	ballot := round.NewBallot(panel, []*nodev1.Binding{candidate(2)})
	require.True(t, w.Claim(ballot.Request(&nodev1.Seat{Boot: w.boot}), now.Add(timing.KeyKept)).Held[0].Doubtful)
}

func TestALoggedWinnerThatNoVoterHoldsIsInDoubt(t *testing.T) {
	ws, _, panel := seatThree(t)
	ballot := vote(t, panel, 2, ws[0])
	require.True(t, ballot.Logged(0, candidate(1)).Doubtful)
	require.False(t, ballot.Logged(0, candidate(2)).Doubtful)
}

func audit(w *Witness, fate nodev1.AuditResponse_Fate, keptFor time.Duration, at time.Time) {
	due := w.Due(at)()
	due.KeptFor = []time.Duration{keptFor}
	w.Audited(due, []nodev1.AuditResponse_Fate{fate}, time.Minute, at)
}

func TestAVoteIsDoubtfulOnceItsSandboxMayHaveExpired(t *testing.T) {
	ws, _, panel := seatThree(t)
	vote(t, panel, 1, ws...)
	doubtful := func(after time.Duration) bool {
		ballot := round.NewBallot(panel, []*nodev1.Binding{candidate(2)})
		return ws[0].Claim(ballot.Request(&nodev1.Seat{Boot: ws[0].boot}), now.Add(after)).Held[0].Doubtful
	}
	require.False(t, doubtful(0))
	audit(ws[0], nodev1.AuditResponse_KEPT, 30*time.Second, now)
	require.False(t, doubtful(29*time.Second))
	require.True(t, doubtful(30*time.Second))
}

func TestAKeyThatIsKnownToHaveExpiredIsFreedWithoutAnotherRetentionAndStaysFree(t *testing.T) {
	ws, disks, panel := seatThree(t)
	vote(t, panel, 1, ws...)
	audit(ws[0], nodev1.AuditResponse_EXPIRED, -1, now)
	audit(ws[1], nodev1.AuditResponse_EXPIRED, 0, now)
	sweep(panel, 5, 7, &nodev1.Binding{}, ws[:2]...)
	require.Empty(t, ws[0].held)
	require.Len(t, ws[1].held, 1, "its ledger has only lost track of it")

	require.NoError(t, ws[0].Compact(panel.Epoch))
	restarted, err := Open(disks[0].PowerLoss(), "/witness", "restarted", 9)
	require.NoError(t, err)
	require.Empty(t, restarted.held)
}
