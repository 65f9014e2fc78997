// Package cache is a worker's part in images. It keeps one sparse file for each layer, whichever images have it, and mounts each
// image once. An image is ready when its indexes and its start-up set are on the disk. Other chunks are fetched as they are read.
//
// cache.go answers creates, load.go mounts an image, and program.go fetches what a start reads. layer.go is a layer's file,
// fetch.go fills it from the sources of sources.go and collectors.go, around.go fetches around misses,
// serve.go sends it to other workers, and room.go bounds the disk. tend.go works in the background, and made.go
// is for the layers that this worker makes. abandon.go ends reads that nobody needs, and warm.go reads ahead for forks.
package cache

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/server"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// DefaultMaxBytes is the room for images on a worker's disk.
const DefaultMaxBytes = 64 << 30

const (
	// maxLoads run at once. An image that is asked for meanwhile is not loaded until it is asked for again.
	maxLoads = 16
	// restAfterFailure is how long an image that could not be had is left alone.
	restAfterFailure = 2 * time.Second
	// retriedWithin is how soon a create comes back that was refused while its image was fetched.
	retriedWithin = 5 * time.Second
)

// Config is what a cache needs.
type Config struct {
	Dir      string
	MaxBytes int64
	// Mount makes an image ready for sandboxes.
	Mount func(*server.Source) (*server.Mount, error)
	// Self is where other workers reach this one.
	Self *nodev1.Peer
	// Collectors returns those of its cell, as its ledger last listed them.
	Collectors func() []string
	Collector  func(*nodev1.Peer) nodev1.CollectorClient
	Worker     func(*nodev1.Peer) nodev1.WorkerClient
	Logger     *slog.Logger
}

// A Cache is safe for concurrent use. Locks are taken in the order evicting, mu, and then a layer's.
type Cache struct {
	Config
	// Disk is the account of the disk that has Dir. Whoever takes room from it can have that of unused layers.
	Disk *diskspace.Account

	ctx        context.Context
	stop       func()
	background sync.WaitGroup
	tending    sync.Once
	sending    *rate.Limiter
	storing    *backoff.Turns
	failures   images.Failures
	collectors atomic.Pointer[[]*nodev1.Peer] // all of the cluster's; nil until one has said
	otherCells otherCells
	windows    windows
	neededAt   atomic.Pointer[time.Time] // when a sandbox last waited for a fetch
	evicting   sync.Mutex

	mu      sync.Mutex
	entries map[string]*entry // by SHA-256
	files   map[string]*file  // by name
	bytes   int64             // on the disk, or set aside there
	// pendingBytes are the part of those that wait for the store. They do not count towards MaxBytes, so they displace nothing.
	pendingBytes int64
	loads        int
}

// An entry is an image. It is ready if it has a mount and is not busy.
type entry struct {
	image *nodev1.Image
	busy  chan struct{} // nil unless it is being mounted or unmounted
	*mount
	users           int
	liveUsers       int       // those that are sandboxes, and have not ended
	dyingUsers      int       // those that have, and are not gone
	endedAt         time.Time // when one last ended
	askedAt, usedAt time.Time
	refusedAt       time.Time // zero once a create has been accepted since
	failure         error
	failedAt        time.Time
	progress        progress
}

type progress struct{ done, total atomic.Int64 }

// Open returns a cache with the files that an earlier run left, which are checked as they are read.
func Open(config Config) (*Cache, error) {
	c := &Cache{Config: config, entries: map[string]*entry{}, files: map[string]*file{}, sending: rate.NewLimiter(maxSentBytesPerS, maxSentBytesPerS/4)}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.storing = backoff.NewTurns(storesAtOnce, storePauses)
	c.noteNeed()
	c.Disk = &diskspace.Account{Dir: filepath.Dir(c.Dir), Cache: c}
	if err := c.findFiles(); err != nil {
		return nil, err
	}
	if len(c.files) > 0 {
		c.beginTending()
	}
	return c, nil
}

// Close is called once no sandbox is left.
func (c *Cache) Close() {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.background.Wait()
	for c.unmountOldest(func(*entry) bool { return true }) {
	}
}

func (c *Cache) noteNeed() { c.neededAt.Store(new(time.Now())) }

// Use keeps a spec's image mounted until its user is released. If the spec cannot start yet, it begins to fetch what that needs,
// and returns sandbox.ImageOnItsWay, or another error if there is little hope. It never waits.
func (c *Cache) Use(spec *sandbox.Spec, image *nodev1.Image) (*User, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A snapshot's size counts all that its ancestors have ever written, most of which may never be read.
	if int64(image.File.Bytes) > c.MaxBytes && (spec.WholeImage || !sandbox.IsSnapshot(spec.Image)) {
		return nil, fmt.Errorf("that has %d MiB, which is more than its --image-cache-mib", image.File.Bytes>>20)
	}
	e, err := c.want(image, func(e *entry) { e.refusedAt = time.Now(); c.prepare(e, spec) })
	switch {
	case err != nil:
		return nil, err
	case e == nil:
		return nil, sandbox.ImageOnItsWay(&apiv1.Image{Name: spec.Image, Digest: image.Digest, Step: "waiting for a worker that is fetching others"}, time.Second)
	case e.busy == nil && c.prepare(e, spec) && !e.Waits.IsJammed(): // or its start would miss its deadline
		e.hasRun, e.refusedAt = true, time.Time{}
		if e.firstForkAt.IsZero() && len(e.snapshotLayers) > 0 {
			e.firstForkAt = time.Now()
		}
		e.liveUsers++
		return &User{cache: c, entry: e, isLive: true, release: c.hold(e, spec.WholeImage)}, nil
	case e.failure != nil:
		return nil, fmt.Errorf("fetching it has failed: %v", e.failure)
	}
	e.refusedAt = time.Now()
	return nil, sandbox.ImageOnItsWay(&apiv1.Image{
		Name: spec.Image, Digest: image.Digest, Step: "copying to a worker", DoneBytes: uint64(e.progress.done.Load()), TotalBytes: uint64(e.progress.total.Load()),
	}, time.Since(e.askedAt))
}

// want returns an entry that is ready or busy, or nil if too many are loading. It is called with mu held, and so is whenLoaded.
func (c *Cache) want(image *nodev1.Image, whenLoaded func(*entry)) (*entry, error) {
	e := c.entries[string(image.File.Sha256)]
	switch {
	case e == nil:
	case e.busy != nil:
		return e, nil
	case e.mount != nil:
		failure := e.whyUnusable()
		if failure == nil {
			e.image = image // for its collectors
			return e, nil
		}
		if e.users > 0 {
			return nil, fmt.Errorf("a read of its copy has failed, and it is loaded again once no sandbox uses it: %w", failure)
		}
		c.Logger.Warn("a read of an image has failed, so it will be mounted again", "digest", image.Digest, "error", failure)
	case time.Since(e.failedAt) < restAfterFailure:
		if unfit, ok := errors.AsType[server.UnfitError](e.failure); ok {
			return nil, unfit
		}
		return nil, fmt.Errorf("fetching it has failed: %v", e.failure)
	}
	if c.loads == maxLoads || c.ctx.Err() != nil {
		return nil, nil
	}
	if e == nil {
		e = &entry{}
		c.entries[string(image.File.Sha256)] = e
	}
	old := e.mount
	e.image, e.mount, e.busy = image, nil, make(chan struct{})
	e.beginFetching()
	c.loads++
	c.background.Go(func() { c.load(e, image, old, whenLoaded) })
	c.beginTending()
	return e, nil
}

func (e *entry) beginFetching() {
	e.askedAt = time.Now()
	e.progress.done.Store(0)
	e.progress.total.Store(0)
}

// Hold keeps an image mounted that a sandbox is using now, until release is called.
func (c *Cache) Hold(image *nodev1.Image) (release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[string(image.File.Sha256)]; e != nil && e.mount != nil {
		return c.hold(e, false)
	}
	return func() {}
}

// hold keeps a ready image mounted, and with pin keeps all that its layers' files have. It is called with mu held, and release without.
func (c *Cache) hold(e *entry, pin bool) (release func()) {
	layers := e.layers
	count := func(change int) {
		e.users, e.usedAt = e.users+change, time.Now()
		for i := 0; pin && i < len(layers); i++ {
			layers[i].pins += change
		}
	}
	count(+1)
	return sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		count(-1)
	})
}

// prepare reports whether a spec can start in a ready image, and otherwise fetches what it lacks. It is called with mu held.
func (c *Cache) prepare(e *entry, spec *sandbox.Spec) bool {
	switch {
	case e.isWhole():
		return true
	case spec.WholeImage:
		c.fetchOnce(e, need{whole: true})
		return false
	}
	return c.fetchOnce(e, needOf(spec, e.image.Config))
}
