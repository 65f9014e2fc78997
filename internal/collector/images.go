package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/images/library"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/store"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// imagesFolder is shared by all the cells that have one store, so that each layer is there once.
const imagesFolder = "images"

// putInNewFolder makes a folder when it is first written to, but only in the cell's own store. check follows the write.
func (g *guardedStore) putInNewFolder(ctx context.Context, folder, name string, data []byte, check func(context.Context) error) error {
	err := g.Store.Put(ctx, folder, name, data)
	if errors.Is(err, fs.ErrNotExist) && g.check(ctx) == nil && g.MakeFolder(ctx, folder) == nil {
		err = g.Store.Put(ctx, folder, name, data)
	}
	if err != nil {
		return err
	}
	return check(ctx)
}

// An imageStore is the library's guard. It also fails the calls that may have gone to an old copy of the folder of images.
type imageStore struct {
	*guardedStore
	collector *collector
	// Without sharing, a cell's snapshots would be bound by the rate at which the store gives one object.
	isOwn, isCurrent, isRight *sharedCheck
}

func (c *collector) newImageStore() imageStore {
	shared := func(look func(context.Context) error) *sharedCheck { return &sharedCheck{ctx: c.ctx, look: look} }
	return imageStore{c.store, c, shared(c.store.check), shared(c.checkImagesCurrent), shared(c.checkImagesRight)}
}

// ifCurrent makes a call while it checks that the folder is current.
func (s imageStore) ifCurrent(ctx context.Context, call func() error) error {
	return together(call, func() error { return s.isCurrent.check(ctx) })
}

// together makes two calls at once, and prefers the first one's error.
func together(first, second func() error) error {
	done := make(chan error, 1)
	go func() { done <- second() }()
	err := first()
	return cmp.Or(err, <-done)
}

func (s imageStore) Put(ctx context.Context, folder, name string, data []byte) error {
	return s.ifCurrent(ctx, func() error { return s.putInNewFolder(ctx, folder, name, data, s.isRight.check) })
}

func (s imageStore) PutIfAbsent(ctx context.Context, folder, name string, data []byte) error {
	return s.ifCurrent(ctx, func() error { return s.guardedStore.PutIfAbsent(ctx, folder, name, data) })
}

func (s imageStore) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	err := s.guardedStore.Get(ctx, folder, name, offset, into)
	if isShort(err) {
		return cmp.Or(s.isCurrent.check(ctx), err)
	}
	return err
}

func (s imageStore) Delete(ctx context.Context, folder, name string) error {
	if err := s.ifCurrent(ctx, func() error { return s.isOwn.check(ctx) }); err != nil {
		return err
	}
	return s.Store.Delete(ctx, folder, name)
}

func (s imageStore) Check(ctx context.Context) error { return s.isRight.check(ctx) }

func (s imageStore) Changed(ctx context.Context) { s.collector.awaitStamp(ctx) }

func (s imageStore) Stamp(ctx context.Context) (uint64, error) {
	return s.collector.awaitWrittenStamp(ctx)
}

func (s imageStore) CheckStamp(ctx context.Context, stamp uint64) error {
	return s.collector.checkHasStamp(ctx, stamp)
}

func (s imageStore) Unguarded() store.Store { return s.Store }

// deleteOldImages deletes those that 0.4.0 kept in the cell's folder. It waits, in case the upgrade is undone.
func (c *collector) deleteOldImages() {
	if ctxtime.Sleep(c.ctx, time.Hour) {
		names, _ := c.store.Find(c.ctx, c.folder(), "image-") // or else the next run does
		for _, name := range names {
			_ = c.store.Delete(c.ctx, c.folder(), name) // likewise
		}
	}
}

func (c *collector) newLibrary() *library.Library {
	folder := func() (string, error) {
		_, _, err := c.folderAndClock()
		return imagesFolder, err
	}
	config := c.Images
	config.CloseLoopback = c.Network.Node != nil // without credentials, the network is trusted
	peers := rpc.NewPeers(c.Network)
	context.AfterFunc(c.ctx, peers.Close)
	config.Self, config.Dial = c.Advertise, func(p *nodev1.Peer) nodev1.CollectorClient {
		return nodev1.NewCollectorClient(peers.Conn(rpc.Target{Address: p.Address, Cell: p.Cell}))
	}
	config.CellCollectors = c.cellCollectors
	go c.deleteOldImages()
	return library.New(c.ctx, config, c.newImageStore(), folder, c.Logger)
}

func (c *collector) cellCollectors() (peers []*nodev1.Peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.latest.GetCollectors() {
		peers = append(peers, &nodev1.Peer{Cell: uint32(c.Cell), Address: p.Address, Zone: p.Zone})
	}
	return peers
}

func (c *collector) PrepareImage(_ context.Context, req *nodev1.PrepareImageRequest) (*nodev1.PrepareImageResponse, error) {
	return c.library.Prepare(req), nil
}

func (c *collector) ListImages(ctx context.Context, req *apiv1.ListImagesRequest) (*apiv1.ListImagesResponse, error) {
	return c.library.List(ctx, req)
}

func (c *collector) RemoveImage(ctx context.Context, req *apiv1.RemoveImageRequest) (*apiv1.Empty, error) {
	return &apiv1.Empty{}, c.library.Remove(ctx, req)
}

func (c *collector) ConvertLayer(req *nodev1.ConvertLayerRequest, stream grpc.ServerStreamingServer[nodev1.ConvertLayerProgress]) error {
	return c.library.ConvertLayer(stream.Context(), req, stream.Send)
}

func (c *collector) FindLayer(_ context.Context, req *nodev1.FindLayerRequest) (*nodev1.FindLayerResponse, error) {
	return c.library.FindLayer(req)
}

func (c *collector) ReadLayer(ctx context.Context, req *nodev1.ReadLayerRequest) (*nodev1.ReadLayerResponse, error) {
	return c.library.ReadLayer(ctx, req)
}

func (c *collector) CacheLayer(ctx context.Context, req *nodev1.CacheLayerRequest) (*apiv1.Empty, error) {
	return &apiv1.Empty{}, c.library.CacheLayer(ctx, req)
}

func (c *collector) UseImage(ctx context.Context, req *nodev1.UseImageRequest) (*nodev1.UseImageResponse, error) {
	return c.library.UseImage(ctx, req)
}

func (c *collector) FindCollectors(ctx context.Context, req *nodev1.CellCollectors) (*nodev1.CellCollectors, error) {
	cells := c.cells.Cells()
	if int(req.Cell) >= len(cells) {
		return nil, c.unavailable(fmt.Sprintf("it knows no cell %d", req.Cell))
	}
	replica, err := ledgerclient.Hedge(ctx, cells[req.Cell], announceEvery, nodev1.LedgerClient.Identify, &apiv1.Empty{})
	return &nodev1.CellCollectors{Cell: req.Cell, Addresses: replica.GetCollectors()}, err
}

func (c *collector) StoreLayer(stream grpc.ClientStreamingServer[nodev1.StoreLayerRequest, apiv1.Empty]) error {
	if err := c.library.StoreLayer(stream.Context(), stream.Recv); err != nil {
		return err
	}
	return stream.SendAndClose(&apiv1.Empty{})
}
