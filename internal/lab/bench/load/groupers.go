package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// For a second, the main service checks that its server has the word which the first service left in their volume.
const (
	groupSetUp  = `echo $WORD >/shared/index.html`
	groupServer = `exec httpd -f -h /shared`
	groupMain   = `for _ in 1 2 3 4 5; do [ "$(wget -qO- server)" = $WORD ]; sleep 0.2; done; cat /shared/index.html`
)

func (g *Generator) startGroupers(ctx context.Context) {
	for i := g.Shard; g.Workload.Images != nil && i < g.Workload.Images.Groupers; i += g.Shards {
		g.calls.Go(func() {
			for g.pauseBeforeChange() {
				g.runGroup(ctx)
			}
		})
	}
}

func (g *Generator) groupOf(word string) *apiv1.CreateRequest {
	service := func(name, script string, dependsOn ...*apiv1.Dependency) *apiv1.Service {
		return &apiv1.Service{
			Name: name, Image: g.Registry + "/" + workload.BuildBase, Command: []string{"sh", "-ec", script}, Env: map[string]string{"WORD": word},
			Mounts: []*apiv1.Mount{{Volume: "shared", Path: "/shared"}}, DependsOn: dependsOn,
		}
	}
	server := service("server", groupServer, &apiv1.Dependency{Service: "set-up", Condition: apiv1.Dependency_succeeded})
	server.HealthCheck = &apiv1.HealthCheck{Command: []string{"wget", "-qO-", "localhost"}, IntervalS: 0.05, Retries: 1000}
	return &apiv1.CreateRequest{
		Run: g.Tag + "-groups", Key: word, CpuMillis: 200, MemoryMib: 32, DiskMib: sandbox.MinDiskMiB,
		Group: &apiv1.Group{Volumes: []*apiv1.Volume{{Name: "shared"}}, VolumesMib: sandbox.MinDiskMiB, Services: []*apiv1.Service{
			service("main", groupMain, &apiv1.Dependency{Service: "server", Condition: apiv1.Dependency_healthy}), server, service("set-up", groupSetUp),
		}},
	}
}

// runGroup records nothing of a group that was never accepted: the phases' creates are the ones that are judged for that.
func (g *Generator) runGroup(ctx context.Context) {
	word := rand.Text()
	record := &history.Group{Sent: g.Clock.Now(), Want: word + "\nmain completed 0\nserver killed 137\nset-up completed 0\n"}
	var twin *apiv1.Sandbox
	var racing sync.WaitGroup
	racing.Go(func() { twin, _ = g.preferring[len(g.preferring)-1].Create(ctx, g.groupOf(word)) })
	sb, _ := g.preferring[0].Create(ctx, g.groupOf(word))
	if racing.Wait(); sb == nil || twin == nil {
		return
	}
	result, err := g.insistent.WaitResult(ctx, sb.Id)
	record.ID, record.Twin, record.Worker, record.Returned, record.Code = sb.Id, twin.Id, sb.Worker, g.Clock.Now(), codeOf(err)
	if errors.Is(err, client.ErrLost) { // which WaitResult finds out by itself, and so has no code
		record.Code = apiv1.Error_lost
	}
	record.Found, record.Scorable = string(result.GetStdout())+string(result.GetStderr()), result.GetUnscorable() == ""
	for _, s := range result.GetServices() {
		record.Found += fmt.Sprintln(s.Name, s.Exit.GetReason(), s.Exit.GetExitCode())
	}
	g.History.Add(record)
}
