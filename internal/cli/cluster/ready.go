package cluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	witnessesPerCell = 3
	askTimeout       = 5 * time.Second
	remindEvery      = 10 * time.Second
)

// waitFor returns once each of the schedulers can place on each of the workers, and every cell takes
// keys on the fast path and can store results.
func (c *Cluster) waitFor(ctx context.Context, nodes []*Node) error {
	workers := slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Role != Worker })
	remind := time.NewTicker(remindEvery)
	defer remind.Stop()
	// Schedulers come last, so by their turn every other node listens.
	for _, n := range nodes {
		for waiting := c.probe(ctx, n, workers); waiting != nil; waiting = c.probe(ctx, n, workers) {
			if i := slices.IndexFunc(nodes, func(n *Node) bool { return !n.Running() }); i >= 0 {
				dead := nodes[i]
				return fmt.Errorf("%s ended (%v) before the cluster was ready. The end of %s:\n%s",
					dead.Name, dead.Outcome(), dead.LogPath, dead.LogTail())
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("the cluster is not ready (%s: %v): %w", n.Name, waiting, context.Cause(ctx))
			case <-remind.C:
				if c.StillWaiting != nil {
					c.StillWaiting(fmt.Errorf("%s: %w", n.Name, waiting))
				}
			case <-time.After(pollEvery):
			}
		}
	}
	return nil
}

// probe says what a node is still waiting for.
func (c *Cluster) probe(ctx context.Context, n *Node, workers []*Node) error {
	// The caller's deadline would hide the reason behind "deadline exceeded".
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
	defer cancel()
	for _, ledger := range c.Role(Ledger) {
		path := filepath.Join(ledger.Dir, "loss-found")
		if loss, err := os.ReadFile(path); err == nil {
			return fmt.Errorf("%s needs your consent: %s says: %s", ledger.Name, path, strings.Join(strings.Fields(string(loss)), " "))
		}
	}
	if n.Role != Scheduler {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.Address)
		if err != nil {
			return err
		}
		return conn.Close()
	}
	conn := c.Network.DialPublic(n.Address)
	defer conn.Close()
	fleet, err := apiv1.NewSwarmboxClient(conn).GetFleet(ctx, &apiv1.GetFleetRequest{})
	if err != nil {
		return apiv1.ErrorOf(err)
	}
	return c.missingFrom(fleet, workers)
}

func (c *Cluster) missingFrom(fleet *apiv1.Fleet, workers []*Node) error {
	if len(fleet.Cells) != c.Cells {
		return fmt.Errorf("it sees %d of %d cells", len(fleet.Cells), c.Cells)
	}
	// After a restart, the ledger lists a worker's earlier process for a moment, with its free slots.
	type process struct {
		name string
		pid  int
	}
	listed := map[process]*apiv1.Fleet_Worker{}
	for _, w := range fleet.Workers {
		listed[process{w.Name, int(w.Pid)}] = w
	}
	workersIn, witnessesIn := map[uint32]int{}, map[uint32]int{}
	for _, n := range workers {
		w := listed[process{n.Name, n.PID()}]
		if w.GetFree().GetSlots() == 0 {
			return fmt.Errorf("it sees no free slot on %s", n.Name)
		}
		workersIn[w.Cell]++
		if w.Witness {
			witnessesIn[w.Cell]++
		}
	}
	// Schedulers that know different collectors would each have an image converted.
	collectorsIn := map[uint32]int{}
	for _, n := range c.Role(Collector) {
		collectorsIn[uint32(n.Cell)]++
	}
	for _, cell := range fleet.Cells {
		switch count := workersIn[cell.Cell]; {
		case !cell.Reachable:
			return fmt.Errorf("it cannot reach cell %d: %s", cell.Cell, cell.WhyUnreachable)
		case len(cell.Collectors) < max(collectorsIn[cell.Cell], 1):
			return fmt.Errorf("it sees only %d collectors of cell %d", len(cell.Collectors), cell.Cell)
		case witnessesIn[cell.Cell] < min(witnessesPerCell, count), count > 0 && !cell.FastPath:
			return fmt.Errorf("the witnesses of cell %d have not all caught up", cell.Cell)
		}
	}
	return nil
}
