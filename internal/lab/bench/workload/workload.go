// Package workload reads workload files, scales them, and draws their arrivals. docs/bench.md
// describes the format.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/textfile"
)

// A Workload is a fleet, the load offered to it, the faults it suffers and what is expected of it.
type Workload struct {
	Name  string `json:"name"`
	About string `json:"about,omitempty"`
	// Seed fixes arrivals and faults. Keys and result bytes are new in every run.
	Seed   uint64  `json:"seed"`
	Fleet  Fleet   `json:"fleet"`
	Phases []Phase `json:"phases"`
	// Then is Wait or Cancel.
	Then                string       `json:"then"`
	Shapes              []Shape      `json:"shapes"`
	LifetimeS           Distribution `json:"lifetime_s"`
	ResultBytes         Distribution `json:"result_bytes"`
	ResultCompressible  float64      `json:"result_compressible"`
	NonzeroExitFraction float64      `json:"nonzero_exit_fraction"`
	// LabelBytes, if set, gives each sandbox a label of this length.
	LabelBytes int `json:"label_bytes,omitempty"`
	// BurnFraction of the sandboxes spin on a CPU for their lifetime. The rest sleep.
	BurnFraction float64     `json:"burn_fraction,omitempty"`
	Images       *Images     `json:"images,omitempty"`
	Runs         Runs        `json:"runs"`
	Retries      Retries     `json:"retries"`
	StatusReads  StatusReads `json:"status_reads"`
	Kills        Kills       `json:"kills"`
	Execs        Execs       `json:"execs,omitzero"`
	// Guests is how many further jobs run under gVisor at a time.
	Guests uint16 `json:"guests,omitzero"`
	// Pausers is how many further sandboxes are paused and resumed throughout, half of them by their runs.
	Pausers uint16 `json:"pausers,omitzero"`
	// Packers is how many further sandboxes run commands throughout, for each of which they need most of the largest worker.
	Packers uint16 `json:"packers,omitzero"`
	// Scorers is how many further clients run Python programs with preload throughout.
	Scorers uint16 `json:"scorers,omitzero"`
	// NetworkChangers is how many further sandboxes open and close their networks throughout.
	NetworkChangers uint16   `json:"network_changers,omitzero"`
	Tenants         []Tenant `json:"tenants,omitempty"`
	Faults          []Fault  `json:"faults"`
	Expect          Expect   `json:"expect"`
}

// What the client does after the last phase. Either way it reads every result.
const (
	Wait   = "wait"
	Cancel = "cancel"
)

// Seconds is a duration as the files write it.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// A Fleet counts the nodes that a workload needs.
type Fleet struct {
	Schedulers int       `json:"schedulers"`
	Workers    []Workers `json:"workers"`
	// Cells, if zero, follows from the workers and the rate.
	Cells int `json:"cells,omitempty"`
	// Zones, if set, is how many the nodes of each role are dealt over.
	Zones int `json:"zones,omitempty"`
	// LedgersPerCell is 3, the default, or 5.
	LedgersPerCell int `json:"ledgers_per_cell,omitempty"`
	// RetentionS and ResultRetentionS are the ledgers' flags of those names. Zero is their default.
	RetentionS       Seconds `json:"retention_s,omitempty"`
	ResultRetentionS Seconds `json:"result_retention_s,omitempty"`
}

// LedgerFlags returns those that the fleet asks for.
func (f Fleet) LedgerFlags() (flags []string) {
	if f.RetentionS > 0 {
		flags = append(flags, fmt.Sprint("--retention=", f.RetentionS.Duration()))
	}
	if f.ResultRetentionS > 0 {
		flags = append(flags, fmt.Sprint("--result-retention=", f.ResultRetentionS.Duration()))
	}
	return flags
}

// SimulatedWorkerFlags makes simulated sandboxes as slow to die as real ones whose runs are all
// cancelled. A real machine ends so many a second, and its workers share that.
func (f Fleet) SimulatedWorkerFlags() []string {
	const sandboxesPerMachine, killsPerS = 28_000, 3000
	slots := 0
	for _, kind := range f.Workers {
		slots += kind.Count * kind.Slots
	}
	workersPerMachine := max(1, f.WorkerCount()*min(slots, sandboxesPerMachine)/slots)
	return []string{fmt.Sprint("--simulated-kill-time=", time.Duration(workersPerMachine)*time.Second/killsPerS)}
}

// Workers is a group of like workers.
type Workers struct {
	Count     int `json:"count"`
	Slots     int `json:"slots"`
	CPUMillis int `json:"cpu_millis"`
	MemoryMiB int `json:"memory_mib"`
}

// A Phase offers creates at one rate.
type Phase struct {
	Seconds     Seconds  `json:"seconds"`
	CreatesPerS float64  `json:"creates_per_s"`
	Arrivals    Arrivals `json:"arrivals"`
	// Batch is creates per call.
	Batch int `json:"batch"`
	// Flood says that it offers more than the cluster can start, so refusals are expected though there is room.
	Flood bool `json:"flood,omitempty"`
}

// A Shape is a size of sandbox, and how often it is asked for.
type Shape struct {
	Weight    float64 `json:"weight"`
	CPUMillis uint32  `json:"cpu_millis"`
	MemoryMiB uint32  `json:"memory_mib"`
	// CPURequestMillis is 0 to reserve all of CPUMillis.
	CPURequestMillis uint32 `json:"cpu_request_millis,omitempty"`
	// MemoryRequestMiB is 0 to reserve all of MemoryMiB.
	MemoryRequestMiB uint32 `json:"memory_request_mib,omitempty"`
	// DiskRequestMiB is 0 to reserve all of the default disk. It needs images.
	DiskRequestMiB uint32 `json:"disk_request_mib,omitempty"`
	// HoldMiB is how much memory its program takes.
	HoldMiB uint32 `json:"hold_mib,omitempty"`
}

// ReservedMemoryMiB is what counts against a worker's capacity.
func (s Shape) ReservedMemoryMiB() uint32 { return cmp.Or(s.MemoryRequestMiB, s.MemoryMiB) }

// ReservedCPUMillis is what counts against a worker's capacity.
func (s Shape) ReservedCPUMillis() uint32 { return cmp.Or(s.CPURequestMillis, s.CPUMillis) }

// Runs says how creates spread over runs, and what their trainers do besides.
type Runs struct {
	Count int     `json:"count"`
	Zipf  float64 `json:"zipf"`
	// Bystanders is how many of the first runs are cancelled only once all the others have been.
	Bystanders int `json:"bystanders,omitzero"`
	// KillEveryS, if set, is the time between one kill of each run and the next. Its name stays in use.
	KillEveryS Distribution `json:"kill_every_s,omitzero"`
	// ResumeAfterS, if set, gives each run a second reader, which stays away so long whenever it has caught up.
	ResumeAfterS Distribution `json:"resume_after_s,omitzero"`
	// Partial has those kills and that reader go on without cells that are out of reach.
	Partial bool `json:"partial,omitempty"`
}

// Retries says which keys are sent again.
type Retries struct {
	Fraction float64      `json:"fraction"`
	DelayS   Distribution `json:"delay_s,omitzero"`
	// ConcurrentFraction of the retries race the original through another scheduler.
	ConcurrentFraction float64 `json:"concurrent_fraction"`
	// Zipf, if not zero, makes a few keys far hotter than the rest.
	Zipf float64 `json:"zipf"`
	// RefusedForS, if set, is how long the client goes on offering a key that is refused.
	RefusedForS Seconds `json:"refused_for_s,omitempty"`
}

// StatusReads says how often states are read, and how much more often for recent sandboxes.
type StatusReads struct {
	PerS float64 `json:"per_s"`
	Zipf float64 `json:"zipf"`
}

// Kills says which sandboxes the client cancels.
type Kills struct {
	Fraction float64      `json:"fraction"`
	AfterS   Distribution `json:"after_s,omitzero"`
}

// Execs says which sandboxes are sent commands, as by an agent, and what those do.
type Execs struct {
	Fraction float64 `json:"fraction"`
	// FirstPauseS, if set, is from a sandbox's acceptance to its first command, in place of PauseS.
	FirstPauseS Distribution `json:"first_pause_s,omitzero"`
	// PauseS is from the end of one command to the start of the next.
	PauseS      Distribution `json:"pause_s"`
	LifetimeS   Distribution `json:"lifetime_s"`
	OutputBytes Distribution `json:"output_bytes"`
	// RepeatFraction of the commands are sent twice at once, and then read again from an offset.
	RepeatFraction float64 `json:"repeat_fraction"`
}

// Expect holds a run's limits. One that is nil is not checked.
type Expect struct {
	AcceptP99Ms         *float64 `json:"accept_p99_ms,omitempty"`
	RunningP99Ms        *float64 `json:"running_p99_ms,omitempty"`
	RefuseP99Ms         *float64 `json:"refuse_p99_ms,omitempty"`
	ResultP99Ms         *float64 `json:"result_p99_ms,omitempty"`
	ExecP99Ms           *float64 `json:"exec_p99_ms,omitempty"`
	MinAcceptedFraction *float64 `json:"min_accepted_fraction,omitempty"`
	MinShapeFraction    *float64 `json:"min_shape_fraction,omitempty"`
	WorstSecondFraction *float64 `json:"worst_second_fraction,omitempty"`
	MaxAttempts         *float64 `json:"max_attempts_per_create,omitempty"`
	MaxLost             *float64 `json:"max_lost,omitempty"`
	// AnsweredWithinS limits the time from when each create was due until its first command has completed.
	AnsweredWithinS float64 `json:"answered_within_s,omitempty"`
	// MinAnswers is how many commands each sandbox must complete.
	MinAnswers int `json:"min_answers,omitempty"`
	// These limit the report's slowest.
	StartP999Ms    *float64 `json:"start_p999_ms,omitempty"`
	StartMaxMs     *float64 `json:"start_max_ms,omitempty"`
	UnstartedMaxMs *float64 `json:"unstarted_max_ms,omitempty"`
	// ServingWithinS limits the time from the end of each fault until the cluster serves again.
	ServingWithinS *float64 `json:"serving_within_s,omitempty"`
	// RecoversWithinS limits the time from the start of each fault until it does.
	RecoversWithinS *float64 `json:"recovers_within_s,omitempty"`
	// FairWithinS limits the time from each tenant's start until it gets its due in every 5 s.
	FairWithinS *float64 `json:"fair_within_s,omitempty"`
	// Exercises names rules of the checker that must have had cases, so that a run cannot pass
	// because nothing happened.
	Exercises []string `json:"exercises,omitempty"`
}

// Read parses a workload file.
func Read(path string) (*Workload, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse decodes a workload, fills in its defaults and checks it. An unknown field is an error.
func Parse(text []byte) (*Workload, error) {
	w := &Workload{Then: Wait, Runs: Runs{Count: 1}}
	if err := textfile.UnmarshalJSON(text, w); err != nil {
		return nil, err
	}
	w.fillDefaults()
	return w, w.Validate()
}

// The shape that a create gets when it does not say.
const (
	defaultCPUMillis = 1000
	defaultMemoryMiB = 512
)

func (w *Workload) fillDefaults() {
	if w.Shapes == nil {
		w.Shapes = []Shape{{Weight: 1, CPUMillis: defaultCPUMillis, MemoryMiB: defaultMemoryMiB}}
	}
	for i := range w.Fleet.Workers {
		group := &w.Fleet.Workers[i]
		if group.CPUMillis == 0 {
			group.CPUMillis = group.Slots * defaultCPUMillis
		}
		if group.MemoryMiB == 0 {
			group.MemoryMiB = group.Slots * defaultMemoryMiB
		}
	}
	for i := range w.Phases {
		if w.Phases[i].Batch == 0 {
			w.Phases[i].Batch = 1
		}
	}
	for i := range w.Tenants {
		w.Tenants[i].Share = cmp.Or(w.Tenants[i].Share, 1)
	}
	// A workload that times its refusals, and asks for no share to be accepted, has its peak as a flood,
	// provided that some phase is slower.
	if e := w.Expect; e.RefuseP99Ms != nil && e.MinAcceptedFraction == nil && e.MinShapeFraction == nil && e.WorstSecondFraction == nil &&
		!slices.ContainsFunc(w.Phases, func(p Phase) bool { return p.Flood }) {
		peak, _ := w.PeakPhase()
		hasCalm := slices.ContainsFunc(w.Phases, func(p Phase) bool { return p.CreatesPerS < peak.CreatesPerS })
		for i := range w.Phases {
			w.Phases[i].Flood = hasCalm && w.Phases[i].CreatesPerS == peak.CreatesPerS
		}
	}
}

// Factors multiply parts of a workload. Durations are never scaled.
type Factors struct{ Workers, Schedulers, Rate float64 }

// Scaled returns a copy that keeps at least one worker of each kind, and two schedulers.
func (w *Workload) Scaled(by Factors) (*Workload, error) {
	if !(by.Workers > 0 && by.Schedulers > 0 && by.Rate > 0) {
		return nil, errors.New("a scale must be above 0")
	}
	times := func(n int, factor float64) int { return int(min(math.Round(float64(n)*factor), math.MaxInt32)) }
	scaled := *w
	if by.Schedulers != 1 {
		scaled.Fleet.Schedulers = max(2, times(w.Fleet.Schedulers, by.Schedulers))
	}
	scaled.Fleet.Workers = slices.Clone(w.Fleet.Workers)
	for i, group := range w.Fleet.Workers {
		scaled.Fleet.Workers[i].Count = max(1, times(group.Count, by.Workers))
	}
	scaled.Phases = slices.Clone(w.Phases)
	for i := range scaled.Phases {
		scaled.Phases[i].CreatesPerS *= by.Rate
	}
	scaled.Tenants = slices.Clone(w.Tenants)
	for i := range scaled.Tenants {
		scaled.Tenants[i].CreatesPerS *= by.Rate
	}
	scaled.StatusReads.PerS *= by.Rate
	return &scaled, scaled.Validate()
}

// WorkerCount sums the groups.
func (f Fleet) WorkerCount() (n int) {
	for _, group := range f.Workers {
		n += group.Count
	}
	return n
}

// Length is the time from the first phase's start to the last one's end.
func (w *Workload) Length() (length time.Duration) {
	for _, phase := range w.Phases {
		length += phase.Seconds.Duration()
	}
	return length
}

// PeakPhase returns the first phase with the highest rate, and when it starts.
func (w *Workload) PeakPhase() (peak Phase, start time.Duration) {
	var at time.Duration
	for i, phase := range w.Phases {
		if i == 0 || phase.CreatesPerS > peak.CreatesPerS {
			peak, start = phase, at
		}
		at += phase.Seconds.Duration()
	}
	return peak, start
}

// The most that one cell is given.
const (
	workersPerCell     = 1000
	createsPerSPerCell = 8000
	// A cell has three witnesses, so more cells are no use unless each gets as many workers.
	minWorkersPerCell = 3
)

// Cells returns how many cells the workload should run on.
func (w *Workload) Cells() int {
	if w.Fleet.Cells > 0 {
		return w.Fleet.Cells
	}
	peak, _ := w.PeakPhase()
	workers := w.Fleet.WorkerCount()
	needed := math.Ceil(max(float64(workers)/workersPerCell, peak.CreatesPerS/createsPerSPerCell))
	return max(1, min(int(needed), workers/minWorkersPerCell))
}
