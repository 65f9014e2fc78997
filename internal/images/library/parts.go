package library

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/images"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A layer's file is cut into the objects layer-SHA256-N. They count from its end, and the one numbered 0 is written last and
// deleted first. So the store has a layer if it has that part.
const (
	layerPrefix            = "layer-"
	partBytes, partsAtOnce = images.PartBytes, 8
)

func layerKey(layer *nodev1.ImageLayer) string { return hex.EncodeToString(layer.Sha256) }

func objectOf(key string, part any) string { return fmt.Sprintf("%s%s-%v", layerPrefix, key, part) }

// partAt returns the object that has an offset.
func partAt(layer *nodev1.ImageLayer, offset int64) string {
	return objectOf(layerKey(layer), (images.FileBytes(layer)-1)/partBytes-offset/partBytes)
}

// layersOf returns nothing for a file that is nil or damaged.
func layersOf(file *nodev1.ImageFile) []*nodev1.ImageLayer {
	manifest, _ := images.ManifestOf(file)
	return manifest.GetLayers()
}

// A storedLayer is a layer's file in the store. What it reads is not checked.
type storedLayer struct {
	ctx   context.Context
	shelf *shelf
	layer *nodev1.ImageLayer
}

func (s storedLayer) ReadAt(into []byte, offset int64) (done int, err error) {
	for done < len(into) {
		at := offset + int64(done)
		n, err := s.shelf.get(s.ctx, partAt(s.layer, at), at%partBytes, into[done:min(len(into), done+int(partBytes-at%partBytes))])
		if err != nil {
			return done, err
		}
		done += n
	}
	return done, nil
}

// checkEnd returns errDamaged if the store lacks a layer.
func (s *shelf) checkEnd(ctx context.Context, layer *nodev1.ImageLayer) error {
	_, err := storedLayer{ctx, s, layer}.ReadAt(make([]byte, 1), images.FileBytes(layer)-1)
	return err
}

func (s *shelf) lacksBothEnds(ctx context.Context, layer *nodev1.ImageLayer) (bool, error) {
	if err := s.checkEnd(ctx, layer); err != errDamaged {
		return false, err
	}
	if images.FileBytes(layer) <= partBytes {
		return true, nil
	}
	hasBegun, err := s.hasBytes(ctx, partAt(layer, 0), 1)
	return !hasBegun, err
}

// putPart takes as long as the part goes on moving, since many share the link to a store that may be slow.
func (s *shelf) putPart(ctx context.Context, name string, data []byte) error {
	folder, err := s.folder()
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	ctx, cancel := progress.Watch(ctx, env.Env{}, storeTimeout)
	defer cancel()
	return s.store.Put(ctx, folder, name, data)
}

// putLayer holds a layer, and writes the parts that are missing or wrong. So it resumes, and repairs.
// If the store has neither end of the layer, there is nothing to resume, and it writes the parts without reading them.
func (s *shelf) putLayer(ctx context.Context, layer *nodev1.ImageLayer, file io.ReaderAt) error {
	unlock, err := s.writing.lock(ctx, layerKey(layer))
	if err != nil {
		return err
	}
	defer unlock()
	var isNew bool
	err = insist(ctx, func() (err error) {
		if !s.held.of(layer).isAdopted {
			if _, err := s.adopt(ctx, []*nodev1.ImageLayer{layer}); err != nil {
				return err
			}
		}
		isNew, err = s.unguarded().lacksBothEnds(ctx, layer)
		return err
	})
	if err != nil {
		return err
	}
	put := func(ctx context.Context, at int64) error {
		name, size := partAt(layer, at), min(partBytes, images.FileBytes(layer)-at)
		data := make([]byte, size)
		if _, err := file.ReadAt(data, at); err != nil {
			return err
		}
		return insist(ctx, func() error {
			if !isNew {
				stored := make([]byte, size)
				if _, err := s.unguarded().get(ctx, name, 0, stored); err == nil && bytes.Equal(data, stored) {
					return s.check(ctx) // an earlier try may have left it in another store
				} else if err != nil && err != errDamaged {
					return err
				}
			}
			return s.putPart(ctx, name, data)
		})
	}
	last := (images.FileBytes(layer) - 1) / partBytes * partBytes
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	for at := int64(0); at < last; at += partBytes {
		group.Go(func() error {
			if err := groupCtx.Err(); err != nil {
				return err
			}
			return put(groupCtx, at)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return put(ctx, last)
}
