package faults

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/lab/bench/faults/network"
	"github.com/swarmbox/swarmbox/internal/lab/s3test"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// These are parties to calls, as the roles are.
const trainer, store, witness cluster.Role = "trainer", "store", "witness"

// callersOf is the table of every pair that calls. A witness is a worker, so its callers include the other workers.
var callersOf = map[cluster.Role][]cluster.Role{
	cluster.Ledger:    {cluster.Worker, witness, cluster.Scheduler, cluster.Collector, cluster.Ledger},
	cluster.Worker:    {cluster.Scheduler},
	witness:           {cluster.Worker, witness, cluster.Scheduler},
	cluster.Collector: {cluster.Worker, cluster.Scheduler},
	cluster.Scheduler: {trainer},
	store:             {cluster.Collector},
}

const (
	stormWorkers, stormCreatesPerS = 24, 40
	// A callee's link carries headroom times what it gets in health, and queues queueS of that.
	headroom, queueS = 2.5, 3
	// Late in a stall, callers may send mostTimes what they did in health. A pair of nodes that was nearly idle may send fewPerS,
	// for the dials of its two or three connections. While a harmless cut lasts they may hurry, and send hasteTimes those.
	mostTimes, fewPerS, hasteTimes = 2, 8, 2
	// The queue takes queueS to empty, and the cell then has promise 13's time.
	recoversWithin = queueS*time.Second + 10*time.Second
	quickResult    = 4 * time.Second
)

// TestTroubleMakesNoMoreWork stalls each kind of callee behind a long queue, for long enough to end leases. It counts packets,
// since those include the dials and the retransmissions that no node counts.
func TestTroubleMakesNoMoreWork(t *testing.T) {
	var rows sync.WaitGroup
	for callee, callers := range callersOf {
		rows.Go(func() { t.Run(string(callee), func(t *testing.T) { stallAndCount(t, callee, callers) }) })
	}
	rows.Wait()
}

func stallAndCount(t *testing.T, callee cluster.Role, callers []cluster.Role) {
	s := startStormCell(t)
	queue, undo, err := s.network.Queue(s.hosts[callee])
	require.NoError(t, err)
	defer undo()
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	s.offerLoad(ctx, &load)
	require.Less(t, s.servesAfter(), recoversWithin, "it did not serve with no fault")

	health, total := s.packetsPerS(queue, 4*time.Second), 0.0
	for _, perS := range health {
		total += perS
	}
	queue.Limit(max(total/100, 2), int(headroom*queueS*total))
	early, late := s.packetsPerS(queue, timing.Lease), s.packetsPerS(queue, timing.LostWithin-timing.Lease)
	queue.Limit(headroom*total, int(headroom*queueS*total))
	after := s.servesAfter()
	t.Logf("serving after %.1f s", after.Seconds())
	assert.Less(t, after, recoversWithin, "it did not recover by itself")
	for _, caller := range callers {
		t.Logf("%s to %s: %.0f packets a second in health, %.0f early in the stall, and %.0f late", caller, callee, health[caller], early[caller], late[caller])
		most := max(mostTimes*health[caller], float64(fewPerS*len(s.hosts[caller])*len(s.hosts[callee])))
		assert.LessOrEqual(t, early[caller], hasteTimes*most, caller)
		assert.LessOrEqual(t, late[caller], most, caller)
	}
}

// A stormCell is a cell of simulated workers, in which each node and the store have a host of their own.
type stormCell struct {
	network *network.Network
	hosts   map[cluster.Role][]netip.Addr
	client  *client.Client
	// lastServed is when the latest create began whose result has reached the feed within quickResult, as Unix nanoseconds.
	lastServed atomic.Int64
}

func startStormCell(t *testing.T) *stormCell {
	n, err := network.New()
	require.NoError(t, err)
	t.Cleanup(n.Close)
	s := &stormCell{network: n, hosts: map[cluster.Role][]netip.Addr{trainer: {n.Client()}}}
	hostOf := map[string]netip.Addr{}
	c := clustertest.Start(t, cluster.Config{
		Plan: cluster.Plan{Runtime: "simulated", Workers: []cluster.Workers{{Count: stormWorkers, Slots: 100}}, Store: s.serveStore(t)},
		Host: func(node *cluster.Node) string {
			hostOf[node.Name], err = n.AddHost()
			require.NoError(t, err)
			return hostOf[node.Name].String()
		},
		Prepare: func(node *cluster.Node, cmd *exec.Cmd) error {
			cmd.Env = append(cmd.Env, "SWARMBOX_INSECURE=true") // nothing outside this machine can reach these addresses
			return n.Enter(hostOf[node.Name])
		},
	})
	s.client, err = client.New(client.Config{URLs: c.URLs()})
	require.NoError(t, err)
	t.Cleanup(s.client.Close)
	cells, err := s.client.Cells(t.Context())
	require.NoError(t, err)
	for _, node := range c.Nodes {
		role := node.Role
		if slices.Contains(cells[0].Witnesses, node.Name) {
			role = witness
		}
		s.hosts[role] = append(s.hosts[role], hostOf[node.Name])
	}
	require.ElementsMatch(t, append(slices.Collect(maps.Keys(callersOf)), trainer), slices.Collect(maps.Keys(s.hosts)), "the table lacks a role")
	return s
}

func (s *stormCell) serveStore(t *testing.T) (url string) {
	host, err := s.network.AddHost()
	require.NoError(t, err)
	s.hosts[store] = []netip.Addr{host}
	var listener net.Listener
	var entered sync.WaitGroup
	entered.Go(func() {
		runtime.LockOSThread() // so that the thread ends with this
		if err = s.network.Enter(host); err == nil {
			listener, err = net.Listen("tcp", host.String()+":0")
		}
	})
	entered.Wait()
	require.NoError(t, err)
	server := &http.Server{Handler: &s3test.Server{}}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return "s3://bucket?endpoint=http://" + listener.Addr().String()
}

// offerLoad creates sandboxes at a fixed rate, whatever becomes of them, reads their statuses, and follows their feed.
func (s *stormCell) offerLoad(ctx context.Context, load *sync.WaitGroup) {
	const run = "storm"
	var began sync.Map // by ID
	load.Go(func() {
		for range ctxtime.Ticks(ctx, time.Second/stormCreatesPerS) {
			load.Go(func() {
				at := time.Now()
				if sb, err := s.client.Create(ctx, &apiv1.CreateRequest{Run: run, Key: fmt.Sprint(at.UnixNano()), Command: []string{"sleep", "0.5"}}); err == nil {
					began.Store(sb.Id, at)
					_, _ = s.client.Get(ctx, sb.Id)
				}
			})
		}
	})
	load.Go(func() {
		for feed := (client.Feed{Run: run}); ctx.Err() == nil; {
			for page := range s.client.Follow(ctx, feed) {
				for _, result := range page.GetResults() {
					if at, ok := began.Load(result.Id); ok && time.Since(at.(time.Time)) < quickResult {
						s.lastServed.Store(max(s.lastServed.Load(), at.(time.Time).UnixNano()))
					}
				}
				if page != nil {
					feed.Cursor = page.Cursor
				}
			}
		}
	})
}

// servesAfter returns how long from now a create begins that goes all the way to the feed, and promptly, or else too long a time.
func (s *stormCell) servesAfter() time.Duration {
	began := time.Now()
	for ; time.Since(began) < recoversWithin+quickResult; time.Sleep(100 * time.Millisecond) {
		if after := time.Unix(0, s.lastServed.Load()).Sub(began); after > 0 {
			return after
		}
	}
	return time.Since(began)
}

// packetsPerS measures what each kind of caller sends to a link.
func (s *stormCell) packetsPerS(queue *network.Queue, over time.Duration) map[cluster.Role]float64 {
	began, before := time.Now(), queue.Arrivals()
	time.Sleep(over)
	after, rates := queue.Arrivals(), map[cluster.Role]float64{}
	for role, hosts := range s.hosts {
		for _, host := range hosts {
			rates[role] += float64(after[host]-before[host]) / time.Since(began).Seconds()
		}
	}
	return rates
}
