package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"

	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// swapWithinS is how long a pause has to free memory.
const swapWithinS = 120

// stopWithinS is how long a pause has to stop a sandbox.
const stopWithinS = 5

// killTrainer waits until the cold launch has been answered, and some rollout is acting. In a small run, all may be with graders.
func (r *run) killTrainer(life context.Context, kill func()) {
	for r.sleepUntil(life, r.now()+0.01) == nil {
		r.note(func() {
			if r.launched.Load() && len(r.acting) > 0 {
				kill()
			}
		})
	}
}

// spanPause begins a command that outlasts the pause, since the fixed one has ended before a pause can reach it. It returns once that is running.
// The function that it returns ends the command, and records its exit.
func (t *trainer) spanPause(ctx context.Context) (end func()) {
	if t.Pause.ForS <= stopWithinS {
		return func() {}
	}
	b := t.newBox("spanning", "serve", origin{image: t.images.Names[t.ImageOf(0)]})
	if err := t.create(ctx, b); err != nil {
		t.complain(err)
		return func() {}
	}
	var running sync.WaitGroup
	output, said := io.Pipe()
	running.Go(func() {
		defer said.Close()
		command := []string{"/bin/bash", "-c", "echo; until [ -e /resumed ]; do sleep 0.1; done"}
		exit, err := t.api.Exec(ctx, &apiv1.ExecRequest{Id: b.id, Command: command, TimeoutS: t.Commands.TimeoutS}, said, io.Discard)
		t.complain(err)
		t.note(func() {
			if p := t.record.Pause; err == nil && p != nil {
				p.Spanning = append(p.Spanning, oracle.Spanning{Reason: fmt.Sprint(exit.Reason), FrozenS: exit.Usage.GetFrozenS()})
			}
		})
	})
	_, _ = output.Read(make([]byte, 1)) // Exec reports any error
	return func() {
		t.complain(t.api.WriteFile(ctx, b.id, &apiv1.File{Path: "/resumed"}))
		running.Wait()
	}
}

// pause pauses a run whose trainer has just been killed, and resumes it.
func (r *run) pause(ctx context.Context) error {
	p, heldMiB := &oracle.Pause{CalledS: r.now(), Sleepers: map[int]*oracle.Sleeper{}}, 0
	r.note(func() {
		r.record.Pause = p
		for number := range r.acting {
			p.Sleepers[number], heldMiB = &oracle.Sleeper{}, heldMiB+r.Plan(number).HoldMiB
		}
	})
	before := r.readMachines(ctx)
	if err := r.post(ctx, "/v1/runs/"+r.template.Run+"/pause", "pause", &struct{}{}); err != nil {
		return err
	}
	_ = r.sleepUntil(ctx, p.CalledS+min(swapWithinS, r.Pause.ForS)) // the next call sees its error
	swapped, err := swappedBytes(before, r.readMachines(ctx))
	r.complain(err)
	if swapped != nil {
		p.SwappedFraction = new(*swapped / float64(max(heldMiB, 1)<<20))
	}
	_ = r.sleepUntil(ctx, p.CalledS+r.Pause.ForS)
	p.ResumedS = r.now()
	return r.post(ctx, "/v1/runs/"+r.template.Run+"/resume", "resume", &struct{}{})
}

// takeOver finds the run's rollouts by its name, and goes on with them. Forks that had yet to answer are given up.
func (t *trainer) takeOver(ctx context.Context) error {
	t.record.Rollouts = slices.DeleteFunc(t.record.Rollouts, func(o *oracle.Rollout) bool {
		return !t.IsCold(o.Number) && o.AnsweredS == 0 && len(o.Losses) == 0
	})
	lanes := map[string][]*oracle.Rollout{}
	for found, err := range t.api.List(ctx, &apiv1.ListRequest{Run: t.template.Run, State: apiv1.State_running}) {
		if err != nil {
			return err
		}
		if found.Labels["grades"] != "" {
			continue
		}
		i := slices.IndexFunc(t.record.Rollouts, func(o *oracle.Rollout) bool { return strconv.Itoa(o.Number) == found.Labels["rollout"] })
		if i < 0 || t.acting[t.record.Rollouts[i].Number] == nil {
			t.kill(ctx, &box{id: found.Id})
			continue
		}
		lanes[found.Labels["lane"]] = append(lanes[found.Labels["lane"]], t.record.Rollouts[i])
	}
	together(t.lanes(), func(lane int) {
		found := lanes[strconv.Itoa(lane)]
		together(len(found), func(i int) {
			var b *box
			t.note(func() { b = t.acting[found[i].Number] })
			steps, err := t.wake(ctx, found[i], b)
			t.finish(ctx, lane, found[i], b, steps, err)
		})
		t.churn(ctx, lane)
	})
	return nil
}

// wake asks a rollout how far it had got, and reads the exit of its last command again.
func (t *trainer) wake(ctx context.Context, o *oracle.Rollout, b *box) (steps int, err error) {
	state, err := t.ask(ctx, b, t.key("wake"), "tick")
	if err != nil {
		return 0, err
	}
	p, epoch := t.record.Pause, float64(t.start.UnixMicro())/1e6
	*p.Sleepers[o.Number] = oracle.Sleeper{StoppedS: state.Gap[0] - epoch, WokeS: state.Gap[1] - epoch, AnsweredS: t.now()}
	if state.Steps == 0 {
		return b.stepsElsewhere, nil
	}
	steps = b.stepsElsewhere + state.Steps
	last, err := t.step(ctx, b, t.Plan(o.Number), steps-1)
	if last.exit != nil && (err != nil || last.Ended-epoch > p.ResumedS) {
		t.note(func() {
			p.Spanning = append(p.Spanning, oracle.Spanning{Reason: fmt.Sprint(last.exit.Reason), FrozenS: last.exit.Usage.GetFrozenS()})
		})
	}
	return steps, err
}
