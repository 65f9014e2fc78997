package bench

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/bench/faults"
	"github.com/swarmbox/swarmbox/internal/lab/bench/load"
	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// censusFile is where shard 0 leaves the census, beside its history.
const censusFile = "census.json"

// A census lists the nodes of a cluster that others started, so that a fault log can name hosts.
type census struct {
	Setting *report.Setting `json:"setting"`
	Nodes   []history.Node  `json:"nodes"`
	Runtime string          `json:"-"`
}

// takeCensus names every node but a worker by its address. The cluster's word on a worker's
// capacity is taken only if the workload has workers of just that size.
func takeCensus(fleet *apiv1.Fleet, schedulers []load.Scheduler, kinds []workload.Workers) (*census, error) {
	if len(fleet.Workers) == 0 {
		return nil, errors.New("the cluster has no workers")
	}
	c := &census{Runtime: fleet.Workers[0].Runtime}
	add := func(address string, node history.Node) {
		node.Host, _, _ = net.SplitHostPort(address)
		c.Nodes = append(c.Nodes, node)
	}
	for _, w := range fleet.Workers {
		has := workload.Workers{Slots: int(w.Capacity.GetSlots()), CPUMillis: int(w.Capacity.GetCpuMillis()), MemoryMiB: int(w.Capacity.GetMemoryMib())}
		if !slices.ContainsFunc(kinds, func(kind workload.Workers) bool { kind.Count = 0; return kind == has }) {
			return nil, fmt.Errorf("%s has %d slots, %d CPU millis and %d MiB, and no worker of the workload does", w.Name, has.Slots, has.CPUMillis, has.MemoryMiB)
		}
		if w.Runtime != c.Runtime {
			return nil, fmt.Errorf("some workers run %s sandboxes, and others %s", c.Runtime, w.Runtime)
		}
		add(w.Address, history.Node{
			Name: w.Name, Role: history.Worker, Cell: int(w.Cell),
			Slots: int64(has.Slots), CPUMillis: int64(has.CPUMillis), MemoryMiB: int64(has.MemoryMiB),
		})
	}
	for _, cell := range fleet.Cells {
		for _, address := range cell.Ledgers {
			add(address, history.Node{Name: address, Role: history.Ledger, Cell: int(cell.Cell)})
		}
		for _, address := range cell.Collectors {
			add(address, history.Node{Name: address, Role: history.Collector, Cell: int(cell.Cell)})
		}
	}
	for _, s := range schedulers {
		add(s.Address, history.Node{Name: s.Name, Role: history.Scheduler})
	}
	add("", history.Node{Name: faults.StoreName, Role: history.Store})
	return c, nil
}
