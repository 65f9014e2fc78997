package load

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const networkChangeEvery = 100 * time.Millisecond

// networkProbe leaves behind a process that holds a lock for as long as its connection lasts.
const networkProbe = `
$1 || flock -w 20 held true || echo held
exec 3<>/dev/tcp/127.0.0.1/$0 && read -u 3 && echo reached && { flock -s 4; cat <&3 & } 4>held &>/dev/null`

// changeNetworks has each of some sandboxes, which are no part of the load, open and close its way to a server here.
func (g *Generator) changeNetworks(ctx context.Context) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return // and the rule is not exercised
	}
	defer server.Close()
	go greet(server)
	var changing sync.WaitGroup
	for range g.Workload.NetworkChangers {
		changing.Go(func() {
			for g.pauseBeforeChange() {
				g.changeNetworkOfOne(ctx, fmt.Sprint(server.Addr().(*net.TCPAddr).Port))
			}
		})
	}
	changing.Wait()
}

func greet(server net.Listener) {
	for {
		conn, err := server.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			fmt.Fprintln(conn)
			_, _ = io.Copy(io.Discard, conn) // until it is cut
		}()
	}
}

// pauseBeforeChange returns false once the load is over.
func (g *Generator) pauseBeforeChange() bool {
	select {
	case <-time.After(networkChangeEvery):
		return true
	case <-g.offered:
		return false
	}
}

// changeNetworkOfOne returns when the load is over, or a call has failed.
func (g *Generator) changeNetworkOfOne(ctx context.Context, port string) {
	box, err := g.insistent.Create(ctx, &apiv1.CreateRequest{Run: g.Tag + "-network", Idle: true, CpuMillis: 500, MemoryMib: 64})
	if err != nil {
		return
	}
	defer g.insistent.Kill(ctx, box.Id)
	for allowed := true; g.pauseBeforeChange(); allowed = !allowed {
		record, rules := history.Network{ID: box.Id, Sent: g.Clock.Now(), Allowed: allowed}, []string(nil)
		if allowed {
			rules = []string{"localhost:" + port}
		}
		if _, err := g.insistent.SetNetwork(ctx, box.Id, rules); err != nil {
			return
		}
		var found strings.Builder
		probe := &apiv1.ExecRequest{Id: box.Id, Command: []string{"bash", "-c", networkProbe, port, fmt.Sprint(allowed)}}
		if exit, err := g.insistent.Exec(ctx, probe, &found, io.Discard); err != nil || exit.Reason != apiv1.Reason_completed {
			return
		}
		record.Probed, record.Reached, record.Held = g.Clock.Now(), strings.Contains(found.String(), "reached"), strings.Contains(found.String(), "held")
		g.History.Add(&record)
	}
}
