package load

import (
	"context"
	"errors"
	"fmt"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// guestPrograms have each a verdict of its own making. Some try to end their kernel.
var guestPrograms = []struct{ script, verdict string }{
	{"sleep 1", "completed 0"},
	{"sleep 2; exit 3", "completed 3"},
	{"kill -9 -1 1 $PPID; sleep 1; kill -9 $$", "completed 137"},
	{"tail /dev/zero", "out_of_memory 137"},
	{"sleep 1000", "timeout 137"},
}

// runGuests runs jobs under gVisor, one after another, until the load is over. They are no part of it.
func (g *Generator) runGuests(ctx context.Context, first uint16) {
	for n := int(first); g.pauseBeforeChange(); n++ {
		program, sent := guestPrograms[n%len(guestPrograms)], g.Clock.Now()
		box, err := g.insistent.Create(ctx, &apiv1.CreateRequest{
			Run: g.Tag + "-guests", Isolation: sandbox.IsolationGVisor, MemoryMib: 64, TimeoutS: 5,
			Command: []string{"sh", "-c", "dmesg | grep -om1 gVisor; " + program.script},
		})
		if err != nil {
			continue
		}
		record := &history.Guest{ID: box.Id, Worker: box.Worker, Sent: sent, Want: program.verdict + " gVisor\n"}
		result, err := g.insistent.WaitResult(ctx, box.Id)
		if err == nil {
			record.Got, record.Unscorable = fmt.Sprintf("%s %d %s", result.Reason, result.ExitCode, result.Stdout), sandbox.WhyUnscorable(result) != ""
		}
		if record.Read = g.Clock.Now(); err == nil || errors.Is(err, client.ErrLost) {
			g.History.Add(record)
		}
	}
}
