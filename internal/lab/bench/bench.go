// Package bench runs a workload and judges the run: on a cluster of its own (Run), or in shards on
// a cluster of many machines (remote.go). docs/bench.md says how to use it.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"debug/buildinfo"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/counters"
	"github.com/swarmbox/swarmbox/internal/lab/bench/faults"
	"github.com/swarmbox/swarmbox/internal/lab/bench/images"
	"github.com/swarmbox/swarmbox/internal/lab/bench/load"
	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/usage"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
	"github.com/swarmbox/swarmbox/internal/lab/history/observer"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
	"github.com/swarmbox/swarmbox/internal/process/autogroup"
	"github.com/swarmbox/swarmbox/internal/process/version"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

const (
	readyTimeout = 5 * time.Minute
	// leadTime lets the readers and the faults get ready before the first create.
	leadTime = 200 * time.Millisecond
	// On one machine all clocks are the same one, read at slightly different moments.
	localClockError = time.Millisecond
)

// A load of more calls than this needs more than one node's share of a busy machine. Real clients
// have machines of their own, and would not be slowed by the cluster that they flood.
const busyCallsPerS = 5000

// IdleNotice is explained at Config.Linger.
const IdleNotice = "the cluster is idle"

// Config describes a run on this machine.
type Config struct {
	Workload *workload.Workload
	// Cluster needs its Binary. Its size and its Dir are filled in.
	Cluster cluster.Config
	// Weed, if set, is the SeaweedFS program, which is run as the store in place of a directory.
	Weed string
	// Dir, which must be empty, keeps the history and the logs. Without it they are kept only if a
	// promise is broken.
	Dir string
	// KeepDisks keeps the nodes' disks and the store in Dir as well.
	KeepDisks bool
	// Readers is as in load.Config.
	Readers  int
	Progress io.Writer
	// BeforeCheck, if set, is called once the load is over.
	BeforeCheck func()
	// Linger, if set, keeps the cluster up until it has been read to its end, since a cluster that stops holds up the
	// starts of others on its kernel. Progress gets IdleNotice when only the last checks are left.
	Linger io.Reader
}

// A run is the state of Run.
type run struct {
	Config
	dir      *workdir
	progress *progress
	clock    history.Clock
	history  *history.Writer
	rig      *faults.Rig
	notes    report.Notes
	sayIdle  func()
}

// Run starts a cluster, offers it the workload with its faults, stops it, and checks the history.
// A run that went badly is a report that has not Passed; an error means that there was no run.
func Run(ctx context.Context, config Config) (result *report.Report, err error) {
	r := &run{Config: config, progress: &progress{out: config.Progress}, clock: history.NewClock(0)}
	if r.Linger != nil {
		r.sayIdle = sync.OnceFunc(func() { r.progress.say(IdleNotice) })
	}
	r.dir, err = newWorkdir(config.Dir, config.KeepDisks)
	if err != nil {
		return nil, err
	}
	defer func() {
		evidence := result != nil && len(result.BrokenPromises()) > 0
		r.dir.close(evidence)
		if evidence {
			r.progress.say("the history and the logs are in %s", r.dir.path)
		}
	}()
	r.history, err = history.NewWriter(r.dir.history(), "bench")
	if err != nil {
		return nil, err
	}
	if err := errors.Join(r.record(ctx), r.history.Close(), context.Cause(ctx)); err != nil {
		return nil, err
	}
	r.progress.say("checking the history")
	if config.BeforeCheck != nil {
		config.BeforeCheck()
	}
	part, err := history.Open(r.dir.history())
	if err != nil {
		return nil, err
	}
	findings, err := check.Run(ctx, []history.Part{part}, check.Shard{Count: 1})
	if err != nil {
		return nil, err
	}
	return report.New([]*check.Findings{findings}, []report.Notes{r.notes})
}

// record does all that goes into the history.
func (r *run) record(ctx context.Context) (err error) {
	registry, err := images.Serve(ctx, "127.0.0.1:0", r.Workload)
	if err != nil {
		return err
	}
	defer registry.Close()
	r.rig, err = faults.NewRig(r.clusterConfig(registry.Host()), r.Weed, r.Workload)
	if err != nil {
		return err
	}
	defer func() {
		if r.Linger != nil && err == nil {
			r.sayIdle()
			_, _ = io.Copy(io.Discard, r.Linger) // an error ends it too
		}
		r.rig.Close()
		err = errors.Join(err, os.Rename(filepath.Dir(r.rig.Nodes[0].LogPath), r.dir.logs()))
	}()
	watcher, err := r.observe()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, watcher.Close()) }()
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	meter, err := usage.Start(r.rolesByPID, r.rolesByDir())
	if err != nil {
		return err
	}
	defer func() { r.notes.Machine = new(meter.Stop()) }()
	if peak, _ := r.Workload.PeakPhase(); peak.Flood || peak.CreatesPerS/float64(peak.Batch) > busyCallsPerS {
		defer autogroup.Boost(os.Getpid())()
	}
	return r.offer(ctx, registry)
}

func (r *run) clusterConfig(registry string) cluster.Config {
	config := r.Cluster
	config.Dir, config.Cells, config.Schedulers = r.dir.nodes(), r.Workload.Cells(), r.Workload.Fleet.Schedulers
	config.Zones = r.Workload.Fleet.Zones
	config.LedgersPerCell, config.TLS = r.Workload.Fleet.LedgersPerCell, config.TLS || r.Workload.Does(workload.TakeOver) || len(r.Workload.Tenants) > 0
	for _, group := range r.Workload.Fleet.Workers {
		// Its sandboxes use little of their memory, so this machine's must not decide how many may run.
		group.MemoryMiB = cmp.Or(group.MemoryMiB, group.Slots*sandbox.DefaultMemoryMiB)
		config.Workers = append(config.Workers, cluster.Workers(group))
	}
	config.Flags = map[cluster.Role][]string{}
	maps.Copy(config.Flags, r.Cluster.Flags)
	if flags := r.Workload.Fleet.LedgerFlags(); len(flags) > 0 {
		config.Flags[cluster.Ledger] = append(flags, config.Flags[cluster.Ledger]...)
	}
	if config.Runtime == "simulated" {
		config.Flags[cluster.Worker] = append(r.Workload.Fleet.SimulatedWorkerFlags(), config.Flags[cluster.Worker]...)
	}
	// A drain would otherwise wait a minute after its last sandbox, in case commands' output is read again.
	if longestS, isBounded := r.Workload.LifetimeS.Most(); isBounded && r.Workload.Execs.Fraction > 0 && r.Workload.Does(workload.Restart) {
		const handOverS = 15
		config.Flags[cluster.Worker] = append([]string{fmt.Sprintf("--drain-timeout=%.0fs", longestS+handOverS)}, config.Flags[cluster.Worker]...)
	}
	if r.Workload.NetworkChangers > 0 {
		config.PermitNetwork = []string{"localhost:1024-65535"}
	}
	if r.Workload.Images != nil {
		// Its sandboxes write next to nothing, so the size of this machine's disk must not decide how many may run.
		config.Flags[cluster.Worker] = append([]string{cluster.UnboundedScratch}, config.Flags[cluster.Worker]...)
	}
	if registry != "" && config.TLS {
		config.Flags[cluster.Collector] = append([]string{"--insecure-registry", registry}, config.Flags[cluster.Collector]...)
	}
	config.StillWaiting = func(reason error) { r.progress.say("still waiting: %v", reason) }
	return config
}

// observe starts the observer, and gives each worker its root.
func (r *run) observe() (*observer.Observer, error) {
	var names []string
	for _, n := range r.rig.Role(cluster.Worker) {
		names = append(names, n.Name)
	}
	watcher, err := observer.Start(r.dir.roots(), names, r.history, r.clock)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(r.Workload.Shapes, func(s workload.Shape) bool { return s.HoldMiB > 0 }) {
		watcher.MeasureMemory()
	}
	for _, n := range r.rig.Role(cluster.Worker) {
		n.Command = append(n.Command, "--root", payload.Root+"="+watcher.Root(n.Name))
	}
	return watcher, nil
}

func (r *run) startCluster(ctx context.Context) error {
	r.notes = report.Notes{Setting: &report.Setting{
		Workload: r.Workload, Runtime: cmp.Or(r.rig.Runtime, "linux"), Commit: commitOf(r.rig.Binary),
		Workers: r.rig.WorkerCount(), Schedulers: r.rig.Schedulers, Cells: r.rig.Cells,
		Store: storeKind(r.rig.Store), TLS: r.rig.TLS, Flags: r.rig.Flags,
	}}
	r.progress.say("starting %s", r.notes.Setting.Describe())
	for _, n := range r.rig.Nodes {
		node := &history.Node{Name: n.Name, Role: string(n.Role), Cell: n.Cell}
		if n.Role == cluster.Worker {
			kind := r.rig.KindOf(n.Index)
			node.Slots, node.CPUMillis, node.MemoryMiB = int64(kind.Slots), int64(kind.CPUMillis), int64(kind.MemoryMiB)
		}
		r.history.Add(node)
	}
	r.history.Add(&history.Node{Name: faults.StoreName, Role: history.Store})
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return r.rig.Start(ctx)
}

func (r *run) rolesByPID() map[int]string {
	roles := map[int]string{}
	for _, n := range r.rig.Nodes {
		if n.Running() {
			roles[n.PID()] = string(n.Role)
		}
	}
	if pid := r.rig.StorePID(); pid != 0 {
		roles[pid] = history.Store
	}
	return roles
}

// rolesByDir leaves out the disks that faults may hit, which could not be unmounted while they were measured.
func (r *run) rolesByDir() map[string]string {
	roles := map[string]string{r.dir.history(): usage.Bench}
	for _, n := range r.rig.Nodes {
		if (n.Role == cluster.Ledger || n.Role == cluster.Worker) && !r.rig.HasDisk(n.Name) {
			roles[n.Dir] = string(n.Role)
		}
	}
	if storeKind(r.rig.Store) == "directory" && !r.rig.HasDisk(faults.StoreName) {
		roles[r.rig.Store] = history.Store
	}
	return roles
}

// offer runs the load and the faults side by side.
func (r *run) offer(ctx context.Context, registry *images.Registry) error {
	config := load.Config{
		Workload: r.Workload, History: r.history, Clock: r.clock,
		Tag: strings.ToLower(rand.Text()[:6]), Shards: 1, Readers: r.Readers, Faulty: len(r.Workload.Faults) > 0, OnIdle: r.sayIdle,
	}
	for _, n := range r.rig.Role(cluster.Scheduler) {
		config.Schedulers = append(config.Schedulers, load.Scheduler{Name: n.Name, Address: n.Address})
	}
	var err error
	if r.rig.TLS {
		config.CAFile, config.Token, err = cluster.CredentialsIn(r.rig.Dir).ClientSettings()
		if err != nil {
			return err
		}
	}
	defer func() { r.notes.Images = registry.Notes() }()
	config.Registry = registry.Host()
	if err := registry.BeforeLoad(ctx, config.Registry, client.Config{URLs: r.rig.URLs(), CAFile: config.CAFile, Token: config.Token}); err != nil {
		return err
	}
	generator, err := load.New(ctx, config)
	if err != nil {
		return err
	}
	defer generator.Close()

	start, calm := time.Now().Add(leadTime), make(chan struct{})
	var outcomes []faults.Outcome
	go func() {
		defer close(calm)
		outcomes = r.rig.Inject(ctx, r.clock, start, func(news string) { r.progress.say("fault: %s", news) })
	}()
	counted := make(chan map[string]*counters.Role, 1)
	go func() { counted <- r.count(ctx, start) }()
	drive(ctx, generator, start, calm, r.progress, &r.notes)
	<-calm
	r.notes.Counters = <-counted
	r.noteFaults(outcomes)

	meta := newMeta(r.notes.Setting, r.clock.Now(), localClockError)
	if r.Cluster.Store == "" && r.Weed == "" {
		surveyStore(r.rig.Store, meta)
	}
	r.history.Add(meta)
	return nil
}

// count reads the nodes' counters over the peak phase, if they serve them.
func (r *run) count(ctx context.Context, start time.Time) map[string]*counters.Role {
	if !r.Cluster.Metrics {
		return nil
	}
	var nodes []counters.Node
	for _, n := range r.rig.Nodes {
		nodes = append(nodes, counters.Node{Role: string(n.Role), Address: n.MetricsAddress})
	}
	peak, after := r.Workload.PeakPhase()
	return counters.Measure(ctx, nodes, start.Add(after), start.Add(after+peak.Seconds.Duration()))
}

func (r *run) noteFaults(outcomes []faults.Outcome) {
	for _, outcome := range outcomes {
		if outcome.Done != nil {
			r.history.Add(outcome.Done)
			r.notes.Faults = append(r.notes.Faults, *outcome.Done)
		}
		if outcome.Err != nil {
			r.notes.NotInjected = append(r.notes.NotInjected, outcome.Err.Error())
		}
	}
	for _, n := range r.rig.Crashed() {
		r.notes.Problems = append(r.notes.Problems, fmt.Sprintf("%s ended by itself (%s)", n.Name, n.Outcome()))
		r.progress.say("%s ended by itself. Its log ends:\n%s", n.Name, n.LogTail())
	}
}

// drive runs a generator with its progress showing, and notes how it fared.
func drive(ctx context.Context, g *load.Generator, start time.Time, calm <-chan struct{}, p *progress, notes *report.Notes) {
	defer p.follow(g, start)()
	if notes.Setting != nil {
		notes.Setting.Start = g.Clock.At(start)
	}
	if err := g.Run(ctx, start, calm); err != nil {
		notes.Problems = append(notes.Problems, "the load gave up: "+err.Error())
	}
	if totals := g.Totals(); totals.Failed > 0 {
		notes.Problems = append(notes.Problems, fmt.Sprintf("%d creates got an error; the last was %v", totals.Failed, totals.LastError))
	}
	notes.Shard = &report.Shard{Index: g.Shard, Count: g.Shards, Late: g.Lateness(), ResultBytes: g.Totals().ResultBytes}
}

func newMeta(s *report.Setting, end history.Time, clockError time.Duration) *history.Meta {
	limit := func(of *float64) float64 {
		if of == nil {
			return 0
		}
		return *of
	}
	var floods [][2]time.Duration
	var at time.Duration
	for _, phase := range s.Workload.Phases {
		from := at
		at += phase.Seconds.Duration()
		if phase.Flood {
			floods = append(floods, [2]time.Duration{from, at})
		}
	}
	var tenants []history.Tenant
	if len(s.Workload.Tenants) > 0 {
		for _, t := range append([]workload.Tenant{{Name: sandbox.DefaultTenant, Share: 1}}, s.Workload.Tenants...) {
			tenants = append(tenants, history.Tenant{Name: t.Name, Share: t.Share, From: t.FromS.Duration(), Until: at})
		}
	}
	e := s.Workload.Expect
	return &history.Meta{
		Name: s.Workload.Name, Runtime: s.Runtime, Start: s.Start, End: end, ClockError: clockError, Tenants: tenants,
		Retention: s.Workload.Fleet.RetentionS.Duration(), ResultRetention: s.Workload.Fleet.ResultRetentionS.Duration(),
		Expect: history.Expect{
			AcceptP99Ms: limit(e.AcceptP99Ms), RunningP99Ms: limit(e.RunningP99Ms), RefuseP99Ms: limit(e.RefuseP99Ms),
			ResultP99Ms: limit(e.ResultP99Ms), ExecP99Ms: limit(e.ExecP99Ms),
			MinAcceptedFraction: limit(e.MinAcceptedFraction), MinShapeFraction: limit(e.MinShapeFraction),
			WorstSecondFraction: limit(e.WorstSecondFraction), AttemptsPerCreate: limit(e.MaxAttempts), Floods: floods, FairWithinS: e.FairWithinS,
			AnsweredWithinS: e.AnsweredWithinS, MinAnswers: e.MinAnswers,
		},
	}
}

func storeKind(store string) string {
	if scheme, _, isURL := strings.Cut(store, "://"); isURL && scheme != "file" {
		return scheme
	}
	return "directory"
}

func surveyStore(dir string, into *history.Meta) {
	// What cannot be read, because the store is still down, is not counted.
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), "image-") { // those do not grow with the load
			return nil
		}
		into.StoreObjects++
		if info, err := entry.Info(); err == nil && filepath.Ext(path) == ".segment" {
			into.OldestSegment = max(into.OldestSegment, time.Since(info.ModTime()))
		}
		return nil
	})
}

func commitOf(binary string) string {
	info, _ := buildinfo.ReadFile(binary) // without it, the commit is unknown
	return version.Commit(info)
}
