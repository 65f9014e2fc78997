package load

import (
	"context"
	"strconv"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// In a run in which machines come and go, each forker has keepersEach beside it.
const keepersEach, keepEvery = 4, 20 * time.Millisecond

func (f forker) startKeepers(ctx context.Context) {
	for i := 0; i < keepersEach && (f.Workload.Does(workload.Notice) || f.Workload.Does(workload.Upgrade)); i++ {
		f.calls.Go(func() { f.keep(ctx) })
	}
}

// keep writes a rising number in one sandbox for the whole run, and goes on from the snapshot whenever that is lost.
func (f forker) keep(ctx context.Context) {
	request := f.request(workload.ImageName(f.Registry, 0))
	box, _ := f.insistent.Create(ctx, request) // the phases' creates are the ones that are judged
	for written := 0; box != nil; {
		select {
		case <-time.After(keepEvery):
		case <-f.offered:
			f.end(ctx, box)
			return
		}
		sent := f.Clock.Now()
		if f.write(ctx, box, strconv.Itoa(written+1)) {
			written++
			continue
		}
		record := &history.Snapshot{ID: box.Id, Worker: history.FirstGeneration(box.Worker), Want: strconv.Itoa(written), Unconfirmed: strconv.Itoa(written + 1)}
		var file *apiv1.File
		next, err := f.insistent.Recover(ctx, box.Id, request)
		if box = next; err == nil {
			file, err = f.insistent.ReadFile(ctx, box.Id, forkedFile)
		}
		// One that is lost again says nothing, and nor does a file that was never written.
		if record.Calls = append(record.Calls, f.called(history.Recover, sent, string(file.GetContent()), err)); written > 0 && (box == nil || err == nil) {
			f.History.Add(record)
		}
		if written, _ = strconv.Atoi(string(file.GetContent())); box == nil {
			box, _ = f.insistent.Create(ctx, request)
		}
	}
}
