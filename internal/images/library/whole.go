package library

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A condition is how an image's layers are in the store. The worst is the greatest.
type condition int

const (
	// intact also stands for a layer that is being converted again.
	intact condition = iota
	// needsMender means that a registry's layer is damaged, and this collector knows no name that has it.
	needsMender
	beyondRepair
)

// conditionOf fails if the store is down. It reads only the chunks that a worker has failed to.
func (l *Library) conditionOf(ctx context.Context, layers []*nodev1.ImageLayer) (condition, error) {
	conditions := make([]condition, len(layers))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(layersAtOnce)
	for i, layer := range layers {
		group.Go(func() error {
			failed, err := l.shelf.failedRead(ctx, layer)
			if err != nil {
				return err
			}
			if err := l.shelf.checkEnd(ctx, layer); err != errDamaged && failed == nil {
				return err
			}
			switch err := l.verify(ctx, layer, failed); {
			case err != errDamaged:
				return err
			case layer.MadeHere:
				conditions[i] = beyondRepair
			case !l.repair(layer):
				conditions[i] = needsMender
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Max(append(conditions, intact)), err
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
