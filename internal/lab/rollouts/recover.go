package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// logPath is in agent.py too.
const logPath = "/rollout/log"

// hadNotice says whether a call has failed because its sandbox's machine is being taken away.
func (t *trainer) hadNotice(ctx context.Context, b *box, err error) bool {
	if !errors.Is(err, client.ErrLost) || b.id == "" {
		return false
	}
	lost, _ := t.api.Wait(ctx, b.id) // without it, nothing shows a notice
	return lost.GetNotice() != nil
}

// recover puts a rollout that was lost to a notice in a new sandbox, with the files that it had after its last step.
func (t *trainer) recover(ctx context.Context, o *oracle.Rollout, b *box) error {
	made, err := t.api.Recover(ctx, b.id, b.request)
	if err != nil {
		return err
	}
	snapshot, err := t.api.Get(ctx, b.id)
	if err != nil {
		return err
	}
	b.request = b.request.CloneVT()
	b.request.Key, b.request.Image, b.request.Files = snapshot.Notice.Snapshot, snapshot.Notice.Snapshot, nil
	b.id, b.worker, b.stepsElsewhere = made.Id, firstName(made.Worker), b.steps

	// The step whose call failed may have been logged, and is about to be done again.
	log, err := t.api.ReadFile(ctx, b.id, logPath)
	if errors.Is(err, client.ErrNotFound) {
		err = nil
	} else if before, _, found := bytes.Cut(log.GetContent(), fmt.Appendf(nil, "step %d.%d\n", o.Number, b.steps)); found {
		err = t.api.WriteFile(ctx, b.id, &apiv1.File{Path: logPath, Content: before})
	}
	if err == nil && o.AnsweredS == 0 {
		if _, err = t.ask(ctx, b, "first", "tick"); err == nil {
			t.answered(o, b)
		}
	}
	return err
}
