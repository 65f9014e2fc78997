package library

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/partcache"
	"github.com/swarmbox/swarmbox/internal/store"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A cacheLab is a collector, and a store with one layer.
type cacheLab struct {
	store.Store
	library *Library
	layer   *nodev1.ImageLayer
	data    []byte
	reads   atomic.Int64
	before  atomic.Pointer[func(context.Context) error] // each read of the layer
}

const labParts = 5

func newCacheLab(t *testing.T, roomBytes int64) *cacheLab {
	objects, err := store.Open(t.TempDir())
	require.NoError(t, err)
	c := &cacheLab{Store: objects, data: make([]byte, labParts*partBytes-100)}
	rand.Read(c.data)
	c.layer = &nodev1.ImageLayer{Sha256: c.data[:32], ChunkBytes: uint64(len(c.data)) - 4, IndexBytes: 4}
	c.library = New(t.Context(), Config{}, c, func() (string, error) { return ".", nil }, slog.New(slog.DiscardHandler))
	disk, err := partcache.Open(t.TempDir(), roomBytes)
	require.NoError(t, err)
	t.Cleanup(disk.Close)
	c.library.cache.disk.Store(disk)
	require.NoError(t, c.library.shelf.putLayer(t.Context(), c.layer, bytes.NewReader(c.data)))
	c.reads.Store(0)
	return c
}

func (c *cacheLab) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	if strings.HasPrefix(name, layerPrefix) {
		c.reads.Add(1)
		if before := c.before.Load(); before != nil {
			if err := (*before)(ctx); err != nil {
				return err
			}
		}
	}
	return c.Store.Get(ctx, folder, name, offset, into)
}

// read also reports whether the bytes are right.
func (c *cacheLab) read(ctx context.Context, mode nodev1.ReadLayerRequest_Mode, offset int) (bool, error) {
	const size = 70_000
	resp, err := c.library.ReadLayer(ctx, &nodev1.ReadLayerRequest{Layer: c.layer, Mode: mode, Ranges: []*nodev1.ByteRange{{Offset: uint64(offset), Bytes: size}}})
	return bytes.Equal(resp.GetData(), c.data[offset:offset+size]), err
}

func (c *cacheLab) mustRead(t *testing.T, offset int) {
	isRight, err := c.read(t.Context(), nodev1.ReadLayerRequest_needed, offset)
	assert.NoError(t, err)
	assert.True(t, isRight)
}

func TestManyWorkersCostTheStoreOneReadOfEachPart(t *testing.T) {
	c := newCacheLab(t, 1<<30)
	var workers sync.WaitGroup
	for i := range 300 {
		workers.Go(func() { c.mustRead(t, i*(len(c.data)-70_000)/299) })
	}
	workers.Wait()
	require.EqualValues(t, labParts, c.reads.Load())
}

func TestOneMissBringsTheRestAndTheStoreIsThenNotNeeded(t *testing.T) {
	c := newCacheLab(t, 1<<30)
	c.mustRead(t, 0)
	require.Eventually(t, func() bool {
		c.library.cache.mu.Lock()
		defer c.library.cache.mu.Unlock()
		return len(c.library.cache.ahead) == 0
	}, time.Minute, time.Millisecond)
	c.before.Store(new(func(context.Context) error { return errors.New("down") }))
	for part := 1; part < labParts; part++ {
		c.mustRead(t, part*partBytes-1)
	}
}

func TestACacheWithNoRoomReadsOnlyWhatIsNeeded(t *testing.T) {
	c := newCacheLab(t, 1)
	_, err := c.read(t.Context(), nodev1.ReadLayerRequest_optional, 0)
	require.Equal(t, apiv1.Error_refused, apiv1.ErrorOf(err).Code)
	require.Zero(t, c.reads.Load())
	c.mustRead(t, 0)
	require.EqualValues(t, 1, c.reads.Load())
}

func TestReadsThatWaitForTheStoreHoldUpNoneOfWhatIsCached(t *testing.T) {
	c := newCacheLab(t, 1<<30)
	require.NoError(t, c.library.CacheLayer(t.Context(), &nodev1.CacheLayerRequest{Layer: c.layer, Data: c.data[:partBytes]}))
	back := make(chan struct{})
	c.before.Store(new(func(context.Context) error { <-back; return nil }))
	var waiting sync.WaitGroup
	for range 2 * maxReads {
		waiting.Go(func() { _, _ = c.read(t.Context(), nodev1.ReadLayerRequest_needed, partBytes) })
	}
	for c.library.cache.misses.TryAcquire(1) {
		c.library.cache.misses.Release(1)
		time.Sleep(time.Millisecond)
	}
	c.mustRead(t, 0)
	close(back)
	waiting.Wait()
}

func TestAWrongPartIsDroppedOnceTheStoreDiffers(t *testing.T) {
	c := newCacheLab(t, 1<<30)
	require.NoError(t, c.library.CacheLayer(t.Context(), &nodev1.CacheLayerRequest{Layer: c.layer, Data: make([]byte, partBytes)}))
	for _, mode := range []nodev1.ReadLayerRequest_Mode{nodev1.ReadLayerRequest_needed, nodev1.ReadLayerRequest_from_store} {
		isRight, err := c.read(t.Context(), mode, 0)
		require.NoError(t, err)
		require.Equal(t, mode == nodev1.ReadLayerRequest_from_store, isRight)
	}
	c.mustRead(t, 0)
}

func TestASpansCopyIsWhereWorkersLookOnceItsHomesZoneIsLost(t *testing.T) {
	var collectors []*nodev1.Peer
	for i := range 6 {
		collectors = append(collectors, &nodev1.Peer{Address: fmt.Sprint(i), Zone: fmt.Sprint(i % 2)})
	}
	layer, homes := &nodev1.ImageLayer{Sha256: make([]byte, 32)}, map[*nodev1.Peer]bool{}
	for at := int64(0); at < 64*images.SpanBytes; at += images.SpanBytes {
		two := homesOf(collectors, layer, at)
		left := slices.DeleteFunc(slices.Clone(collectors), func(p *nodev1.Peer) bool { return p.Zone == two[0].Zone })
		require.Equal(t, images.Homes(left, layer, at, 1), two[1:])
		homes[two[0]] = true
	}
	require.Len(t, homes, len(collectors))
}

func TestACallWithAWrongSizeSpoilsNoOther(t *testing.T) {
	c := newCacheLab(t, 1<<30)
	wrong := &nodev1.ImageLayer{Sha256: c.layer.Sha256, ChunkBytes: 1000, IndexBytes: 4}
	_, err := c.library.ReadLayer(t.Context(), &nodev1.ReadLayerRequest{Layer: wrong, Ranges: []*nodev1.ByteRange{{Bytes: 1}}})
	require.NoError(t, err)
	resp, err := c.library.ReadLayer(t.Context(), &nodev1.ReadLayerRequest{Layer: c.layer, Ranges: []*nodev1.ByteRange{{Bytes: 1000}}})
	require.NoError(t, err)
	require.Equal(t, c.data[:1000], resp.Data)
}
