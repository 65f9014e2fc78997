package library

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// UseImage holds the layers of an image that a worker has mounted, or looks into a read of one that has failed.
// The error is lost if the store has damaged what was read, and this collector cannot have that converted again.
func (l *Library) UseImage(ctx context.Context, req *nodev1.UseImageRequest) (resp *nodev1.UseImageResponse, err error) {
	if req.Failed == nil {
		err = l.shelf.hold(ctx, layersOf(req.File))
	} else if _, err = images.CheckRead(req.Failed); err == nil && l.verify(ctx, req.Failed.Layer, req.Failed.Ranges) == errDamaged {
		if err = l.shelf.noteFailedRead(ctx, req.Failed); err == nil && !l.repair(req.Failed.Layer) {
			return nil, sandbox.Lost("%v", errDamaged)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return &nodev1.UseImageResponse{Collectors: l.collectors}, unavailable(err)
}

// verify checks a layer's index, and the chunks in some ranges. It notes the layer as damaged if it returns errDamaged.
func (l *Library) verify(ctx context.Context, layer *nodev1.ImageLayer, ranges []*nodev1.ByteRange) error {
	check := func() error {
		file := storedLayer{ctx, l.shelf, layer}
		index, err := images.ReadIndex(file, layer)
		for r := 0; err == nil && r < len(ranges); r++ {
			start, end := int64(ranges[r].Offset), int64(ranges[r].Offset)+int64(ranges[r].Bytes)
			for i := index.Chunks.FromStored(start); err == nil && i < len(index.Chunks) && index.Chunks[i].StoredAt < end; i++ {
				err = index.Chunks[i].Check(file)
			}
		}
		if errors.Is(err, images.ErrDamaged) {
			return errDamaged
		}
		return err
	}
	if err := check(); err != errDamaged {
		return err
	}
	if err := l.shelf.probe(ctx); err != nil { // a store that has vanished has no objects either
		return err
	}
	err := check()
	if err == errDamaged && l.damage.note(layer) {
		l.logger.Error("the store has damaged or lost a layer", "layer", layerKey(layer))
	}
	return err
}

// repair checks a name that has a layer, if it knows one. It waits for no create, since sandboxes may be waiting to read it.
func (l *Library) repair(layer *nodev1.ImageLayer) (hasName bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range l.names {
		if (n.err == nil || n.err.Retryable) && bytes.Contains(n.latest.GetFile().GetManifest(), layer.Sha256) {
			if n.checked == nil {
				n.checked = make(chan struct{})
				go l.check(n, 0)
			}
			return true
		}
	}
	return false
}

// damage is the layers that the store is known to have damaged.
type damage struct {
	mu     sync.Mutex
	layers map[string]bool // by key
}

func (d *damage) note(layer *nodev1.ImageLayer) (isNew bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.layers == nil {
		d.layers = map[string]bool{}
	}
	makeRoom(d.layers, maxTracked)
	isNew, d.layers[layerKey(layer)] = !d.layers[layerKey(layer)], true
	return isNew
}

func (d *damage) forget(layer *nodev1.ImageLayer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.layers, layerKey(layer))
}

func (d *damage) has(layer *nodev1.ImageLayer) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.layers) > 0 && d.layers[layerKey(layer)]
}

func (d *damage) touches(file *nodev1.ImageFile) bool {
	return slices.ContainsFunc(layersOf(file), d.has)
}
