package library

import (
	"context"

	"golang.org/x/sync/errgroup"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// HasLost reports whether the store is up, and lacks a layer of an image that no registry can give again.
// It reads only the chunks that a worker has failed to.
func (l *Library) HasLost(ctx context.Context, image *nodev1.Image) (bool, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(layersAtOnce)
	for _, layer := range layersOf(image.File) {
		if layer.MadeHere {
			group.Go(func() error {
				failed, err := l.shelf.failedRead(ctx, layer)
				if err != nil {
					return err
				}
				if err := l.shelf.checkEnd(ctx, layer); err != errDamaged && failed == nil {
					return err
				}
				return l.verify(ctx, layer, failed)
			})
		}
	}
	if err := group.Wait(); err != errDamaged {
		return false, unavailable(err)
	}
	return true, nil
}

// failedPart names an object beside a layer's parts, which says where that was last found damaged. So every collector knows where to look.
const failedPart = "failed"

func (s *shelf) noteFailedRead(ctx context.Context, read *nodev1.ReadLayerRequest) error {
	data, _ := read.MarshalVT() // it has been decoded
	return s.write(ctx, objectOf(layerKey(read.Layer), failedPart), data)
}

// failedRead returns nil if none has been noted.
func (s *shelf) failedRead(ctx context.Context, layer *nodev1.ImageLayer) ([]*nodev1.ByteRange, error) {
	data, err := s.readOnce(ctx, objectOf(layerKey(layer), failedPart), maxRecordBytes)
	read := &nodev1.ReadLayerRequest{}
	if err == errDamaged || read.UnmarshalVT(data) != nil {
		return nil, nil
	}
	return read.Ranges, err
}
