package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// gradeTries bounds the graders of one rollout that are lost or cannot be scored.
const gradeTries = 3

// A trainer keeps the fleet full of rollouts, in lanes that each run one group after another.
type trainer struct {
	*run
	api        *client.Client
	generation int
}

// key names something that a later trainer does anew.
func (t *trainer) key(name string) string { return fmt.Sprint(name, "-by-", t.generation) }

func together(n int, do func(int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { do(i) })
	}
	all.Wait()
}

// launch begins with the cold launch. The other lanes wait until that has answered.
func (t *trainer) launch(ctx context.Context) {
	var cold sync.WaitGroup
	cold.Add(t.Cold.Count)
	launched := sync.OnceFunc(t.countReads(ctx))
	together(t.lanes(), func(lane int) {
		if first := lane * oracle.GroupSize; t.IsCold(first) {
			together(oracle.GroupSize, func(i int) { t.coldRollout(ctx, lane, first+i, cold.Done) })
		}
		cold.Wait()
		launched()
		t.launched.Store(true)
		t.churn(ctx, lane)
	})
}

func (t *trainer) churn(ctx context.Context, lane int) {
	for ctx.Err() == nil && t.now() < t.Seconds {
		next := t.now() + 1
		if t.hasRoomFor(lane) {
			t.forkGroup(ctx, lane, t.nextGroup())
		}
		_ = t.sleepUntil(ctx, next) // the loop sees its error
	}
}

func (t *trainer) rolloutBox(lane int, o *oracle.Rollout, in origin) *box {
	b := t.newBox(fmt.Sprint("rollout-", o.Number), "serve", in)
	b.request.Labels = map[string]string{"rollout": strconv.Itoa(o.Number), "lane": strconv.Itoa(lane)}
	return b
}

func (t *trainer) coldRollout(ctx context.Context, lane, number int, answered func()) {
	o, first := t.begin(number), t.firstCommands[number]
	b := t.rolloutBox(lane, o, origin{image: t.images.Names[t.ImageOf(number)]})
	var r reply
	err := t.create(ctx, b)
	if err == nil {
		r, err = t.exec(ctx, b, "read", agent("read"), first.paths)
	}
	if err == nil {
		t.answered(o, b)
		var hash uint64
		if _, err = fmt.Sscan(string(r.output), &hash); hash != first.hash {
			err = errors.New("its image's files had the wrong bytes")
		}
	}
	answered()
	t.finish(ctx, lane, o, b, 0, err)
}

func (t *trainer) forkGroup(ctx context.Context, lane, group int) {
	var members [oracle.GroupSize]*oracle.Rollout
	for i := range members {
		members[i] = t.begin(group*oracle.GroupSize + i)
	}
	parent := t.newBox(fmt.Sprint("set-up-", group), "serve", origin{image: t.images.Names[t.ImageOf(members[0].Number)]})
	setUp, err := t.setUp(ctx, parent, group)
	for t.hadNotice(ctx, parent, err) { // a set-up that was cut short is done anew
		t.failed(ctx, parent, err, members[:]...)
		parent = t.newBox(parent.request.Key+"-again", "serve", parent.origin)
		setUp, err = t.setUp(ctx, parent, group)
	}
	for _, o := range members {
		o.Spoiled = slices.Clone(parent.spoiled)
	}
	if err != nil {
		t.failed(ctx, parent, err, members[:]...)
		t.kill(ctx, parent)
		return
	}
	go t.kill(ctx, parent)
	together(len(members), func(i int) {
		o := members[i]
		o.DueS, o.ParentWorker = setUp.takenS, parent.worker
		b := t.rolloutBox(lane, o, setUp)
		err := t.create(ctx, b)
		if err == nil {
			_, err = t.ask(ctx, b, "first", "tick")
		}
		if err == nil {
			t.answered(o, b)
		}
		t.finish(ctx, lane, o, b, 0, err)
	})
	if ctx.Err() == nil { // or its forks are the next trainer's
		go t.discard(setUp)
	}
}

func (t *trainer) setUp(ctx context.Context, b *box, group int) (origin, error) {
	if err := t.create(ctx, b); err != nil {
		return origin{}, err
	}
	if _, err := t.ask(ctx, b, "set-up", "set_up", group, t.SetUp.Files, t.SetUp.MB*1e6/t.SetUp.Files); err != nil {
		return origin{}, err
	}
	return t.snapshot(ctx, b, group)
}

// finish takes a rollout from one of its commands to its verdict, unless it has already failed with err.
func (t *trainer) finish(ctx context.Context, lane int, o *oracle.Rollout, b *box, from int, err error) {
	var files origin
	if err == nil {
		files, err = t.act(ctx, lane, o, b, from)
	}
	for t.hadNotice(ctx, b, err) {
		t.failed(ctx, b, err, o)
		lostID := b.id
		if err = t.recover(ctx, o, b); err == nil {
			files, err = t.act(ctx, lane, o, b, b.steps)
		} else if b.id == lostID {
			break
		}
	}
	if err != nil {
		t.failed(ctx, b, err, o)
	}
	if !t.leaves(ctx, o, b) {
		return
	}
	o.Spoiled = append(o.Spoiled, b.spoiled...)
	// What is being graded is not its trainer's any more, so the next trainer does not wait for it.
	waiting, graded := context.WithCancel(ctx)
	t.grading.Go(func() {
		defer graded()
		if err == nil {
			t.repeatKey(t.lasting, b)
		}
		t.kill(t.lasting, b)
		if err == nil {
			t.grade(t.lasting, o, files)
			go t.discard(files)
		}
	})
	<-waiting.Done()
}

// act runs the commands, and returns a snapshot of what they left.
func (t *trainer) act(ctx context.Context, lane int, o *oracle.Rollout, b *box, from int) (origin, error) {
	plan, held := t.Plan(o.Number), 0
	b.steps = from
	// Agents do not keep in step.
	next := t.now() + t.Commands.EveryS*float64(t.Random("phase", o.Number).Uint64()%1000)/1000
	for step := from; step < len(plan.OutputBytes); step++ {
		if err := t.sleepUntil(ctx, next); err != nil {
			return origin{}, err
		}
		next = t.now() + t.Commands.EveryS
		if want := max(plan.HoldMiB, t.peakMiB(lane)); want != held {
			held, o.PeakMiB = want, max(o.PeakMiB, want)
			if _, err := t.ask(ctx, b, t.key(fmt.Sprint("hold-", step)), "hold", want); err != nil {
				return origin{}, err
			}
		}
		r, err := t.step(ctx, b, plan, step)
		if err != nil {
			return origin{}, err
		}
		b.steps = step + 1
		t.note(func() {
			t.record.Commands = append(t.record.Commands, oracle.Command{TookS: r.tookS, OwnS: r.Ended - r.Began})
		})
	}
	return t.snapshot(ctx, b, o.Number)
}

// step runs the fixed command.
func (t *trainer) step(ctx context.Context, b *box, plan oracle.Plan, step int) (reply, error) {
	name, size := fmt.Sprint(plan.Number, ".", step), plan.OutputBytes[step]
	r, err := t.ask(ctx, b, "step-"+name, "step", name, t.Density.TouchMiB, t.StepBytes(plan), t.Density.CPUFraction*t.Commands.EveryS, plan.Fate, size)
	if err == nil && !bytes.Equal(r.output, bytes.Repeat([]byte("x"), size)) {
		err = fmt.Errorf("its command %d had the wrong output", step)
	}
	return r, err
}

func (t *trainer) repeatKey(ctx context.Context, b *box) {
	if again, err := t.api.Create(ctx, b.request); err == nil || errors.Is(err, client.ErrConflict) {
		t.note(func() {
			t.record.KeysRepeated++
			if again.GetId() != b.id {
				t.record.KeysChanged++
			}
		})
	}
}

func (t *trainer) grade(ctx context.Context, o *oracle.Rollout, files origin) {
	for try := range gradeTries {
		b := t.newBox(fmt.Sprint("grade-", o.Number, "-", try), "grade", files)
		b.request.TimeoutS, b.request.Labels = t.Grading.TimeoutS, map[string]string{"grades": strconv.Itoa(o.Number)}
		if try > 0 { // as the SDK does
			b.request.CpuRequestMillis, b.request.MemoryRequestMib = 0, 0
		}
		if try > 1 {
			b.request.DiskRequestMib = 0
		}
		var result *apiv1.Result
		beganS := t.now()
		err := t.create(ctx, b)
		if err == nil {
			result, err = t.api.WaitResult(ctx, b.id)
		}
		if err != nil {
			t.failed(ctx, b, err, o)
		} else if why := sandbox.WhyUnscorable(result); why != "" {
			o.Spoiled = append(o.Spoiled, oracle.Spoiled{Why: why, Worker: b.worker, FromS: beganS, UntilS: t.now()})
		} else {
			o.Grader = &oracle.Grader{Worker: b.worker, CPUS: result.Usage.GetCpuS(), StalledS: result.Usage.GetStalledS()}
			o.Verdict, o.GradedS = new(verdictOf(result)), t.now()
			t.note(func() { t.results[b.id] = *o.Verdict })
			return
		}
	}
}

func verdictOf(r *apiv1.Result) oracle.Verdict {
	return oracle.Verdict{Reason: r.Reason.String(), ExitCode: int(r.ExitCode), Found: string(r.Stdout)}
}

// failed records the error of a call on a sandbox that some rollouts depend on.
func (t *trainer) failed(ctx context.Context, b *box, err error, rollouts ...*oracle.Rollout) {
	if ctx.Err() != nil {
		return
	}
	if !errors.Is(err, client.ErrLost) {
		t.complain(fmt.Errorf("%s (%s on %s): %w", b.request.Key, b.id, b.worker, err))
		return
	}
	loss := oracle.Loss{AtS: t.now(), Worker: b.worker, SnapshotWorker: b.origin.worker, SnapshotS: b.origin.takenS}
	if b.id != "" {
		status, _ := t.api.Wait(ctx, b.id) // without it, nothing shows an eviction
		loss.Evicted = strings.Contains(status.String(), "evicted")
	}
	for _, o := range rollouts {
		o.Losses = append(o.Losses, loss)
	}
}

// timeAlone runs the fixed command with nothing beside it.
func (t *trainer) timeAlone(ctx context.Context) error {
	b, plan := t.newBox("alone", "serve", origin{image: t.images.Names[t.ImageOf(0)]}), t.Plan(0)
	if err := t.create(ctx, b); err != nil {
		return err
	}
	defer t.kill(ctx, b)
	if _, err := t.ask(ctx, b, "hold", "hold", t.Density.TouchMiB); err != nil {
		return err
	}
	for step := range plan.OutputBytes {
		r, err := t.step(ctx, b, plan, step)
		if err != nil {
			return err
		}
		t.record.AloneS = append(t.record.AloneS, r.tookS)
	}
	return nil
}

// rereadResults looks in the feed for every verdict that was used.
func (t *trainer) rereadResults(ctx context.Context) error {
	t.record.ResultsReread = len(t.results)
	defer func() { t.record.ResultsChanged = len(t.results) }()
	for page, err := range t.api.Read(ctx, client.Feed{Run: t.template.Run}) {
		if err != nil {
			return err
		}
		for _, result := range page.Results {
			t.record.SandboxCPUS += result.Usage.GetCpuS()
			if t.results[result.Id] == verdictOf(result) {
				delete(t.results, result.Id)
			}
		}
	}
	return nil
}
