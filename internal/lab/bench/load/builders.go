package load

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	buildEvery = time.Second
	dockerfile = `ARG BASE
FROM $BASE AS first
ARG WORD
RUN head -c 16 /dev/urandom | md5sum >/log; printf "$WORD " >>/log; sleep 1
COPY word /
RUN cat /word >>/log; sleep 1
FROM $BASE
COPY --from=first /log /
`
)

func (g *Generator) startBuilders(ctx context.Context) {
	for i := g.Shard; g.Workload.Images != nil && i < g.Workload.Images.Builders; i += g.Shards {
		g.calls.Go(func() { g.buildAgainAndAgain(ctx) })
	}
}

// buildAgainAndAgain looks at every image once the faults are over.
func (g *Generator) buildAgainAndAgain(ctx context.Context) {
	var records []*history.Build
	for over := false; !over; {
		records = append(records, g.race(ctx))
		select {
		case <-time.After(buildEvery):
		case <-g.offered:
			over = true
		}
	}
	for _, record := range records {
		for i := range record.Calls {
			g.lookInside(ctx, &record.Calls[i])
		}
		g.History.Add(record)
	}
}

// race builds something new through two schedulers at once.
func (g *Generator) race(ctx context.Context) *history.Build {
	word := rand.Text()
	record := &history.Build{Want: word + " " + word, Calls: make([]history.BuildCall, 2)}
	var racing sync.WaitGroup
	for i, through := range []*client.Client{g.preferring[0], g.preferring[len(g.preferring)-1]} {
		racing.Go(func() {
			call := history.BuildCall{Sent: g.Clock.Now()}
			image, err := g.build(ctx, through, word)
			if blame, ok := errors.AsType[*client.BuildError](err); ok {
				call.Blame, err = blame.Error(), nil
			}
			call.Returned, call.Code, call.Image = g.Clock.Now(), codeOf(err), image
			record.Calls[i] = call
		})
	}
	racing.Wait()
	return record
}

func (g *Generator) build(ctx context.Context, through *client.Client, word string) (image string, _ error) {
	dir, err := os.MkdirTemp("", "swarmbox-context-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	for name, text := range map[string]string{"Dockerfile": dockerfile, "word": word} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	return through.Build(ctx, dir, "", &apiv1.BuildRequest{
		Run: g.Tag + "-builds", BuildArgs: map[string]string{"BASE": g.Registry + "/" + workload.BuildBase, "WORD": word},
		CpuMillis: 100, MemoryMib: 32, DiskMib: sandbox.MinDiskMiB,
	}, io.Discard)
}

func (g *Generator) lookInside(ctx context.Context, call *history.BuildCall) {
	if call.Image == "" {
		return
	}
	var file *apiv1.File
	sb, err := g.insistent.Create(ctx, &apiv1.CreateRequest{
		Run: g.Tag + "-builds", Image: call.Image, Idle: true, CpuMillis: 100, MemoryMib: 32, DiskMib: sandbox.MinDiskMiB,
	})
	if err == nil {
		file, err = g.insistent.ReadFile(ctx, sb.Id, "/log")
		_, _ = g.insistent.Kill(ctx, sb.Id) // it fails only if the sandbox is gone
	}
	call.Code = codeOf(err)
	call.Lot, call.Log, _ = strings.Cut(string(file.GetContent()), "\n")
}
