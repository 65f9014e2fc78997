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

const smallReadsAtOnce = 128

// eachLayer is for small reads, and stops at the first error.
func eachLayer(ctx context.Context, layers []*nodev1.ImageLayer, do func(context.Context, int, *nodev1.ImageLayer) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(smallReadsAtOnce)
	for i, layer := range layers {
		group.Go(func() error { return do(ctx, i, layer) })
	}
	return group.Wait()
}

// A suspect is a layer whose end is missing, or of which a worker has failed to read some ranges.
type suspect = nodev1.ReadLayerRequest

// suspects is only a hint, so it needs no guard.
func (s *shelf) suspects(ctx context.Context, layers []*nodev1.ImageLayer) ([]*suspect, error) {
	found, direct := make([]*suspect, len(layers)), s.unguarded()
	err := eachLayer(ctx, layers, func(ctx context.Context, i int, layer *nodev1.ImageLayer) error {
		failed, err := direct.failedRead(ctx, layer)
		if err != nil {
			return err
		}
		if err := direct.checkEnd(ctx, layer); err != errDamaged && failed == nil {
			return err
		}
		found[i] = &suspect{Layer: layer, Ranges: failed}
		return nil
	})
	return slices.DeleteFunc(found, func(s *suspect) bool { return s == nil }), err
}

// conditionOf fails if the store is down. It reads only the chunks that a worker has failed to.
func (l *Library) conditionOf(ctx context.Context, layers []*nodev1.ImageLayer) (condition, error) {
	suspects, err := l.shelf.suspects(ctx, layers)
	if err != nil {
		return intact, err
	}
	conditions := make([]condition, len(suspects))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(layersAtOnce)
	for i, s := range suspects {
		group.Go(func() error {
			switch err := l.verify(ctx, s.Layer, s.Ranges); {
			case err != errDamaged:
				return err
			case s.Layer.MadeHere:
				conditions[i] = beyondRepair
			case !l.repair(s.Layer):
				conditions[i] = needsMender
			}
			return nil
		})
	}
	err = group.Wait()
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
	data, err := s.read(ctx, objectOf(layerKey(layer), failedPart), maxRecordBytes)
	read := &nodev1.ReadLayerRequest{}
	if err == errDamaged || read.UnmarshalVT(data) != nil {
		return nil, nil
	}
	return read.Ranges, err
}
