package verdict

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// hostTick is the step of the clock by which a freeze of the whole host is measured.
	hostTick = 250 * time.Millisecond
	// negligibleHostFreeze is the longest reading of such a freeze that may be only a tick, and a wait for a CPU.
	negligibleHostFreeze = 450 * time.Millisecond
	// negligibleStop is lower, since stops and holds are measured exactly.
	negligibleStop = 100 * time.Millisecond
)

// Freezes are the times for which a program was stopped while its own timers ran on. See journal/frozen-hosts.md.
type Freezes struct {
	Host time.Duration // the longest of the whole host
	// LongestStop and AllStops are by programs of the host. The first may be from before this program began.
	LongestStop, AllStops time.Duration
	// Held is the longest freeze by the worker, or wait of a connection for the host. All of a user's pauses count as one.
	Held time.Duration
	// WorkerPause is the longest, and BriefWorkerPauses the sum of the brief ones. Both are 0 unless the sandbox needs its worker to run.
	WorkerPause, BriefWorkerPauses time.Duration
	// StreamsWaited is the pause of the worker for which a command's input or output waited.
	StreamsWaited time.Duration
	// Lived is the time since the program began.
	Lived time.Duration
	// Interrupted says that a freeze has made one of its system calls fail.
	Interrupted bool
	// InterruptionWasFatal says that a process of its sandbox has died of such a failure, at any time.
	InterruptionWasFatal bool
}

// Longest is an outcome's frozen_s. A timeout counts all of the worker's brief pauses, so they are added up if they took a tenth of it.
func (f Freezes) Longest(reason apiv1.Reason) time.Duration {
	longest := max(f.Host, min(f.LongestStop, f.AllStops), f.Held, f.WorkerPause)
	if reason == apiv1.Reason_timeout && f.BriefWorkerPauses > f.Lived/10 {
		longest = max(longest, f.BriefWorkerPauses)
	}
	return longest.Round(time.Millisecond)
}

// tookFromTimeout is true of stops unless the whole host was stopped, and with it the clock of timeouts.
func (f Freezes) tookFromTimeout() bool {
	return f.AllStops-f.Host > hostTick && f.Host <= sandbox.MaxFrozen
}

// mayHaveFiredTimer does not go by the program's age, since a long program can have a short timer.
func (f Freezes) mayHaveFiredTimer(longest time.Duration) bool {
	return max(f.AllStops, f.Held) > negligibleStop || longest > negligibleHostFreeze
}

// MayHaveFiredOthersTimer is for a program that was waiting for the one that was frozen.
func (f Freezes) MayHaveFiredOthersTimer() bool {
	return f.mayHaveFiredTimer(f.Longest(apiv1.Reason_completed)) || f.InterruptionWasFatal
}
