package load

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
	"github.com/swarmbox/swarmbox/internal/platform/ctxtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// This share of payloads leaves a child behind, which the platform must kill.
	descendantFraction = 0.01
	// A request allows for its output and this much more.
	resultSlackBytes = 32 << 10
	timeoutSlack     = time.Hour
	never            = time.Duration(-1)
)

// A job is one key. All of it follows from the seed and its number, so none needs to be kept.
type job struct {
	seq   int
	run   string
	shape workload.Shape
	spec  payload.Spec
	// What the client does besides offering it.
	raced                 bool
	retryAfter, killAfter time.Duration
}

// dice draws jobs. It is for one goroutine.
type dice struct {
	source rand.PCG
	*rand.Rand
}

func newDice() *dice {
	d := new(dice)
	d.Rand = rand.New(&d.source)
	return d
}

func (g *Generator) key(seq int) string { return g.Tag + "-" + strconv.FormatInt(int64(seq), 36) }

func (g *Generator) job(d *dice, seq int) job {
	w := g.Workload
	const spread = 0x9e3779b97f4a7c15 // so that neighbours do not start from like states
	d.source.Seed(w.Seed^uint64(seq)*spread, uint64(seq+1)*spread)
	seconds := func(of workload.Distribution) time.Duration { return workload.Seconds(of.Draw(d.Rand)).Duration() }
	j := job{
		seq: seq, run: g.runs[workload.Zipf(d.Rand, w.Runs.Zipf, len(g.runs))], shape: w.Shapes[w.DrawShape(d.Rand)],
		spec: payload.Spec{
			Key: g.key(seq), Lifetime: seconds(w.LifetimeS), ResultBytes: int(w.ResultBytes.Draw(d.Rand)),
			Compressible: w.ResultCompressible, Descendant: d.Float64() < descendantFraction, Spin: d.Float64() < w.BurnFraction,
		},
		retryAfter: never, killAfter: never,
	}
	if d.Float64() < w.NonzeroExitFraction {
		j.spec.ExitCode = 1 + d.IntN(100)
	}
	if d.Float64() < w.Retries.Fraction {
		if j.raced = d.Float64() < w.Retries.ConcurrentFraction; !j.raced {
			j.retryAfter = seconds(w.Retries.DelayS)
		}
	}
	if d.Float64() < w.Kills.Fraction {
		j.killAfter = seconds(w.Kills.AfterS)
	}
	return j
}

// A create is a job on its way to a definite answer.
type create struct {
	job
	purpose history.Purpose
	request apiv1.CreateRequest
	settled atomic.Bool
}

func newCreate(j job, purpose history.Purpose) *create {
	return &create{job: j, purpose: purpose, request: apiv1.CreateRequest{
		Run: j.run, Key: j.spec.Key, Command: j.spec.Command(), Root: payload.Root,
		CpuMillis: j.shape.CPUMillis, MemoryMib: j.shape.MemoryMiB,
		MaxResultBytes: uint32(j.spec.ResultBytes + resultSlackBytes),
		TimeoutS:       (j.spec.Lifetime + timeoutSlack).Seconds(),
	}}
}

// offerBatch offers new keys, and races some of them through a second scheduler.
func (g *Generator) offerBatch(ctx context.Context, firstSeq, count int, intended history.Time) {
	offers, d := make([]*create, count), newDice()
	var racers []*create
	for i := range offers {
		j := g.job(d, firstSeq+i)
		if offers[i] = newCreate(j, history.Offer); j.raced {
			racers = append(racers, newCreate(j, history.Repeat))
		}
	}
	s, silent := g.schedulers.pick(nil)
	if len(racers) > 0 {
		g.calls.Go(func() { g.settleElsewhere(ctx, s, racers, intended) })
	}
	g.meter.offered(count, g.Clock.Now().Sub(intended))
	g.settle(ctx, s, silent, offers, intended)
}

func (g *Generator) settleElsewhere(ctx context.Context, avoid *scheduler, creates []*create, intended history.Time) {
	s, silent := g.schedulers.pick(avoid)
	g.settle(ctx, s, silent, creates, intended)
}

// settle sends creates until each has a definite answer. A refusal is one. A call to a scheduler
// that falls silent is left running, as a real client's would be, and may yet answer first.
func (g *Generator) settle(ctx context.Context, s *scheduler, silent <-chan struct{}, creates []*create, intended history.Time) {
	try := func(again bool) {
		returned, to, batch := make(chan struct{}), s, creates
		g.calls.Go(func() {
			defer close(returned)
			g.send(ctx, to, batch, intended, again)
		})
		select {
		case <-returned:
		case <-silent:
		}
		creates = slices.DeleteFunc(slices.Clone(creates), func(c *create) bool { return c.settled.Load() })
	}
	try(false)
	for failures := 0; len(creates) > 0 && ctxtime.Sleep(ctx, backoff(failures)); failures++ {
		count := int64(len(creates))
		if g.failovers.Acquire(ctx, count) != nil {
			return
		}
		s, silent = g.schedulers.pick(s)
		try(true)
		g.failovers.Release(count)
	}
}

// send makes one call, and records each answer as it comes.
func (g *Generator) send(ctx context.Context, s *scheduler, creates []*create, intended history.Time, again bool) {
	request := &apiv1.CreateBatchRequest{Requests: make([]*apiv1.CreateRequest, len(creates))}
	for i, c := range creates {
		request.Requests[i] = &c.request
	}
	call := createCall{Generator: g, again: again, waiting: slices.Clone(creates)}
	call.common = history.Create{Scheduler: s.name, Intended: intended, Sent: g.Clock.Now()}
	err := s.call(ctx, 0, func(ctx context.Context) error {
		stream, err := s.api.CreateStream(ctx, request)
		for err == nil {
			var some *apiv1.SomeAnswers
			if some, err = stream.Recv(); err == nil {
				s.answers.Add(1)
				err = call.take(some)
			}
		}
		if err == io.EOF {
			return nil
		}
		return err
	})
	call.failRest(err)
}

// A createCall is one batch whose answers are arriving.
type createCall struct {
	*Generator
	common  history.Create
	again   bool
	waiting []*create // nil once answered
}

func (call *createCall) take(some *apiv1.SomeAnswers) error {
	returned := call.Clock.Now()
	var accepted, refused, failed int
	defer func() { call.meter.answered(accepted, refused, failed, returned.Sub(call.common.Intended)) }()
	for n, i := range some.Indexes {
		if n >= len(some.Answers) || int(i) >= len(call.waiting) || call.waiting[i] == nil {
			return apiv1.Errorf(apiv1.Error_unavailable, "an answer to no open request")
		}
		c := call.waiting[i]
		call.waiting[i] = nil
		record := call.record(c, some.Answers[n], returned)
		if record.Code == apiv1.Error_unavailable || c.settled.Swap(true) || c.purpose != history.Offer {
			continue
		}
		switch record.Code {
		case history.OK:
			accepted++
			call.noteAccepted(c.job, record.ID, returned)
		case apiv1.Error_refused:
			refused++
		default:
			failed++
			call.meter.sawError(some.Answers[n].Error)
		}
	}
	return nil
}

// failRest answers every request that the scheduler did not, with the error that ended the call.
func (call *createCall) failRest(err error) {
	if err == nil {
		err = apiv1.Errorf(apiv1.Error_unavailable, "the call ended without an answer")
	}
	rest := &apiv1.SomeAnswers{}
	for i, c := range call.waiting {
		if c != nil {
			rest.Indexes, rest.Answers = append(rest.Indexes, uint32(i)), append(rest.Answers, &apiv1.Answer{Error: apiv1.ErrorOf(err)})
		}
	}
	_ = call.take(rest) // they are all open
}

func (call *createCall) record(c *create, answer *apiv1.Answer, returned history.Time) *history.Create {
	record := call.common
	record.Run, record.Key, record.Purpose, record.Returned = c.run, c.spec.Key, c.purpose, returned
	record.CPUMillis, record.MemoryMiB = c.shape.CPUMillis, c.shape.MemoryMiB
	record.Lifetime, record.ResultBytes, record.ExitCode = c.spec.Lifetime, uint32(c.spec.ResultBytes), int32(c.spec.ExitCode)
	if call.again && c.purpose == history.Offer {
		record.Purpose = history.Failover
	}
	call.History.Add(record.Answered(answer))
	return &record
}

// ask returns an answer for each item of a batch, also when the whole call fails.
func (s *scheduler) ask(ctx context.Context, items int, request func(context.Context) (*apiv1.Answers, error)) []*apiv1.Answer {
	var reply *apiv1.Answers
	err := s.call(ctx, 0, func(ctx context.Context) (err error) {
		reply, err = request(ctx)
		return err
	})
	if err == nil && len(reply.Answers) != items {
		err = apiv1.Errorf(apiv1.Error_unavailable, "%d answers to %d requests", len(reply.Answers), items)
	}
	if err != nil {
		return slices.Repeat([]*apiv1.Answer{{Error: apiv1.ErrorOf(err)}}, items)
	}
	return reply.Answers
}

func (g *Generator) noteAccepted(j job, id string, at history.Time) {
	g.accepted.add(j.seq, id)
	if j.retryAfter != never {
		g.later.add(task{due: at.Add(j.retryAfter), seq: j.seq})
	}
	if j.killAfter != never {
		g.later.add(task{due: at.Add(j.killAfter), seq: j.seq, kill: id})
	}
	exit := int64(at.Add(j.spec.Lifetime))
	for last := g.lastExit.Load(); exit > last && !g.lastExit.CompareAndSwap(last, exit); {
		last = g.lastExit.Load()
	}
}
