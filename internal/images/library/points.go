package library

import (
	"math/rand/v2"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An image's point says which workers its creates go to. Images of one base share a point, so that fewer workers fetch the base,
// but only a few do, so that a base of thousands is no herd. journal/image-placement.md has the figures.
const imagesPerPoint, minBaseBytes = 4, 8 << 20

// nextPoint is called on a layer's own collector, for each image that has the layer.
func (t *tracker) nextPoint(base *nodev1.ImageLayer) uint64 {
	if base.ChunkBytes < minBaseBytes {
		return rand.Uint64()
	}
	layer := t.find(layerKey(base))
	t.mu.Lock()
	defer t.mu.Unlock()
	if layer.imagesAtPoint == 0 {
		layer.point = rand.Uint64()
	}
	layer.imagesAtPoint = (layer.imagesAtPoint + 1) % imagesPerPoint
	return layer.point
}

// choosePoint takes an image's base to be the largest of its layers but the last.
func choosePoint(layers []*nodev1.ImageLayer, points []uint64) uint64 {
	if len(layers) == 0 {
		return 0
	}
	base := 0
	for i := range len(layers) - 1 {
		if layers[i].ChunkBytes > layers[base].ChunkBytes {
			base = i
		}
	}
	return points[base]
}
