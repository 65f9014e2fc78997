package machines

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench"
	"github.com/swarmbox/swarmbox/internal/lab/bench/faults"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
)

// ownFaultsFile outlasts a crash of the machine.
const ownFaultsFile = "own-faults.log"

// canInject reports whether machines can do a fault to their own processes, with no word between them.
func (m *machine) canInject(f workload.Fault) bool {
	if f.Role == workload.Store {
		return m.Weed != "" && f.Fraction == 1 && (f.Do == workload.Kill || f.Do == workload.Pause)
	}
	if f.Do == workload.Destroy {
		return f.Role != workload.Worker || f.Among == "" || len(m.Layout.with(Witnesses)) > 0
	}
	known := f.Among == "" || f.Among == workload.Witnesses && len(m.Layout.with(Witnesses)) > 0
	return known && len(f.Names) == 0 && slices.Contains([]string{workload.Kill, workload.Pause, workload.WipeDisk}, f.Do)
}

func (m *machine) outsideFaults() []workload.Fault {
	return slices.DeleteFunc(slices.Clone(m.Workload.Faults), m.canInject)
}

// candidates returns the nodes that a fault may hit. Their duties are those that they had when the load began.
func (m *machine) candidates(f workload.Fault) []place {
	return m.where(func(n place) bool {
		onDuty := n.witness() || n.role == cluster.Ledger && slices.Contains(m.start.Leaders, m.address(n))
		isAmong := f.Among == "" || onDuty == (f.Among == workload.Witnesses || f.Among == workload.Leaders)
		hasRole := f.Role == string(n.role) || f.Role == workload.All || f.Role == workload.State && n.role == cluster.Ledger
		inZone := f.Zone == nil || *f.Zone == n.machine%m.Workload.Fleet.Zones
		return hasRole && inZone && isAmong && (f.Cell == nil || *f.Cell == n.cell && n.role != cluster.Scheduler)
	})
}

// victims returns this machine's share of the ith fault's, which every machine draws alike.
func (m *machine) victims(i int) (names []string, nodes []*cluster.Node) {
	var drawn []place
	if f := m.Workload.Faults[i]; f.Do == workload.Destroy {
		doomed := m.doomed(i)
		drawn = m.where(func(n place) bool { return slices.Contains(doomed, n.machine) })
	} else {
		drawn = workload.Draw(m.Workload.Seed, i, f, m.candidates(f))
	}
	for _, n := range drawn {
		if n.machine == m.Number {
			names, nodes = append(names, m.name(n)), append(nodes, m.own[m.name(n)])
		}
	}
	return names, nodes
}

// leftDown returns this machine's nodes that are hit by a fault that is never undone.
func (m *machine) leftDown() (all []string) {
	for i, f := range m.Workload.Faults {
		if names, _ := m.victims(i); m.canInject(f) && f.ForS == nil {
			all = append(all, names...)
		}
	}
	return all
}

// inject does and undoes this machine's share of the ith fault, and logs it.
func (m *machine) inject(ctx context.Context, i int) error {
	f := m.Workload.Faults[i]
	at := m.start.At.Add(f.AtS.Duration())
	if !m.canInject(f) || time.Now().After(at) {
		return nil
	}
	names, do, undo := m.means(ctx, i)
	if len(names) == 0 || !ctxtime.Sleep(ctx, time.Until(at)) {
		return nil
	}
	now := func() float64 { return float64(time.Now().UnixMicro()) / 1e6 }
	logged := bench.LoggedFault{Do: f.Do, Nodes: names, From: now()}
	err := do()
	logged.InForce = now()
	m.say("%v: %d here", f, len(names))
	if f.ForS != nil && ctxtime.Sleep(ctx, time.Until(at.Add(f.ForS.Duration()))) {
		logged.Undoing = now()
		err = errors.Join(err, undo())
		logged.Until = now()
		m.say("%v: undone", f)
	}
	if err != nil {
		return fmt.Errorf("%v: %w", f, err)
	}
	log, err := os.OpenFile(m.path(ownFaultsFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(log).Encode(logged), log.Close())
}

func (m *machine) means(ctx context.Context, i int) (names []string, do, undo func() error) {
	f := m.Workload.Faults[i]
	switch {
	case f.Role == workload.Store && m.store == nil:
		return nil, nil, nil
	case f.Role == workload.Store && f.Do == workload.Pause:
		return []string{faults.StoreName}, m.store.Pause, m.store.Resume
	case f.Role == workload.Store:
		return []string{faults.StoreName}, func() error { m.store.Kill(); return nil }, func() error { return m.store.Start(ctx) }
	}
	names, nodes := m.victims(i)
	each := func(step func(*cluster.Node)) func() error {
		return func() error { cluster.Each(nodes, step); return nil }
	}
	switch f.Do {
	case workload.Destroy:
		return names, m.destroy, nil
	case workload.Pause:
		return names, each((*cluster.Node).Pause), each((*cluster.Node).Resume)
	}
	return names, func() (err error) {
		cluster.Each(nodes, (*cluster.Node).Kill)
		for _, n := range nodes {
			if f.Do == workload.WipeDisk {
				err = errors.Join(err, os.RemoveAll(n.Dir))
			}
		}
		return err
	}, func() error { return cluster.StartAll(ctx, nodes) }
}
