// Package traffic runs the create path under load, from a seed, at up to the customer's size.
//
// Schedulers are the production dispatch.Placer and placement.View, workers the production
// admission.Desk and lease.Lease, and claims go through the production round.Claimant and round.Relay.
// Around them is a model of what takes time (machine.go). Ledgers, witnesses' maps and clients are only
// arithmetic here; package simulation runs the first two for real, on a few workers, for safety.
package traffic

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/simulation/timeline"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// What things cost, roughly as measured on small virtual machines.
const (
	messageCPU = 120 * time.Microsecond // at each end
	itemCPU    = 5 * time.Microsecond   // more, for each create in a message
	callCPU    = 40 * time.Microsecond  // for a scheduler to take a client's call, and again to answer it
	sandboxCPU = 300 * time.Microsecond // for a worker to start one, and again to ship its result
	oneWay     = 500 * time.Microsecond
	fsyncTime  = 2 * time.Millisecond
	hiccup     = 30 * time.Millisecond // on average
)

// A Scenario is a fleet, its traffic, and what goes wrong. Sizes are in default sandboxes, and a
// worker has a slot for each.
type Scenario struct {
	Schedulers, Cells int
	Workers           []Group // of each cell
	// Hosts share out the workers, and have so many Cores. With OneMachine, all nodes share one's.
	Hosts, Cores int
	OneMachine   bool
	// StartsPerS is how fast a host's kernel can start sandboxes.
	StartsPerS float64
	ViewDelay  time.Duration
	// Schedulers and witnesses share so many machines. By default each has its own.
	SchedulerMachines, WitnessMachines int
	// PacketsPerS limits what each machine sends and receives. By default there is no limit.
	PacketsPerS float64
	// Hiccups is the mean time between the moments when a machine's processes lose their CPUs.
	Hiccups time.Duration
	// Noisy is explained in noise.go.
	Noisy bool
	// Clients, if set, are so many machines, which send each cell's single creates to one scheduler, as the Go client does.
	// Unlike it, they never turn to a stand-in.
	Clients int

	Phases   []Phase
	Shapes   []Group // the default is one of size 1
	Lifetime time.Duration
	// Insist has clients send refused creates again, when they are told to. All retry a 503.
	Insist bool
	Faults []Fault
}

// A Group is so many, or so many parts, of one size.
type Group struct{ Count, Size int }

// A Phase offers creates at one rate. With Every, each such interval's creates come at once.
type Phase struct {
	Length, Every time.Duration
	PerS          float64
	Batch         int
}

// A Fault befalls the first Count hosts, machines or schedulers, or else the first cell.
type Fault struct {
	Kind      FaultKind
	At, Lasts time.Duration
	Count     int
}

// A FaultKind is what goes wrong.
type FaultKind int

// The kinds of fault.
const (
	HostPaused    FaultKind = iota // nothing on it runs
	StartsStalled                  // its kernel starts nothing
	StartsSlow                     // its kernel takes 100 times as long
	HostLate                       // it joins only when the fault ends
	WitnessesPaused
	WitnessesSlow // each vote takes a quarter of a second
	LedgerPaused
	WitnessMachinesPaused
	SchedulersPaused
	HostStarved // it loses most of its CPU, in slices
	WorkersLate // all that the workers and witnesses send is Count milliseconds late
)

// warmUp is for the fleet to join and be seen. Times are counted from its end.
const warmUp = 3 * time.Second

type world struct {
	Scenario
	Outcome
	timeline timeline.Timeline
	now      time.Duration
	random   *rand.Rand
	seed     uint64
	machines uint64 // how many have been made

	hosts           []*host
	witnessMachines []*machine
	cells           []*cell
	clients         []*process
	schedulers      []*scheduler
	workers         map[string]*worker
	jobs            map[*sandbox.Spec]*Job // that are on their way
}

// Run gives the same outcome for the same scenario and seed.
func (s Scenario) Run(seed uint64) *Outcome {
	w := &world{
		Scenario: s, seed: seed, now: -warmUp, random: rand.New(rand.NewPCG(seed, 0)),
		workers: map[string]*worker{}, jobs: map[*sandbox.Spec]*Job{},
	}
	for range s.Hosts {
		w.hosts = append(w.hosts, w.newHost())
	}
	fronts := w.newMachines(cmp.Or(s.SchedulerMachines, s.Schedulers))
	for i := range s.Schedulers {
		w.schedulers = append(w.schedulers, w.newScheduler(fronts[i*len(fronts)/s.Schedulers]))
	}
	w.witnessMachines = w.newMachines(cmp.Or(s.WitnessMachines, seats*s.Cells))
	for range s.Cells {
		w.addCell()
	}
	for _, m := range w.newMachines(s.Clients) {
		w.clients = append(w.clients, m.newProcess())
	}
	for _, fault := range s.Faults {
		w.inject(fault)
	}
	w.timeline.Run(&w.now, w.offerLoad()+callTimeout+time.Second, func() bool { return false })
	return &w.Outcome
}

func (w *world) inject(f Fault) {
	until := f.At + f.Lasts
	for i := range f.Count {
		if f.Kind == HostLate {
			w.hosts[i].joinAt = until
		}
	}
	w.timeline.Add(f.At, func() {
		for i := range f.Count {
			switch f.Kind {
			case HostPaused:
				w.hosts[i].pausedUntil, w.hosts[i].kernel.pausedUntil = until, until
			case StartsStalled:
				w.hosts[i].kernel.pausedUntil = until
			case StartsSlow:
				w.hosts[i].slowUntil = until
			case HostStarved:
				w.hosts[i].starve(until)
			case WitnessMachinesPaused:
				w.witnessMachines[i].pausedUntil = until
			case SchedulersPaused:
				w.schedulers[i].pausedUntil = until
			}
		}
		switch f.Kind {
		case WitnessesPaused:
			for _, witness := range w.cells[0].witnesses {
				witness.pausedUntil = until
			}
		case WitnessesSlow:
			w.cells[0].slowUntil = until
		case WorkersLate:
			for _, m := range w.workersMachines() {
				m.lateBy, m.lateUntil = time.Duration(f.Count)*time.Millisecond, until
			}
		case LedgerPaused:
			w.cells[0].ledger.pausedUntil = until
		}
	})
}

func (w *world) workersMachines() []*machine {
	machines := slices.Clone(w.witnessMachines)
	for _, h := range w.hosts {
		machines = append(machines, h.machine)
	}
	return machines
}

func (w *world) Now() time.Time { return epoch.Add(w.now) }

var epoch = time.Unix(1e9, 0)

func (w *world) after(d time.Duration, run func()) { w.timeline.Add(w.now+max(d, 0), run) }

// about draws from an exponential distribution.
func (w *world) about(mean time.Duration) time.Duration {
	return time.Duration(w.random.ExpFloat64() * float64(mean))
}

func sized(n int) sandbox.Resources {
	return sandbox.Resources{Slots: int64(n), CPUMillis: int64(n) * sandbox.DefaultCPUMillis, MemoryMiB: int64(n) * sandbox.DefaultMemoryMiB}
}
