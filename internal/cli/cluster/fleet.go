package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/swarmbox/swarmbox/internal/topology"
)

const (
	fleetFile   = "fleet.json"
	highestPort = 65535
)

// defaultBasePorts leave room for every role on one machine, below any usual ephemeral range.
var defaultBasePorts = map[Role]int{Scheduler: 7000, Collector: 8000, Worker: 10000}

// A Fleet is one machine's nodes of one role, in a cluster of many machines.
type Fleet struct {
	Binary string
	Role   Role
	// Count does not apply to ledgers: they are the replicas in Ledgers whose host is this one.
	Count                 int
	Ledgers, AddedLedgers topology.Ledgers
	MovedLedgers          topology.Moved
	// Dir is shared by the machine's roles, each of which keeps to Dir/ROLE.
	Dir string
	// AdvertiseHost is how other machines reach this one. ListenHost and Machine default to it.
	AdvertiseHost, ListenHost string
	// Machine is the start of every node's name. Workers are MACHINE-0, MACHINE-1 and so on.
	Machine string
	// Node i listens on BasePort + i, and serves metrics on MetricsBasePort + i unless that is 0.
	BasePort, MetricsBasePort int
	// Node i is in cell (CellOffset + i) mod the number of cells.
	CellOffset int
	// InCells, if set, takes the place of the cells of Ledgers in that. So no node changes its cell when one is added.
	InCells []int
	// Flags are added to every node's command, with {name}, {index} and {cell} filled in.
	Flags []string
	// Terminated is closed to stop the fleet without loss; see Run.
	Terminated <-chan struct{} `json:"-"`
}

// nodes lays the fleet out in dir. Only workers have a generation other than 0.
func (f Fleet) nodes(dir string, generation int) ([]*Node, error) {
	f.ListenHost, f.Machine = cmp.Or(f.ListenHost, f.AdvertiseHost), cmp.Or(f.Machine, f.AdvertiseHost)
	f.BasePort = cmp.Or(f.BasePort, defaultBasePorts[f.Role])
	if err := f.check(); err != nil {
		return nil, err
	}
	if generation > 0 && (f.Count > generationStep || f.BasePort+(generation+1)*f.Count-1 > highestPort) {
		return nil, fmt.Errorf("an upgrade needs at most %d workers, and as many more ports below %d", generationStep, highestPort)
	}
	var nodes []*Node
	if f.Role == Ledger {
		nodes = f.replicas(dir)
		if len(nodes) == 0 {
			return nil, fmt.Errorf("no address in the list of ledgers has the host %s", f.AdvertiseHost)
		}
	} else {
		for i := range f.Count {
			nodes = append(nodes, f.numbered(dir, i, generation))
		}
	}
	for i, n := range nodes {
		if f.MetricsBasePort != 0 {
			n.Command = append(n.Command, "--metrics-listen", net.JoinHostPort(f.ListenHost, strconv.Itoa(f.MetricsBasePort+i)))
		}
		if len(f.AddedLedgers) > 0 {
			n.Command = append(n.Command, "--added-ledgers", f.AddedLedgers.String())
		}
		if len(f.MovedLedgers) > 0 {
			n.Command = append(n.Command, "--moved-ledgers", f.MovedLedgers.String())
		}
		fill := strings.NewReplacer("{name}", n.Name, "{index}", strconv.Itoa(i), "{cell}", strconv.Itoa(n.Cell))
		for _, flag := range f.Flags {
			n.Command = append(n.Command, fill.Replace(flag))
		}
	}
	ShareCores(nodes)
	return nodes, nil
}

func (f Fleet) check() error {
	switch {
	case f.Role != Ledger && defaultBasePorts[f.Role] == 0:
		return fmt.Errorf("the role must be worker, scheduler, ledger or collector, not %q", f.Role)
	case len(f.Ledgers) == 0 || f.AdvertiseHost == "":
		return errors.New("the ledgers' addresses and this machine's host must both be given")
	case strings.ContainsAny(f.Machine, "/ "):
		return fmt.Errorf("the machine's name %q cannot have a slash or a space", f.Machine)
	case len(f.InCells) > 0 && (slices.Min(f.InCells) < 0 || slices.Max(f.InCells) >= len(f.Ledgers)+len(f.AddedLedgers)):
		return fmt.Errorf("the cells %v are not all in --ledgers and --added-ledgers", f.InCells)
	case f.Role != Ledger && f.Count < 1:
		return errors.New("the count must be at least 1")
	case min(f.CellOffset, f.BasePort, f.MetricsBasePort) < 0 || max(f.BasePort, f.MetricsBasePort)+f.Count-1 > highestPort:
		return fmt.Errorf("the cell offset and ports cannot be negative, and the last port is %d", highestPort)
	}
	return nil
}

func (f Fleet) replicas(dir string) (nodes []*Node) {
	for cell, replicas := range slices.Concat(f.Ledgers, f.AddedLedgers) {
		for replica, address := range replicas {
			if host, port, _ := net.SplitHostPort(f.MovedLedgers.Of(address)); host == f.AdvertiseHost {
				n := f.node(dir, fmt.Sprintf("ledger-%d-%d", cell, replica), cell, len(nodes), port)
				n.Command = append(n.Command, "--replica", strconv.Itoa(replica))
				nodes = append(nodes, n)
			}
		}
	}
	return nodes
}

func (f Fleet) numbered(dir string, i, generation int) *Node {
	name, cell := fmt.Sprintf("%s-%s-%d", f.Machine, f.Role, i), (f.CellOffset+i)%len(f.Ledgers)
	if len(f.InCells) > 0 {
		cell = f.InCells[(f.CellOffset+i)%len(f.InCells)]
	}
	switch f.Role {
	case Worker:
		name = fmt.Sprintf("%s-%d", f.Machine, generation*generationStep+i) // the form that a machine's certificate covers
	case Scheduler:
		cell = 0
	}
	return f.node(dir, name, cell, i, strconv.Itoa(f.BasePort+generation*f.Count+i))
}

func (f Fleet) node(dir, name string, cell, index int, port string) *Node {
	place := Place{
		Binary: f.Binary, Role: f.Role, Name: name, Cell: cell, Index: index, Ledgers: f.Ledgers, Dir: dir,
		Address: net.JoinHostPort(f.AdvertiseHost, port), ListenHost: f.ListenHost, Machine: f.Machine,
	}
	return place.Node()
}

// A Place is where one node of a cluster of many machines runs.
type Place struct {
	Binary      string
	Role        Role
	Name        string
	Cell, Index int
	Ledgers     topology.Ledgers
	Dir         string
	// Address is how other machines reach it. ListenHost defaults to its host.
	Address, ListenHost string
	Machine             string
}

// Node returns the node, yet to be given the flags of its role.
func (p Place) Node() *Node {
	n := newNode(p.Dir, p.Name, p.Role, p.Cell, p.Index)
	host, port, _ := net.SplitHostPort(p.Address)
	n.Address, n.Command = p.Address, n.command(p.Binary, net.JoinHostPort(cmp.Or(p.ListenHost, host), port), p.Ledgers)
	if p.Role == Worker || p.Role == Collector {
		n.Command = append(n.Command, "--advertise", n.Address)
	}
	if p.Role == Worker {
		n.Command = append(n.Command, "--host", p.Machine)
	}
	return n
}

// ShareCores limits the threads of a machine's nodes.
func ShareCores(nodes []*Node) {
	for _, n := range nodes {
		n.env = threadLimit(len(nodes))
	}
}

// keepReplicas refuses a list of ledgers that would start a replica on an empty directory, beside one
// that this machine has under another name. A directory that has been moved away binds nobody.
func keepReplicas(dir string, replicas []*Node) error {
	disks, err := filepath.Glob(filepath.Join(dir, "ledger-*", "log"))
	for _, disk := range disks {
		name := filepath.Base(filepath.Dir(disk))
		if !slices.ContainsFunc(replicas, func(n *Node) bool { return n.Name == name }) {
			return fmt.Errorf("%s holds a ledger's log, which this list of ledgers would leave behind: "+
				"keep this machine's place in the list, or move that directory to the machine that has its place now", filepath.Dir(disk))
		}
	}
	return err
}

// keepDisks refuses a layout that would strand a worker's disk or move it to another cell, and
// records this one for next time. A disk that has been removed binds nobody.
func keepDisks(dir string, workers []*Node) error {
	path, earlier, cells := filepath.Join(dir, fleetFile), map[string]int{}, map[string]int{}
	if err := readJSON(path, &earlier); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, n := range workers {
		cells[n.Name] = n.Cell
	}
	for name, was := range earlier {
		disk := filepath.Join(dir, name)
		if _, err := os.Stat(disk); err == nil {
			if cell, kept := cells[name]; !kept || cell != was {
				return fmt.Errorf("%s holds keys and results of cell %d, which these flags would leave behind: "+
					"keep the machine's name, count and cells, or drain that worker and remove its directory", disk, was)
			}
		}
	}
	return writeJSON(path, cells)
}
