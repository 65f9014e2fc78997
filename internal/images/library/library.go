// Package library is a collector's part in images. Schedulers send all requests for one name to one collector, which asks the
// registry what it stands for. That collector sends each layer to the one that the layer's digest picks, which converts it
// unless the store has it. Any collector serves any layer to workers, which first ask those that cache it.
//
// library.go answers schedulers, check.go follows what each name stands for, pull.go makes an image and layer.go a layer.
// shelf.go and parts.go are the store, roots.go keeps layers in it, and sweep.go collects the rest.
// cached.go serves workers, homes.go fills the caches, tracker.go and relays.go send workers to each other, and spread.go looks into damage.
package library

import (
	"cmp"
	"context"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/registry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// DefaultMaxBytes is the size of the largest image, unpacked.
const DefaultMaxBytes = 16 << 30

// The room for layers on a collector's disk, by default: in a directory that it is given, and else in the temporary one.
const DefaultCacheBytes, DefaultTemporaryCacheBytes = 64 << 30, 4 << 30

const (
	// The registry is asked what a name stands for at most this often: when it is in use, when the last answer
	// was an error, and when clients ask for rechecks.
	checkEvery, checkAfterErrorEvery, recheckEvery = 10 * time.Second, time.Second, 100 * time.Millisecond
	// followPushWithin is how long a check is good for, from its start. For a name that is in use, the next has ended by then.
	followPushWithin = 29 * time.Second
	// fixedGoodFor is the same for a digest with no credentials. A sweep leaves what nothing names for longer.
	fixedGoodFor = time.Hour
	// answerWithin is how long a call waits for the registry, or for a small image to be converted.
	answerWithin = 500 * time.Millisecond
	// maxNames bounds the names in memory. The store remembers the rest.
	maxNames = 128 << 10
	// passwordRounds makes it slow to guess a password from the name of a record in the store.
	passwordRounds = 100_000
	// packFormat is in the name of every record. So an image in an earlier format is converted again, and then swept away.
	packFormat = "3-"
	namePrefix = "name-" + packFormat
)

// Config is what a library needs.
type Config struct {
	// MaxBytes bounds an image, unpacked. 0 means DefaultMaxBytes.
	MaxBytes int64
	// CacheDir is where layers are cached, up to CacheBytes. Without one they do not outlive the process.
	CacheDir   string
	CacheBytes int64
	// InsecureRegistries are those, as HOST:PORT, that may be plain HTTP or at a local address.
	InsecureRegistries []string
	// CloseLoopback keeps callers from naming a registry on loopback that is not one of those.
	CloseLoopback bool
	// Realms let registries have their tokens on other hosts, as REGISTRY=HOST.
	Realms []string
	// Mirrors are asked before their registries, as [REGISTRY=]URL.
	Mirrors []string
	// Self is this collector's address, and Dial reaches another.
	Self string
	Dial func(*nodev1.Peer) nodev1.CollectorClient
	// CellCollectors, if set, returns those of this one's cell.
	CellCollectors func() []*nodev1.Peer
}

// Check is for a Config that an operator has written.
func (c Config) Check() error {
	return cmp.Or(registry.CheckRealms(c.Realms), registry.CheckMirrors(c.Mirrors))
}

// A Library is safe for concurrent use.
type Library struct {
	ctx            context.Context
	maxBytes       int64
	registry       *registry.Client
	shelf          *shelf
	logger         *slog.Logger
	self           string
	dial           func(*nodev1.Peer) nodev1.CollectorClient
	cellCollectors func() []*nodev1.Peer
	// These bound the images being pulled, the layers being converted, the trees being checked, and those that builds are changing.
	pulling, converting, composing, editing *places

	conversions keyedLock // by record
	cache       *layerCache
	recaching   chan struct{}   // holds a token for each call of cacheAgain that is at work
	needsStore  images.Failures // by record: the images that have lately failed to do without it
	silent      images.Failures
	recording   *backoff.Turns
	intake      *intake
	hashing     chan struct{} // holds a token for each slow hash of a password
	tracker     tracker
	damage      damage
	steps       steps
	unwritten   unwritten

	mu         sync.Mutex
	names      map[sandbox.ImageKey]*name
	pulls      map[string]*pull              // by record: those in progress
	collectors []*nodev1.Peer                // all, as a scheduler last said
	unstored   map[string]*nodev1.ImageLayer // by record: those converted while the store was down
}

// A name is an image's name with one client's credentials. Each has its own answer from the registry, so
// nobody gets an image that only another's credentials could fetch.
type name struct {
	source *registry.Source
	record func() string // its name in the store
	// The last result of recordOfPinned, since a password is slow to hash.
	pinnedDigest, pinnedRecord string
	volumesAsked               time.Time // only a check uses it

	// Guarded by the library's mu.
	// latest is the registry's last word that anybody here has heard. It has no file if the name was withdrawn.
	latest     *nodev1.Image
	recorded   *nodev1.Image // the last that the store is known to have
	recording  bool
	recordErr  error // of the last try
	isCaching  bool
	isUnstored bool          // latest was converted while the store was down, and has yet to be recorded
	pull       *pull         // set while the name stands for an image that is not ready
	err        *apiv1.Error  // why the last check gave no image
	movedTo    string        // the digest that it failed to convert, if that is why
	checked    chan struct{} // nil unless a check is in progress

	checkBegan, checkEnded time.Time // of the last that has ended
	cachedAt               time.Time
	restUntil              time.Time // until when movedTo is not converted again
}

// New returns a library that works until ctx ends. folder returns the cell's folder in the store.
func New(ctx context.Context, config Config, objects store.Store, folder func() (string, error), logger *slog.Logger) *Library {
	l := &Library{
		ctx: ctx, maxBytes: cmp.Or(config.MaxBytes, DefaultMaxBytes), registry: registry.NewClient(config.InsecureRegistries, !config.CloseLoopback, config.Realms...).WithMirrors(config.Mirrors),
		shelf: newShelf(objects, folder), logger: logger,
		self: config.Self, dial: config.Dial, pulling: &places{count: maxPulls}, composing: &places{count: maxConversions}, editing: &places{count: maxConversions},
		cache: newLayerCache(), recaching: make(chan struct{}, maxRecachings), cellCollectors: config.CellCollectors,
		intake: newIntake(), recording: backoff.NewTurns(maxRecordRetries, recordPauses),
		// Results come first, so conversions get half of the cores, and passwords a quarter.
		converting: &places{count: min(max(runtime.NumCPU()/2, 2), maxConversions)},
		hashing:    make(chan struct{}, min(max(runtime.NumCPU()/4, 1), maxConversions)),
		names:      map[sandbox.ImageKey]*name{}, pulls: map[string]*pull{}, unstored: map[string]*nodev1.ImageLayer{},
	}
	if l.cellCollectors == nil {
		l.cellCollectors = func() []*nodev1.Peer { return nil }
	}
	if config.CacheBytes > 0 {
		go l.tendCache(config.CacheDir, config.CacheBytes)
	}
	go l.shelf.sweepLoop(ctx, l.self, logger)
	return l
}

// Prepare answers within a moment, with the image or with how far it has got.
func (l *Library) Prepare(req *nodev1.PrepareImageRequest) *nodev1.PrepareImageResponse {
	l.mu.Lock()
	defer l.mu.Unlock()
	n, err := l.find(req)
	if err != nil {
		return &nodev1.PrepareImageResponse{Error: apiv1.ErrorOf(err)}
	}
	if len(req.Collectors) > 0 {
		l.collectors = req.Collectors
	}
	n.learn(req.Known)
	if req.OnlyIfPulled && !l.wasPulled(n) {
		return &nodev1.PrepareImageResponse{Status: &apiv1.Image{Step: "asking its registry"}}
	}
	var since time.Time // only a check that began after this will do
	if req.Recheck {
		since = time.Now().Add(-time.Duration(req.WaitedMs) * time.Millisecond)
	}
	if n.checked == nil && n.due(since) {
		n.checked = make(chan struct{})
		go l.check(n, recheckEvery-time.Since(n.checkBegan))
	}
	if checked := n.checked; checked != nil && n.pull == nil && n.answer(since).Image == nil {
		l.mu.Unlock()
		select {
		case <-checked:
		case <-time.After(answerWithin):
		}
		l.mu.Lock()
	}
	resp := n.answer(since)
	if req.Recheck && resp.Image != nil {
		l.cacheAgain(n)
	}
	return resp
}

// wasPulled is called with mu held, which it lets go while it asks the store.
func (l *Library) wasPulled(n *name) bool {
	if n.latest == nil {
		l.mu.Unlock()
		l.recall(n)
		l.mu.Lock()
	}
	return l.isUsable(n.latest)
}

// learn keeps the later of two answers, so that a tag never goes backwards. The other may be nil.
func (n *name) learn(image *nodev1.Image) {
	if image.GetConfirmedMs() > n.latest.GetConfirmedMs() {
		n.latest = image
	}
	if image.GetRecorded() && n.recorded == nil {
		n.recorded = image
	}
}

func (n *name) due(since time.Time) bool {
	switch {
	case n.checkBegan.Before(since):
		return true
	case n.err != nil && time.Now().After(n.restUntil):
		return time.Since(n.checkEnded) >= checkAfterErrorEvery
	case n.err == nil && n.source.Fixed() && n.latest.GetFile() != nil:
		return time.Since(n.checkBegan) >= fixedGoodFor
	}
	return time.Since(n.checkBegan) >= checkEvery
}

// answer gives an image only if the registry has been asked lately, whether or not it answered.
// since is zero unless a client has asked for a recheck.
func (n *name) answer(since time.Time) *nodev1.PrepareImageResponse {
	recheck := !since.IsZero()
	goodFor := followPushWithin - time.Since(n.checkBegan)
	if n.source.IsDigest() && !n.checkBegan.IsZero() {
		goodFor = followPushWithin
		if n.source.Fixed() {
			goodFor = fixedGoodFor
		}
	}
	switch {
	case n.pull != nil:
		return &nodev1.PrepareImageResponse{Status: n.pull.status()}
	case goodFor <= 0 || n.checkBegan.Before(since):
		return &nodev1.PrepareImageResponse{Status: &apiv1.Image{Step: "asking its registry"}}
	case n.err != nil:
		return &nodev1.PrepareImageResponse{Error: n.err, Status: &apiv1.Image{Digest: n.movedTo}}
	case n.latest.GetFile() == nil: // another collector has found it withdrawn, and the next check will say so
		return &nodev1.PrepareImageResponse{Status: &apiv1.Image{Step: "asking its registry"}}
	case recheck && n.isUnstored && n.recordErr != nil:
		return &nodev1.PrepareImageResponse{Error: sandbox.Unavailable("the image cannot be stored now: %v", n.recordErr), Status: &apiv1.Image{Digest: n.latest.Digest}}
	case recheck && !isSameImage(n.recorded, n.latest): // a pull promises that the name outlives every node
		return &nodev1.PrepareImageResponse{Status: &apiv1.Image{Digest: n.latest.Digest, Step: "waiting for the store"}}
	}
	image := n.latest.CloneVT()
	image.Recorded = isSameImage(n.recorded, n.latest)
	return &nodev1.PrepareImageResponse{Image: image, GoodForMs: uint32(goodFor.Milliseconds())}
}

// find is called with mu held.
func (l *Library) find(req *nodev1.PrepareImageRequest) (*name, error) {
	key := sandbox.ImageKeyOf(req.Image, req.RegistryAuth)
	if n := l.names[key]; n != nil {
		return n, nil
	}
	source, err := l.registry.Source(req.Image, req.RegistryAuth)
	if err != nil {
		return nil, err
	}
	for other, n := range l.names { // in no order
		if len(l.names) < maxNames {
			break
		}
		if n.checked == nil && !n.recording {
			delete(l.names, other)
		}
	}
	if len(l.names) >= maxNames {
		return nil, sandbox.Unavailable("%d images are being prepared already", maxNames)
	}
	image, auth := req.Image, req.RegistryAuth
	l.names[key] = &name{source: source, record: sync.OnceValue(func() string { return l.recordOfName(image, auth) })}
	return l.names[key], nil
}

func (l *Library) recordOfName(image string, auth *apiv1.RegistryAuth) string {
	rounds := 1
	if auth.GetPassword() != "" {
		rounds = passwordRounds
		l.hashing <- struct{}{}
		defer func() { <-l.hashing }()
	}
	sum, _ := pbkdf2.Key(sha256.New, auth.GetPassword(), []byte(sandbox.Scoped(auth.GetTenant(), image)+"\x00"+auth.GetUsername()), rounds, sha256.Size) // the length is valid
	return namePrefix + hex.EncodeToString(sum)
}

// recordOfDigest differs for each repository. A registry can claim any digest, and its word must not get it
// what another repository holds, or decide what that repository's clients run.
func recordOfDigest(source *registry.Source, digest string) string {
	return fmt.Sprintf("digest-%s%x", packFormat, sha256.Sum256([]byte(source.Repository()+"@"+digest)))
}
