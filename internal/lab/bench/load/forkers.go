package load

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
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
	// ends says that its snapshots end their sandboxes. It deletes every other one, as soon as its fork has started.
	ends bool
}

func (g *Generator) startForkers(ctx context.Context) {
	for i := g.Shard; g.Workload.Images != nil && i < g.Workload.Images.Forkers; i += g.Shards {
		for _, ends := range []bool{false, true} {
			g.calls.Go(func() { forker{g, map[*history.Snapshot]string{}, ends}.run(ctx) })
		}
	}
}

func (f forker) run(ctx context.Context) {
	if !f.ends {
		f.startKeepers(ctx)
	}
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
			if slices.ContainsFunc(record.Calls, func(c history.SnapshotCall) bool { return c.Do == history.Delete }) {
				f.look(ctx, record, image)
			} else if image != "" {
				f.end(ctx, f.fork(ctx, record, image))
			}
			f.History.Add(record)
			return nil
		})
	}
	_ = looks.Wait() // the errors are in the records
}

func (f forker) start(ctx context.Context, image string) (*apiv1.Sandbox, error) {
	return f.single.Create(ctx, f.request(image))
}

func (f forker) request(image string) *apiv1.CreateRequest {
	return &apiv1.CreateRequest{Run: f.Tag + "-forks", Image: image, Idle: true, CpuMillis: 100, MemoryMib: 32, DiskMib: sandbox.MinDiskMiB}
}

func (f forker) end(ctx context.Context, sb *apiv1.Sandbox) {
	if sb != nil {
		_, _ = f.insistent.Kill(ctx, sb.Id) // it fails only if the sandbox is gone
	}
}

func (f forker) write(ctx context.Context, sb *apiv1.Sandbox, text string) bool {
	return f.insistent.WriteFile(ctx, sb.Id, &apiv1.File{Path: forkedFile, Content: []byte(text)}) == nil
}

// contentFor is the file for a snapshot's Want. That of one which ends its sandbox is large enough to move in pieces.
func (f forker) contentFor(want string) string {
	if !f.ends {
		return want
	}
	const copies = 50_000
	return strings.Repeat(want+"\n", copies)
}

// read returns the Want of a sandbox's file, or else the start of that.
func (f forker) read(ctx context.Context, sb *apiv1.Sandbox) (string, error) {
	if !f.ends {
		file, err := f.insistent.ReadFile(ctx, sb.Id, forkedFile)
		return string(file.GetContent()), err
	}
	var content strings.Builder
	_, err := f.insistent.Download(ctx, sb.Id, forkedFile, &content)
	if want, _, _ := strings.Cut(content.String(), "\n"); len(want) < 100 && content.String() == f.contentFor(want) {
		return want, err
	}
	return fmt.Sprintf("%d bytes: %.100q", content.Len(), content.String()), err
}

// descend ends a sandbox, and returns its fork or nil.
func (f forker) descend(ctx context.Context, parent *apiv1.Sandbox) *apiv1.Sandbox {
	defer f.end(ctx, parent)
	record := &history.Snapshot{ID: parent.Id, Worker: history.FirstGeneration(parent.Worker), Want: rand.Text(), Calls: make([]history.SnapshotCall, 2)}
	if parent.Worker == "" || !f.write(ctx, parent, f.contentFor(record.Want)) {
		return nil
	}
	var racing sync.WaitGroup
	racing.Go(func() { _, record.Calls[1] = f.take(ctx, f.preferring[len(f.preferring)-1], parent) })
	image, first := f.take(ctx, f.preferring[0], parent)
	racing.Wait()
	if f.snapshots[record], record.Calls[0] = image, first; image == "" {
		return nil
	}
	sent := f.Clock.Now()
	err := f.insistent.WriteFile(ctx, parent.Id, &apiv1.File{Path: forkedFile, Content: []byte("spoiled by its parent")})
	if f.ends {
		record.Calls = append(record.Calls, f.called(history.Write, sent, "", err))
	}
	_, again := f.take(ctx, f.insistent, parent)
	record.Calls = append(record.Calls, again)
	fork := f.fork(ctx, record, image)
	if f.ends && len(f.snapshots)%2 == 0 {
		sent = f.Clock.Now()
		err := f.insistent.RemoveImage(ctx, image, nil)
		record.Calls = append(record.Calls, f.called(history.Delete, sent, "", err))
		f.look(ctx, record, image)
	}
	return fork
}

func (f forker) take(ctx context.Context, through *client.Client, parent *apiv1.Sandbox) (image string, _ history.SnapshotCall) {
	sent := f.Clock.Now()
	snapshot, err := through.CreateSnapshot(ctx, &apiv1.CreateSnapshotRequest{Id: parent.Id, Key: "key", End: f.ends})
	return snapshot.GetImage(), f.called(history.Take, sent, snapshot.GetImage()+" "+snapshot.GetDigest(), err)
}

func (f forker) called(do string, sent history.Time, answer string, err error) history.SnapshotCall {
	return history.SnapshotCall{Do: do, Sent: sent, Returned: f.Clock.Now(), Code: codeOf(err), Answer: answer}
}

// fork records a snapshot's file and then its state, and spoils the fork's copy. A fork that is itself lost says nothing.
func (f forker) fork(ctx context.Context, record *history.Snapshot, image string) *apiv1.Sandbox {
	sent := f.Clock.Now()
	var found string
	fork, err := f.start(ctx, image)
	if err == nil {
		found, err = f.read(ctx, fork)
		f.write(ctx, fork, "spoiled by a fork")
	}
	if fork == nil || codeOf(err) != apiv1.Error_lost {
		record.Calls = append(record.Calls, f.called(history.Fork, sent, found, err))
	}
	if !f.ends || f.isOver() { // a look would have it stored at once
		f.look(ctx, record, image)
	}
	return fork
}

func (f forker) isOver() bool {
	select {
	case <-f.offered:
		return true
	default:
		return false
	}
}

func (f forker) look(ctx context.Context, record *history.Snapshot, image string) {
	sent := f.Clock.Now()
	snapshot, err := f.insistent.GetSnapshot(ctx, image)
	record.Calls = append(record.Calls, f.called(history.Get, sent, snapshot.GetState().String(), err))
}
