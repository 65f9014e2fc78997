package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A full cell keeps 15 minutes of 1,700 creates a second.
const (
	fullWorkers       = 1000
	sandboxesOfWorker = 1530
)

// The test binary runs as a replica when this variable holds its number, its cell's addresses and its directory.
const replicaVariable = "LEDGER_TEST_REPLICA"

func TestMain(m *testing.M) {
	cfg, addresses := Config{Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))}, ""
	if _, err := fmt.Sscan(os.Getenv(replicaVariable), &cfg.Replica, &addresses, &cfg.Dir); err != nil {
		os.Exit(m.Run())
	}
	cfg.Ledgers, _ = topology.Parse(addresses)
	var err error
	cfg.Listener, err = net.Listen("tcp", cfg.Ledgers[0][cfg.Replica])
	if err == nil {
		err = Run(context.Background(), cfg)
	}
	panic(err)
}

// A fullCell is three replica processes, and stand-ins for workers that publish every second.
type fullCell struct {
	ledgers topology.Ledgers
	dir     string
	first   uint32 // incarnation

	mu   sync.Mutex
	took []time.Duration
}

func startFullCell(b *testing.B) *fullCell {
	c, host := &fullCell{dir: b.TempDir(), ledgers: topology.Ledgers{nil}}, fmt.Sprintf("127.%d.%d.1", 1+rand.N(200), rand.N(250))
	for replica := range 3 {
		c.ledgers[0] = append(c.ledgers[0], fmt.Sprint(host, ":", 6000+2*replica))
	}
	for replica := range 3 {
		log, err := os.Create(fmt.Sprint(c.dir, "/", replica, ".log"))
		require.NoError(b, err)
		process := exec.Command(os.Args[0])
		process.Env = append(os.Environ(), fmt.Sprintf("%s=%d %s %s/%[2]d", replicaVariable, replica, c.ledgers, c.dir))
		process.Stderr, process.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(b, process.Start())
		b.Cleanup(func() { _, _, _ = process.Process.Kill(), process.Wait(), log.Close() })
	}
	c.found(b)
	var filled sync.WaitGroup
	filled.Add(fullWorkers)
	for i := range fullWorkers {
		go c.work(b.Context(), fmt.Sprint("worker-", i), sync.OnceFunc(filled.Done))
	}
	filled.Wait()
	return c
}

// found gives the cell an ID, as a collector does.
func (c *fullCell) found(b *testing.B) {
	cells := ledgerclient.New(rpc.Network{}, c.ledgers)
	defer cells.Close()
	req := &nodev1.AnnounceRequest{}
	for range ctxtime.Ticks(b.Context(), choresEvery) {
		resp, err := ledgerclient.Call(b.Context(), cells[0], nodev1.LedgerClient.Announce, req)
		require.NoError(b, err)
		if resp.CellId != "" {
			return
		}
		req = &nodev1.AnnounceRequest{StoredCellIds: []string{nodev1.NewCellID(resp.Founding, 1)}}
	}
}

func (c *fullCell) work(ctx context.Context, name string, filled func()) {
	defer filled()
	cells := ledgerclient.New(rpc.Network{}, c.ledgers)
	defer cells.Close()
	time.Sleep(rand.N(time.Second))
	join := &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: name, Address: name, Boot: rand.Uint64()}}
	joined, err := ledgerclient.Call(ctx, cells[0], nodev1.LedgerClient.Join, join)
	if err != nil {
		return
	}
	c.mu.Lock()
	c.first = min(c.first-1, joined.Incarnation-1) + 1
	c.mu.Unlock()
	time.Sleep(rand.N(time.Second))
	var seq, number uint64
	for range ctxtime.Ticks(ctx, time.Second) {
		number++
		req, news := &nodev1.PublishRequest{Incarnation: joined.Incarnation, Name: name, Number: number, Echo: number - 1}, 100
		if seq >= sandboxesOfWorker {
			filled()
			news = 2
		}
		for range news {
			seq++
			key, run := fmt.Append(nil, rand.Uint64()), fmt.Sprint("run-", rand.N(1000))
			req.Changes = append(req.Changes, &nodev1.Change{Seq: seq, Key: key[:min(len(key), 16)], Run: run, State: apiv1.State_running})
		}
		began := time.Now()
		resp, _ := ledgerclient.Call(ctx, cells[0], nodev1.LedgerClient.Publish, req)
		cells[0].Follow(resp.GetLeader())
		c.mu.Lock()
		c.took = append(c.took, time.Since(began))
		c.mu.Unlock()
	}
}

func (c *fullCell) checkpoints() (n int) {
	logs, _ := filepath.Glob(c.dir + "/*.log")
	for _, path := range logs {
		log, _ := os.ReadFile(path)
		n += strings.Count(string(log), "wrote a checkpoint")
	}
	return n
}

// BenchmarkRenewal reports how long a full cell's publishes take beside other work. Up to 125 ms of
// that is the wait for the next write.
//
//	go test -run xxx -bench Renewal -benchtime 40x ./internal/ledger
func BenchmarkRenewal(b *testing.B) {
	c := startFullCell(b)
	ids := make([]*nodev1.ID, 10_000)
	for i := range ids {
		ids[i] = &nodev1.ID{Incarnation: c.first + rand.Uint32N(fullWorkers), Seq: 1 + rand.Uint64N(sandboxesOfWorker)}
	}
	padding := &nodev1.DecideRequest{Candidates: []*nodev1.Binding{{Id: &nodev1.ID{}, Key: make([]byte, 100<<10)}}} // of no epoch, so it only grows the log
	for _, beside := range []struct {
		name    string
		callers int
		call    func(context.Context, *ledgerclient.Cell) error
	}{
		{name: "nothing"},
		{"checkpoints", 1, func(ctx context.Context, cell *ledgerclient.Cell) error {
			time.Sleep(10 * time.Millisecond)
			return errorOf(ledgerclient.Call(ctx, cell, nodev1.LedgerClient.Decide, padding))
		}},
		{"lists", 200, func(ctx context.Context, cell *ledgerclient.Cell) error {
			return errorOf(ledgerclient.Call(ctx, cell, nodev1.LedgerClient.List, &nodev1.ListRequest{Run: "run-1", Limit: 10_000}))
		}},
		{"statuses", 200, func(ctx context.Context, cell *ledgerclient.Cell) error {
			return errorOf(ledgerclient.Call(ctx, cell, nodev1.LedgerClient.Status, &nodev1.StatusRequest{Ids: ids}))
		}},
	} {
		b.Run(beside.name, func(b *testing.B) {
			cells := ledgerclient.New(rpc.Network{}, c.ledgers)
			defer cells.Close()
			c.mu.Lock()
			c.took = nil
			c.mu.Unlock()
			answers, checkpoints := 0, c.checkpoints()
			for range beside.callers {
				go func() {
					for beside.call(b.Context(), cells[0]) == nil {
						c.mu.Lock()
						answers++
						c.mu.Unlock()
					}
				}()
			}
			for b.Loop() {
				time.Sleep(time.Second)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			slices.Sort(c.took)
			b.ReportMetric(0, "ns/op")
			for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "worst-ms": 1} {
				b.ReportMetric(float64(c.took[int(share*float64(len(c.took)-1))].Milliseconds()), name)
			}
			b.ReportMetric(float64(answers)/float64(b.N), "calls/s")
			b.ReportMetric(float64(c.checkpoints()-checkpoints), "checkpoints")
		})
	}
}

func errorOf[T any](_ T, err error) error { return err }
