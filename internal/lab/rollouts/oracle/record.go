package oracle

// A Record is what was seen of a run from outside. Times are seconds since the cold launch was due.
// Whatever is left empty was not measured, which fails its gate.
type Record struct {
	Workload *Workload
	Rollouts []*Rollout
	// AloneS are the times of the fixed command on an idle fleet.
	AloneS   []float64
	Commands []Command
	// SnapshotStopsS are the longest gaps in each sandbox's own clock during its snapshot.
	SnapshotStopsS []float64
	// LayerBytes has each layer's size, compressed as its registry has it. StoreBytes is the store's size when all images were ready.
	LayerBytes map[string]int64
	StoreBytes int64
	// LaunchReads is how often the store was read from the start of the cold launch to its last answer.
	LaunchReads *int64
	// Machines are the workers'. SandboxCPUS is the CPU time in the run's results.
	Machines    map[string]Machine
	SandboxCPUS float64
	Pause       *Pause
	// Shares are the second tenant's, for each 5 s from 5 s after it came.
	Shares []Share
	// Faults are those of the workload that were really done.
	Faults []Fault
	// KeysRepeated creates were sent again later, and KeysChanged of them gave another sandbox.
	KeysRepeated, KeysChanged int
	// ResultsReread were looked for in the feed at the end, and ResultsChanged of them were missing or different.
	ResultsReread, ResultsChanged int
	// Errors are answers that nothing excuses, such as a command's wrong output.
	Errors []string
}

// A Rollout is one that was due.
type Rollout struct {
	Number int
	Worker string
	// DueS is 0 in the cold launch. For a fork it is when its snapshot was asked for.
	DueS float64
	// AnsweredS is when its first command answered, or 0.
	AnsweredS    float64
	ParentWorker string
	PeakMiB      int
	Verdict      *Verdict
	GradedS      float64
	// Losses are of its sandbox, its set-up or its graders.
	Losses []Loss
	// Spoiled are the commands and graders that could not be scored.
	Spoiled []Spoiled
	// Grader gave the Verdict.
	Grader *Grader
}

// Spoiled is an outcome that the platform called unscorable.
type Spoiled struct {
	Why, Worker   string
	FromS, UntilS float64
}

// A Grader has what its result said of its usage, for tracing a wrong verdict.
type Grader struct {
	Worker         string
	CPUS, StalledS float64
}

// A Machine has the CPU time that it used during the run, and that its hypervisor took.
type Machine struct{ BusyS, StolenS float64 }

// A Loss is a sandbox, result or snapshot that the platform reported as lost.
type Loss struct {
	AtS     float64
	Worker  string
	Evicted bool
	// If it stood on a snapshot, that was taken on SnapshotWorker at SnapshotS.
	SnapshotWorker string
	SnapshotS      float64
}

// A Command is one run of the fixed command.
type Command struct {
	// TookS is by the trainer's clock, and OwnS by the sandbox's.
	TookS, OwnS float64
}

// A Pause is what became of the run's.
type Pause struct {
	CalledS, ResumedS float64
	// Sleepers has an entry for each rollout that was acting when its trainer was killed.
	Sleepers map[int]*Sleeper
	// Spanning are the commands that began before the pause and ended after it.
	Spanning []Spanning
	// SwappedFraction is how much of the sandboxes' memory was free after 120 s. It is nil on hosts with no swap.
	SwappedFraction *float64
}

// A Sleeper is all zero if the new trainer never reached it.
type Sleeper struct {
	// Its own clock had no tick from StoppedS to WokeS.
	StoppedS, WokeS float64
	AnsweredS       float64
}

// Spanning is the exit of a command.
type Spanning struct {
	Reason  string
	FrozenS float64
}

// A Share is a tenant's fraction of the starts, and of the room that came free.
type Share struct{ Starts, Room float64 }

// A Fault began at FromS.
type Fault struct {
	Do    string
	Nodes []string
	FromS float64
}
