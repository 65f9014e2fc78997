package ledgerclient

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/batch"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	statusCallsPerS = 200
	fullStatusIDs   = 4096
	// A call that takes longer than this is held up by a replica, and the next may find another.
	statusOverlapAfter = 25 * time.Millisecond
	// statusTimeout outlasts an election.
	statusTimeout = 4 * time.Second
)

type statusRead struct {
	req      *nodev1.StatusRequest
	patience time.Duration
	resp     *nodev1.StatusResponse
}

// Statuses reads from the ledger, and leaves the labels encoded. All who ask at about the same time share one call.
func (c *Cell) Statuses(ctx context.Context, req *nodev1.StatusRequest, patience time.Duration) (*nodev1.StatusResponse, error) {
	read := &statusRead{req: req, patience: patience}
	if err := c.statuses.Do(ctx, read); err != nil {
		return nil, err
	}
	return read.resp, nil
}

func newStatusQueue(c *Cell) *batch.Queue[*statusRead] {
	return batch.NewQueue(batch.Config[*statusRead]{
		Send: c.readStatuses, PerSecond: statusCallsPerS, OverlapAfter: statusOverlapAfter,
		Size: func(r *statusRead) int { return len(r.req.Ids) }, FullSize: fullStatusIDs, Env: c.env,
	})
}

func (c *Cell) readStatuses(reads []*statusRead) error {
	req, patience := &nodev1.StatusRequest{}, Patience
	for _, r := range reads {
		req.Ids, patience = append(req.Ids, r.req.Ids...), min(patience, r.patience)
	}
	ctx, cancel := c.env.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	resp, err := Hedge(ctx, c, patience, nodev1.LedgerClient.Status, req)
	if err != nil {
		return err
	}
	if len(resp.Statuses) != len(req.Ids) {
		return sandbox.Unavailable("the ledger's answer was short")
	}
	rest := resp.Statuses
	for _, r := range reads {
		n := len(r.req.Ids)
		r.resp, rest = &nodev1.StatusResponse{Statuses: rest[:n:n], VerdictNear: resp.VerdictNear}, rest[n:]
	}
	return nil
}
