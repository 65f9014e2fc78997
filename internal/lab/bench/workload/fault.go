package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// A Fault is done to some nodes for a while.
type Fault struct {
	AtS Seconds `json:"at_s"`
	// ForS is nil for a fault that is never undone.
	ForS *Seconds `json:"for_s"`
	Do   string   `json:"do"`
	Role string   `json:"role"`
	// Amount's unit depends on Do.
	Amount float64 `json:"amount,omitempty"`

	// Exactly one of Fraction, Count and Names says how many of the role's nodes are hit.
	Fraction float64  `json:"fraction,omitempty"`
	Count    int      `json:"count,omitempty"`
	Names    []string `json:"names,omitempty"`
	// Among and Cell, if set, narrow the nodes that victims are drawn from.
	Among string `json:"among,omitempty"`
	Cell  *int   `json:"cell,omitempty"`
	// Zone does too, and by itself means all that are in it.
	Zone *int `json:"zone,omitempty"`
}

// What a fault does.
const (
	Kill  = "kill"
	Pause = "pause"
	// Starve takes Amount percent of the victims' time, and of their sandboxes', in short slices.
	Starve = "starve"
	// Restart stops the victims with SIGTERM and starts them again, one at a time. Each is down for ForS.
	Restart = "restart"
	// Partition cuts each victim off from everything.
	Partition = "partition"
	// PartitionOneWay loses what the victims send, and PartitionInbound what is sent to them.
	PartitionOneWay  = "partition_one_way"
	PartitionInbound = "partition_inbound"
	// Split puts the victims on one side and all other nodes on the other. Clients reach both.
	Split = "split"
	// Delay adds Amount ms to what the victims send, and Loss drops Amount percent each way.
	Delay = "delay"
	Loss  = "loss"

	PowerLoss = "power_loss"
	WipeDisk  = "wipe_disk"
	// Destroy takes whole machines for good, and in silence. Fraction and Count are of the machines that have such nodes.
	Destroy = "destroy"
	// OldDisk kills the victims and puts back their disks as they were Amount s earlier.
	OldDisk = "old_disk"
	// SlowDisk makes each write wait for up to Amount ms.
	SlowDisk = "slow_disk"
	FullDisk = "full_disk"
	// TornSpool kills a worker and leaves half a record after the end of its spool. CorruptSpool
	// damages the last record, which was recorded.
	TornSpool    = "torn_spool"
	CorruptSpool = "corrupt_spool"
	// DamageCache flips a byte in every so many blocks of a running collector's cached layers, for good.
	DamageCache = "damage_cache"
	// DamageSegments flips one byte in each of the store's newest Amount segments, for good. The undo of
	// RestoreSegments, which does the same, puts back a copy of each.
	DamageSegments, RestoreSegments = "damage_segments", "restore_segments"

	// LoseIndex takes every copy of the store's index files away. Its undo puts one copy of each back.
	LoseIndex = "lose_index"
	// EmptyStore puts an empty store, which takes any write, in the place of the real one. Its undo throws that away.
	EmptyStore = "empty_store"

	// SwapAddresses kills the victims, and restarts each at the address of the next.
	SwapAddresses = "swap_addresses"
	// Impostor kills each victim, and meanwhile runs a node of another cluster at its address.
	Impostor = "impostor"
	// TakeOver kills a worker, and meanwhile attacks every node with its certificate.
	TakeOver = "take_over"

	// These are losses, each with its repair from docs/operations.md. Rebuild wipes all of a cell's ledger
	// nodes. AcceptLoss wipes all but one, which gets its disk of Amount s earlier. RollBack gives them
	// all such disks. Each then consents to the loss.
	// AcceptKeyLoss wipes a cell's witnesses, and runs that command once they are back.
	Rebuild       = "rebuild"
	AcceptLoss    = "accept_loss"
	RollBack      = "roll_back"
	AcceptKeyLoss = "accept_key_loss"

	// AddCell starts one more cell like the others, and adds it. DrainCell drains the one that Cell names. Neither has a role or an end.
	AddCell, DrainCell = "add_cell", "drain_cell"
	// MoveReplica moves each victim to another address, where it begins with an empty directory. It has no end either.
	MoveReplica = "move_replica"

	// Upgrade starts a new generation beside each victim, which then drains. It has no end.
	// Notice tells each that its machine will be taken away after ForS, and then takes it for good.
	Upgrade, Notice = "upgrade", "notice"

	// ClockJump steps the wall clock by Amount s.
	ClockJump = "clock_jump"
)

// Whom a fault hits.
const (
	Worker    = "worker"
	Scheduler = "scheduler"
	State     = "state" // ledger nodes
	Store     = "store"
	Collector = "collector"
	All       = "all" // every node; the store is not one
)

// Duties that narrow a role. They are looked up when the fault is due.
const (
	Witnesses    = "witnesses"
	NonWitnesses = "non_witnesses"
	Leaders      = "leaders"
	Followers    = "followers"
)

var (
	networkFaults = []string{Partition, PartitionOneWay, PartitionInbound, Split, Delay, Loss}
	allFaults     = append([]string{Kill, Pause, Starve, Restart, PowerLoss, WipeDisk, Destroy, OldDisk, SlowDisk, FullDisk,
		TornSpool, CorruptSpool, DamageCache, DamageSegments, RestoreSegments, LoseIndex, EmptyStore, SwapAddresses, Impostor, TakeOver,
		Rebuild, AcceptLoss, RollBack, AcceptKeyLoss, AddCell, DrainCell, MoveReplica, Upgrade, Notice, ClockJump}, networkFaults...)
	allRoles   = []string{Worker, Scheduler, State, Store, Collector, All}
	roleOfDuty = map[string]string{Witnesses: Worker, NonWitnesses: Worker, Leaders: State, Followers: State}
)

// OnNetwork says whether the fault acts on packets.
func (f Fault) OnNetwork() bool { return slices.Contains(networkFaults, f.Do) }

// Reshapes says whether the fault moves keys between cells.
func (f Fault) Reshapes() bool { return f.Do == AddCell || f.Do == DrainCell }

// IsFault says whether do is something that a fault does.
func IsFault(do string) bool { return slices.Contains(allFaults, do) }

// Draw picks the victims of a workload's ith fault. The same seed and candidates give the same ones.
func Draw[T any](seed uint64, i int, f Fault, candidates []T) []T {
	rand.New(rand.NewPCG(seed, ^uint64(i))).Shuffle(len(candidates), func(a, b int) {
		candidates[a], candidates[b] = candidates[b], candidates[a]
	})
	if f.Zone != nil && f.Count == 0 && f.Fraction == 0 {
		return candidates
	}
	count := max(1, f.Count, len(f.Names), int(math.Round(f.Fraction*float64(len(candidates)))))
	return candidates[:min(count, len(candidates))]
}

func (f Fault) String() string { return fmt.Sprintf("%s %s at %g s", f.Do, f.Role, f.AtS) }

// Does says whether the workload has any of these faults.
func (w *Workload) Does(faults ...string) bool {
	return slices.ContainsFunc(w.Faults, func(f Fault) bool { return slices.Contains(faults, f.Do) })
}

// FaultsEnd is when the last fault has been done or, if it is to be, undone.
func (w *Workload) FaultsEnd() time.Duration {
	var end Seconds
	for _, f := range w.Faults {
		end = max(end, f.AtS)
		if f.ForS != nil {
			end = max(end, f.AtS+*f.ForS)
		}
	}
	return end.Duration()
}
