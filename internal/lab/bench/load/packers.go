package load

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// turnPatience outlasts every other packer's turn, and the faults that hold those up.
const turnLength, turnPatience = 50 * time.Millisecond, 45 * time.Second

// takeTurns runs one command after another in a packed sandbox, which is no part of the load. It returns when the load is over.
func (g *Generator) takeTurns(ctx context.Context, n uint16) {
	var full uint32
	for _, workers := range g.Workload.Fleet.Workers {
		full = max(full, uint32(workers.CPUMillis*3/5))
	}
	for life := 0; g.pauseBeforeChange(); life++ {
		run := fmt.Sprint(g.Tag, "-packed-", n, "-", life)
		box, err := g.insistent.Create(ctx, &apiv1.CreateRequest{
			Run: run, Idle: true, CpuMillis: full, CpuRequestMillis: 10, FullCpuRequestMillis: full, MemoryMib: 64,
		})
		for number := 0; err == nil && g.pauseBeforeChange(); number++ {
			err = g.takeTurn(ctx, box, number)
		}
		_ = g.insistent.KillRun(ctx, run) // or else it ends with the cluster
	}
}

func (g *Generator) takeTurn(ctx context.Context, box *apiv1.Sandbox, number int) error {
	turn := &history.Turn{ID: box.Id, Worker: box.Worker, From: g.Clock.Now()}
	waiting, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	command, startErr := g.insistent.StartExec(waiting, &apiv1.ExecRequest{
		Id: box.Id, Command: []string{"sh", "-c", fmt.Sprint("mkdir ", number, "; made=$?; read _; exit $made")}, OpenStdin: true, TimeoutS: 600,
	})
	if startErr != nil {
		if _, err := g.insistent.Inspect(ctx, box.Id); err == nil && waiting.Err() != nil {
			turn.Until, turn.Stuck = g.Clock.Now(), true
			g.History.Add(turn)
		}
		return startErr
	}
	turn.From = g.Clock.Now()
	details, err := g.insistent.Inspect(ctx, box.Id)
	if err != nil {
		return err
	}
	ctxtime.Sleep(ctx, turnLength)
	turn.Until, turn.Reserved = g.Clock.Now(), details.CpuRequestMillis == details.CpuMillis
	if err := command.CloseStdin(ctx); err != nil {
		return err
	}
	exit, err := command.Follow(ctx, io.Discard, io.Discard)
	if err == nil && exit.Reason == apiv1.Reason_completed {
		turn.RanOnce = exit.ExitCode == 0
		g.History.Add(turn)
	}
	return err
}
