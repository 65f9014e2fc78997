package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/hostile"
	"github.com/swarmbox/swarmbox/internal/topology"
)

// This file has the faults in which a node's address, or its certificate, passes to another.

var errOwnNetworks = errors.New("an address cannot pass to another node in a run that has network faults")

func (t *target) node() *cluster.Node {
	if all, ok := t.process.(generations); ok {
		return all.newest()
	}
	return t.process.(*cluster.Node)
}

func (r *Rig) swapAddresses(victims []*target) (undo, error) {
	if r.network != nil {
		return nil, errOwnNetworks
	}
	restart, err := atOnce(victims, func(t *target) (undo, error) { return t.kill(nil) })
	var addresses []string
	for _, t := range victims {
		addresses = append(addresses, t.address)
	}
	for i, t := range victims {
		t.address = addresses[(i+1)%len(addresses)]
		command := t.node().Command
		command[slices.Index(command, "--listen")+1] = t.address
	}
	return restart, err
}

// impersonate runs a node of the victim's role and cell at its address. That node's cluster has one ledger node a cell.
func (r *Rig) impersonate(t *target) (undo, error) {
	if r.network != nil {
		return nil, errOwnNetworks
	}
	dir, err := os.MkdirTemp(r.Dir, "impostor-")
	if err != nil {
		return nil, err
	}
	role := t.node().Role
	ledgers := make([]string, r.Cells)
	for cell := range ledgers {
		ledgers[cell] = fmt.Sprintf("127.%d.%d.%d:6000", 1+rand.N(250), rand.N(250), 1+rand.N(250)) // an address of its own
	}
	if role == cluster.Ledger {
		ledgers[t.cell] = t.address
	}
	list, err := topology.Parse(strings.Join(ledgers, "/"))
	if err != nil {
		return nil, err
	}
	foreign := func(role cluster.Role, cell int, flags ...string) *cluster.Node {
		command := []string{r.Binary, string(role), "--name", t.name, "--ledgers", list.String(), "--cell", fmt.Sprint(cell)}
		log := filepath.Join(dir, fmt.Sprintf("%s-%d.log", role, cell))
		return &cluster.Node{Name: "the impostor's " + string(role), Command: append(command, flags...), LogPath: log}
	}
	var nodes []*cluster.Node
	for cell, address := range ledgers { // a cluster is founded only with all of its cells
		host, _, _ := net.SplitHostPort(address)
		listen := net.JoinHostPort(host, "0")
		if role == cluster.Collector && cell == t.cell {
			listen = t.address
		}
		nodes = append(nodes, foreign(cluster.Ledger, cell, "--dir", fmt.Sprint(dir, "/ledger-", cell)),
			foreign(cluster.Collector, cell, "--listen", listen, "--store", dir+"/store"))
	}
	if role == cluster.Worker {
		nodes = append(nodes, foreign(role, t.cell, "--listen", t.address, "--dir", dir+"/worker", "--runtime", "simulated"))
	}

	restart, err := t.kill(nil)
	for _, n := range nodes {
		err = errors.Join(err, n.Start())
	}
	founding, stopFounding := context.WithCancel(context.Background())
	founded := make(chan error, 1)
	go func() {
		_, _, err := cluster.Init(founding, list, "", func(error) {})
		founded <- err
	}()
	return func() (err error) {
		stopFounding()
		if why := <-founded; why != nil {
			err = fmt.Errorf("the impostor's cluster was not founded: %w", why)
		}
		for _, n := range nodes {
			if !n.Running() {
				err = fmt.Errorf("%s ended by itself: %s", n.Name, n.LogTail())
			}
			n.Kill()
		}
		return errors.Join(err, restart())
	}, err
}

func (r *Rig) takeOver(t *target) (undo, error) {
	restart, err := t.kill(nil)
	if err != nil {
		return restart, err
	}
	attacker, err := hostile.Start(r.Cluster, t.node(), 1)
	if err != nil {
		return restart, err
	}
	return func() error { return errors.Join(attacker.Stop(), restart()) }, nil
}

// ClientHost is the address at which the nodes reach this process.
func (r *Rig) ClientHost() string {
	if r.network == nil {
		return "127.0.0.1"
	}
	return r.network.Client().String()
}
