package cache

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/images/server"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A fakeCollector has one layer, and keeps the reports of what was read of it.
type fakeCollector struct {
	nodev1.CollectorClient
	layer   bytes.Buffer
	reports [][]uint32
}

func (*fakeCollector) UseImage(context.Context, *nodev1.UseImageRequest, ...grpc.CallOption) (*nodev1.UseImageResponse, error) {
	return &nodev1.UseImageResponse{}, nil
}

func (f *fakeCollector) FindLayer(_ context.Context, req *nodev1.FindLayerRequest, _ ...grpc.CallOption) (*nodev1.FindLayerResponse, error) {
	if req.Reads != nil {
		f.reports = append(f.reports, req.Reads.Chunks)
	}
	return &nodev1.FindLayerResponse{}, nil
}

func (f *fakeCollector) ReadLayer(_ context.Context, req *nodev1.ReadLayerRequest, _ ...grpc.CallOption) (*nodev1.ReadLayerResponse, error) {
	resp := &nodev1.ReadLayerResponse{}
	for _, r := range req.Ranges {
		resp.Data = append(resp.Data, f.layer.Bytes()[r.Offset:][:r.Bytes]...)
	}
	return resp, nil
}

// The rest of an image is fetched from 5 s after its launch, and the last report comes after 10 s.
func TestFirstReadsAreReportedThoughTheRestOfTheLayerHasComeSince(t *testing.T) {
	collector, content := &fakeCollector{}, make([]byte, smallLayersBytes+images.ChunkBytes)
	rand.Read(content)
	writer := convert.NewLayerWriter(&collector.layer, 1<<30)
	require.NoError(t, writer.AddArchive(t.Context(), bytes.NewReader(imagetest.Layer(imagetest.File("large", 0o644, string(content))))))
	name, err := writer.Close()
	require.NoError(t, err)
	image := &nodev1.Image{File: images.FileOf(&nodev1.ImageManifest{Layers: []*nodev1.ImageLayer{name}})}

	var source *server.Source
	c, err := Open(Config{
		Dir: filepath.Join(t.TempDir(), "images"), MaxBytes: DefaultMaxBytes, Self: &nodev1.Peer{Address: "worker"}, Logger: slog.New(slog.DiscardHandler),
		Collectors: func() []string { return []string{"collector"} },
		Collector:  func(*nodev1.Peer) nodev1.CollectorClient { return collector },
		Mount: func(s *server.Source) (*server.Mount, error) {
			source = s
			return &server.Mount{Unmount: func() {}}, nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	mountImage := func() *layer {
		m := &mount{}
		m.ctx, m.cancel = context.WithCancel(t.Context())
		require.NoError(t, c.fetchAndMount(m, image, &progress{}))
		t.Cleanup(func() { c.unmount(m) })
		return m.layers[0]
	}

	l := mountImage()
	require.NoError(t, l.fetchAll(t.Context(), l.all(), 1, &progress{}))
	source.NoteReads(0, []uint32{1})
	mountImage()
	source.NoteReads(0, []uint32{2})
	require.Equal(t, [][]uint32{{1}}, collector.reports, "the second mount had all of the layer from the first")
}
