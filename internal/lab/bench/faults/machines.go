package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// upgradeTimeout only turns a hang into a failure.
const upgradeTimeout = 2 * time.Minute

// supervise has the workers started as `swarmbox fleet` starts them, if a fault needs that.
func (r *Rig) supervise(w *workload.Workload) error {
	if !w.Does(workload.Upgrade) && !w.Does(workload.Notice) {
		return nil
	}
	for _, n := range r.Role(cluster.Worker) {
		if err := n.AllowUpgrades(); err != nil {
			return err
		}
	}
	return nil
}

// generations are a worker's processes, oldest first. A fault hits all that are running, and only the newest is started again.
type generations []*cluster.Node

func (g generations) newest() *cluster.Node { return g[len(g)-1] }
func (g generations) Start() error          { return g.newest().Start() }
func (g generations) Running() bool         { return g.newest().Running() }
func (g generations) Kill()                 { cluster.Each(g, (*cluster.Node).Kill) }
func (g generations) Pause()                { cluster.Each(g, (*cluster.Node).Pause) }
func (g generations) Resume()               { cluster.Each(g, (*cluster.Node).Resume) }

func (t *target) generations() generations {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n, ok := t.process.(*cluster.Node); ok {
		return generations{n}
	}
	return t.process.(generations)
}

// upgrade does what `swarmbox fleet worker --upgrade` does, to the workers that are up. It is never undone.
func (r *Rig) upgrade(ctx context.Context, workers []*target) (undo, error) {
	ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
	defer cancel()
	workers = slices.DeleteFunc(slices.Clone(workers), func(t *target) bool { return !t.generations().Running() || t.mayDrain.Load() })
	var old, successors []*cluster.Node
	for _, t := range workers {
		all := t.generations()
		next, err := r.NextGeneration(all.newest(), fmt.Sprint(t.name, history.GenerationMark, len(all)))
		if err != nil {
			return nil, err
		}
		old, successors = append(old, all.newest()), append(successors, next)
	}
	if err := cluster.StartSuccessors(ctx, successors); err != nil {
		return nil, err
	}
	for i, t := range workers {
		all := append(t.generations(), successors[i])
		t.mu.Lock()
		t.process, t.address, t.dir = all, successors[i].Address, successors[i].Dir
		t.mu.Unlock()
	}
	cluster.Retire(old)
	return nothing, nil
}

// giveNotice does what `swarmbox fleet worker --notice` does. Its undo takes the machine away for good, with its disk.
func (t *target) giveNotice(within time.Duration) (undo, error) {
	t.mayDrain.Store(true)
	for _, n := range t.generations() {
		n.GiveNotice(time.Now().Add(within))
	}
	return func() error {
		_, err := t.kill(nil)
		for _, n := range t.generations() {
			if t.disk == nil {
				err = errors.Join(err, os.RemoveAll(n.Dir))
			}
		}
		return err
	}, nil
}

// crashedGenerations lists those that are down, other than by a drain or a fault.
func (t *target) crashedGenerations() (crashed []*cluster.Node) {
	all := t.generations()
	for _, n := range all {
		mayHaveDrained := t.mayDrain.Load() || n != all.newest()
		if isDown := n == all.newest() && t.crashed() || n != all.newest() && n.HasFailed(); isDown && !(mayHaveDrained && n.Wait() == nil) {
			crashed = append(crashed, n)
		}
	}
	return crashed
}
