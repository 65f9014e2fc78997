// Package machines runs a workload on many machines, from one file that says what each runs and
// one command on each. Every machine works out its own part, and they exchange only what they recorded.
package machines

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/textfile"
)

// A Duty is something that a group of machines shares out evenly.
type Duty string

// The duties. Stores come with their cells' collectors.
const (
	Workers    Duty = "workers"
	Witnesses  Duty = "witnesses"
	Ledgers    Duty = "ledgers"
	Stores     Duty = "stores"
	Schedulers Duty = "schedulers"
	Load       Duty = "load"
)

var duties = []Duty{Workers, Witnesses, Ledgers, Stores, Schedulers, Load}

// A Layout says what runs where. The workload says how many workers and schedulers there are.
type Layout struct {
	About string `json:"about,omitempty"`
	Cells int    `json:"cells"`
	// Groups take the hosts in order.
	Groups []Group `json:"groups"`
	// Flags are given to every node of a role.
	Flags map[cluster.Role][]string `json:"flags,omitempty"`
}

// A Group is some machines that run the same things.
type Group struct {
	Machines int    `json:"machines"`
	Runs     []Duty `json:"runs"`
}

// Read reads a layout's file.
func Read(path string) (*Layout, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	l := new(Layout)
	err = textfile.UnmarshalJSON(text, l)
	if err == nil {
		err = l.check()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return l, nil
}

func (l *Layout) check() error {
	for _, g := range l.Groups {
		if i := slices.IndexFunc(g.Runs, func(d Duty) bool { return !slices.Contains(duties, d) }); i >= 0 || g.Machines < 1 {
			return fmt.Errorf("a group needs a machine or more, and may run only %v", duties)
		}
	}
	for _, duty := range duties {
		if duty != Witnesses && len(l.with(duty)) == 0 {
			return fmt.Errorf("no group runs %s", duty)
		}
	}
	if stores := len(l.with(Stores)); l.Cells < stores {
		return fmt.Errorf("%d machines run stores, so there must be at least as many cells", stores)
	}
	return nil
}

// Machines is how many it takes.
func (l *Layout) Machines() (n int) {
	for _, g := range l.Groups {
		n += g.Machines
	}
	return n
}

// with returns the numbers of the machines that share a duty.
func (l *Layout) with(duty Duty) (machines []int) {
	next := 0
	for _, g := range l.Groups {
		for range g.Machines {
			if slices.Contains(g.Runs, duty) {
				machines = append(machines, next)
			}
			next++
		}
	}
	return machines
}

// deal returns the machine for the ith of so many things. Neighbours go together.
func (l *Layout) deal(duty Duty, i, of int) int {
	machines := l.with(duty)
	return machines[i*len(machines)/of]
}

// seat returns the machine for one of a cell's witnesses. Neighbouring cells share their ledgers' machines, and so get different
// ones here: a cell that loses a witness and its ledger's leader together decides no key until the election.
func (l *Layout) seat(cell, number int) int {
	machines := l.with(Witnesses)
	return machines[(cell+number*len(machines)/witnessesPerCell)%len(machines)]
}

// What one machine of 8 cores and 32 GiB takes with room to spare; see journal/benchmarks/many-machines.md.
const (
	workersPerMachine      = 400
	sandboxesPerMachine    = 28_000
	startsPerSPerMachine   = 550
	createsPerSPerCell     = 1700
	createsPerSPerControl  = 3400 // ledgers, collectors and store
	createsPerSPerFront    = 3400 // schedulers and load
	createsPerSPerWitness  = 7000
	machinesForThreeCopies = 3
)

// For returns a layout that fits a workload of real sandboxes on machines of 8 cores and 32 GiB.
func For(w *workload.Workload) *Layout {
	peak, _ := w.PeakPhase()
	workers, slots := w.Fleet.WorkerCount(), 0
	for _, kind := range w.Fleet.Workers {
		slots += kind.Count * kind.Slots
	}
	need := func(amount, each float64) int { return int(math.Ceil(amount / each)) }
	rate := peak.CreatesPerS
	smallest := slices.MinFunc(w.Shapes, func(a, b workload.Shape) int { return cmp.Compare(a.CPUMillis, b.CPUMillis) })
	control := max(machinesForThreeCopies, need(rate, createsPerSPerControl))
	workerFlags := []string{fmt.Sprint("--shared-cpu-millis=", smallest.CPUMillis)}
	if w.Images == nil {
		workerFlags = slices.Insert(workerFlags, 0, "--lean")
	}
	return &Layout{
		About: w.Name + " on machines of 8 cores and 32 GiB",
		Cells: max(control, need(rate, createsPerSPerCell)),
		Groups: []Group{
			{need(rate, createsPerSPerFront), []Duty{Schedulers, Load}},
			{control, []Duty{Ledgers, Stores}},
			{max(machinesForThreeCopies, need(rate, createsPerSPerWitness)), []Duty{Witnesses}},
			{max(need(float64(workers), workersPerMachine), need(float64(slots), sandboxesPerMachine), need(rate, startsPerSPerMachine)), []Duty{Workers}},
		},
		Flags: map[cluster.Role][]string{cluster.Worker: workerFlags},
	}
}
