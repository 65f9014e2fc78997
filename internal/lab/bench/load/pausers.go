package load

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	pauseLength, tickEvery = 400 * time.Millisecond, 50 * time.Millisecond
	tickScript             = `until [ -e end ]; do echo >>ticks; sleep 0.05; done; rm end`
)

// A pauser pauses one sandbox, which is no part of the load. Its first failure ends it, and is in ctx.
type pauser struct {
	*client.Client
	ctx     context.Context
	fail    context.CancelCauseFunc
	id, run string
	byRun   bool
}

// pauseAgainAndAgain returns when the load is over. Every other pauser pauses its whole run.
func (g *Generator) pauseAgainAndAgain(ctx context.Context, n uint16) {
	for life := 0; g.pauseBeforeChange(); life++ {
		p := pauser{Client: g.insistent, run: fmt.Sprint(g.Tag, "-pause-", n, "-", life), byRun: n%2 == 0}
		p.ctx, p.fail = context.WithCancelCause(ctx)
		for p.id = p.create(); p.ctx.Err() == nil && g.pauseBeforeChange(); {
			if record := p.pauseUnderCommand(g.Clock.Now); record.Stuck || p.ctx.Err() == nil {
				g.History.Add(record)
			}
		}
		p.fail(nil)
		_ = p.KillRun(ctx, p.run) // or else they end with the cluster
	}
}

func (p *pauser) pauseUnderCommand(now func() history.Time) *history.Pause {
	record, idle := &history.Pause{ID: p.id}, p.ticks()
	var command, race errgroup.Group
	command.Go(func() error {
		exit, err := p.Exec(p.ctx, &apiv1.ExecRequest{Id: p.id, Command: []string{"sh", "-c", tickScript}}, io.Discard, io.Discard)
		record.Completed, record.Frozen = exit.GetReason() == apiv1.Reason_completed, sandbox.Seconds(exit.GetUsage().GetFrozenS())
		return p.check(err)
	})
	defer command.Wait()
	for p.isResumed(record) && p.ticks() == idle && ctxtime.Sleep(p.ctx, tickEvery) {
	}

	racer := p.id
	if p.byRun {
		race.Go(func() error { racer = p.create(); return nil })
	}
	p.set(p.Pause, p.PauseRun)
	record.From = now()
	before := p.ticks()
	_ = race.Wait() // it has no error of its own
	ctxtime.Sleep(p.ctx, pauseLength)
	record.Escaped, record.Ran = !p.isPaused(racer), p.ticks() != before
	record.Until = now()
	if p.byRun {
		_, err := p.Kill(p.ctx, racer)
		p.check(err)
	}
	p.set(p.Resume, p.ResumeRun)
	if ctxtime.Sleep(p.ctx, pauseLength); p.isResumed(record) {
		p.check(p.WriteFile(p.ctx, p.id, &apiv1.File{Path: "end"}))
	}
	return record
}

func (p *pauser) check(err error) error {
	if err != nil {
		p.fail(err)
	}
	return err
}

func (p *pauser) create() string {
	box, err := p.Create(p.ctx, &apiv1.CreateRequest{Run: p.run, Idle: true, CpuRequestMillis: 100, MemoryMib: 64, Files: []*apiv1.File{{Path: "ticks"}}})
	p.check(err)
	return box.GetId()
}

func (p *pauser) set(ofSandbox func(context.Context, string) (*apiv1.Sandbox, error), ofRun func(context.Context, string) error) {
	if p.byRun {
		p.check(ofRun(p.ctx, p.run))
		return
	}
	_, err := ofSandbox(p.ctx, p.id)
	p.check(err)
}

func (p *pauser) ticks() int {
	file, err := p.ReadFile(p.ctx, p.id, "ticks")
	p.check(err)
	return len(file.GetContent())
}

func (p *pauser) isPaused(id string) bool {
	details, err := p.Inspect(p.ctx, id)
	p.check(err)
	return details.GetPaused()
}

// isResumed ends the pauser if not, since its next call would be refused for ever.
func (p *pauser) isResumed(record *history.Pause) bool {
	if p.isPaused(p.id) {
		record.Stuck = true
		p.fail(sandbox.ErrPaused)
	}
	return p.ctx.Err() == nil
}
