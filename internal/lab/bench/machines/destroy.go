package machines

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
)

// A machine that dies closes no connection and refuses none, so its peers find out only by waiting. A destroyed machine's nodes
// die in that way. Its observer and its board stay, so the history has all that its sandboxes did.

// doomed returns the machines that the ith fault destroys, which every machine draws alike. Those with load or a store are
// spared, since the run cannot be judged without them.
func (m *machine) doomed(i int) []int {
	f := m.Workload.Faults[i]
	spared := slices.Concat(m.Layout.with(Load), m.Layout.with(Stores))
	var candidates []int
	for _, n := range m.candidates(f) {
		if !slices.Contains(spared, n.machine) && !slices.Contains(candidates, n.machine) {
			candidates = append(candidates, n.machine)
		}
	}
	return workload.Draw(m.Workload.Seed, i, f, candidates)
}

// destroy kills all of this machine's nodes, and holds their sockets open and deaf until the run ends.
func (m *machine) destroy() error {
	nodes := slices.Collect(maps.Values(m.own))
	cluster.Each(nodes, (*cluster.Node).Pause) // so that they open no more
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error {
			defer n.Kill()
			if !n.Running() { // another fault has drawn this machine too
				return nil
			}
			sockets, err := deafen(n.PID())
			m.deafMu.Lock()
			defer m.deafMu.Unlock()
			m.deaf = append(m.deaf, sockets...)
			return err
		})
	}
	return group.Wait()
}

func (m *machine) closeDeafSockets() {
	m.deafMu.Lock()
	defer m.deafMu.Unlock()
	for _, fd := range m.deaf {
		_ = unix.Close(fd)
	}
}

// deafen makes a process's TCP sockets drop every packet, and returns copies of them, which outlive it.
func deafen(pid int) (sockets []int, _ error) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(process)
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return nil, err
	}
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	for _, entry := range entries {
		var number int
		_, _ = fmt.Sscan(entry.Name(), &number) // every name there is one
		fd, getErr := unix.PidfdGetfd(process, number, 0)
		if getErr != nil {
			return sockets, fmt.Errorf("taking a file of process %d: %w", pid, getErr)
		}
		if protocol, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL); protocol != unix.IPPROTO_TCP && protocol != unix.IPPROTO_MPTCP {
			_ = unix.Close(fd)
			continue
		}
		sockets, err = append(sockets, fd), errors.Join(err, unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}
	return sockets, err
}
