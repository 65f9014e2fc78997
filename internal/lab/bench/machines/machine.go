package machines

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench"
	"github.com/swarmbox/swarmbox/internal/lab/bench/images"
	"github.com/swarmbox/swarmbox/internal/lab/bench/load"
	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
	"github.com/swarmbox/swarmbox/internal/lab/seaweed"
)

// Config is the same on every machine, but for Number.
type Config struct {
	Layout   *Layout
	Workload *workload.Workload
	Hosts    []string
	// Number is this machine's place among the hosts.
	Number int
	// ListenHost, if set, is the address to listen on in place of this machine's host.
	ListenHost string
	ClockError time.Duration
	Runtime    string
	Readers    int
	// Binary is this program. Weed, if set, is SeaweedFS, which is run in place of a directory.
	Binary, Weed string
	// Disks has the nodes' disks. Dir has the history, the logs and the store, and no fault may hit it.
	Dir, Disks string
	// FaultLog is where the first load machine waits for a log of the faults that no machine can do to itself.
	FaultLog string
	Progress io.Writer
}

type machine struct {
	Config
	*plan
	board    *board
	start    start
	own      map[string]*cluster.Node // by their names in the history
	store    *seaweed.Server
	registry *images.Registry // on the lead
	deafMu   sync.Mutex
	deaf     []int // the sockets of nodes that were destroyed
}

func (m *machine) host() string { return m.Hosts[m.Number] }

// lead is the first load machine, which says when to start and writes the report.
func (m *machine) lead() int { return m.Layout.with(Load)[0] }

func (m *machine) registryHost() string {
	return net.JoinHostPort(m.Hosts[m.lead()], strconv.Itoa(registryPort))
}

func (m *machine) path(name string) string { return filepath.Join(m.Dir, name) }

func (m *machine) say(format string, args ...any) {
	fmt.Fprintf(m.Progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

// Run does this machine's part of a run, and returns once the run has been judged. Only the first
// load machine gets the report. A machine that was taken down runs it again, with the same Config.
func Run(ctx context.Context, config Config) (_ *report.Report, err error) {
	m := &machine{Config: config, own: map[string]*cluster.Node{}}
	m.plan, err = newPlan(m.Layout, m.Workload, m.Hosts)
	if err != nil {
		return nil, err
	}
	if m.Number < 0 || m.Number >= len(m.Hosts) {
		return nil, fmt.Errorf("there is no machine %d of %d: count from 0", m.Number, len(m.Hosts))
	}
	if outside := m.outsideFaults(); len(outside) > 0 && m.FaultLog == "" {
		return nil, fmt.Errorf("these faults must be done from outside, and named in a fault log: %v", outside)
	}
	for i, f := range m.Workload.Faults {
		if f.Among != workload.Leaders && f.Do == workload.Destroy && len(m.doomed(i)) < max(1, f.Count) {
			return nil, fmt.Errorf("%v: too few machines have such nodes, and neither load nor a store", f)
		}
	}
	board, server, err := openBoard(cmp.Or(m.ListenHost, m.host()))
	if err != nil {
		return nil, err
	}
	defer server.Close()
	m.board = board

	if m.Number == m.lead() {
		m.registry, err = images.Serve(ctx, net.JoinHostPort(cmp.Or(m.ListenHost, m.host()), strconv.Itoa(registryPort)), m.Workload)
		if err != nil {
			return nil, err
		}
		defer m.registry.Close()
	}
	defer m.closeDeafSockets()
	defer m.stopStore()
	defer m.stopNodes()
	recording, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	m.watchForFailure(recording, fail)
	problems, err := m.record(recording)
	if err != nil {
		err = cmp.Or(context.Cause(recording), err)
		m.reportFailure(err)
		return nil, err
	}
	fail(nil)
	go m.stopNodes()
	return m.judge(ctx, problems)
}

// record runs the nodes, the load and the faults under an observer, until all the load has ended.
func (m *machine) record(ctx context.Context) (problems []string, _ error) {
	var workers []string
	for _, n := range m.where(func(n place) bool { return n.machine == m.Number && n.role == cluster.Worker }) {
		workers = append(workers, m.name(n))
	}
	observing, stopObserving := context.WithCancel(ctx)
	defer stopObserving()
	group, observing := errgroup.WithContext(observing)
	ready := make(chan struct{})
	group.Go(func() error {
		return bench.Observe(observing, m.host(), m.path("history"), m.path("roots"), workers, func() { close(ready) })
	})
	select {
	case <-ready:
	case <-observing.Done():
		return nil, errors.Join(group.Wait(), ctx.Err())
	}

	if err := m.startNodes(ctx); err != nil {
		return nil, err
	}
	m.say("started %d nodes", len(m.own))
	if err := m.agreeOnStart(ctx); err != nil {
		return nil, err
	}
	var faults errgroup.Group
	for i := range m.Workload.Faults {
		faults.Go(func() error { return m.inject(observing, i) })
	}
	if err := m.offer(ctx); err != nil {
		problems = append(problems, m.host()+": "+err.Error())
	}
	for _, i := range m.Layout.with(Load) {
		if _, err := await[bool](ctx, m.Hosts[i], loaded); err != nil {
			return nil, err
		}
	}
	stopObserving()
	if err := faults.Wait(); err != nil {
		problems = append(problems, m.host()+": "+err.Error())
	}
	leftDown := m.leftDown()
	for name, n := range m.own {
		if !n.Running() && !slices.Contains(leftDown, name) {
			problems = append(problems, fmt.Sprintf("%s ended by itself (%s)", name, n.Outcome()))
		}
	}
	return problems, group.Wait()
}

func (m *machine) startNodes(ctx context.Context) error {
	store := m.path("store")
	if m.Weed != "" && slices.Contains(m.Layout.with(Stores), m.Number) {
		m.store = &seaweed.Server{Binary: m.Weed, Dir: store}
		if err := m.store.Start(ctx); err != nil {
			return err
		}
		store = m.store.URL()
	}
	if err := os.MkdirAll(m.path("logs"), 0o755); err != nil {
		return err
	}
	var nodes []*cluster.Node
	for _, n := range m.where(func(n place) bool { return n.machine == m.Number }) {
		name := m.name(n)
		node := cluster.Place{
			Binary: m.Binary, Role: n.role, Name: name, Cell: n.cell, Index: n.index, Ledgers: m.ledgers, Dir: m.Disks,
			Address: m.address(n), ListenHost: m.ListenHost, Machine: m.host(),
		}.Node()
		node.LogPath = filepath.Join(m.path("logs"), fmt.Sprintf("%s-%d.log", n.role, n.index))
		node.Command = append(node.Command, "--insecure")
		switch n.role {
		case cluster.Worker:
			node.Command = append(node.Command, "--runtime", m.Runtime, "--root", payload.Root+"="+filepath.Join(m.path("roots"), name))
			if m.Runtime == "simulated" {
				node.Command = append(node.Command, m.Workload.Fleet.SimulatedWorkerFlags()...)
			}
		case cluster.Collector:
			node.Command = append(node.Command, "--store", store, "--insecure-registry", m.registryHost())
		case cluster.Ledger:
			node.Command = append(node.Command, m.Workload.Fleet.LedgerFlags()...)
		}
		node.Command = append(node.Command, n.flags...)
		m.own[name], nodes = node, append(nodes, node)
	}
	cluster.ShareCores(nodes)
	return cluster.StartAll(ctx, nodes)
}

func (m *machine) stopNodes() {
	cluster.Each(slices.Collect(maps.Values(m.own)), (*cluster.Node).Stop)
}

func (m *machine) stopStore() {
	if m.store != nil {
		m.store.Kill()
	}
}

// offer runs this machine's shard of the load, if it has one.
func (m *machine) offer(ctx context.Context) error {
	shards := m.Layout.with(Load)
	number := slices.Index(shards, m.Number)
	if number < 0 {
		return nil
	}
	defer m.board.post(loaded, true)
	shard := bench.Shard{
		Config: load.Config{Workload: m.Workload, Shard: number, Shards: len(shards), Readers: m.Readers, Registry: m.registryHost()},
		Start:  m.start.At, HistoryDir: m.path("history"), ClockError: m.ClockError, Binary: m.Binary, Progress: m.Progress,
	}
	for _, n := range m.where(func(n place) bool { return n.role == cluster.Scheduler }) {
		shard.Schedulers = append(shard.Schedulers, load.Scheduler{Name: m.name(n), Address: m.address(n)})
	}
	return shard.Run(ctx)
}
