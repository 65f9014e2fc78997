// Package snapshots turns sandboxes' files into images, and has those stored.
//
// upper.go reads what a sandbox has changed while it is frozen, and read.go has the three occasions for that. share.go mounts the changes
// for forks on this worker, as delta.go writes them, and shares.go keeps those mounts. layer.go packs the changes as a layer, for the
// store and other workers. take.go has the steps, and room.go fits them on the disk.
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

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images/cache"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// Once maxPending snapshots wait for the store, only those that have been promised are added. maxTaking are read at once, and as many shares are packed.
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
	ctx                       context.Context
	taking, packing           turns
	pending, unslotted        atomic.Int64
	unpacked, unpackedBytes   atomic.Int64 // of those that are pending
	isDraining                <-chan struct{}
	beginDraining             func()
	warnOfRoom, warnOfSharing rate.Sometimes
	busy                      sync.WaitGroup
	shares                    shares

	mu      sync.Mutex
	named   map[string]*snapshot // those whose names a client may have
	settled []*snapshot          // of those, the ones that are stored or lost, oldest first
}

// A Request is for one snapshot.
type Request struct {
	Name string
	// Keep is 0 for the default.
	Keep                    time.Duration
	AsTemplate, EndsSandbox bool
}

type snapshot struct {
	Request
	taken   chan struct{} // closed once it has an image, a draft or an error
	expires time.Time     // from then on, as is tenant
	tenant  string

	isPromised  bool // by a result
	isWanted    <-chan struct{}
	hurry       func() // closes that
	isAskedFor  atomic.Bool
	mayBeStored atomic.Bool
	stamp       atomic.Uint64 // in the store

	// Guarded by the table's mu.
	state apiv1.Snapshot_State
	image *nodev1.Image
	draft *nodev1.Image // until it has that, if it has a share
	share *Share        // likewise
	fork  *sandbox.Spec // if it has ended its sandbox
	err   *apiv1.Error
}

func newSnapshot(req Request) *snapshot {
	wanted, hurry := context.WithCancel(context.Background())
	return &snapshot{Request: req, taken: make(chan struct{}), isWanted: wanted.Done(), hurry: hurry, state: apiv1.Snapshot_pending}
}

func (s *snapshot) found() *nodev1.FoundSnapshot {
	return &nodev1.FoundSnapshot{
		State: s.state, Image: s.image, Draft: s.draft, Error: s.err, MayBeStored: s.mayBeStored.Load(), Stamp: s.stamp.Load(),
		Fork: s.fork, HasEndedSandbox: s.fork != nil,
	}
}

func (s *snapshot) label(image *nodev1.Image) *nodev1.Image {
	image.ExpiresUs, image.Tenant = s.expires.UnixMicro(), s.tenant
	return image
}

// NewTable returns a table that works until ctx ends.
func NewTable(ctx context.Context, config Config) *Table {
	draining, beginDraining := context.WithCancel(context.Background())
	t := &Table{
		Config: config, ctx: ctx, named: map[string]*snapshot{}, shares: shares{byDigest: map[string]*Share{}},
		taking: make(turns, maxTaking), packing: make(turns, maxTaking), isDraining: draining.Done(), beginDraining: beginDraining,
		warnOfRoom: rate.Sometimes{Interval: time.Minute}, warnOfSharing: rate.Sometimes{Interval: time.Minute},
	}
	config.Images.Disk.Shares.Store(new(diskspace.Cache(&t.shares)))
	return t
}

// Pending counts the snapshots that would be lost with the worker.
func (t *Table) Pending() int { return int(t.pending.Load()) }

// Wait is called once the context has ended, and every sandbox is gone.
func (t *Table) Wait() {
	t.mu.Lock() // for a Take that has yet to see the end
	t.named = map[string]*snapshot{}
	t.mu.Unlock()
	t.busy.Wait()
	t.shares.close()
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
		s.noteLookUp()
		return s.found()
	}
	return &nodev1.FoundSnapshot{}
}

// NoteDeletion keeps the worker from vouching for a snapshot that has been deleted from the store.
func (t *Table) NoteDeletion(source *Source, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.find(source, name); s != nil && s.state == apiv1.Snapshot_stored {
		t.shares.withdraw(s.image.GetDigest())
		s.state, s.err = apiv1.Snapshot_lost, errDeleted(name)
	}
}

// DeleteDraft does nothing to a snapshot that has been packed, since the store may have that.
func (t *Table) DeleteDraft(source *Source, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.find(source, name); s != nil && s.draft != nil {
		t.shares.withdraw(s.draft.Digest)
		t.settleLocked(s, errDeleted(name))
		s.hurry()
	}
}

func errDeleted(name string) *apiv1.Error { return sandbox.Expired("%s has been deleted", name) }

// unlessDeleted calls change with mu held, and reports whether it has.
func (t *Table) unlessDeleted(s *snapshot, change func()) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.err == nil {
		change()
	}
	return s.err == nil
}

// publish calls change with mu held, to give a snapshot its image or draft.
func (t *Table) publish(s *snapshot, source *Source, change func()) {
	var fork *sandbox.Spec
	if s.EndsSandbox {
		fork = source.forkIn(s.Name)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
	s.fork = fork
	close(s.taken)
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
func (t *Table) Take(ctx context.Context, source *Source, req Request) (*nodev1.FoundSnapshot, error) {
	s, err := t.begin(source, req)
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
	found.Fork = source.forkIn(req.Name)
	return found, nil
}

func (t *Table) begin(source *Source, req Request) (*snapshot, error) {
	backlog := t.CheckBacklog() // which waits for the disk
	t.mu.Lock()
	defer t.mu.Unlock()
	switch s := source.snapshots[req.Name]; {
	case s != nil:
		return s, nil
	case t.ctx.Err() != nil:
		return nil, errFenced
	case len(source.snapshots) == maxPerSandbox:
		return nil, sandbox.BadRequest("a sandbox may have %d snapshots", maxPerSandbox)
	case req.AsTemplate && source.templateConfig().SizeVT() > maxTemplateConfigBytes:
		return nil, sandbox.BadRequest("a template's command and environment may have %d bytes", maxTemplateConfigBytes)
	case backlog != nil:
		return nil, t.explain(backlog)
	case source.snapshots == nil:
		source.snapshots = map[string]*snapshot{}
	}
	t.pending.Add(1)
	s, read := newSnapshot(req), t.copyLive
	if req.EndsSandbox {
		read = t.readAndEnd
	}
	source.snapshots[s.Name], t.named[s.Name] = s, s
	t.busy.Go(func() {
		if err := t.take(s, source, read); err != nil {
			t.abandon(source, s, err)
		}
	})
	return s, nil
}

// abandon is for a snapshot whose name no client has been given.
func (t *Table) abandon(source *Source, s *snapshot, why error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(source.snapshots, s.Name)
	delete(t.named, s.Name)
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
	s := newSnapshot(Request{Name: sandbox.ExitSnapshotName(id), Keep: source.exitKeep})
	s.isPromised, source.promised, t.named[s.Name] = true, s, s
	return &s.Name
}

// settle ends a snapshot's time as pending. It is lost if there is an error.
func (t *Table) settle(s *snapshot, lost *apiv1.Error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.err == nil { // or else it has been deleted
		t.settleLocked(s, lost)
	}
}

func (t *Table) settleLocked(s *snapshot, lost *apiv1.Error) {
	s.state, s.err, s.draft, s.share = apiv1.Snapshot_stored, lost, nil, nil
	if lost != nil {
		s.state = apiv1.Snapshot_lost
	}
	if t.settled = append(t.settled, s); len(t.settled) > maxRemembered {
		oldest := t.settled[0]
		t.settled = t.settled[1:]
		delete(t.named, oldest.Name)
		oldest.image, oldest.fork = &nodev1.Image{ExpiresUs: oldest.image.GetExpiresUs()}, nil // its source may live on
	}
}
