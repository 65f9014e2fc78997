package cache

import (
	"context"
	"crypto/sha256"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A failingWorker gives its errors in turn, and then sends what it is asked for.
type failingWorker struct {
	nodev1.WorkerClient
	errs []error
}

func (w *failingWorker) ReadLayer(context.Context, *nodev1.ReadLayerRequest, ...grpc.CallOption) (*nodev1.ReadLayerResponse, error) {
	if len(w.errs) == 0 {
		return &nodev1.ReadLayerResponse{Data: []byte("w")}, nil
	}
	err := w.errs[0]
	w.errs = w.errs[1:]
	return nil, err
}

type soundCollector struct{ nodev1.CollectorClient }

func (soundCollector) ReadLayer(context.Context, *nodev1.ReadLayerRequest, ...grpc.CallOption) (*nodev1.ReadLayerResponse, error) {
	return &nodev1.ReadLayerResponse{Data: []byte("c")}, nil
}

// A collector would look for the layer in the store, which may hang.
func TestAReadWaitsForABusyMakerUnlessTheStoreIsKnownToHaveTheLayer(t *testing.T) {
	busy, gone := sandbox.Refused("it is busy"), sandbox.Unavailable("it is gone")
	for name, c := range map[string]struct {
		makersErrors []error
		isStored     bool
		sender       string
	}{
		"pending":             {[]error{busy, busy}, false, "w"},
		"stored":              {[]error{busy}, true, "c"},
		"busy, and then gone": {[]error{busy, gone}, false, "c"},
	} {
		t.Run(name, func(t *testing.T) {
			maker := &failingWorker{errs: c.makersErrors}
			l := &layer{name: &nodev1.ImageLayer{Sha256: make([]byte, sha256.Size), ChunkBytes: 1, IndexBytes: 1024, MadeHere: true}, cache: &Cache{Config: Config{
				Self:       &nodev1.Peer{Address: "reader"},
				Collectors: func() []string { return []string{"collector"} },
				Collector:  func(*nodev1.Peer) nodev1.CollectorClient { return soundCollector{} },
				Worker:     func(*nodev1.Peer) nodev1.WorkerClient { return maker },
			}}}
			l.image.Store(&nodev1.Image{Maker: &nodev1.Peer{Address: "maker"}})
			l.isStored.Store(c.isStored)
			data, err := l.read(t.Context(), [][]*nodev1.ByteRange{{{Bytes: 1}}}, needed, func([]byte) bool { return true })
			require.NoError(t, err)
			require.Equal(t, c.sender, string(data))
		})
	}
}

type hungCollector struct {
	nodev1.CollectorClient
	calls int
}

func (c *hungCollector) ReadLayer(ctx context.Context, _ *nodev1.ReadLayerRequest, _ ...grpc.CallOption) (*nodev1.ReadLayerResponse, error) {
	c.calls++
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOnlyALargeLayerWaitsForEveryCollectorToSayWhetherItIsStored(t *testing.T) {
	for bytes, calls := range map[uint64]int{maxWarmedBytes: 1, maxWarmedBytes + 1: 2} {
		synctest.Test(t, func(t *testing.T) {
			hung := &hungCollector{}
			l := &layer{name: &nodev1.ImageLayer{ChunkBytes: bytes, MadeHere: true}, cache: &Cache{Config: Config{
				Self:       &nodev1.Peer{Address: "reader"},
				Collectors: func() []string { return []string{"first", "second"} },
				Collector:  func(*nodev1.Peer) nodev1.CollectorClient { return hung },
			}}}
			require.False(t, l.isInStore(t.Context()))
			require.Equal(t, calls, hung.calls)
		})
	}
}
