package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/rpc"
)

// A Role is what a node does, and the command that starts it.
type Role string

// The roles, in the order that they start in.
const (
	Ledger    Role = "ledger"
	Collector Role = "collector"
	Worker    Role = "worker"
	Scheduler Role = "scheduler"
)

const (
	// DefaultLedgersPerCell survives the loss of one.
	DefaultLedgersPerCell = 3
	collectorsPerCell     = 2
)

// UnboundedScratch is a worker's flag, with which it admits sandboxes with images however small its disk is.
const UnboundedScratch = "--scratch-mib=1000000000"

// Workers is a number of like workers. Zero CPU or memory means enough for every slot to hold a
// sandbox of the default shape, as far as the host has it.
type Workers struct {
	Count     int `json:"count"`
	Slots     int `json:"slots"`
	CPUMillis int `json:"cpu_millis,omitempty"`
	MemoryMiB int `json:"memory_mib,omitempty"`
}

// A Plan is what a cluster is made of. It is saved in the cluster's directory.
type Plan struct {
	Cells      int `json:"cells"`
	Schedulers int `json:"schedulers"`
	// LedgersPerCell is 3 or 5. Zero means the default.
	LedgersPerCell int `json:"ledgers_per_cell,omitempty"`
	// Zones, if set, is how many each cell's nodes of a role are dealt over.
	Zones int `json:"zones,omitempty"`
	// Workers are striped over the cells.
	Workers []Workers `json:"workers"`
	// ScratchMiB is each worker's --scratch-mib. Zero means the default.
	ScratchMiB int64 `json:"scratch_mib,omitempty"`
	// Runtime is "linux" (the default) or "simulated".
	Runtime string `json:"runtime,omitempty"`
	// Store is a URL or a directory. The default is "store" in the cluster's directory.
	Store string `json:"store,omitempty"`
	// Roots are NAME=DIR, and every worker has them all.
	Roots []string `json:"roots,omitempty"`
	// PermitNetwork is what the schedulers let sandboxes reach.
	PermitNetwork []string `json:"permit_network,omitempty"`
	// BuildNetwork is what a build reaches if it names nothing.
	BuildNetwork []string `json:"build_network,omitempty"`
	// RequireIsolation is what the schedulers give every sandbox.
	RequireIsolation string `json:"require_isolation,omitempty"`
	// Retention is how long keys and statuses are kept. Zero means the ledger's default.
	Retention time.Duration `json:"retention_ns,omitempty"`
	// TLS gives every node a certificate, and makes clients bring a token. See CredentialsIn.
	TLS bool `json:"tls,omitempty"`
}

// Config says what to start, and how.
type Config struct {
	Plan
	// SpareCells are laid out after the plan's, and Start leaves them out. Whoever starts and adds one cannot use Dir again.
	SpareCells int
	// Binary is the swarmbox that every node runs.
	Binary string
	// Dir holds the layout, and every node's disk and log.
	Dir string
	// AllowNoLimits lets the workers of a user who cannot make cgroups run sandboxes with no limit on memory or CPU.
	AllowNoLimits bool
	// AllowUntraced lets workers run where they cannot see every failure of their host.
	AllowUntraced bool
	// Flags are added to the command of every node of a role.
	Flags map[Role][]string
	// Metrics gives every node a MetricsAddress, on loopback unless Host gives it another address.
	Metrics bool
	// Network reaches the schedulers, to see whether the cluster is ready. With TLS, New fills it in.
	Network rpc.Network
	// StillWaiting, if set, is told now and then why a start is taking long.
	StillWaiting func(reason error)

	// Host, if set, gives a node its IP address, or "" for loopback. The node has its name, role,
	// cell and index by then.
	Host func(*Node) string
	// Prepare, if set, may change a node's command before each start. It runs on the thread that
	// starts the process, which is used for nothing else, so it may also enter a namespace.
	Prepare func(*Node, *exec.Cmd) error
}

// WorkerCount adds up the workers of every kind.
func (p Plan) WorkerCount() (count int) {
	for _, kind := range p.Workers {
		count += kind.Count
	}
	return count
}

// ZoneOf returns a node's zone, from 0.
func (p Plan) ZoneOf(n *Node) int {
	turn := n.Index
	if n.Role == Worker {
		turn = n.Index/p.Cells + n.Cell
	}
	return turn % max(p.Zones, 1)
}

func (p Plan) replicas() int { return cmp.Or(p.LedgersPerCell, DefaultLedgersPerCell) }

func (p Plan) check() error {
	for _, kind := range p.Workers {
		if kind.Count < 1 || kind.Slots < 1 {
			return errors.New("workers and slots must be at least 1")
		}
		if kind.CPUMillis < 0 {
			return errors.New("a worker's CPU cannot be negative")
		}
	}
	switch {
	case p.Cells < 1 || p.Schedulers < 1:
		return errors.New("cells and schedulers must be at least 1")
	case p.WorkerCount() < p.Cells:
		return fmt.Errorf("%d cells need at least as many workers, not %d", p.Cells, p.WorkerCount())
	case p.replicas() != 3 && p.replicas() != 5:
		return fmt.Errorf("a cell has 3 ledger nodes, to survive losing one, or 5, to survive losing two; not %d", p.LedgersPerCell)
	case p.Retention < 0:
		return errors.New("the retention cannot be negative")
	case p.Runtime != "" && p.Runtime != "linux" && p.Runtime != "simulated":
		return fmt.Errorf("the runtime must be linux or simulated, not %q", p.Runtime)
	}
	return nil
}

// resolvePaths makes directories absolute, so that a saved plan means the same from anywhere.
func (p *Plan) resolvePaths() (err error) {
	if p.Store != "" && !strings.Contains(p.Store, "://") {
		p.Store, err = filepath.Abs(p.Store)
		if err != nil {
			return err
		}
	}
	p.Roots = slices.Clone(p.Roots)
	for i, root := range p.Roots {
		name, dir, _ := strings.Cut(root, "=")
		if info, err := os.Stat(dir); err != nil || !info.IsDir() {
			return fmt.Errorf("root %q must be NAME=DIR, with a directory that exists", root)
		}
		dir, err = filepath.Abs(dir)
		if err != nil {
			return err
		}
		p.Roots[i] = name + "=" + dir
	}
	return nil
}

// checkFollows says whether p can carry on from what an earlier plan left on disk.
func (p Plan) checkFollows(earlier Plan) error {
	if p.Cells != earlier.Cells {
		return fmt.Errorf("it was made with --cells %d, not %d, and every key's home depends on the number of cells", earlier.Cells, p.Cells)
	}
	if p.replicas() != earlier.replicas() {
		return fmt.Errorf("it was made with --ledgers-per-cell %d, not %d, and that cannot change", earlier.replicas(), p.replicas())
	}
	if p.WorkerCount() < earlier.WorkerCount() {
		return fmt.Errorf("it has %d workers, and their disks hold keys and results that %d would leave behind",
			earlier.WorkerCount(), p.WorkerCount())
	}
	return nil
}
