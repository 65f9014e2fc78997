package faults

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
)

// reshapeTimeout only turns a move that never ends into a failure.
const reshapeTimeout = 5 * time.Minute

func countAddedCells(faults []workload.Fault) (n int) {
	for _, f := range faults {
		if f.Do == workload.AddCell {
			n++
		}
	}
	return n
}

// reshaped returns the nodes that the ith fault starts or drains.
func (r *Rig) reshaped(i int) ([]*target, error) {
	nodes := slices.DeleteFunc(slices.Clone(r.targets), func(t *target) bool {
		if f := r.faults[i]; f.Do == workload.DrainCell {
			return t.role != workload.Worker || t.cell != *f.Cell
		}
		return t.cell != r.Cells+countAddedCells(r.faults[:i])
	})
	if len(nodes) == 0 {
		return nil, errors.New("there is no such cell")
	}
	return nodes, nil
}

// reshape returns once the keys have moved. It is never undone.
func (r *Rig) reshape(ctx context.Context, f workload.Fault, nodes []*target) (undo, error) {
	ctx, cancel := context.WithTimeout(ctx, reshapeTimeout)
	defer cancel()
	if f.Do == workload.DrainCell {
		for _, t := range nodes {
			t.mayDrain.Store(true)
		}
		return nothing, r.DrainCell(ctx, *f.Cell)
	}
	for _, t := range nodes {
		if err := t.revive(); err != nil {
			return nil, err
		}
	}
	return nothing, r.AddCell(ctx, nodes[0].cell)
}

// moveReplicas moves them in turn. Later faults hit their successors.
func (r *Rig) moveReplicas(ctx context.Context, replicas []*target) (undo, error) {
	ctx, cancel := context.WithTimeout(ctx, reshapeTimeout)
	defer cancel()
	for _, t := range replicas {
		from := t.process.(*cluster.Node)
		to, err := r.Successor(from)
		if err == nil {
			err = to.Start()
		}
		if err == nil {
			err = r.MoveReplica(ctx, from, to)
		}
		if err != nil {
			return nothing, err
		}
		from.Kill()
		t.mu.Lock()
		t.process, t.address, t.dir = to, to.Address, to.Dir
		t.mu.Unlock()
	}
	return nothing, nil
}

func nothing() error { return nil }
