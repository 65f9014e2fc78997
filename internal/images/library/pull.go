package library

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/images/registry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	maxPulls, layersAtOnce = 64, 8
	// A pull that nobody has asked about for so long is given up if other work waits for it.
	giveUpUnwantedAfter = time.Minute
	pullTimeout         = time.Hour
	// A store that has not answered within lookUpPatience is taken to be down.
	lookUpPatience = 5 * time.Second
	// After a pull has failed, the image is left alone for so many times as long as that took. So clients
	// that retry cannot keep a collector or a registry busy with it.
	restAfterFailure, longestRest = 10, 5 * time.Minute
)

var errUnwanted = sandbox.Unavailable("the pull was given up for another, since nobody was asking for its image")

// A pull is the conversion of one digest of one repository, which all names for that share.
type pull struct {
	digest      string
	record      string       // its name in the store
	step        atomic.Value // a string
	done, total atomic.Int64 // bytes, in this step
	askedAt     atomic.Pointer[time.Time]

	// withoutStore says that its layers go only to collectors' disks. Whoever records the image then stores them.
	withoutStore, hasConverted bool

	ended chan struct{}
	image *nodev1.Image
}

func (p *pull) begin(step string, totalBytes int64) {
	p.step.Store(step)
	p.done.Store(0)
	p.total.Store(totalBytes)
}

func (p *pull) unwantedFor() time.Duration { return time.Since(*p.askedAt.Load()) }

func (p *pull) noteAsked() { p.askedAt.Store(new(time.Now())) }

func (p *pull) status() *apiv1.Image {
	p.noteAsked()
	return &apiv1.Image{Digest: p.digest, Step: p.step.Load().(string), DoneBytes: uint64(p.done.Load()), TotalBytes: uint64(p.total.Load())}
}

// obtain returns the image with a digest, which the registry has just said that a name stands for.
// If another name's pull of it fails, this name makes its own, since its credentials may differ.
func (l *Library) obtain(n *name, digest string) (image *nodev1.Image, rest time.Duration, err error) {
	record := recordOfDigest(n.source, digest)
	for {
		l.mu.Lock()
		p, shared := l.pulls[record]
		if !shared {
			p = &pull{digest: digest, record: record, ended: make(chan struct{})}
			p.begin("waiting behind other images", 0)
			p.noteAsked()
			l.pulls[record] = p
		}
		n.pull = p
		l.mu.Unlock()
		if !shared {
			p.image, rest, err = l.load(n.source, p)
			l.mu.Lock()
			delete(l.pulls, record)
			n.notePulled(p)
			l.mu.Unlock()
			close(p.ended)
			return p.image, rest, err
		}
		<-p.ended
		if p.image != nil {
			l.mu.Lock()
			defer l.mu.Unlock()
			n.notePulled(p)
			return p.image, 0, nil
		}
	}
}

// notePulled is called with the library's mu held, once a pull has ended.
func (n *name) notePulled(p *pull) {
	if p.image != nil && p.hasConverted {
		n.isUnstored, n.cachedAt = p.withoutStore, time.Now()
	}
}

// load finds an image in the store, or else converts it.
func (l *Library) load(source *registry.Source, p *pull) (image *nodev1.Image, rest time.Duration, err error) {
	looking, stop := context.WithTimeout(l.ctx, lookUpPatience)
	defer stop()
	image, err = l.shelf.lookUp(looking, p.record)
	if p.withoutStore = err != nil; p.withoutStore && (len(l.cellCollectors()) == 0 || l.needsStore.Has(p.record)) {
		return nil, 0, sandbox.Unavailable("the image cannot be prepared now: %v", err)
	}
	if l.isUsable(image) {
		return image, 0, nil
	}
	ctx, cancel := context.WithCancelCause(l.ctx)
	defer cancel(nil)
	place := &place{registry: registryOf(source)}
	if err := l.pulling.take(ctx, place); err != nil {
		return nil, 0, sandbox.Unavailable("the image cannot be prepared now: %v", err)
	}
	defer l.pulling.leave(place)
	began := time.Now()
	p.hasConverted = true
	image, err = l.convert(ctx, source, p, func(layerInTheWay bool) {
		if (layerInTheWay || place.waiters.Load() > 0) && p.unwantedFor() > giveUpUnwantedAfter {
			cancel(errUnwanted)
		}
	})
	if err != nil && context.Cause(ctx) == errUnwanted {
		return nil, 0, errUnwanted
	}
	if err != nil {
		explained, isExplained := err.(*apiv1.Error)
		if !isExplained {
			explained = source.Explain(err)
		}
		l.logger.Warn("cannot convert an image", "digest", p.digest, "error", explained)
		rest = min(restAfterFailure*time.Since(began), longestRest)
		if p.withoutStore && explained.Retryable { // it may be too large to cache, so it rests only until the store is back
			l.needsStore.Note(p.record, rest)
			rest = 0
		}
		return nil, rest, explained
	}
	l.logger.Info("converted an image", "digest", p.digest, "bytes", image.File.Bytes, "took", time.Since(began))
	return image, 0, nil
}

// convert calls tick several times a second while it waits for layers.
func (l *Library) convert(ctx context.Context, source *registry.Source, p *pull, tick func(layerInTheWay bool)) (*nodev1.Image, error) {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	remote, err := source.Open(ctx, p.digest)
	if err != nil {
		return nil, err
	}
	if remote.Bytes > l.maxBytes {
		return nil, fmt.Errorf("it is too large: its layers have %d MiB, and the limit is %d", remote.Bytes>>20, l.maxBytes>>20)
	}

	p.begin("downloading", remote.Bytes)
	manifest := &nodev1.ImageManifest{WorkingDir: remote.Config.WorkingDir, Volumes: remote.Volumes, Layers: make([]*nodev1.ImageLayer, len(remote.Layers))}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(layersAtOnce)
	var unpacked atomic.Int64
	collectors := l.cellCollectors()
	points := make([]uint64, len(remote.Layers))
	for i, layer := range remote.Layers {
		req := &nodev1.ConvertLayerRequest{
			Image: source.Name(), RegistryAuth: source.Auth(), Digest: layer.Digest.String(), Bytes: layer.Size, Number: uint32(i + 1),
			CellCollectors: collectors, WithoutStore: p.withoutStore,
		}
		group.Go(func() (err error) {
			var counted int64
			manifest.Layers[i], err = l.obtainLayer(groupCtx, req, func(progress *nodev1.ConvertLayerProgress) {
				p.done.Add(progress.DownloadedBytes - counted)
				counted, points[i] = progress.DownloadedBytes, progress.Point
				tick(progress.InTheWay)
			})
			if err == nil && unpacked.Add(int64(manifest.Layers[i].UnpackedBytes)) > l.maxBytes {
				return convert.TooLarge(l.maxBytes)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	p.begin("storing", 0)
	image := &nodev1.Image{Digest: p.digest, Config: remote.Config, File: images.FileOf(manifest), HasVolumes: true, Point: choosePoint(manifest.Layers, points)}
	open := l.storedLayers(ctx)
	if p.withoutStore {
		open = func(layer *nodev1.ImageLayer) io.ReaderAt { return cachedLayer{ctx, l, collectors, layer} }
	}
	if err := l.inspect(ctx, source, image, manifest, open); err != nil {
		return nil, err
	}
	if p.withoutStore {
		return image, nil
	}
	return image, registry.AsOutage(insist(ctx, func() error {
		return l.shelf.writeRecord(ctx, p.record, &nodev1.ImageRecord{Image: image})
	}))
}

// inspect lays an image's layers over each other as a worker will, to refuse one that no worker could mount, and to fill in what depends on its files.
func (l *Library) inspect(ctx context.Context, source *registry.Source, image *nodev1.Image, manifest *nodev1.ImageManifest, open layerOpener) error {
	place := &place{registry: registryOf(source)}
	if err := l.composing.take(ctx, place); err != nil {
		return err
	}
	defer l.composing.leave(place)
	tree, err := l.compose(ctx, manifest, open, func() error { return l.composing.growLarge(ctx, place) })
	if err != nil {
		return err
	}
	image.Config.WorkingDir = tree.WorkingDir(manifest.WorkingDir)
	_, _, err = tree.Accounts() // for their size
	return err
}

type layerOpener func(*nodev1.ImageLayer) io.ReaderAt

func (l *Library) storedLayers(ctx context.Context) layerOpener {
	return func(layer *nodev1.ImageLayer) io.ReaderAt { return storedLayer{ctx, l.shelf, layer} }
}

// compose returns a tree whose files are read as they are needed.
func (l *Library) compose(ctx context.Context, manifest *nodev1.ImageManifest, open layerOpener, growLarge func() error) (*convert.Tree, error) {
	tree := convert.New()
	tree.BeforeGrowingLarge = growLarge
	return tree, tree.Compose(manifest, func(i int) ([]byte, images.Blob, error) {
		layer := manifest.Layers[i]
		file := open(layer)
		index, err := images.ReadIndex(file, layer)
		if err != nil {
			_ = l.verify(ctx, layer, nil) // if it is damaged, the next try converts it again
			return nil, images.Blob{}, registry.AsOutage(err)
		}
		return index.Entries, images.Blob{Chunks: index.Chunks, File: file, Fetch: func(first, _ int) error {
			return registry.AsOutage(l.verify(ctx, layer, []*nodev1.ByteRange{{Offset: uint64(index.Chunks[first].StoredAt), Bytes: 1}}))
		}}, nil
	})
}
