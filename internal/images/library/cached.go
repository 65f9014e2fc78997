package library

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/partcache"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A collector serves workers from its disk. What that lacks it reads from the store in whole parts, once for all who ask, and it then
// reads the rest of its share of the layer. So the store's load does not grow with the workers. See journal/collectors-cache-layers.md.
const (
	// maxReads calls are served from the disk at once, and as many more wait for the store, each for up to rangesAtOnce reads.
	// Others wait until their deadlines.
	maxReads, rangesAtOnce = 128, 16
	// maxLoads parts are read from the store at once, of which maxLoadsAhead may be those that nobody waits for yet.
	maxLoads, maxLoadsAhead = 32, 24
	maxLayersAhead          = 1024
	// maxPuts parts from other collectors are written at once. A hung disk keeps them in the memory that results arrive in too.
	maxPuts = 4
	// A part's read is given up once it has stood still for loadPatience. If the store is too slow for whole parts, only the ranges
	// that are asked for are read for rangesOnlyFor.
	loadPatience, rangesOnlyFor = 10 * time.Second, time.Minute
	trimEvery                   = time.Second
)

var (
	sentBytesMetric = promauto.NewCounter(prometheus.CounterOpts{
		Name: "swarmbox_layer_sent_bytes_total", Help: "Bytes of layers that a collector has sent.",
	})
	storeReadsMetric = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_layer_store_reads_total", Help: "A collector's reads of the store for layers that it lacked: whole parts to cache, and ranges that it had no room for.",
	}, []string{"kind"})
	partReadsMetric, rangeReadsMetric = storeReadsMetric.WithLabelValues("part"), storeReadsMetric.WithLabelValues("range")
	cachedBytesMetric                 = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "swarmbox_layer_cached_bytes", Help: "Bytes of layers on a collector's disk.",
	})
)

var errNotCached = sandbox.NotFound("the collector has not cached that part of the layer")

// A layerCache is the parts on a collector's disk, and the reads that fill it.
type layerCache struct {
	disk                 atomic.Pointer[partcache.Cache]
	hits, misses         *semaphore.Weighted
	loading, loadingMore *semaphore.Weighted
	putting              *semaphore.Weighted
	loads                singleflight.Group // by key
	tooSlowAt            atomic.Int64       // in Unix seconds

	mu    sync.Mutex
	ahead map[string]bool // the keys of the layers whose rest is being read
}

func newLayerCache() *layerCache {
	c := &layerCache{
		hits: semaphore.NewWeighted(maxReads), misses: semaphore.NewWeighted(maxReads),
		loading: semaphore.NewWeighted(maxLoads), loadingMore: semaphore.NewWeighted(maxLoadsAhead), putting: semaphore.NewWeighted(maxPuts),
		ahead: map[string]bool{},
	}
	c.disk.Store(new(partcache.Cache))
	return c
}

// tendCache opens the disk in the background, since results must not wait for one that is broken or hung.
func (l *Library) tendCache(dir string, maxBytes int64) {
	defer cachedBytesMetric.Set(0)
	disk, err := partcache.Open(dir, maxBytes)
	if err != nil {
		l.logger.Error("cannot cache layers, so workers will wait for the store", "error", err)
		return
	}
	defer disk.Close()
	l.cache.disk.Store(disk)
	for ctxtime.Beat(l.ctx, trimEvery) {
		disk.Trim()
		cachedBytesMetric.Set(float64(disk.Bytes()))
	}
}

// A piece is some bytes of a layer that are all in one part.
type piece struct {
	layer *nodev1.ImageLayer
	at    int64
	into  []byte
}

// piecesIn cuts the bytes of some ranges where parts end.
func piecesIn(req *nodev1.ReadLayerRequest, data []byte) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		for _, r := range req.Ranges {
			for at, end := int64(r.Offset), int64(r.Offset)+int64(r.Bytes); at < end; {
				size := min(end-at, partBytes-at%partBytes)
				if !yield(piece{req.Layer, at, data[:size]}) {
					return
				}
				at, data = at+size, data[size:]
			}
		}
	}
}

// keyAt depends on the layer's size too, which says where its parts are. So a call with a wrong one spoils no other.
func keyAt(layer *nodev1.ImageLayer, offset int64) partcache.Key {
	named := binary.LittleEndian.AppendUint64(slices.Clip(layer.Sha256), uint64(images.FileBytes(layer)))
	return partcache.Key{Layer: sha256.Sum256(named), Part: uint32(offset / partBytes)}
}

func partSizeAt(layer *nodev1.ImageLayer, offset int64) int64 {
	return min(partBytes, images.FileBytes(layer)-offset/partBytes*partBytes)
}

func (c *layerCache) read(p piece) bool {
	return c.disk.Load().Read(keyAt(p.layer, p.at), p.into, p.at%partBytes)
}

// ReadLayer answers a worker, which checks what it gets against the layer's index.
func (l *Library) ReadLayer(ctx context.Context, req *nodev1.ReadLayerRequest) (*nodev1.ReadLayerResponse, error) {
	size, err := images.CheckRead(req)
	if err != nil {
		return nil, err
	}
	var data []byte
	if err = errNotCached; req.Mode != nodev1.ReadLayerRequest_from_store {
		data, err = l.readHit(ctx, req, size)
	}
	if err == errNotCached && req.Mode != nodev1.ReadLayerRequest_from_cache {
		data, err = l.readMiss(ctx, req, size)
	}
	if err != nil {
		return nil, err
	}
	sentBytesMetric.Add(float64(size))
	return &nodev1.ReadLayerResponse{Data: data}, nil
}

func (l *Library) readHit(ctx context.Context, req *nodev1.ReadLayerRequest, size int) ([]byte, error) {
	if !l.cache.disk.Load().CanRead() { // and the calls that wait for it may have every place
		return nil, errNotCached
	}
	if err := l.cache.hits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.cache.hits.Release(1)
	data := make([]byte, size)
	for p := range piecesIn(req, data) {
		if !l.cache.read(p) {
			return nil, errNotCached
		}
	}
	return data, nil
}

func (l *Library) readMiss(ctx context.Context, req *nodev1.ReadLayerRequest, size int) ([]byte, error) {
	if err := l.cache.misses.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.cache.misses.Release(1)
	data := make([]byte, size)
	err := untilDone(ctx, func() error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(rangesAtOnce)
		for p := range piecesIn(req, data) {
			group.Go(func() error { return l.readPiece(ctx, p, req.Mode) })
		}
		return group.Wait()
	})
	switch err {
	case errDamaged:
		return nil, sandbox.NotFound("the store is down, or lacks a part of the layer")
	case partcache.ErrFull:
		return nil, sandbox.Refused("%v", err)
	default:
		return data, unavailable(err)
	}
}

func (l *Library) readPiece(ctx context.Context, p piece, mode nodev1.ReadLayerRequest_Mode) error {
	stored := storedLayer{ctx, l.shelf, p.layer}
	if mode == nodev1.ReadLayerRequest_from_store {
		_, err := stored.ReadAt(p.into, p.at)
		if cached := (piece{p.layer, p.at, make([]byte, len(p.into))}); err == nil && l.cache.read(cached) && !bytes.Equal(cached.into, p.into) {
			l.cache.disk.Load().Drop(keyAt(p.layer, p.at))
		}
		return err
	}
	err := l.loadPiece(ctx, p)
	if err == errDamaged || err == partcache.ErrFull && mode == nodev1.ReadLayerRequest_needed { // a part that is short may have this piece
		rangeReadsMetric.Inc()
		_, err = stored.ReadAt(p.into, p.at)
	}
	return err
}

// loadPiece reads through the cache. It gives partcache.ErrFull if that has no room.
func (l *Library) loadPiece(ctx context.Context, p piece) error {
	for !l.cache.read(p) {
		if !l.cache.disk.Load().CanWrite() { // so a load of this part may be hung too
			return partcache.ErrFull
		}
		part, err := l.loadPart(ctx, p.layer, p.at)
		if part != nil {
			l.readAhead(p.layer, p.at)
			copy(p.into, part[p.at%partBytes:])
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadPart caches the part that has an offset. It returns the part if it has had to read it, even if it could not then keep it.
// The read goes on if ctx ends.
func (l *Library) loadPart(ctx context.Context, layer *nodev1.ImageLayer, offset int64) ([]byte, error) {
	c, disk, key, size := l.cache, l.cache.disk.Load(), keyAt(layer, offset), partSizeAt(layer, offset)
	load := func() (any, error) {
		if disk.Has(key) {
			return nil, nil
		}
		if age(c.tooSlowAt.Load()) < rangesOnlyFor || !disk.MakeRoom(size) {
			return nil, partcache.ErrFull
		}
		ctx, cancel := progress.Watch(l.ctx, env.Env{}, loadPatience)
		defer cancel()
		partReadsMetric.Inc()
		part := make([]byte, size)
		if _, err := l.shelf.get(ctx, partAt(layer, offset), 0, part); err != nil {
			if errors.Is(err, context.DeadlineExceeded) { // it has moved all the while
				c.tooSlowAt.Store(time.Now().Unix())
			}
			return nil, err
		}
		return part, disk.Put(key, part)
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case loaded := <-c.loads.DoChan(fmt.Sprint(key), func() (any, error) {
		// Callers come and go while the store hangs, so what they leave waiting must not pile up.
		ctx, cancel := context.WithTimeout(l.ctx, loadPatience)
		defer cancel()
		if err := c.loading.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer c.loading.Release(1)
		return load()
	}):
		part, _ := loaded.Val.([]byte)
		return part, loaded.Err
	}
}

// loadParts stops at the first that cannot be had, or kept.
func (l *Library) loadParts(ctx context.Context, layer *nodev1.ImageLayer, offsets []int64) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, at := range offsets {
		if l.cache.disk.Load().Has(keyAt(layer, at)) {
			continue
		}
		if l.cache.loadingMore.Acquire(groupCtx, 1) != nil {
			break
		}
		group.Go(func() error {
			defer l.cache.loadingMore.Release(1)
			_, err := l.loadPart(groupCtx, layer, at)
			return err
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// readAhead follows a miss. It reads the rest of that span, and then the layer's other spans whose home this is.
func (l *Library) readAhead(layer *nodev1.ImageLayer, missed int64) {
	c, key := l.cache, layerKey(layer)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ahead[key] || len(c.ahead) == maxLayersAhead {
		return
	}
	c.ahead[key] = true
	go func() {
		collectors := l.cellCollectors()
		offsets := partsOfSpan(layer, missed)
		for at := int64(0); at < images.FileBytes(layer); at += images.SpanBytes {
			if slices.ContainsFunc(images.Homes(collectors, layer, at, 1), l.isSelf) {
				offsets = append(offsets, partsOfSpan(layer, at)...)
			}
		}
		_ = l.loadParts(l.ctx, layer, offsets) // the next miss begins again
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.ahead, key)
	}()
}

func (l *Library) isSelf(collector *nodev1.Peer) bool { return collector.Address == l.self }

// partsOfSpan returns the offsets of the parts in the span that has an offset.
func partsOfSpan(layer *nodev1.ImageLayer, offset int64) (offsets []int64) {
	start := offset / images.SpanBytes * images.SpanBytes
	for at := start; at < min(start+images.SpanBytes, images.FileBytes(layer)); at += partBytes {
		offsets = append(offsets, at)
	}
	return offsets
}

// CacheLayer keeps a part that it is sent, or else reads what it lacks of a span from the store.
func (l *Library) CacheLayer(ctx context.Context, req *nodev1.CacheLayerRequest) error {
	at, size := int64(req.Offset), int64(len(req.Data))
	if !images.IsValid(req.Layer) || req.Offset >= uint64(images.FileBytes(req.Layer)) || size > 0 && (at%partBytes != 0 || size != partSizeAt(req.Layer, at)) {
		return sandbox.BadRequest("that is no part of the layer")
	}
	if !l.cache.disk.Load().CanWrite() {
		return unavailable(partcache.ErrFull)
	}
	if size > 0 {
		if err := l.cache.putting.Acquire(ctx, 1); err != nil {
			return err
		}
		defer l.cache.putting.Release(1)
		return unavailable(l.cache.disk.Load().Put(keyAt(req.Layer, at), req.Data))
	}
	return unavailable(l.loadParts(ctx, req.Layer, partsOfSpan(req.Layer, at)))
}
