package load

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// An agent sends commands to one sandbox, each some time after the last has ended.
type agent struct {
	*Generator
	sandboxKey, id, imageDir string
}

// startAgent does nothing unless the workload gives this sandbox an agent.
func (g *Generator) startAgent(ctx context.Context, j job, id string) {
	const stream = 1 << 63 // apart from the draws of the job itself
	rng := rand.New(rand.NewPCG(g.Workload.Seed, stream|uint64(j.seq)))
	if rng.Float64() < g.Workload.Execs.Fraction {
		g.calls.Go(func() { agent{g, j.spec.Key, id, j.imageDir}.run(ctx, rng) })
		if j.seq%followLogsOf == 0 {
			g.calls.Go(func() { g.followLogs(ctx, id) })
		}
	}
}

// run returns when the load is over, or the sandbox has ended.
func (a agent) run(ctx context.Context, rng *rand.Rand) {
	ctx, cancel := context.WithCancel(ctx) // or all agents would queue for the lock of one context
	defer cancel()
	w := a.Workload
	seconds := func(of workload.Distribution) time.Duration { return workload.Seconds(of.Draw(rng)).Duration() }
	for number, live := 0, true; live; number++ {
		pause := seconds(w.Execs.PauseS)
		if number == 0 && w.Execs.FirstPauseS.IsSet() {
			pause = seconds(w.Execs.FirstPauseS)
		}
		intended := a.Clock.Now().Add(pause)
		select {
		case <-time.After(pause):
		case <-a.offered:
			return
		}
		spec := payload.Spec{
			Key: history.CommandKey(a.sandboxKey, number), Lifetime: seconds(w.Execs.LifetimeS),
			ResultBytes: int(w.Execs.OutputBytes.Draw(rng)), Compressible: w.ResultCompressible,
		}
		if rng.Float64() < w.NonzeroExitFraction {
			spec.ExitCode = 1 + rng.IntN(100)
		}
		live = a.command(ctx, rng, spec, intended)
	}
}

// command runs one command. A share of them are sent twice at once, and then read again from an offset.
func (a agent) command(ctx context.Context, rng *rand.Rand, spec payload.Spec, intended history.Time) (succeeded bool) {
	repeated := rng.Float64() < a.Workload.Execs.RepeatFraction
	var racing sync.WaitGroup
	defer racing.Wait()
	if repeated {
		racing.Go(func() { a.exec(ctx, spec, history.Exec{Intended: intended, Again: true}, nil) })
	}
	output, succeeded := a.exec(ctx, spec, history.Exec{Intended: intended}, nil)
	if repeated && succeeded && len(output) > 0 {
		offset := 1 + rng.IntN(len(output))
		a.exec(ctx, spec, history.Exec{Intended: a.Clock.Now(), Again: true, Offset: uint32(offset)}, output[offset:])
	}
	return succeeded
}

// exec makes and records one call, and returns both streams as they came. From an offset they must be rest.
func (a agent) exec(ctx context.Context, spec payload.Spec, record history.Exec, rest []byte) (output []byte, succeeded bool) {
	record.Key, record.ID, record.Sent = spec.Key, a.id, a.Clock.Now()
	record.Lifetime, record.WantBytes, record.WantExitCode = spec.Lifetime, uint32(spec.ResultBytes), int32(spec.ExitCode)
	var stdout, stderr, both bytes.Buffer
	req := &apiv1.ExecRequest{Id: a.id, Key: spec.Key, Command: commandIn(a.imageDir, spec), Offset: uint64(record.Offset)}
	exit, err := a.insistent.Exec(ctx, req, io.MultiWriter(&stdout, &both), io.MultiWriter(&stderr, &both))
	record.Returned, record.Code, record.ExitCode, record.Reason = a.Clock.Now(), codeOf(err), exit.GetExitCode(), exit.GetReason()
	record.Bytes = uint32(stdout.Len())
	if record.Offset == 0 {
		record.Nonce, record.Intact = payload.Verify(spec.Key, stdout.Bytes(), stderr.Bytes())
	} else {
		record.Intact = bytes.HasPrefix(rest, both.Bytes()) && (err != nil || both.Len() == len(rest))
	}
	a.History.Add(&record)
	return both.Bytes(), err == nil
}
