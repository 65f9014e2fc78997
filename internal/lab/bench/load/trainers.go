package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// minHabitGap keeps a draw near zero from making a busy loop.
const minHabitGap = 100 * time.Millisecond

// trainers do what the owner of a long run does: kill it and go on under the same name, and read
// its feed now and then.
type trainers struct {
	*Generator
	resuming sync.WaitGroup
	// comeBack calls the resumed readers back for a last visit, and giveUp ends that.
	comeBack, giveUp func()
}

// startTrainers starts those of this shard's runs.
func (g *Generator) startTrainers(ctx context.Context, start time.Time) *trainers {
	t, runs := &trainers{Generator: g}, g.Workload.Runs
	var reading, away context.Context
	reading, t.giveUp = context.WithCancel(ctx)
	away, t.comeBack = context.WithCancel(reading)
	for i := g.Shard; i < len(g.runs); i += g.Shards {
		if runs.KillEveryS.IsSet() {
			g.calls.Go(func() { t.killRegularly(ctx, g.runs[i], start, t.gaps(runs.KillEveryS, 2*i)) })
		}
		if runs.ResumeAfterS.IsSet() {
			t.resuming.Go(func() { t.resumeRegularly(reading, away, g.runs[i], t.gaps(runs.ResumeAfterS, 2*i+1)) })
		}
	}
	return t
}

// gaps returns one of the seed's streams of durations.
func (t *trainers) gaps(of workload.Distribution, stream int) func() time.Duration {
	rng := rand.New(rand.NewPCG(t.Workload.Seed+1, uint64(stream)))
	return func() time.Duration { return max(minHabitGap, workload.Seconds(of.Draw(rng)).Duration()) }
}

func (t *trainers) killRegularly(ctx context.Context, run string, start time.Time, gap func() time.Duration) {
	for at := gap(); at < t.Workload.Length() && ctxtime.Sleep(ctx, time.Until(start.Add(at))); at += gap() {
		t.calls.Go(func() {
			killing, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			if t.Workload.Runs.Partial {
				t.killPartly(killing, run)
			} else {
				t.kill(killing, history.Kill{Run: run})
			}
		})
	}
}

func (t *trainers) killPartly(ctx context.Context, run string) {
	sent := t.Clock.Now()
	missing, err := t.insistent.KillRunPartial(ctx, run)
	record := &history.Kill{Run: run, Sent: sent, Returned: t.Clock.Now(), Code: codeOf(err)}
	for _, cell := range missing.GetCells() {
		record.Missing |= 1 << cell
	}
	t.History.Add(record)
}

// finish is called once the feeds are dry, and has each resumed reader catch up.
func (t *trainers) finish() error {
	defer t.giveUp()
	t.comeBack()
	timer := time.AfterFunc(patience, t.giveUp)
	t.resuming.Wait()
	if !timer.Stop() {
		return errors.New("a resumed reader never caught up")
	}
	return nil
}

func (t *trainers) resumeRegularly(ctx, away context.Context, run string, gap func() time.Duration) {
	visit, cursor := history.Visit{Run: run, Resumed: true, CaughtUp: t.Clock.Now()}, ""
	for last := false; !last; {
		last = !ctxtime.Sleep(away, gap())
		for caughtUp := false; !caughtUp; {
			sent := t.Clock.Now()
			page, err := t.readPage(ctx, run, cursor)
			visit.At, visit.Code = t.Clock.Now(), codeOf(err)
			switch {
			case ctx.Err() != nil:
				return
			case err != nil:
				t.History.Add(&visit)
				if visit.Code != apiv1.Error_result_lost { // or else it waits for an index file to be put back
					cursor = "" // as a 410 advises. That puts it among the oldest results, so it may get another.
				}
				ctxtime.Sleep(ctx, minHabitGap)
			case t.recordResumed(run, page) > 0:
				cursor = page.Cursor
			case page.Missing != nil:
				cursor, caughtUp = page.Cursor, !last
				t.History.Add(&history.Visit{Run: run, Resumed: true, CaughtUp: sent, At: visit.At, Missing: page.Missing.Cells})
				ctxtime.Sleep(ctx, minHabitGap)
			default:
				visit.CaughtUp, cursor, caughtUp = sent, page.Cursor, true
				t.History.Add(&visit)
			}
		}
	}
}

func (t *trainers) readPage(ctx context.Context, run, cursor string) (page *apiv1.ReadFeedResponse, err error) {
	for page, err = range t.insistent.Read(ctx, client.Feed{Run: run, Cursor: cursor, Partial: t.Workload.Runs.Partial}) {
		break
	}
	return page, err
}

func (t *trainers) recordResumed(run string, page *apiv1.ReadFeedResponse) (entries int) {
	now := t.Clock.Now()
	for _, result := range page.Results {
		record := history.ResultOf(run, result, now)
		record.Resumed = true
		t.History.Add(record)
	}
	for exited, ids := range map[bool][]string{false: page.Lost, true: page.ResultLost} {
		for _, id := range ids {
			t.History.Add(&history.Loss{Run: run, ID: id, At: now, Exited: exited, Resumed: true})
		}
	}
	return len(page.Results) + len(page.Lost) + len(page.ResultLost)
}
