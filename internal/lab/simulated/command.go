package simulated

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A command prints all of its output as it ends. It reads only the stdin of its request, and any signal ends it.
type command struct {
	ctx      context.Context
	process  *process
	script   script
	startErr error
	timeoutS float64
	pid      uint32
	started  time.Time
	gone     <-chan struct{} // its sandbox
	signals  chan int
}

func (p *process) Exec(ctx context.Context, req *apiv1.ExecRequest) (runtime.Command, error) {
	const firstPid = 3
	c := &command{ctx: ctx, process: p, timeoutS: req.TimeoutS, started: time.Now(), signals: make(chan int, 1)}
	err := p.whileRunning(func() error {
		c.gone, c.pid = p.whenOver(), firstPid+p.commands
		p.commands++
		return nil
	})
	if err != nil {
		return nil, err
	}
	c.script, c.startErr = p.plan(req.Command, contentOf(ctx, req.Stdin))
	for twin := range c.script.twins {
		twin.Start(p.enclosure.stage, p.id.String())
	}
	return c, nil
}

func (c *command) Pid() uint32 { return c.pid }

func (c *command) Elapsed() time.Duration {
	ran, _, _ := c.process.ranSince(c.started)
	return ran
}

func (c *command) Follow(emit func(*apiv1.ExecEvent) error) error {
	out, reason, err := c.run()
	used := c.process.usageSince(c.started)
	for twin := range c.script.twins {
		twin.Stop()
	}
	if err == nil && len(out.stdout) > 0 {
		err = emit(&apiv1.ExecEvent{Stdout: out.stdout})
	}
	if err == nil && len(out.stderr) > 0 {
		err = emit(&apiv1.ExecEvent{Stderr: out.stderr})
	}
	if err != nil {
		return err
	}
	return emit(&apiv1.ExecEvent{Exit: &apiv1.ExecEvent_Exit{ExitCode: out.exitCode, Reason: reason, Usage: used}})
}

func (c *command) run() (output, apiv1.Reason, error) {
	if c.startErr != nil {
		return output{stderr: []byte(c.startErr.Error() + "\n"), exitCode: 127}, apiv1.Reason_failed_to_start, nil
	}
	began, signal := time.Now(), sandbox.SIGKILL
	lifetime, reason := c.script.within(c.timeoutS)
	var ran time.Duration
	for interrupted := false; ; {
		var paused bool
		var changed <-chan struct{}
		if ran, paused, changed = c.process.ranSince(began); interrupted {
			break
		} else if ran >= lifetime {
			return c.script.run(lifetime), reason, nil
		}
		var due <-chan time.Time
		if !paused {
			due = time.After(lifetime - ran)
		}
		select {
		case <-due:
		case <-changed:
		case <-c.ctx.Done():
			return output{}, 0, c.ctx.Err()
		case <-c.gone:
			interrupted = true
		case signal = <-c.signals:
			interrupted = true
		}
	}
	out := c.script.run(ran)
	out.exitCode = int32(128 + signal)
	if signal == sandbox.SIGKILL {
		return out, apiv1.Reason_killed, nil
	}
	return out, apiv1.Reason_completed, nil
}

func (c *command) WriteStdin(_ context.Context, data []byte, _ bool) (int, error) {
	return len(data), nil
}

func (c *command) Signal(signal int) {
	select {
	case c.signals <- signal:
	default:
	}
}

func (c *command) Cancel() { c.Signal(sandbox.SIGKILL) }

func (c *command) Resize(*apiv1.Terminal) {}
