// Package snapshots turns sandboxes' files into images, and has those stored.
//
// upper.go copies what a sandbox has changed while it is frozen, layer.go makes a layer of the copy, and take.go has the steps.
// room.go fits them on the disk.
// table.go keeps each snapshot's state. It is only in memory: what is still pending when its incarnation ends is lost, as the sandboxes are.
package snapshots

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/images/cache"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// Once maxPending snapshots wait for the store, only those that have been promised are added. maxTaking are copied and compressed at once.
	maxPending, maxTaking = 1024, 4
	// The same goes once maxUnslotted sandboxes have given up their slots before their files were read, since each still has a scratch disk.
	maxUnslotted = 32
	// maxRemembered of those that are stored or lost can be found without the store.
	maxRemembered = 4096
	maxPerSandbox = 10_000
)

var pendingMetric = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "swarmbox_worker_pending_snapshots", Help: "Snapshots that only this worker has.",
})

// Config is what a table needs.
type Config struct {
	// Dir has the copies that are being made into layers.
	Dir         string
	Images      *cache.Cache
	DefaultKeep time.Duration // guarded by the table's mu
	Logger      *slog.Logger
}

// A Table has the snapshots of one incarnation. It is safe for concurrent use.
type Table struct {
	Config
	ctx                context.Context
	taking             chan struct{} // holds a token for every such snapshot
	pending, unslotted atomic.Int64
	warnOfRoom         rate.Sometimes
	busy               sync.WaitGroup

	mu      sync.Mutex
	named   map[string]*snapshot // those whose names a client may have
	settled []*snapshot          // of those, the ones that are stored or lost, oldest first
}

type snapshot struct {
	name  string
	keep  time.Duration
	taken chan struct{} // closed once it has an image or an error

	isPromised  bool // by a result
	isTemplate  bool
	mayBeStored atomic.Bool
	stamp       atomic.Uint64 // in the store

	state apiv1.Snapshot_State
	image *nodev1.Image
	err   *apiv1.Error
}

func newSnapshot(name string, keep time.Duration) *snapshot {
	return &snapshot{name: name, keep: keep, taken: make(chan struct{}), state: apiv1.Snapshot_pending}
}

func (s *snapshot) found() *nodev1.FoundSnapshot {
	return &nodev1.FoundSnapshot{State: s.state, Image: s.image, Error: s.err, MayBeStored: s.mayBeStored.Load(), Stamp: s.stamp.Load()}
}

// NewTable returns a table that works until ctx ends.
func NewTable(ctx context.Context, config Config) *Table {
	return &Table{
		Config: config, ctx: ctx, named: map[string]*snapshot{},
		taking: make(chan struct{}, maxTaking), warnOfRoom: rate.Sometimes{Interval: time.Minute},
	}
}

// Pending counts the snapshots that would be lost with the worker.
func (t *Table) Pending() int { return int(t.pending.Load()) }

// Wait is called once the context has ended, and every sandbox is gone.
func (t *Table) Wait() {
	t.mu.Lock() // for a Take that has yet to see the end
	t.named = map[string]*snapshot{}
	t.mu.Unlock()
	t.busy.Wait()
}

// SetDefaultKeep applies to the snapshots that are taken from now on. Zero changes nothing.
func (t *Table) SetDefaultKeep(keep time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.DefaultKeep = cmp.Or(keep, t.DefaultKeep)
}

func (t *Table) defaultKeep() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.DefaultKeep
}

// Find takes a source that may be nil.
func (t *Table) Find(source *Source, name string) *nodev1.FoundSnapshot {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.find(source, name); s != nil {
		return s.found()
	}
	return &nodev1.FoundSnapshot{}
}

// NoteDeletion keeps the worker from vouching for a snapshot that has been deleted from the store.
func (t *Table) NoteDeletion(source *Source, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.find(source, name); s != nil && s.state == apiv1.Snapshot_stored {
		s.state, s.err = apiv1.Snapshot_lost, sandbox.Expired("%s has been deleted", name)
	}
}

// find is called with mu held.
func (t *Table) find(source *Source, name string) *snapshot {
	if s := t.named[name]; s != nil || source == nil {
		return s
	}
	return source.snapshots[name]
}

// Take returns once sandboxes can be created in the snapshot. The work goes on if ctx ends, and a retry joins it.
// If it fails, the name is free again.
func (t *Table) Take(ctx context.Context, source *Source, name string, keep time.Duration, asTemplate bool) (*nodev1.FoundSnapshot, error) {
	s, err := t.begin(source, name, keep, asTemplate)
	if err != nil {
		return nil, err
	}
	select {
	case <-s.taken:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	t.mu.Lock()
	found := s.found()
	t.mu.Unlock()
	if found.Error != nil {
		return nil, found.Error
	}
	found.Fork = source.fork.CloneVT()
	found.Fork.Image = name
	return found, nil
}

func (t *Table) begin(source *Source, name string, keep time.Duration, asTemplate bool) (*snapshot, error) {
	backlog := t.CheckBacklog() // which waits for the disk
	t.mu.Lock()
	defer t.mu.Unlock()
	switch s := source.snapshots[name]; {
	case s != nil:
		return s, nil
	case t.ctx.Err() != nil:
		return nil, errFenced
	case len(source.snapshots) == maxPerSandbox:
		return nil, sandbox.BadRequest("a sandbox may have %d snapshots", maxPerSandbox)
	case asTemplate && source.templateConfig().SizeVT() > maxTemplateConfigBytes:
		return nil, sandbox.BadRequest("a template's command and environment may have %d bytes", maxTemplateConfigBytes)
	case backlog != nil:
		return nil, t.explain(backlog)
	case source.snapshots == nil:
		source.snapshots = map[string]*snapshot{}
	}
	t.pending.Add(1)
	s := newSnapshot(name, keep)
	s.isTemplate = asTemplate
	source.snapshots[name], t.named[name] = s, s
	t.busy.Go(func() {
		if err := t.take(s, source, t.copyLive); err != nil {
			t.abandon(source, s, err)
		}
	})
	return s, nil
}

// abandon is for a snapshot whose name no client has been given.
func (t *Table) abandon(source *Source, s *snapshot, why error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(source.snapshots, s.name)
	delete(t.named, s.name)
	s.err = t.explain(why)
	close(s.taken)
}

// Promise returns the name that a result is to give, or nil. The files are read later, by TakeAtExit.
func (t *Table) Promise(id sandbox.ID, source *Source, result *apiv1.Result) *string {
	if source == nil || !source.atExit || result.StartedUs == 0 {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	s := newSnapshot(sandbox.ExitSnapshotName(id), source.exitKeep)
	s.isPromised, source.promised, t.named[s.name] = true, s, s
	return &s.name
}

// settle ends a snapshot's time as pending. It is lost if there is an error.
func (t *Table) settle(s *snapshot, lost *apiv1.Error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.state, s.err = apiv1.Snapshot_stored, lost
	if lost != nil {
		s.state = apiv1.Snapshot_lost
	}
	if t.settled = append(t.settled, s); len(t.settled) > maxRemembered {
		oldest := t.settled[0]
		t.settled = t.settled[1:]
		delete(t.named, oldest.name)
		oldest.image = &nodev1.Image{ExpiresUs: oldest.image.GetExpiresUs()} // its source may live on
	}
}
