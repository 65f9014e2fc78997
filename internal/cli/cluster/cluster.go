// Package cluster starts and stops nodes on this machine, each as a process of its own: a whole
// local cluster, or this machine's share of a larger one.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/topology"
)

// A Cluster is a whole cluster on one machine. It restarts nothing by itself.
type Cluster struct {
	Config
	// Nodes are the ledgers, collectors, workers and schedulers, in that order.
	Nodes                 []*Node
	Ledgers, SpareLedgers topology.Ledgers
	// ProxyAddress is kept free for the program that runs the cluster to serve on.
	ProxyAddress string

	byRole map[Role][]*Node
	layout layout
	lock   *os.File
	ports  ports

	mu         sync.Mutex
	successors []*Node // of the ledger nodes that have moved
}

// New takes over a directory and lays out a cluster in it, carrying on from what is there. It
// starts nothing. The caller must Close it.
func New(config Config) (_ *Cluster, err error) {
	if err := cmp.Or(config.check(), config.resolvePaths()); err != nil {
		return nil, err
	}
	c := &Cluster{Config: config, byRole: map[Role][]*Node{}}
	c.Dir, err = filepath.Abs(c.Dir)
	if err != nil {
		return nil, err
	}
	c.lock, err = lockDir(c.Dir)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	saved, err := readLayout(c.Dir)
	if err != nil {
		return nil, err
	}
	if saved.Addresses != nil {
		if err := c.checkFollows(saved.Plan); err != nil {
			return nil, fmt.Errorf("cannot carry on in %s: %w; nothing was changed", c.Dir, err)
		}
	}
	if err := os.Remove(filepath.Join(c.Dir, manifestFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := c.layOut(saved); err != nil {
		return nil, err
	}
	return c, nil
}

// Start starts every node that is down, waits until the cluster is ready, and writes cluster.json.
// If a node exits meanwhile, the error has the end of its log.
func (c *Cluster) Start(ctx context.Context) error {
	if err := StartAll(ctx, c.firstNodes()); err != nil {
		return err
	}
	wait := func(ctx context.Context) error { return c.waitFor(ctx, c.firstNodes()) }
	if c.layout.New {
		wait = c.foundAndWait
	}
	if err := wait(ctx); err != nil {
		return err
	}
	if err := c.awaitRetention(ctx); err != nil {
		return err
	}
	return writeJSON(filepath.Join(c.Dir, manifestFile), c.Manifest())
}

// Close stops every node, each role before those that it depends on, and frees the directory.
func (c *Cluster) Close() {
	for _, role := range []Role{Scheduler, Worker, Collector, Ledger} {
		Each(c.Role(role), (*Node).Stop)
	}
	Each(c.successors, (*Node).Stop)
	c.ports.releaseFrom(0)
	_ = c.lock.Close()
}

// Exits yields each node as its present process ends, until ctx does.
func (c *Cluster) Exits(ctx context.Context) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		ended := make(chan *Node, len(c.Nodes))
		for _, n := range c.Nodes {
			go func() {
				<-n.Exited()
				ended <- n
			}()
		}
		for {
			select {
			case <-ctx.Done():
				return
			case n := <-ended:
				if !yield(n) {
					return
				}
			}
		}
	}
}

// Role returns the nodes of one role, by index.
func (c *Cluster) Role(role Role) []*Node { return c.byRole[role] }

// Node returns the node with this name, or nil.
func (c *Cluster) Node(name string) *Node {
	for _, n := range c.Nodes {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// URLs lists the schedulers.
func (c *Cluster) URLs() []string { return c.Manifest().URLs() }

// DefaultStore is the directory that results go to if the plan names no store.
func (c *Cluster) DefaultStore() string { return filepath.Join(c.Dir, "store") }

// Each does one thing to many nodes at once, such as Each(nodes, (*Node).Kill), and waits.
func Each(nodes []*Node, do func(*Node)) {
	var all sync.WaitGroup
	for _, n := range nodes {
		all.Go(func() { do(n) })
	}
	all.Wait()
}

// StartAll starts those of the nodes that are not running, a few at a time.
func StartAll(ctx context.Context, nodes []*Node) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, n := range nodes {
		group.Go(func() error {
			if ctx.Err() != nil || n.Running() {
				return ctx.Err()
			}
			return n.Start()
		})
	}
	return group.Wait()
}
