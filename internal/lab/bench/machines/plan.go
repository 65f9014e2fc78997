package machines

import (
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/topology"
)

const (
	replicasPerCell   = 3
	witnessesPerCell  = 3
	collectorsPerCell = 2

	// All below 10,000, where a store's begin.
	ledgerPort, schedulerPort, boardPort, registryPort, collectorPort = 6000, 7000, 7900, 7901, 8000
	workerPort, workersAtMost                                         = 3000, ledgerPort - 3000
)

// A plan places every node of a run. All machines make the same one.
type plan struct {
	hosts   []string
	ledgers topology.Ledgers
	nodes   []place
}

// A place is one node.
type place struct {
	role    cluster.Role
	machine int
	index   int // among that machine's nodes of the role
	cell    int
	flags   []string
}

const preferredWitness = "--preferred-witness"

// witness reports whether the layout prefers the node for a seat.
func (n place) witness() bool { return slices.Contains(n.flags, preferredWitness) }

func newPlan(l *Layout, w *workload.Workload, hosts []string) (*plan, error) {
	if len(hosts) != l.Machines() {
		return nil, fmt.Errorf("the layout is for %d machines, and there are %d hosts", l.Machines(), len(hosts))
	}
	p := &plan{hosts: hosts, ledgers: make(topology.Ledgers, l.Cells)}
	type kind struct {
		role    cluster.Role
		machine int
	}
	counts := map[kind]int{}
	add := func(role cluster.Role, machine, cell int, flags ...string) place {
		n := place{role, machine, counts[kind{role, machine}], cell, slices.Concat(flags, l.Flags[role])}
		if w.Fleet.Zones > 0 {
			n.flags = append(n.flags, fmt.Sprint("--zone=", machine%w.Fleet.Zones))
		}
		counts[kind{role, machine}]++
		p.nodes = append(p.nodes, n)
		return n
	}

	// Going round the cells puts those who must fail apart on different machines.
	for i := range replicasPerCell * l.Cells {
		n := add(cluster.Ledger, l.deal(Ledgers, i, replicasPerCell*l.Cells), i%l.Cells, fmt.Sprint("--replica=", i/l.Cells))
		p.ledgers[n.cell] = append(p.ledgers[n.cell], p.address(n))
	}
	for i := range collectorsPerCell * l.Cells {
		add(cluster.Collector, l.deal(Stores, i/collectorsPerCell, l.Cells), i/collectorsPerCell)
	}
	for i := range w.Fleet.Schedulers {
		add(cluster.Scheduler, l.deal(Schedulers, i, w.Fleet.Schedulers), 0)
	}

	workers, witnesses := w.Fleet.WorkerCount(), 0
	if len(l.with(Witnesses)) > 0 {
		witnesses = min(witnessesPerCell*l.Cells, workers)
	}
	i := 0
	for _, kind := range w.Fleet.Workers {
		size := []string{fmt.Sprint("--slots=", kind.Slots), fmt.Sprint("--cpu-millis=", kind.CPUMillis), fmt.Sprint("--memory-mib=", kind.MemoryMiB)}
		for range kind.Count {
			if i < witnesses {
				add(cluster.Worker, l.seat(i%l.Cells, i/l.Cells), i%l.Cells, append(size, preferredWitness)...)
			} else if n := add(cluster.Worker, l.deal(Workers, i-witnesses, workers-witnesses), i%l.Cells, size...); n.index == workersAtMost {
				return nil, fmt.Errorf("%s would have over %d workers", hosts[n.machine], workersAtMost)
			}
			i++
		}
	}
	return p, nil
}

func (p *plan) address(n place) string {
	port := map[cluster.Role]int{
		cluster.Ledger: ledgerPort + n.index, cluster.Scheduler: schedulerPort, cluster.Collector: collectorPort, cluster.Worker: workerPort,
	}[n.role] + n.index // a ledger takes two
	return net.JoinHostPort(p.hosts[n.machine], strconv.Itoa(port))
}

// name is what a history calls a node.
func (p *plan) name(n place) string {
	if n.role == cluster.Worker {
		return fmt.Sprintf("%s-%d", p.hosts[n.machine], n.index)
	}
	return p.address(n)
}

func (p *plan) where(keep func(place) bool) []place {
	return slices.DeleteFunc(slices.Clone(p.nodes), func(n place) bool { return !keep(n) })
}
