package load

import (
	"context"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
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
	seq    int
	run    string
	shape  workload.Shape
	spec   payload.Spec
	labels map[string]string
	// image is empty if the workload has none, and imageDir is where that has the payload.
	image, imageDir string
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
	j.spec.HoldMiB = int(j.shape.HoldMiB)
	if w.LabelBytes > 0 {
		j.labels = map[string]string{"task": strings.Repeat("x", w.LabelBytes)}
	}
	if d.Float64() < w.NonzeroExitFraction {
		j.spec.ExitCode = 1 + d.IntN(100)
	}
	if d.Float64() < w.Retries.Fraction {
		j.raced = d.Float64() < w.Retries.ConcurrentFraction
		if !j.raced {
			j.retryAfter = seconds(w.Retries.DelayS)
		}
	}
	if d.Float64() < w.Kills.Fraction {
		j.killAfter = seconds(w.Kills.AfterS)
	}
	if w.Images != nil {
		i := workload.Zipf(d.Rand, w.Images.Zipf, w.Images.Count)
		j.image, j.imageDir = workload.ImageName(g.Registry, i), workload.ImageDir(i)
		j.spec.Read = w.Images.ReadBase
	}
	return j
}

// A create is a job on its way to a definite answer.
type create struct {
	job
	purpose history.Purpose
	request apiv1.CreateRequest
}

// commandIn runs the payload from an image's own directory, if there is one.
func commandIn(imageDir string, spec payload.Spec) []string {
	command := spec.Command()
	command[0] = imageDir + command[0]
	return command
}

func newCreate(j job, purpose history.Purpose) *create {
	return &create{job: j, purpose: purpose, request: apiv1.CreateRequest{
		Run: j.run, Key: j.spec.Key, Command: commandIn(j.imageDir, j.spec), Root: payload.Root, Image: j.image, Labels: j.labels,
		CpuMillis: j.shape.CPUMillis, CpuRequestMillis: j.shape.CPURequestMillis, MemoryMib: j.shape.MemoryMiB, MemoryRequestMib: j.shape.MemoryRequestMiB,
		DiskRequestMib: j.shape.DiskRequestMiB,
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
		offers[i] = newCreate(j, history.Offer)
		if j.raced {
			racers = append(racers, newCreate(j, history.Repeat))
		}
	}
	through := g.insistent
	if count == 1 {
		through = g.single
	}
	if len(racers) > 0 {
		first := rand.IntN(len(g.preferring))
		through = g.preferring[first]
		second := g.preferring[(first+1+rand.IntN(max(1, len(g.preferring)-1)))%len(g.preferring)]
		g.calls.Go(func() { g.settle(ctx, second, racers, intended) })
	}
	g.meter.offered(count, g.Clock.Now().Sub(intended))
	g.settle(ctx, through, offers, intended)
}

// settle has the client send creates until each has a definite answer, and records every try. A
// refusal is definite, unless the workload says otherwise.
func (g *Generator) settle(ctx context.Context, through *client.Client, creates []*create, intended history.Time) {
	requests := make([]*apiv1.CreateRequest, len(creates))
	for i, c := range creates {
		requests[i] = &c.request
	}
	unobserved := ctx
	ctx = client.Observing(ctx, func(try client.Attempt) {
		common := history.Create{Scheduler: g.names[try.URL], Intended: intended, Sent: g.Clock.At(try.Sent), Returned: g.Clock.Now()}
		some := try.Reply.(*apiv1.SomeAnswers)
		for n, i := range some.Indexes {
			g.History.Add(creates[i].record(common, try.Again).Answered(some.Answers[n]))
		}
	})
	through.CreateEach(ctx, requests, func(i int, answer client.Answer) {
		if c, now := creates[i], g.Clock.Now(); c.purpose == history.Offer {
			g.meter.answered(answer.Err, now.Sub(intended))
			if answer.Err == nil {
				g.noteAccepted(c.job, answer.Sandbox.GetId(), now)
				g.startAgent(unobserved, c.job, answer.Sandbox.GetId())
			}
		}
	})
}

func (c *create) record(record history.Create, again bool) *history.Create {
	record.Run, record.Key, record.Purpose = c.run, c.spec.Key, c.purpose
	record.CPUMillis, record.MemoryMiB = c.shape.ReservedCPUMillis(), c.shape.ReservedMemoryMiB()
	record.Lifetime, record.ResultBytes, record.ExitCode = c.spec.Lifetime, uint32(c.spec.ResultBytes), int32(c.spec.ExitCode)
	if again && c.purpose == history.Offer {
		record.Purpose = history.Failover
	}
	return &record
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
