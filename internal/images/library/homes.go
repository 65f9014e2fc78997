package library

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/images"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A pull has each span of a layer cached by two collectors of its image's cell. cached.go is their side.
const (
	// A collector has cacheTimeout for one call. One that has missed that is left out of pulls for avoidSilentFor.
	cacheTimeout, avoidSilentFor = 10 * time.Second, 30 * time.Second
	// cacheAgainAfter is how often the pulls of an image that is already stored look whether it is still cached.
	cacheAgainAfter = 10 * time.Second
	maxRecachings   = 4
)

var errNoHome = errors.New("no collector has that part of the layer")

// homesOf returns a span's home, and the collector with its copy. That is the next in their order that is in another zone,
// so it is the first that workers find when the home's zone is lost.
func homesOf(collectors []*nodev1.Peer, layer *nodev1.ImageLayer, offset int64) []*nodev1.Peer {
	ranked := images.Homes(collectors, layer, offset, len(collectors))
	if len(ranked) < 2 {
		return ranked
	}
	elsewhere := slices.IndexFunc(ranked, func(p *nodev1.Peer) bool { return p.Zone != ranked[0].Zone })
	return []*nodev1.Peer{ranked[0], ranked[max(elsewhere, 1)]}
}

func (l *Library) cacheAt(ctx context.Context, home *nodev1.Peer, req *nodev1.CacheLayerRequest) (err error) {
	if l.silent.Has(home.Address) {
		return errNoHome
	}
	callCtx, cancel := context.WithTimeout(ctx, cacheTimeout)
	defer cancel()
	if l.isSelf(home) {
		err = untilDone(callCtx, func() error { return l.CacheLayer(callCtx, req) })
	} else {
		_, err = l.dial(home).CacheLayer(callCtx, req)
	}
	if callCtx.Err() != nil && ctx.Err() == nil {
		l.silent.Note(home.Address, avoidSilentFor)
	}
	return err
}

// untilDone is for a call that may wait for a hung disk, which heeds no context.
func untilDone(ctx context.Context, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// cacheAtHomes fails unless a home or a copy has done it.
func (l *Library) cacheAtHomes(ctx context.Context, collectors []*nodev1.Peer, req *nodev1.CacheLayerRequest) error {
	homes := homesOf(collectors, req.Layer, int64(req.Offset))
	errs := make([]error, len(homes))
	var calls sync.WaitGroup
	for i, home := range homes {
		calls.Go(func() { errs[i] = l.cacheAt(ctx, home, req) })
	}
	calls.Wait()
	if slices.Contains(errs, nil) {
		return nil
	}
	return cmp.Or(append(errs, errNoHome)...)
}

// cacheLayer has some of a cell's collectors cache a layer. If file is nil, they read what they lack from the store.
func (l *Library) cacheLayer(ctx context.Context, collectors []*nodev1.Peer, layer *nodev1.ImageLayer, file io.ReaderAt) error {
	group, step := new(errgroup.Group), int64(partBytes)
	if group.SetLimit(partsAtOnce); file == nil {
		step = images.SpanBytes
	}
	for at := int64(0); at < images.FileBytes(layer) && len(collectors) > 0; at += step {
		group.Go(func() error {
			req := &nodev1.CacheLayerRequest{Layer: layer, Offset: uint64(at)}
			if file != nil {
				req.Data = make([]byte, partSizeAt(layer, at))
				if _, err := file.ReadAt(req.Data, at); err != nil {
					return err
				}
			}
			return l.cacheAtHomes(ctx, collectors, req)
		})
	}
	return group.Wait()
}

// cacheAgain is for a pull of an image that the store has already, which does not wait for it. It is called with mu held.
func (l *Library) cacheAgain(n *name) {
	if n.isCaching || time.Since(n.cachedAt) < cacheAgainAfter {
		return
	}
	n.isCaching = true
	go func(layers []*nodev1.ImageLayer) {
		l.recaching <- struct{}{}
		for _, layer := range layers {
			_ = l.cacheLayer(l.ctx, l.cellCollectors(), layer, nil) // or else a read does
		}
		<-l.recaching
		l.mu.Lock()
		defer l.mu.Unlock()
		n.isCaching, n.cachedAt = false, time.Now()
	}(layersOf(n.latest.GetFile()))
}

// A cachedLayer is a layer's file on the disks of a cell's collectors. What it reads is not checked against the index.
type cachedLayer struct {
	ctx        context.Context
	library    *Library
	collectors []*nodev1.Peer
	layer      *nodev1.ImageLayer
}

func (c cachedLayer) ReadAt(into []byte, offset int64) (done int, err error) {
	for done < len(into) {
		at := offset + int64(done)
		data, err := c.read(at, min(int64(len(into)-done), images.MaxReadBytes-at%images.MaxReadBytes))
		if err != nil {
			return done, err
		}
		done += copy(into[done:], data)
	}
	return done, nil
}

func (c cachedLayer) read(offset, size int64) ([]byte, error) {
	l, ranges := c.library, []*nodev1.ByteRange{{Offset: uint64(offset), Bytes: uint32(size)}}
	req := &nodev1.ReadLayerRequest{Layer: c.layer, Ranges: ranges, Mode: nodev1.ReadLayerRequest_from_cache}
	for _, home := range images.Homes(c.collectors, c.layer, offset, len(c.collectors)) {
		if l.silent.Has(home.Address) {
			continue
		}
		ctx, cancel := context.WithTimeout(c.ctx, cacheTimeout)
		resp, err := l.dial(home).ReadLayer(ctx, req)
		if ctx.Err() != nil && c.ctx.Err() == nil {
			l.silent.Note(home.Address, avoidSilentFor)
		}
		cancel()
		if err == nil && int64(len(resp.Data)) == size {
			return resp.Data, nil
		}
	}
	return nil, errNoHome
}

// isWhole reports whether some collector has the start of each part.
func (c cachedLayer) isWhole() bool {
	for at := int64(0); at < images.FileBytes(c.layer); at += partBytes {
		if _, err := c.read(at, 1); err != nil {
			return false
		}
	}
	return true
}

// storeFromCache puts a layer that the store lacks there, if the cell's collectors have a sound copy.
func (l *Library) storeFromCache(ctx context.Context, layer *nodev1.ImageLayer) error {
	unlock, err := l.conversions.lock(ctx, layerKey(layer))
	if err != nil {
		return err
	}
	defer unlock()
	if err := l.shelf.checkEnd(ctx, layer); err != errDamaged {
		return err
	}
	spool, err := newSpool()
	if err != nil {
		return err
	}
	defer spool.file.Close()
	cached := io.NewSectionReader(cachedLayer{ctx, l, l.cellCollectors(), layer}, 0, images.FileBytes(layer))
	if _, err := io.CopyBuffer(spool, cached, make([]byte, images.MaxReadBytes)); err != nil {
		return err
	}
	if err := images.Check(spool, layer); err != nil {
		return err
	}
	if err = l.shelf.putLayer(ctx, layer, spool); err == nil {
		l.damage.forget(layer)
	}
	return err
}
