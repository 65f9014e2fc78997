package load

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	forkEvery       = time.Second
	forkedFile      = "/state"
	lastLooksAtOnce = 2
)

// A forker takes a snapshot of a sandbox, and goes on in a fork of it. Once the faults are over it forks every snapshot again.
type forker struct {
	*Generator
	snapshots map[*history.Snapshot]string // with their names, unless they were never taken
}

func (g *Generator) startForkers(ctx context.Context) {
	for i := g.Shard; g.Workload.Images != nil && i < g.Workload.Images.Forkers; i += g.Shards {
		g.calls.Go(func() { forker{g, map[*history.Snapshot]string{}}.run(ctx) })
	}
}

func (f forker) run(ctx context.Context) {
	var parent *apiv1.Sandbox
	for over := false; !over; {
		if parent == nil {
			parent, _ = f.start(ctx, workload.ImageName(f.Registry, 0)) // the phases' creates are the ones that are judged
		} else {
			parent = f.descend(ctx, parent)
		}
		select {
		case <-time.After(forkEvery):
		case <-f.offered:
			over = true
		}
	}
	f.end(ctx, parent)
	var looks errgroup.Group
	looks.SetLimit(lastLooksAtOnce)
	for record, image := range f.snapshots {
		looks.Go(func() error {
			if image != "" {
				f.end(ctx, f.fork(ctx, record, image))
			}
			f.History.Add(record)
			return nil
		})
	}
	_ = looks.Wait() // the errors are in the records
}

func (f forker) start(ctx context.Context, image string) (*apiv1.Sandbox, error) {
	return f.single.Create(ctx, &apiv1.CreateRequest{
		Run: f.Tag + "-forks", Image: image, Idle: true, CpuMillis: 100, MemoryMib: 32, DiskMib: sandbox.MinDiskMiB,
	})
}

func (f forker) end(ctx context.Context, sb *apiv1.Sandbox) {
	if sb != nil {
		_, _ = f.insistent.Kill(ctx, sb.Id) // it fails only if the sandbox is gone
	}
}

func (f forker) write(ctx context.Context, sb *apiv1.Sandbox, text string) bool {
	return f.insistent.WriteFile(ctx, sb.Id, &apiv1.File{Path: forkedFile, Content: []byte(text)}) == nil
}

// descend ends a sandbox, and returns its fork or nil.
func (f forker) descend(ctx context.Context, parent *apiv1.Sandbox) *apiv1.Sandbox {
	defer f.end(ctx, parent)
	record := &history.Snapshot{ID: parent.Id, Worker: parent.Worker, Want: rand.Text(), Calls: make([]history.SnapshotCall, 2)}
	if parent.Worker == "" || !f.write(ctx, parent, record.Want) {
		return nil
	}
	var racing sync.WaitGroup
	racing.Go(func() { _, record.Calls[1] = f.take(ctx, f.preferring[len(f.preferring)-1], parent) })
	image, first := f.take(ctx, f.preferring[0], parent)
	racing.Wait()
	if f.snapshots[record], record.Calls[0] = image, first; image == "" {
		return nil
	}
	f.write(ctx, parent, "spoiled by its parent")
	_, again := f.take(ctx, f.insistent, parent)
	record.Calls = append(record.Calls, again)
	return f.fork(ctx, record, image)
}

func (f forker) take(ctx context.Context, through *client.Client, parent *apiv1.Sandbox) (image string, _ history.SnapshotCall) {
	sent := f.Clock.Now()
	snapshot, err := through.Snapshot(ctx, parent.Id, "key", 0)
	return snapshot.GetImage(), f.called(history.Take, sent, snapshot.GetImage()+" "+snapshot.GetDigest(), err)
}

func (f forker) called(do string, sent history.Time, answer string, err error) history.SnapshotCall {
	return history.SnapshotCall{Do: do, Sent: sent, Returned: f.Clock.Now(), Code: codeOf(err), Answer: answer}
}

// fork records a snapshot's file and then its state, and spoils the fork's copy. A fork that is itself lost says nothing.
func (f forker) fork(ctx context.Context, record *history.Snapshot, image string) *apiv1.Sandbox {
	sent := f.Clock.Now()
	var file *apiv1.File
	fork, err := f.start(ctx, image)
	if err == nil {
		file, err = f.insistent.ReadFile(ctx, fork.Id, forkedFile)
		f.write(ctx, fork, "spoiled by a fork")
	}
	if fork == nil || codeOf(err) != apiv1.Error_lost {
		record.Calls = append(record.Calls, f.called(history.Fork, sent, string(file.GetContent()), err))
	}
	sent = f.Clock.Now()
	snapshot, err := f.insistent.GetSnapshot(ctx, image)
	record.Calls = append(record.Calls, f.called(history.Get, sent, snapshot.GetState().String(), err))
	return fork
}
