package collector

import (
	"context"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (c *collector) BuildStep(ctx context.Context, req *nodev1.BuildStepRequest) (*nodev1.BuildStepResponse, error) {
	resp, err := c.library.BuildStep(ctx, req)
	if resp.GetImage() != nil {
		resp.Image.Cell = uint32(c.Cell)
	}
	return resp, err
}

func (c *collector) StorePiece(ctx context.Context, req *nodev1.StorePieceRequest) (*apiv1.Empty, error) {
	return &apiv1.Empty{}, c.library.StorePiece(ctx, req)
}
