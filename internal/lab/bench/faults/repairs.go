package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// This file has the losses that need an operator, and does what docs/operations.md tells one to do.

const (
	repairTimeout    = 30 * time.Second
	lookForLossEvery = 50 * time.Millisecond
	retryRepairAfter = 250 * time.Millisecond
)

// armOldDisks copies the disks that are to survive, as they are now.
func armOldDisks(ctx context.Context, replicas, survivors []*target) (do func() (undo, error), err error) {
	restores := map[*target]func() error{}
	for _, t := range survivors {
		restores[t], err = t.snapshot()
		if err != nil {
			return nil, err
		}
	}
	return func() (undo, error) {
		return loseDisks(ctx, replicas, func(t *target) error {
			if restore := restores[t]; restore != nil {
				return restore()
			}
			return t.wipe()
		})
	}, nil
}

// loseDisks stops a cell's replicas and spoils their disks. Its undo starts them, and consents to one loss.
func loseDisks(ctx context.Context, replicas []*target, spoil func(*target) error) (undo, error) {
	restart, err := atOnce(replicas, func(t *target) (undo, error) { return t.kill(func() error { return spoil(t) }) })
	return func() error {
		go consent(ctx, replicas) // beside the run, so that the wait for it counts against the cell
		return restart()
	}, err
}

// consent renames the first loss-found that a replica writes.
func consent(ctx context.Context, replicas []*target) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	for range ctxtime.Ticks(ctx, lookForLossEvery) {
		for _, t := range replicas {
			if os.Rename(filepath.Join(t.dir, "loss-found"), filepath.Join(t.dir, "accept-loss")) == nil {
				return
			}
		}
	}
}

func (r *Rig) acceptKeyLoss(ctx context.Context, cell int, witnesses []*target) (undo, error) {
	restart, err := atOnce(witnesses, func(t *target) (undo, error) { return t.kill(t.wipe) })
	return func() error {
		if err := restart(); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, repairTimeout)
		defer cancel()
		conn := r.Network.DialPublic(r.Role(cluster.Scheduler)[0].Address)
		defer conn.Close()
		for { // it is refused until the ledger has seen that the map is missing
			_, err := apiv1.NewSwarmboxClient(conn).AcceptKeyLoss(ctx, &apiv1.AcceptKeyLossRequest{Cell: uint32(cell)})
			if err == nil || !ctxtime.Sleep(ctx, retryRepairAfter) {
				return err
			}
		}
	}, err
}

// loseIndex is for a store that is a directory. An index file's copies are told by their contents.
func (t *target) loseIndex() (undo, error) {
	paths, _ := filepath.Glob(filepath.Join(t.dir, "*", "*.index"))
	if len(paths) == 0 {
		return nil, errors.New("its directory has no index file")
	}
	oneCopy := map[string]string{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err = errors.Join(err, os.Remove(path)); err != nil {
			return nil, fmt.Errorf("taking an index file away: %w", err)
		}
		oneCopy[string(content)] = path
	}
	return func() (err error) {
		for content, path := range oneCopy {
			err = errors.Join(err, os.WriteFile(path, []byte(content), 0o644))
		}
		return err
	}, nil
}
