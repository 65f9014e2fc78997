package history

import (
	"strings"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// The records of this file are few, and every bucket is judged with all of them at hand.

// Meta describes the run. Exactly one process writes it, once, after the readers have stopped.
type Meta struct {
	Name string `json:"name"`
	// Runtime is "linux" or "simulated".
	Runtime string `json:"runtime"`
	// Start is when the load began, and End when the readers stopped.
	Start Time `json:"start"`
	End   Time `json:"end"`
	// ClockError bounds the difference between any two writers' clocks.
	ClockError time.Duration `json:"clock_error_ns"`
	Expect     Expect        `json:"expect"`
	Tenants    []Tenant      `json:"tenants,omitzero"`
	// Retention and ResultRetention are the ledgers' settings, or 0 for their defaults.
	Retention       time.Duration `json:"retention_ns,omitempty"`
	ResultRetention time.Duration `json:"result_retention_ns,omitempty"`
	// StoreObjects is how many objects the result store held at the end, or 0 if nobody counted.
	StoreObjects int64 `json:"store_objects,omitempty"`
	// OldestSegment is the age of the oldest of them that held results, or 0 if nobody looked.
	OldestSegment time.Duration `json:"oldest_segment_ns,omitempty"`
}

// Expect holds the workload's limits. One that is 0 is not checked.
type Expect struct {
	AcceptP99Ms         float64 `json:"accept_p99_ms,omitempty"`
	RunningP99Ms        float64 `json:"running_p99_ms,omitempty"`
	RefuseP99Ms         float64 `json:"refuse_p99_ms,omitempty"`
	ResultP99Ms         float64 `json:"result_p99_ms,omitempty"`
	ExecP99Ms           float64 `json:"exec_p99_ms,omitempty"`
	MinAcceptedFraction float64 `json:"min_accepted_fraction,omitempty"`
	MinShapeFraction    float64 `json:"min_shape_fraction,omitempty"`
	WorstSecondFraction float64 `json:"worst_second_fraction,omitempty"`
	AttemptsPerCreate   float64 `json:"attempts_per_create,omitempty"`
	AnsweredWithinS     float64 `json:"answered_within_s,omitempty"`
	MinAnswers          int     `json:"min_answers,omitempty"`
	// FairWithinS is checked unless it is nil.
	FairWithinS *float64 `json:"fair_within_s,omitempty"`
	// Floods are when more is offered than can be started, from and until so long after the start.
	Floods [][2]time.Duration `json:"floods_ns,omitzero"`
}

// Roles of nodes.
const (
	Worker    = "worker"
	Scheduler = "scheduler"
	Ledger    = "ledger"
	Collector = "collector"
	Store     = "store"
)

// Node is a process of the cluster as it was configured, not as it describes itself.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Host is the host part of its address, in a run on many machines.
	Host string `json:"host,omitempty"`
	// Cell is not used for schedulers and stores.
	Cell int `json:"cell"`
	// A worker's capacity.
	Slots     int64 `json:"slots,omitempty"`
	CPUMillis int64 `json:"cpu_millis,omitempty"`
	MemoryMiB int64 `json:"memory_mib,omitempty"`
	// Joined is set for a worker that was added after the load began.
	Joined Time `json:"joined,omitempty"`
}

// GenerationMark follows a worker's name in those of its successors. A history knows them all by that name, as one worker.
const GenerationMark = "_generation-"

// FirstGeneration returns that name.
func FirstGeneration(worker string) string {
	first, _, _ := strings.Cut(worker, GenerationMark)
	return first
}

// Fault is one fault, done to some nodes.
type Fault struct {
	// Do is a workload's word for it, "destroy" (the machine and its disk are gone) or "freeze"
	// (the whole machine is paused, sandboxes and observer too).
	Do string `json:"do"`
	// Nodes are names of Node records.
	Nodes  []string `json:"nodes"`
	Amount float64  `json:"amount,omitempty"`
	// Injecting took from From to InForce, and undoing from Undoing to Until. The last two are 0 if
	// it was never undone.
	From    Time `json:"from"`
	InForce Time `json:"in_force"`
	Undoing Time `json:"undoing,omitempty"`
	Until   Time `json:"until,omitempty"`
}

// A Visit ends a stretch of reading a feed: a resumed reader caught up, or any reader got an error
// that no retry cures.
type Visit struct {
	Run     string `json:"run"`
	Resumed bool   `json:"resumed,omitempty"`
	// CaughtUp is when the reader last sent a read that found nothing new, or first began.
	CaughtUp Time             `json:"caught_up"`
	At       Time             `json:"at"`
	Code     apiv1.Error_Code `json:"code,omitempty"`
	// Missing has the cells that a partial page left out. CaughtUp is then when that was asked for, and holds only for the others.
	Missing []uint32 `json:"missing,omitzero"`
}

// Source is the first record of a file and, with Closed set, the last.
type Source struct {
	Name   string `json:"name"`
	Closed bool   `json:"closed,omitempty"`
}

// Watch says that the observer writing Source has recorded these workers' processes since From.
type Watch struct {
	Source  string   `json:"source"`
	Workers []string `json:"workers"`
	From    Time     `json:"from"`
}

// Gap says that an observer may have missed records of Worker's processes.
type Gap struct {
	Worker string `json:"worker"`
	At     Time   `json:"at"`
	Why    string `json:"why"`
}

// Stall says that the machine of a Writer kept it waiting, for a CPU or for its disk. It excuses
// nothing. It tells whoever reads a failed verdict that the test bed may have had a fault of its own.
type Stall struct {
	Source string        `json:"source"`
	At     Time          `json:"at"`
	Length time.Duration `json:"length_ns"`
}
