package imagetest

import (
	"context"
	"io"
	"iter"
	"sync"

	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

// Generate returns a layer that the registry does not hold, but makes again for each read. The entries must be the same each time.
func (r *Registry) Generate(entries iter.Seq[Entry]) (v1.Layer, error) {
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) {
		out, in := io.Pipe()
		go func() { in.CloseWithError(writeLayer(in, entries)) }()
		return out, nil
	}, tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return nil, err
	}
	digest, err := layer.Digest()
	r.blobs.generated.Store(digest, layer)
	return layer, err
}

type blobStore interface {
	registry.BlobHandler
	registry.BlobStatHandler
	registry.BlobPutHandler
}

// blobs lays the generated layers over those that were pushed.
type blobs struct {
	blobStore
	generated sync.Map // of v1.Layer, by v1.Hash
}

func (b *blobs) Stat(ctx context.Context, repository string, digest v1.Hash) (int64, error) {
	if layer, ok := b.generated.Load(digest); ok {
		return layer.(v1.Layer).Size()
	}
	return b.blobStore.Stat(ctx, repository, digest)
}

func (b *blobs) Get(ctx context.Context, repository string, digest v1.Hash) (io.ReadCloser, error) {
	if layer, ok := b.generated.Load(digest); ok {
		return layer.(v1.Layer).Compressed()
	}
	return b.blobStore.Get(ctx, repository, digest)
}
