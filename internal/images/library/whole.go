package library

import (
	"context"

	"golang.org/x/sync/errgroup"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// HasLost reports whether the store is up, and lacks a layer of an image that no registry can give again. It reads no chunk.
func (l *Library) HasLost(ctx context.Context, image *nodev1.Image) (bool, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(layersAtOnce)
	for _, layer := range layersOf(image.File) {
		if layer.MadeHere {
			group.Go(func() error {
				if err := l.shelf.checkEnd(ctx, layer); err != errDamaged {
					return err
				}
				return l.verify(ctx, layer, nil)
			})
		}
	}
	if err := group.Wait(); err != errDamaged {
		return false, unavailable(err)
	}
	return true, nil
}
