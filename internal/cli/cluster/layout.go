package cluster

import (
	"cmp"
	"fmt"
	"net/netip"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/swarmbox/swarmbox/internal/topology"
)

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// layOut names the nodes, and gives each an address and a command.
func (c *Cluster) layOut(saved layout) error {
	c.layout.ReplacedRetention = saved.retentionReplacedBy(c.Retention)
	cells := c.Cells + c.SpareCells
	c.add(Ledger, cells*c.replicas(), func(i int) int { return i / c.replicas() })
	c.add(Collector, cells*collectorsPerCell, func(i int) int { return i / collectorsPerCell })
	c.add(Worker, c.WorkerCount()*cells/c.Cells, c.cellOfWorker)
	c.add(Scheduler, c.Schedulers, func(int) int { return 0 })

	// The proxy's is the address that `up` prints. In a directory of 0.4.0 that was the first scheduler's, which now moves.
	proxy, err := c.claimOrPick(cmp.Or(saved.Addresses["proxy"], saved.Addresses["scheduler-0"]), localhost, 1)
	if err != nil {
		return err
	}
	c.ProxyAddress = proxy.String()
	reserve(proxy, c.Dir)
	addresses := map[string]netip.AddrPort{"proxy": proxy}
	c.Ledgers = make(topology.Ledgers, cells)
	ledgerHost := privateLoopback()
	for _, n := range c.Nodes {
		address, err := c.place(n, saved.Addresses[n.Name], ledgerHost)
		if err != nil {
			return err
		}
		addresses[n.Name], n.Address = address, address.String()
		switch n.Role {
		case Ledger:
			c.Ledgers[n.Cell] = append(c.Ledgers[n.Cell], n.Address)
		case Scheduler:
			reserve(address, c.Dir)
		}
	}
	c.Ledgers, c.SpareLedgers = c.Ledgers[:c.Cells], c.Ledgers[c.Cells:]
	for _, n := range c.Nodes {
		n.Command = append(n.command(c.Binary, n.Address, c.Ledgers), c.planFlags(n)...)
		n.Command = append(n.Command, c.Flags[n.Role]...)
		n.env = threadLimit(len(c.Role(n.Role)))
		if c.Metrics {
			host := addresses[n.Name].Addr()
			if host == localhost {
				host = ledgerHost
			}
			address, err := c.ports.pick(host, 1)
			if err != nil {
				return err
			}
			n.MetricsAddress = address.String()
			n.Command = append(n.Command, "--metrics-listen", n.MetricsAddress)
		}
	}
	if c.TLS {
		if err := c.secure(); err != nil {
			return err
		}
	}
	c.layout.Plan, c.layout.Addresses, c.layout.New = c.Plan, addresses, saved.Addresses == nil || saved.New
	return writeJSON(filepath.Join(c.Dir, layoutFile), c.layout)
}

func (c *Cluster) add(role Role, count int, cellOf func(index int) int) {
	for i := range count {
		n := newNode(c.Dir, fmt.Sprintf("%s-%d", role, i), role, cellOf(i), i)
		n.prepare = c.Prepare
		c.Nodes = append(c.Nodes, n)
		c.byRole[role] = append(c.byRole[role], n)
	}
}

func newNode(dir, name string, role Role, cell, index int) *Node {
	return &Node{
		Name: name, Role: role, Cell: cell, Index: index,
		Dir: filepath.Join(dir, name), LogPath: filepath.Join(dir, logsDir, name+".log"),
	}
}

// place keeps a node's last address if it can. Only a ledger must.
func (c *Cluster) place(n *Node, last netip.AddrPort, ledgerHost netip.Addr) (netip.AddrPort, error) {
	host, portCount := localhost, 1
	if n.Role == Ledger {
		host, portCount = ledgerHost, 2
		if last.IsValid() {
			if !soon(func() bool { return c.ports.claim(last, portCount) }) {
				return last, fmt.Errorf("%s must listen on %s and the port after it, and another program does", n.Name, last)
			}
			return last, nil
		}
	}
	if c.Host != nil {
		var err error
		host, err = netip.ParseAddr(cmp.Or(c.Host(n), host.String()))
		if err != nil || !host.Is4() {
			return last, fmt.Errorf("the host of %s must be an IPv4 address", n.Name)
		}
	}
	return c.claimOrPick(last, host, portCount)
}

func (c *Cluster) claimOrPick(last netip.AddrPort, host netip.Addr, portCount int) (netip.AddrPort, error) {
	if last.Addr() == host && c.ports.claim(last, portCount) {
		return last, nil
	}
	return c.ports.pick(host, portCount)
}

// command is the part of a node's command that says who and where it is.
func (n *Node) command(binary, listen string, ledgers topology.Ledgers) []string {
	command := []string{binary, string(n.Role), "--name", n.Name, "--listen", listen, "--ledgers", ledgers.String()}
	if n.Role != Scheduler {
		command = append(command, "--cell", strconv.Itoa(n.Cell))
	}
	if n.Role == Ledger || n.Role == Worker {
		command = append(command, "--dir", n.Dir)
	}
	return command
}

// planFlags is the part of a node's command that comes from the plan.
func (c *Cluster) planFlags(n *Node) (flags []string) {
	add := func(given bool, name string, value any) {
		if given {
			flags = append(flags, name, fmt.Sprint(value))
		}
	}
	add(c.IsSpare(n), "--added-ledgers", c.SpareLedgers)
	add(c.Zones > 0, "--zone", c.ZoneOf(n))
	switch n.Role {
	case Scheduler:
		add(c.RequireIsolation != "", "--require-isolation", c.RequireIsolation)
		for _, rule := range c.PermitNetwork {
			add(true, "--permit-network", rule)
		}
		for _, rule := range c.BuildNetwork {
			add(true, "--build-network", rule)
		}
	case Ledger:
		add(true, "--replica", n.Index%c.replicas())
		add(c.Retention != 0, "--retention", c.Retention)
		add(c.layout.ReplacedRetention != 0, "--replace-retention", c.layout.ReplacedRetention)
	case Collector:
		add(true, "--store", cmp.Or(c.Store, c.DefaultStore()))
	case Worker:
		if c.AllowUntraced {
			flags = append(flags, "--allow-untraced")
		}
		if c.AllowNoLimits {
			flags = append(flags, "--allow-no-limits")
		}
		kind := c.KindOf(n.Index)
		add(true, "--slots", kind.Slots)
		add(kind.CPUMillis != 0, "--cpu-millis", kind.CPUMillis)
		add(kind.MemoryMiB != 0, "--memory-mib", kind.MemoryMiB)
		add(c.ScratchMiB != 0, "--scratch-mib", c.ScratchMiB)
		add(c.Runtime != "", "--runtime", c.Runtime)
		for _, root := range c.Roots {
			add(true, "--root", root)
		}
	}
	return flags
}

// KindOf returns the kind of the worker with this index.
func (p Plan) KindOf(index int) Workers {
	index %= max(1, p.WorkerCount()) // those of spare cells are like the first
	for _, kind := range p.Workers {
		index -= kind.Count
		if index < 0 {
			return kind
		}
	}
	return Workers{}
}

// threadLimit shares the machine's cores among count nodes. Go would otherwise give each of them
// threads and caches for every core, which thousands of nodes cannot afford. Each uses fewer if it can.
func threadLimit(count int) []string {
	const fewestThreads = 2 // so that one busy goroutine cannot hold up a lease
	cores := runtime.GOMAXPROCS(0)
	return []string{"GOMAXPROCS=" + strconv.Itoa(max(fewestThreads, min(cores, 2*cores/count)))}
}
