package scheduler

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// datingTimeout outlasts a ledger's harmless outage.
	datingTimeout = timing.HarmlessCut + callTimeout
	// A cancellation waits for every worker's next publish.
	cancelPatience = 2 * time.Second
)

// KillRun goes on in the other cells if one fails. ledger/state/cancel.go says why it is safe.
func (s *Scheduler) KillRun(ctx context.Context, req *apiv1.KillRunRequest) (*apiv1.Empty, error) {
	if err := sandbox.CheckRun(req.Run); err != nil {
		return nil, err
	}
	if err := sandbox.CheckKey(req.Key); err != nil {
		return nil, err
	}
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	call := &sandbox.Spec{Run: req.Run, Key: req.Key}
	if call.Key == "" {
		call.Key = rand.Text()
	}
	hash := sandbox.KeyOf(call)
	var cells errgroup.Group
	for _, cell := range s.ledgers {
		cells.Go(func() error { return cancelRun(ctx, cell, req.Run, binary.BigEndian.Uint64(hash[:])) })
	}
	return &apiv1.Empty{}, cells.Wait()
}

func cancelRun(ctx context.Context, cell *ledgerclient.Cell, run string, nonce uint64) error {
	dating, stop := context.WithTimeout(ctx, datingTimeout)
	defer stop()
	began, err := ledgerclient.Call(dating, cell, nodev1.LedgerClient.Now, &apiv1.Empty{})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.CancelTimeout)
	defer cancel()
	_, err = ledgerclient.Hedge(ctx, cell, cancelPatience, nodev1.LedgerClient.CancelRun, &nodev1.CancelRunRequest{Run: run, Nonce: nonce, Began: began})
	if late := apiv1.ErrorOf(err); late.GetCode() == apiv1.Error_conflict {
		return sandbox.Unavailable("%s; try again", late.Message)
	}
	return err
}
