package scheduler

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/process/goruntime"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	minPoll, maxPoll = 10 * time.Millisecond, 250 * time.Millisecond
	// minPollWhileAwaiting replaces minPoll while the sandbox's worker is to say when to look.
	minPollWhileAwaiting = 50 * time.Millisecond
	// maxAwaits bounds the calls that wait at workers. More callers than this are a load, and get their results in batches.
	maxAwaits = 256
)

// poll reads a sandbox's status until it is what the caller wants, or the time is up.
func (s *Scheduler) poll(ctx context.Context, id string, waitS float64, wanted func(*nodev1.Status) bool) *nodev1.Status {
	if !(waitS >= 0 && waitS <= maxWaitS) {
		return &nodev1.Status{Error: sandbox.BadRequest("wait_s must be between 0 and %d", maxWaitS)}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	var stored <-chan struct{}
	// pause reports false if the time is up.
	pause := func() bool {
		least, left := minPoll, sandbox.Seconds(waitS)-time.Since(began)
		if stored != nil {
			least = minPollWhileAwaiting
		}
		if _, err := env.ReceiveBy(ctx, env.Env{}, stored, time.Now().Add(min(max(time.Since(began)/8, least), maxPoll, left))); err == nil {
			stored = nil
		}
		return left > 0 && ctx.Err() == nil
	}
	if waitS > 0 {
		if stored = s.awaitResult(ctx, id); stored != nil {
			pause()
		}
	}
	for {
		status := s.ownStatuses(ctx, []string{id})[0]
		if final := status.Error != nil && !status.Error.Retryable || status.Sandbox != nil && wanted(status); final || !pause() {
			if tenants.IsRevoked(ctx) {
				return &nodev1.Status{Error: tenants.ErrRevoked}
			}
			return status
		}
	}
}

// awaitResult has a sandbox's result stored as soon as there is one. The channel, if there is one, is then closed, or
// sooner if the call fails. It only says when to look: the answer is always the ledger's.
func (s *Scheduler) awaitResult(ctx context.Context, text string) <-chan struct{} {
	id, err := s.parseID(text)
	if err != nil {
		return nil
	}
	name, address := s.view.Owner(id)
	if address == "" {
		return nil
	}
	if s.awaits.Add(1) > maxAwaits {
		s.awaits.Add(-1)
		return nil
	}
	stored := make(chan struct{})
	goruntime.Go(func() {
		defer s.awaits.Add(-1)
		defer close(stored)
		worker := nodev1.NewWorkerClient(s.peers.Conn(rpc.Target{Address: address, Cell: id.Cell, Worker: name}))
		_, _ = worker.AwaitResult(ctx, &apiv1.SandboxRequest{Id: text})
	})
	return stored
}
