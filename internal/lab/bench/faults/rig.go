// Package faults injects a workload's faults into a cluster on this machine.
package faults

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/faults/disk"
	"github.com/swarmbox/swarmbox/internal/lab/bench/faults/network"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
)

// A Rig is a cluster that is built so that some faults can be done to it. It has network namespaces
// only if they need them, and only the nodes that they may hit have disks of their own.
type Rig struct {
	*cluster.Cluster
	seed    uint64
	faults  []workload.Fault
	targets []*target
	server  *s3Server // nil unless the store is one

	network *network.Network
	// noNetwork says why network is nil, if a fault needs it.
	noNetwork error
	hosts     map[string]netip.Addr // by node
}

// NewRig lays out a cluster, and starts none of its nodes. Unless config names a store it makes
// one, from the SeaweedFS program weed if that is given. What this machine cannot provide is no
// error here: the faults that need it are reported as not injected. The caller must Close the rig.
func NewRig(config cluster.Config, weed string, w *workload.Workload) (_ *Rig, err error) {
	r := &Rig{seed: w.Seed, faults: w.Faults, hosts: map[string]netip.Addr{}}
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	if slices.ContainsFunc(r.faults, workload.Fault.OnNetwork) {
		r.network, r.noNetwork = network.New()
	}
	if config.Store == "" {
		config.Store, err = r.makeStore(config, weed)
		if err != nil {
			return nil, err
		}
	} else {
		config.Store = ownPrefix(config.Store)
	}
	config.Metrics = config.Metrics || w.Does(workload.Restart) // that port says whether a node is ready
	config.SpareCells = countAddedCells(r.faults)
	var hostErr error
	if r.network != nil {
		config.Prepare = r.enterHost
		config.Host = func(n *cluster.Node) string {
			if hostErr == nil {
				r.hosts[n.Name], hostErr = r.network.AddHost()
			}
			return r.hosts[n.Name].String()
		}
	}
	config.AllowNoLimits = os.Geteuid() != 0
	config.AllowUntraced = os.Geteuid() != 0
	r.Cluster, err = cluster.New(config)
	if err != nil || hostErr != nil {
		return nil, errors.Join(hostErr, err)
	}
	r.listTargets()
	return r, errors.Join(r.supervise(w), r.mountDisks())
}

func (r *Rig) enterHost(n *cluster.Node, cmd *exec.Cmd) error {
	// These addresses are not loopback, but nothing outside this machine can reach them.
	cmd.Env = append(cmd.Env, "SWARMBOX_INSECURE=true")
	return r.network.Enter(r.hosts[n.Name])
}

func (r *Rig) listTargets() {
	for _, n := range r.Nodes {
		t := &target{name: n.Name, role: string(n.Role), cell: n.Cell, zone: r.ZoneOf(n), address: n.Address, process: n, host: r.hosts[n.Name]}
		if n.Role == cluster.Ledger {
			t.role = workload.State
		}
		if n.Role != cluster.Scheduler {
			t.dir = n.Dir
		}
		if r.IsSpare(n) {
			t.kills = 1 // until its cell is added
		}
		r.targets = append(r.targets, t)
	}
}

// mountDisks gives a disk to each target that may need one.
func (r *Rig) mountDisks() error {
	for i, f := range r.faults {
		mayBeHit := r.candidates(f)
		if missing := len(f.Names) - len(mayBeHit); missing > 0 {
			return fmt.Errorf("faults[%d].names: %d of them are not nodes of role %s", i, missing, f.Role)
		}
		if !needsDisk(f) {
			continue
		}
		if f.Among == "" {
			mayBeHit = workload.Draw(r.seed, i, f, mayBeHit)
		}
		for _, t := range mayBeHit {
			if t.dir != "" && t.disk == nil {
				t.disk, t.noDisk = disk.New(t.dir)
			}
		}
	}
	return nil
}

func needsDisk(f workload.Fault) bool {
	return f.Do == workload.PowerLoss || f.Do == workload.SlowDisk || f.Do == workload.FullDisk
}

// HasDisk says whether a node, or the store, was given a disk of its own.
func (r *Rig) HasDisk(name string) bool {
	return slices.ContainsFunc(r.targets, func(t *target) bool { return t.name == name && t.disk != nil })
}

// Crashed lists the nodes that are down though no fault holds them down.
func (r *Rig) Crashed() (crashed []*cluster.Node) {
	for _, t := range r.targets {
		if t.role != workload.Store {
			crashed = append(crashed, t.crashedGenerations()...)
		}
	}
	return crashed
}

// Close stops the nodes, and takes away their disks and their network.
func (r *Rig) Close() {
	for _, t := range r.targets {
		if t.disk != nil {
			t.disk.Heal() // a node cannot die while it waits for a hung disk
		}
	}
	if r.Cluster != nil {
		r.Cluster.Close()
	}
	if r.server != nil {
		r.server.Kill()
	}
	for _, t := range r.targets {
		if t.disk != nil {
			t.disk.Close()
		}
	}
	if r.network != nil {
		r.network.Close()
	}
}
