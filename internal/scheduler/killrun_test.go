package scheduler

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A datingLedger records what would be logged: a cancellation whose window is still open.
type datingLedger struct {
	joinsLedger
	found     *nodev1.FoundKills
	err       error
	cancelled atomic.Bool
	cutOff    atomic.Pointer[func()] // if set, a cancellation calls it and gets no answer
}

const ledgerClockMs = 1000

func (l *datingLedger) FindKills(context.Context, *nodev1.KeptKills) (*nodev1.FoundKills, error) {
	found := cmp.Or(l.found.CloneVT(), &nodev1.FoundKills{})
	found.Now = &nodev1.Moment{ClockMs: ledgerClockMs}
	return found, l.err
}

func (l *datingLedger) CancelRun(ctx context.Context, req *nodev1.CancelRunRequest) (*apiv1.Empty, error) {
	if cutOff := l.cutOff.Load(); cutOff != nil {
		(*cutOff)()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if ledgerClockMs-req.Began.ClockMs <= timing.CancelWindow.Milliseconds() {
		l.cancelled.Store(true)
	}
	return &apiv1.Empty{}, nil
}

func (*datingLedger) KeepKills(context.Context, *nodev1.KeptKills) (*apiv1.Empty, error) {
	return &apiv1.Empty{}, nil
}

func schedulerOf(t *testing.T, ledgers ...*datingLedger) *Scheduler {
	var cells topology.Ledgers
	for cell, l := range ledgers {
		cells = append(cells, []string{rpctest.ServeInCell(t, cell, &nodev1.Ledger_ServiceDesc, l)})
	}
	s := New(Config{Ledgers: cells})
	t.Cleanup(s.ledgers().Close)
	for cell := range ledgers {
		s.view.Update(time.Now().Add(time.Hour), uint32(cell), &nodev1.Digest{}, true) // so that it stays recent
	}
	return s
}

func usAgo(d time.Duration) int64 { return time.Now().Add(-d).UnixMicro() }

func TestAKillWithAKeyNeedsADate(t *testing.T) {
	ledger := &datingLedger{}
	_, err := schedulerOf(t, ledger).KillRun(t.Context(), &apiv1.KillRunRequest{Run: "r", Key: "call"})
	require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(err).GetCode())
	require.False(t, ledger.cancelled.Load())
}

func TestARemovalWithAKeyNeedsADate(t *testing.T) {
	for _, image := range []string{"python:3.12", "build:grader"} {
		_, err := schedulerOf(t, &datingLedger{}).RemoveImage(t.Context(), &apiv1.RemoveImageRequest{Image: image, Key: "call"})
		require.ErrorContains(t, err, "needs began_us")
	}
}

func TestALateCopyOfAKillKillsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		age             time.Duration
		found           *nodev1.FoundKills
		refused, killed bool
	}{
		"a new call":                     {killed: true},
		"a new call in a repaired cell":  {found: &nodev1.FoundKills{Date: &nodev1.PauseDate{RepairedMs: new(int64(60_000))}}, killed: true},
		"its cell has been repaired":     {age: time.Second, found: &nodev1.FoundKills{Date: &nodev1.PauseDate{RepairedMs: new(int64(0))}}, refused: true},
		"its cell was left out":          {age: timing.KillGoodFor, refused: true},
		"only a paused run remembers it": {age: time.Hour, found: &nodev1.FoundKills{Date: &nodev1.PauseDate{Order: 1, RunOrder: 2}}, refused: true},
		"its cell is about to forget it": {age: time.Hour, found: &nodev1.FoundKills{Date: &nodev1.PauseDate{Order: 1}, Cells: new(uint32(1))}},
	} {
		ledger := &datingLedger{found: c.found}
		_, err := schedulerOf(t, ledger).KillRun(t.Context(), &apiv1.KillRunRequest{Run: "r", Key: "call", BeganUs: usAgo(c.age)})
		require.Equal(t, c.refused, err != nil, name)
		require.Equal(t, c.refused, apiv1.ErrorOf(err).GetSchedulerTimeUs() != 0, name)
		require.Equal(t, c.killed, ledger.cancelled.Load(), name)
	}
}

func TestAKillThatLeavesACellOutWaitsForItsEarlierAttemptsToExpire(t *testing.T) {
	logged := &nodev1.FoundKills{Date: &nodev1.PauseDate{Order: 1}, Cells: new(uint32(2))}
	s := schedulerOf(t, &datingLedger{found: logged}, &datingLedger{err: sandbox.Unavailable("it is cut off")})
	s.view.Update(time.Now().Add(-time.Hour), 1, &nodev1.Digest{}, true)
	s.startedAt = time.Now().Add(-time.Hour)
	req := &apiv1.KillRunRequest{Run: "r", Key: "call", Partial: true, BeganUs: usAgo(timing.KillSettledAfter - time.Second)}
	resp, err := s.KillRun(t.Context(), req)
	require.NoError(t, err)
	require.Equal(t, []uint32{1}, resp.Missing.Cells)
	require.GreaterOrEqual(t, time.Since(time.UnixMicro(req.BeganUs)), timing.KillSettledAfter)

	now := time.UnixMicro(req.BeganUs)
	require.Equal(t, now.Add(timing.KillSettledAfter), attemptsSettledAt(&apiv1.KillRunRequest{AbandonedKeys: []string{"old"}}, now))
	require.Equal(t, now, attemptsSettledAt(&apiv1.KillRunRequest{}, now))
	req.FirstAttempt = true
	require.Equal(t, now, attemptsSettledAt(req, now))
}

func TestAPartialKillLeavesOutACellThatGoesSilentAfterItWasSentTheKill(t *testing.T) {
	logged := &nodev1.FoundKills{Date: &nodev1.PauseDate{Order: 1}, Cells: new(uint32(2))}
	cut := &datingLedger{found: logged}
	s := schedulerOf(t, &datingLedger{found: logged}, cut)
	s.startedAt = time.Now().Add(-time.Hour)
	cut.cutOff.Store(new(func() { s.view.Update(time.Now().Add(-time.Hour), 1, &nodev1.Digest{}, true) }))
	req := &apiv1.KillRunRequest{Run: "r", Key: "call", Partial: true, FirstAttempt: true, BeganUs: usAgo(timing.KillSettledAfter - time.Second)}
	resp, err := s.KillRun(t.Context(), req)
	require.NoError(t, err)
	require.Equal(t, []uint32{1}, resp.Missing.Cells)
	require.GreaterOrEqual(t, time.Since(time.UnixMicro(req.BeganUs)), timing.KillSettledAfter, "until then the kill could still reach its log")
}
