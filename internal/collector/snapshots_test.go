package collector

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A watchedStore shows each read and write to before.
type watchedStore struct {
	store.Store
	before func(ctx context.Context, name string)
}

func (s watchedStore) Put(ctx context.Context, folder, name string, data []byte) error {
	s.before(ctx, name)
	return s.Store.Put(ctx, folder, name, data)
}

func (s watchedStore) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	s.before(ctx, name)
	return s.Store.Get(ctx, folder, name, offset, into)
}

type layerFile struct {
	*nodev1.ImageLayer
	data []byte
}

func (f layerFile) is(layer *nodev1.ImageLayer) bool { return bytes.Equal(f.Sha256, layer.Sha256) }

func newLayerFile(t *testing.T, chunks int) layerFile {
	var file bytes.Buffer
	w, chunk := images.Writer{To: &file, Plain: true}, make([]byte, images.ChunkBytes)
	for i := range chunks {
		rand.Read(chunk)
		require.NoError(t, w.Add(int64(i*len(chunk)), chunk))
	}
	layer, err := w.CloseLayer(nil)
	require.NoError(t, err)
	return layerFile{layer, file.Bytes()}
}

func (c client) sendLayer(layer layerFile) error {
	stream, err := c.StoreLayer(c.t.Context())
	if err != nil {
		return err
	}
	for piece := range slices.Chunk(layer.data, images.MaxReadBytes) {
		if err := stream.Send(&nodev1.StoreLayerRequest{Layer: layer.ImageLayer, Data: piece}); err == io.EOF {
			break
		}
	}
	_, err = stream.CloseAndRecv()
	return err
}

func rootOf(seq uint64) string {
	return sandbox.SnapshotRoot(sandbox.ExitSnapshotName(sandbox.ID{Incarnation: 1, Seq: seq}))
}

// storeSnapshot makes a worker's calls, and returns the layers that the last of them found missing.
func (c client) storeSnapshot(seq uint64, layers ...layerFile) ([]*nodev1.ImageLayer, error) {
	manifest := &nodev1.ImageManifest{}
	for _, layer := range layers {
		manifest.Layers = append(manifest.Layers, layer.ImageLayer)
	}
	req := &nodev1.KeepImageRequest{
		Root: rootOf(seq), DryRun: true,
		Image: &nodev1.Image{File: images.FileOf(manifest)}, UntilS: time.Now().Add(time.Hour).Unix(),
	}
	resp, err := c.KeepImage(c.t.Context(), req)
	for _, layer := range layers {
		if err == nil && slices.ContainsFunc(resp.Missing, layer.is) {
			err = c.sendLayer(layer)
		}
	}
	if req.DryRun = false; err == nil {
		resp, err = c.KeepImage(c.t.Context(), req)
	}
	return resp.GetMissing(), err
}

func (c client) mustStoreSnapshot(seq uint64, layers ...layerFile) {
	missing, err := c.storeSnapshot(seq, layers...)
	require.NoError(c.t, err)
	require.Empty(c.t, missing)
}

func TestASnapshotCostsOneReadForEachLayerOfItsImageAndOneOfTheCellsID(t *testing.T) {
	c := newProvingCell(t)
	var all, ofID atomic.Int64
	collector := c.startOn(t, watchedStore{c.objects, func(_ context.Context, name string) {
		if all.Add(1); strings.HasPrefix(name, idPrefix) {
			ofID.Add(1)
		}
	}}).await(true)
	var image []layerFile
	for range 20 {
		image = append(image, newLayerFile(t, 1))
	}
	collector.mustStoreSnapshot(1, image...)
	// The collector's own work can only add requests, so the cheapest of several counts.
	var alls, ofIDs []int64
	for seq := range uint64(5) {
		all.Store(0)
		ofID.Store(0)
		collector.mustStoreSnapshot(2+seq, append(image, newLayerFile(t, 1))...)
		alls, ofIDs = append(alls, all.Load()), append(ofIDs, ofID.Load())
	}
	t.Logf("%d requests, of which %d for the ID", alls, ofIDs)
	require.LessOrEqual(t, slices.Min(alls), int64(len(image)+30))
	require.EqualValues(t, 1, slices.Min(ofIDs))
}

func TestALayerThatTheStoreLosesAfterOneSnapshotIsNamedAndSentAgainForTheNext(t *testing.T) {
	c := newProvingCell(t)
	collector, base, top := c.start(t).await(true), newLayerFile(t, 1), newLayerFile(t, 1)
	collector.mustStoreSnapshot(1, base)
	parts, _ := filepath.Glob(filepath.Join(c.dir, imagesFolder, "layer-*"))
	require.NoError(t, os.Remove(parts[0]))
	missing, err := collector.storeSnapshot(2, base, top)
	require.NoError(t, err)
	require.True(t, len(missing) == 1 && base.is(missing[0]), missing)
	collector.mustStoreSnapshot(2, base, top)
	require.FileExists(t, parts[0])
}

func TestNoLayerOrSnapshotIsConfirmedIntoAnotherStore(t *testing.T) {
	c := newProvingCell(t)
	collector, base, top := c.start(t).await(true), newLayerFile(t, 1), newLayerFile(t, 1)
	collector.mustStoreSnapshot(1, base)
	_, err := collector.KeepImage(t.Context(), &nodev1.KeepImageRequest{ // so the collector need not look before it writes
		Root: rootOf(2), DryRun: true, UntilS: 1,
		Image: &nodev1.Image{File: images.FileOf(&nodev1.ImageManifest{Layers: []*nodev1.ImageLayer{top.ImageLayer}})},
	})
	require.NoError(t, err)
	folder := filepath.Join(c.dir, imagesFolder)
	require.NoError(t, os.Rename(folder, folder+".away"))
	require.NoError(t, os.Mkdir(folder, 0o700))
	for range 2 { // the second finds what the first has left there
		require.ErrorContains(t, collector.sendLayer(top), "old copy")
	}

	require.NoError(t, os.RemoveAll(folder))
	require.NoError(t, os.Rename(folder+".away", folder))
	ids, _ := filepath.Glob(filepath.Join(c.dir, "cell-0", idPrefix+"*"))
	require.NoError(t, os.Remove(ids[0]))
	_, err = collector.storeSnapshot(2, base, top)
	require.ErrorContains(t, err, errForeignStore.Error())
}
