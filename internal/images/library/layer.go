package library

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/images/registry"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	maxConversions = 4
	// A conversion reports its progress this often, and one that is silent for so long is given to the layer's next collector.
	progressEvery, silenceLimit = 250 * time.Millisecond, 5 * time.Second
	// collectorsOfLayer are asked to convert it, before the collector that wants it does so itself.
	collectorsOfLayer = 2
	// A record of this kind says what a registry's layer was converted to. It does not keep that in the store.
	convertedPrefix = "converted-"
)

// obtainLayer returns a layer that is in this collector's store, and held there. If req is without the store, it is only cached.
func (l *Library) obtainLayer(ctx context.Context, req *nodev1.ConvertLayerRequest, note func(*nodev1.ConvertLayerProgress)) (*nodev1.ImageLayer, error) {
	layer, err := l.delegate(ctx, req, note)
	if err == nil && l.damage.has(layer) {
		damaged := layer
		req.Again = true
		if layer, err = l.delegate(ctx, req, note); err == nil && layerKey(layer) == layerKey(damaged) {
			l.damage.forget(layer)
		}
	}
	return layer, err
}

func (l *Library) delegate(ctx context.Context, req *nodev1.ConvertLayerRequest, note func(*nodev1.ConvertLayerProgress)) (*nodev1.ImageLayer, error) {
	l.mu.Lock()
	collectors := l.collectors
	l.mu.Unlock()
	var last *nodev1.ConvertLayerProgress
	receive := func(progress *nodev1.ConvertLayerProgress) error {
		last = progress
		note(progress)
		return nil
	}
	for _, other := range images.Rank(collectors, req.Digest, collectorsOfLayer) {
		if other.Address == l.self {
			break
		}
		if l.convertAt(ctx, other, req, receive) != io.EOF {
			continue
		}
		if last.GetError() != nil {
			return nil, last.Error
		}
		if images.IsValid(last.GetLayer()) && (req.WithoutStore || l.shelf.checkEnd(ctx, last.Layer) == nil) { // its cell may have another store
			return last.Layer, nil
		}
	}
	if err := l.ConvertLayer(ctx, req, receive); err != nil {
		return nil, err
	}
	if last.Error != nil {
		return nil, last.Error
	}
	return last.Layer, nil
}

// convertAt returns io.EOF if the other collector has said all that it had to.
func (l *Library) convertAt(ctx context.Context, other *nodev1.Peer, req *nodev1.ConvertLayerRequest, receive func(*nodev1.ConvertLayerProgress) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silenceLimit, cancel)
	defer silence.Stop()
	stream, err := l.dial(other).ConvertLayer(ctx, req)
	for err == nil {
		var progress *nodev1.ConvertLayerProgress
		if progress, err = stream.Recv(); err == nil {
			silence.Reset(silenceLimit)
			err = receive(progress)
		}
	}
	return err
}

// ConvertLayer puts a registry's layer in the store and in some collectors' caches, unless it is there.
func (l *Library) ConvertLayer(ctx context.Context, req *nodev1.ConvertLayerRequest, send func(*nodev1.ConvertLayerProgress) error) error {
	source, err := l.registry.Source(req.Image, req.RegistryAuth)
	if err != nil {
		return err
	}
	c := &conversion{Library: l, req: req, source: source, place: place{registry: registryOf(source)}}
	ended := make(chan *nodev1.ConvertLayerProgress, 1)
	go func() {
		if layer, err := c.run(ctx); err != nil {
			ended <- &nodev1.ConvertLayerProgress{Error: source.Explain(fmt.Errorf("layer %d: %w", req.Number, err))}
		} else {
			ended <- &nodev1.ConvertLayerProgress{Layer: layer, DownloadedBytes: req.Bytes, Point: l.tracker.nextPoint(layer)}
		}
	}()
	for tick := time.Tick(progressEvery); err == nil; {
		select {
		case last := <-ended:
			return send(last)
		case <-tick:
			err = send(&nodev1.ConvertLayerProgress{DownloadedBytes: c.downloaded.Load(), InTheWay: c.place.waiters.Load() > 0})
		}
	}
	return err
}

type conversion struct {
	*Library
	req        *nodev1.ConvertLayerRequest
	source     *registry.Source
	place      place
	downloaded atomic.Int64
}

// Write counts progress.
func (c *conversion) Write(b []byte) (int, error) {
	c.downloaded.Add(int64(len(b)))
	return len(b), nil
}

// run gives nobody a layer for knowing its digest. A registry is believed that a repository has a layer only once it has sent that itself.
func (c *conversion) run(ctx context.Context) (*nodev1.ImageLayer, error) {
	record := fmt.Sprintf("%s%s%x", convertedPrefix, packFormat, sha256.Sum256([]byte(c.source.Registry()+"@"+c.req.Digest)))
	remote, err := c.source.Layer(ctx, c.req.Digest, c.req.Bytes)
	if err != nil {
		return nil, err
	}
	defer remote.Close()
	layer, err := c.recall(ctx, record)
	if layer == nil && err == nil {
		unlock, lockErr := c.conversions.lock(ctx, record)
		if lockErr != nil {
			return nil, lockErr
		}
		defer unlock()
		if layer, err = c.recall(ctx, record); layer == nil && err == nil {
			return c.download(ctx, remote, record)
		}
		unlock()
	}
	if err != nil {
		return nil, registry.AsOutage(err)
	}
	if err := remote.CheckAccess(); err != nil {
		return nil, err
	}
	if !c.req.WithoutStore {
		_ = c.cacheLayer(ctx, c.req.CellCollectors, layer, nil) // it only saves time
	}
	return layer, nil
}

// recall returns nil unless the layer is where the request wants it.
func (c *conversion) recall(ctx context.Context, record string) (*nodev1.ImageLayer, error) {
	if c.req.Again {
		return nil, nil
	}
	c.mu.Lock()
	unstored := c.unstored[record]
	c.mu.Unlock()
	if c.req.WithoutStore {
		if unstored == nil || !(cachedLayer{ctx, c.Library, c.req.CellCollectors, unstored}).isWhole() {
			return nil, nil
		}
		return unstored, nil
	}
	image, err := c.shelf.lookUp(ctx, record)
	layers := layersOf(image.GetFile())
	if len(layers) == 0 && unstored != nil && err == nil { // it may have been stored since
		layers = []*nodev1.ImageLayer{unstored}
	}
	if len(layers) == 0 {
		return nil, err
	}
	if missing, err := c.shelf.adopt(ctx, layers); err != nil || len(missing) > 0 {
		return nil, err
	}
	return layers[0], nil
}

func (c *conversion) download(ctx context.Context, remote io.Reader, record string) (*nodev1.ImageLayer, error) {
	if err := c.converting.take(ctx, &c.place); err != nil {
		return nil, err
	}
	defer c.converting.leave(&c.place)
	spool, err := newSpool()
	if err != nil {
		return nil, registry.AsOutage(err)
	}
	defer spool.file.Close()
	writer := convert.NewLayerWriter(spool, c.maxBytes)
	writer.BeforeGrowingLarge = func() error { return c.converting.growLarge(ctx, &c.place) }
	if err := writer.AddArchive(ctx, io.TeeReader(remote, c)); err != nil {
		return nil, err
	}
	layer, err := writer.Close()
	if err != nil {
		return nil, err
	}
	cached := make(chan error, 1)
	go func() { cached <- c.cacheLayer(ctx, c.req.CellCollectors, layer, spool) }()
	if c.req.WithoutStore {
		if err := <-cached; err != nil {
			return nil, registry.AsOutage(fmt.Errorf("the store is down, and it cannot be cached: %w", err))
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		makeRoom(c.unstored, maxTracked)
		c.unstored[record] = layer
		return layer, nil
	}
	defer func() { <-cached }() // which only saves time
	if err := c.shelf.putLayer(ctx, layer, spool); err != nil {
		return nil, registry.AsOutage(err)
	}
	image := &nodev1.Image{File: images.FileOf(&nodev1.ImageManifest{Layers: []*nodev1.ImageLayer{layer}})}
	return layer, registry.AsOutage(insist(ctx, func() error { return c.shelf.writeRecord(ctx, record, &nodev1.ImageRecord{Image: image}) }))
}
