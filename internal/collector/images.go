package collector

import (
	"context"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/images/library"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (c *collector) newLibrary() *library.Library {
	folder := func() (string, error) {
		_, _, err := c.folderAndClock()
		return c.folder(), err
	}
	config := c.Images
	config.CloseLoopback = c.Network.Node != nil // without credentials, the network is trusted
	return library.New(c.ctx, config, c.store, folder, c.Logger)
}

func (c *collector) PrepareImage(_ context.Context, req *nodev1.PrepareImageRequest) (*nodev1.PrepareImageResponse, error) {
	return c.library.Prepare(req), nil
}

func (c *collector) FindImage(_ context.Context, req *nodev1.FindImageRequest) (*nodev1.FindImageResponse, error) {
	return c.library.Find(req), nil
}

func (c *collector) ReadImage(req *nodev1.ReadImageRequest, stream grpc.ServerStreamingServer[nodev1.ReadResponse]) error {
	return c.library.Send(stream.Context(), req, stream.Send)
}
