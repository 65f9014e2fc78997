package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var start = time.Unix(1000, 0)

func renewed(number uint64) *nodev1.PublishResponse {
	return &nodev1.PublishResponse{Number: number, Renewed: true}
}

func TestTheLeaseRunsFromTheSending(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	require.False(t, l.Accepting(start))
	l.Next(start)
	require.True(t, l.Acknowledged(renewed(1), start.Add(3*time.Second)))
	require.Equal(t, start.Add(timing.Lease), l.Deadline())

	require.EqualValues(t, 1, l.Next(start.Add(4*time.Second)).Echo)
	require.True(t, l.Acknowledged(&nodev1.PublishResponse{Number: 2}, start.Add(5*time.Second)))
	require.Equal(t, start.Add(timing.Lease), l.Deadline(), "an acknowledgement that does not renew")

	l.Next(start.Add(6 * time.Second))
	require.False(t, l.Acknowledged(renewed(3), start.Add(timing.Lease)), "a renewal that comes after the fence")
}

func TestAnswersToOverlappingPublishesMayComeInAnyOrder(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	at := func(second int) time.Time { return start.Add(time.Duration(second) * time.Second) }
	for second := range 4 {
		require.Zero(t, l.Next(at(second)).Echo)
		require.Equal(t, at(second+1), l.Due())
	}
	l.Acknowledged(&nodev1.PublishResponse{Number: 3}, at(4))
	require.True(t, l.Unanswered())
	l.Acknowledged(renewed(2), at(4))
	l.Acknowledged(renewed(1), at(4))
	require.Equal(t, at(1).Add(timing.Lease), l.Deadline())
	require.EqualValues(t, 3, l.Next(at(4)).Echo)
	l.Acknowledged(&nodev1.PublishResponse{Number: 4, PartMs: 7000}, at(5))
	require.Equal(t, at(3+7), l.Deadline())
	l.Acknowledged(&nodev1.PublishResponse{Number: 5, PartMs: 1000, PartAfter: 1}, at(6))
	require.Equal(t, at(0).Add(timing.EchoAge+timing.Lease), l.Deadline())
}

func TestAChangeIsInEveryPublishUntilOneThatHadItIsAnswered(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	first, second := l.Mint(), l.Mint()
	l.Note(&nodev1.Change{Seq: first, State: apiv1.State_running})
	l.Note(&nodev1.Change{Seq: second, State: apiv1.State_running})
	l.Next(start)
	require.False(t, l.Waiting())
	exit := &nodev1.Change{Seq: second, State: apiv1.State_exited}
	l.Note(exit)
	require.True(t, l.Waiting())
	require.Len(t, l.Next(start).Changes, 2)

	l.Acknowledged(renewed(1), start)
	require.Equal(t, []*nodev1.Change{exit}, l.Next(start).Changes)
	l.Acknowledged(renewed(2), start)
	require.Empty(t, l.Next(start).Changes)
}

func TestAPublishIsBoundedInBytesAndLosesNoChange(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	note := func(seq uint64, bytes int) {
		l.Note(&nodev1.Change{Seq: seq, Labels: map[string]string{"a": string(make([]byte, bytes))}})
	}
	for range maxChanges {
		note(l.Mint(), 4000)
	}
	l.Next(start) // and it never arrives
	note(1, 12_000)
	published := map[uint64]bool{}
	for req := l.Next(start); len(req.Changes) > 0; req = l.Next(start) {
		require.Less(t, req.SizeVT(), fullChangeBytes*9/8)
		for _, change := range req.Changes {
			published[change.Seq] = true
		}
		l.Acknowledged(renewed(req.Number), start)
	}
	require.Len(t, published, maxChanges)
}

// A second cancellation would kill what was created after KillRun returned.
func TestOverlappingAnswersCancelARunOnce(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	var cancelled []string
	answer := func(req *nodev1.PublishRequest, all ...string) {
		resp := &nodev1.PublishResponse{Number: req.Number, CancelledRuns: all[req.Cancels:], Cancels: uint64(len(all))}
		l.Acknowledged(resp, start)
		cancelled = append(cancelled, resp.CancelledRuns...)
	}
	first, second, third := l.Next(start), l.Next(start), l.Next(start)
	answer(first, "a")
	answer(second, "a", "b")
	answer(l.Next(start), "a", "b")
	answer(third, "a")
	require.Equal(t, []string{"a", "b"}, cancelled)
	require.EqualValues(t, 2, l.Next(start).Cancels)
}

func TestTheSettledMarkWaitsForEveryEarlierCandidate(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	undecided, loser, winner := l.Mint(), l.Mint(), l.Mint()
	l.Void(loser)
	l.Note(&nodev1.Change{Seq: winner, State: apiv1.State_running})
	l.Note(&nodev1.Change{Seq: winner, State: apiv1.State_exited})
	req := l.Next(start)
	require.Equal(t, undecided, req.Settled)
	require.Len(t, req.Changes, 1)
	require.Equal(t, apiv1.State_exited, req.Changes[0].State)

	l.Note(&nodev1.Change{Seq: undecided, State: apiv1.State_running})
	require.Equal(t, winner+1, l.Next(start).Settled)
}

// An exit is a few bytes larger than the start that it replaces.
func TestAFullPublishLeavesOutNoSandboxThatItsMarkHasPassed(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	labels := map[string]string{"a": string(make([]byte, 200))}
	for range maxChanges {
		l.Note(&nodev1.Change{Seq: l.Mint(), State: apiv1.State_running, Labels: labels})
	}
	for _, started := range l.Next(start).Changes { // and it never arrives
		l.Note(&nodev1.Change{Seq: started.Seq, State: apiv1.State_exited, ExitCode: -1, Labels: labels})
	}
	req := l.Next(start)
	require.Less(t, len(req.Changes), maxChanges)
	require.EqualValues(t, req.Settled-1, len(req.Changes))
}

func TestAPublishCountsTheVoidedNumbersBelowItsMark(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	first, undecided, last := l.Mint(), l.Mint(), l.Mint()
	l.Void(first)
	l.Void(last)
	require.EqualValues(t, 1, l.Next(start).Voided)
	l.Note(&nodev1.Change{Seq: undecided, State: apiv1.State_running})
	require.EqualValues(t, 2, l.Next(start).Voided)
}

func TestAPublishSaysHowLongTheNewsThatItLeavesOutHasWaited(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	const publishes = 12
	l.Next(start.Add(-timing.PublishEvery))
	for range publishes * maxChanges {
		l.Note(&nodev1.Change{Seq: l.Mint(), State: apiv1.State_running})
	}
	for i := range publishes {
		now := start.Add(time.Duration(i) * time.Second)
		req := l.Next(now)
		want := now.Sub(start) + timing.PublishEvery
		if i == publishes-1 {
			want = 0
		}
		require.EqualValues(t, want.Milliseconds(), req.BacklogMs)
		require.Equal(t, want > maxBacklog, l.Backlogged())
		require.False(t, l.AllTaken())
		l.Acknowledged(renewed(req.Number), now)
	}
	require.True(t, l.AllTaken())
}

// Several publishes are on their way at once, so most answers begin with cancellations that have been heard of.
func TestCancellationsOnASlowLinkDoNotStopCreates(t *testing.T) {
	const publishes, answeredAfter = 30, int(3 * timing.SlowRoundTrip / timing.PublishEvery)
	for _, cancellations := range []int{1, publishes} {
		l := New("w", &nodev1.JoinResponse{})
		var answers []*nodev1.PublishResponse
		var logged, heard []string
		for i := range publishes {
			now := start.Add(time.Duration(i) * timing.PublishEvery)
			if i > answeredAfter && len(logged) < cancellations {
				logged = append(logged, fmt.Sprint("run-", i))
			}
			req := l.Next(now)
			answers = append(answers, &nodev1.PublishResponse{Number: req.Number, Renewed: true, Cancels: uint64(len(logged)), CancelledRuns: logged[req.Cancels:]})
			if i < answeredAfter {
				continue
			}
			resp := answers[i-answeredAfter]
			require.True(t, l.Acknowledged(resp, now))
			require.True(t, l.Accepting(now.Add(timing.PublishEvery)), "after publish %d of %d cancellations", i, cancellations)
			heard = append(heard, resp.CancelledRuns...)
			require.ElementsMatch(t, logged[:resp.Cancels], heard)
		}
	}
}

func TestAnOverlappingAnswerThatLeavesACancellationOutIsNotGuessedAt(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	first, second := l.Next(start), l.Next(start)
	l.Acknowledged(&nodev1.PublishResponse{Number: first.Number, Cancels: 1}, start) // which was overtaken
	resp := &nodev1.PublishResponse{Number: second.Number, Cancels: 3, CancelledRuns: []string{"a", "b"}}
	l.Acknowledged(resp, start)
	require.Empty(t, resp.CancelledRuns)
	require.EqualValues(t, 1, l.Next(start).Cancels)
}

// A kill ends its run's pause, so a worker that took only that would wake the run.
func TestAnAnswerWhoseKillsAreDroppedEndsNoPause(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	answer := func(req *nodev1.PublishRequest) *nodev1.PublishResponse {
		resp := &nodev1.PublishResponse{Number: req.Number, Cancels: 2, CancelledRuns: []string{"paused"}, PausedRuns: &nodev1.PausedRuns{Version: 2}}
		l.Acknowledged(resp, start)
		return resp
	}
	first, second := l.Next(start), l.Next(start)
	l.Acknowledged(&nodev1.PublishResponse{Number: first.Number, Cancels: 1}, start) // which was overtaken
	dropped := answer(second)
	require.Empty(t, dropped.CancelledRuns)
	require.Nil(t, dropped.PausedRuns)

	next := answer(l.Next(start))
	require.Equal(t, []string{"paused"}, next.CancelledRuns)
	require.NotNil(t, next.PausedRuns)
}

func TestAWorkerThatStaysBehindWithCancellationsStopsAccepting(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	for now := start; now.Sub(start) < 2*timing.Lease; now = now.Add(timing.PublishEvery) {
		req := l.NextOrBare(now)
		if !req.Bulk { // which is never answered
			l.Acknowledged(&nodev1.PublishResponse{Number: req.Number, Renewed: true, MoreCancels: now.After(start)}, now)
		}
		require.Equal(t, now.Sub(start) < timing.HearCancelWithin, l.Accepting(now))
	}
}

func TestHundredsOfExitsFitASmallPublishWhateverTheirLabels(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{FirstSeq: 1 << 33})
	step := func(seq uint64, state apiv1.State) {
		l.Note(&nodev1.Change{Seq: seq, Key: make([]byte, 16), Run: "run", State: state, Labels: map[string]string{"task": string(make([]byte, 700))}})
	}
	var seqs []uint64
	for i := range 400 {
		seqs = append(seqs, l.Mint())
		step(seqs[i], apiv1.State_running)
	}
	for !l.AllTaken() {
		l.Acknowledged(renewed(l.Next(start).Number), start)
	}
	late := l.Mint()
	step(late, apiv1.State_running)
	l.Next(start) // which may never arrive

	for _, seq := range append(seqs, late) {
		step(seq, apiv1.State_exited)
	}
	req := l.Next(start)
	require.Len(t, req.Changes, 401)
	require.False(t, req.Bulk)
	require.NotEmpty(t, req.Changes[0].Labels, "the ledger may have yet to hear of this one")
	l.Acknowledged(renewed(req.Number), start)
	require.Empty(t, l.recorded)
}

func TestALoserThatTheSettledMarkIsSlowToPassIsAbandoned(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	undecided, loser := l.Mint(), l.Mint()
	l.Void(loser)
	l.Next(start)
	require.Empty(t, l.Next(start.Add(voidWithin)).Changes)
	req := l.Next(start.Add(voidWithin + time.Second))
	require.Len(t, req.Changes, 1)
	require.True(t, req.Changes[0].Abandoned && req.Changes[0].Seq == loser)

	l.Void(undecided)
	req = l.Next(start.Add(time.Minute))
	require.Len(t, req.Changes, 1)
	require.EqualValues(t, []uint64{loser + 1, 1}, []uint64{req.Settled, req.Voided})
}

func TestAPublishHasTheTimesOfThoseBackToTheLastThatWasTaken(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	l.Next(time.Unix(0, 1))
	l.Next(time.Unix(0, 2))
	require.Equal(t, []uint32{3, 2, 1}, l.Next(time.Unix(0, 3)).SentNs)
	l.Acknowledged(renewed(2), time.Unix(0, 4))
	require.Equal(t, []uint32{5, 3, 2}, l.Next(time.Unix(0, 5)).SentNs)
}

func TestStepsThatReplaceUnansweredOnesStillFitAPublish(t *testing.T) {
	l := New("w", &nodev1.JoinResponse{})
	step := func(seq uint64, paused bool) {
		l.Note(&nodev1.Change{Seq: seq, Run: "run", State: apiv1.State_running, Paused: paused, Labels: map[string]string{"a": string(make([]byte, 4000))}})
	}
	for range maxChanges {
		step(l.Mint(), false)
	}
	for !l.AllTaken() {
		l.Acknowledged(renewed(l.Next(start).Number), start)
	}
	for _, paused := range []bool{true, false, true} {
		for seq := range uint64(maxChanges) {
			step(seq+1, paused)
		}
		req := l.Next(start) // and it never arrives
		require.Len(t, req.Changes, maxChanges)
		require.Less(t, req.SizeVT(), fullChangeBytes)
	}
}
