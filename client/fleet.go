package client

import (
	"context"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Fleet returns one scheduler's view of the cells and workers.
func (c *Client) Fleet(ctx context.Context) (*apiv1.Fleet, error) {
	return call(ctx, c, (*scheduler).GetFleet, &apiv1.GetFleetRequest{}, manner{})
}

// Cells is Fleet without the list of workers.
func (c *Client) Cells(ctx context.Context) ([]*apiv1.Fleet_Cell, error) {
	fleet, err := call(ctx, c, (*scheduler).GetFleet, &apiv1.GetFleetRequest{CellsOnly: true}, manner{})
	return fleet.GetCells(), err
}

// Drain tells a worker to accept nothing more, finish its work, hand on its duties and exit. It
// does not wait for that.
func (c *Client) Drain(ctx context.Context, worker string) error { return c.drain(ctx, worker, 0) }

func (c *Client) drain(ctx context.Context, worker string, within time.Duration) error {
	return untilNotOvertaken(func(beganUs int64) error {
		_, err := call(ctx, c, (*scheduler).Drain, &apiv1.DrainRequest{Worker: worker, BeganUs: beganUs, WithinS: within.Seconds()}, manner{})
		return err
	})
}

// AcceptKeyLoss lets a cell that has lost its witnesses' disks take new keys again. A key whose
// sandbox was accepted but never published could then get a second sandbox.
func (c *Client) AcceptKeyLoss(ctx context.Context, cell uint32) error {
	return untilNotOvertaken(func(beganUs int64) error {
		_, err := call(ctx, c, (*scheduler).AcceptKeyLoss, &apiv1.AcceptKeyLossRequest{Cell: cell, BeganUs: beganUs}, manner{})
		return err
	})
}
