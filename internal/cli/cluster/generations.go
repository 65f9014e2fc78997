package cluster

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/succession"
	"github.com/swarmbox/swarmbox/internal/timing"
)

const (
	// generationStep is added to the number in a worker's name for each generation. A machine's certificate covers any number.
	generationStep = 1000
	// spreadTime is how long schedulers may take to hear that a worker is ready.
	spreadTime = 2 * timing.PublishEvery
)

// A generation is a worker's place in the table that it shares with those that it has replaced, or that replace it.
type generation struct {
	table      *succession.Table // nil if it cannot be upgraded
	number     int
	imagesFrom string // its predecessor's directory
}

func (g generation) row() *succession.Row { return &g.table.Rows[g.number] }

func (g generation) isSuccessor() bool { return g.imagesFrom != "" }

func (g generation) pass(cmd *exec.Cmd) {
	if g.table != nil {
		cmd.ExtraFiles = []*os.File{g.table.File}
		cmd.Args = append(cmd.Args, "--generation", strconv.Itoa(g.number), "--images-from", g.imagesFrom)
	}
}

func (g generation) exited() {
	if g.table != nil {
		g.row().Exited()
	}
}

// AllowUpgrades is called before a worker first starts.
func (n *Node) AllowUpgrades() (err error) {
	n.generation.table, err = succession.NewTable()
	return err
}

// succeed makes a worker that has not started the next generation of another.
func (n *Node) succeed(old *Node, number int) {
	n.generation = generation{old.generation.table, number, old.Dir}
	n.generation.row().Reset()
}

// Retire has workers drain, with no deadline. It waits a little for them to hear of it, which each does before a publish.
func Retire(workers []*Node) {
	for _, n := range workers {
		n.generation.row().Retire()
	}
	soon(func() bool {
		return !slices.ContainsFunc(workers, func(n *Node) bool { return n.Running() && !n.generation.row().HasLeftService() })
	})
}

// GiveNotice tells a worker when its machine will be taken away.
func (n *Node) GiveNotice(ends time.Time) { n.generation.row().GiveNotice(ends) }

// HasFailed says whether its latest process has exited by itself, with a code other than 0.
func (n *Node) HasFailed() bool { return !n.Running() && n.exitedByItself() }

// NextGeneration lays out a worker that can take another's place, with its own name, port and directory.
func (c *Cluster) NextGeneration(of *Node, name string) (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if of.generation.number+1 == succession.Generations {
		return nil, fmt.Errorf("%s is the last generation", of.Name)
	}
	address, err := c.ports.pick(netip.MustParseAddrPort(of.Address).Addr(), 1)
	if err != nil {
		return nil, err
	}
	n := newNode(c.Dir, name, Worker, of.Cell, of.Index)
	n.Address, n.MetricsAddress, n.tls, n.env = address.String(), of.MetricsAddress, of.tls, of.env
	if of.prepare != nil {
		n.prepare = func(_ *Node, cmd *exec.Cmd) error { return of.prepare(of, cmd) } // on the same machine
	}
	n.Command = append(slices.Clone(of.Command), "--name", name, "--listen", n.Address, "--dir", n.Dir) // of two flags with one name, the later counts
	if set := CredentialsIn(c.Dir); c.TLS {
		n.Command, err = append(n.Command, "--credentials", set.WorkerDir(name)), set.Issue(credentials.Plan{Workers: []string{name}})
	}
	n.succeed(of, of.generation.number+1)
	c.successors = append(c.successors, n)
	return n, err
}

// StartSuccessors returns once they all take sandboxes, so that their predecessors can be retired. It fails if any exits first.
func StartSuccessors(ctx context.Context, successors []*Node) error {
	if err := StartAll(ctx, successors); err != nil {
		return err
	}
	for readySince := (time.Time{}); readySince.IsZero() || time.Since(readySince) < spreadTime; {
		var unready *Node
		for _, n := range successors {
			if !n.Running() {
				return fmt.Errorf("%s has ended, with %s. The end of %s:\n%s", n.Name, n.Outcome(), n.LogPath, n.LogTail())
			} else if n.generation.row().Stage() < succession.Ready {
				unready = n
			}
		}
		if unready == nil && readySince.IsZero() {
			readySince = time.Now()
		}
		if ctxtime.Sleep(ctx, pollEvery) {
			continue
		}
		if unready != nil {
			return fmt.Errorf("%s is not ready (%w). The end of %s:\n%s", unready.Name, context.Cause(ctx), unready.LogPath, unready.LogTail())
		}
		return context.Cause(ctx)
	}
	return nil
}
