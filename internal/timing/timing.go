// Package timing derives the deadlines of leases and verdicts from the three times that Swarmbox
// promises. Its test holds the inequalities that make them safe, so change them here and only here.
//
// A worker publishes, and the ledger's acknowledgement renews its lease. If that stops:
//
//	0            the last publish that renewed the lease was sent
//	QuietAfter   the worker gets no more sandboxes
//	SuspectAfter the ledger logs that it will extend the lease no more
//	StaleAfter   what it published is flagged as stale
//	Lease        the kernel kills its sandboxes: the fence
//	FenceWithin  they are all dead
//	LostAfter    the ledger ends the incarnation: the verdict
//	LostWithin   every read says lost
package timing

import "time"

// The promises.
const (
	// StatusLag is the most that a read is behind a worker without saying so.
	StatusLag = 5 * time.Second
	// FenceWithin is how long a worker that cannot publish may have a sandbox alive.
	FenceWithin = 10 * time.Second
	// LostWithin is when its sandboxes read lost.
	LostWithin = 15 * time.Second
	// HarmlessCut is the longest cut that loses no sandbox.
	HarmlessCut = StatusLag
	// SlowRoundTrip is the slowest link that loses none: a second each way.
	SlowRoundTrip = FenceWithin / 5
	// CreateWithin is how soon a scheduler answers a create. It has room for the create's three round trips.
	CreateWithin = 3 * SlowRoundTrip
)

// What is allowed for the work itself.
const (
	// KillTime is for the kernel to end the programs of a host's sandboxes, however many they are.
	KillTime = 600 * time.Millisecond
	// Spare is kept in hand on both sides of the fence: after a harmless cut, and after the killing.
	Spare = time.Second
	// CommitTime is for a ledger to notice that something is due, and commit it.
	CommitTime = 400 * time.Millisecond
	// RedialEvery is how soon a link that was cut is found to be mended.
	RedialEvery = 200 * time.Millisecond
	// clockError is how far two nodes may disagree about a time of up to LostWithin.
	clockError = 300 * time.Millisecond
)

// ClockDrift is how far apart a fast clock and a slow one may move in so long a time.
func ClockDrift(over time.Duration) time.Duration { return over / (LostWithin / (2 * clockError)) }

// A result waits for its sandbox's killed processes to die, and /run_code waits for the result.
const (
	// DeathWait is what a cancellation allows for deaths that a busy host holds up. Their results wait for as long as they take.
	DeathWait = 4 * ShortDeathWait
	// ShortDeathWait is the longest wait where no cgroup shows whether the program causes it.
	ShortDeathWait = 6400 * time.Millisecond
	// RunCodeGrace is how long /run_code stays silent beyond a request's timeouts.
	RunCodeGrace = 2 * time.Second
	// VerlGrace is how long its caller, verl, waits beyond them. Verl scores its own timeout as a failed test.
	VerlGrace = 10 * time.Second
)

// A worker that holds a run's cancellation up for too long loses its lease. An honest one must never come to that.
const (
	// HearCancelWithin is how far behind a worker may be with the cancellations, and still accept sandboxes. On the slowest
	// links, one publish takes two round trips to learn that there are many, and another as long to fetch them.
	HearCancelWithin = LostAfter
	// FreezeWithin is how long a worker tries to pause a sandbox, before it lets it run on.
	FreezeWithin = 8 * time.Second
	// CancelWindow is how long after it began a request to cancel a run can still take effect.
	CancelWindow = HarmlessCut
	// CancelTimeout is how long its caller waits. By then every worker has heard of it, or accepts nothing that it could kill.
	CancelTimeout = CancelWindow + LostWithin
	// KillGoodFor is how long after its caller's date an attempt of a keyed KillRun can still reach a ledger's log.
	KillGoodFor = 2 * CancelWindow
	// KillSettledAfter is when the workers that are in touch with their ledger have heard of such an attempt.
	KillSettledAfter = KillGoodFor + 2*time.Second
	// BulkTimeout is how long a worker that can renew its lease goes on without an answer to a bulk publish.
	BulkTimeout = 6 * FenceWithin
	// KillAllAfter is how long a worker kills a run's sandboxes a few at a time. It then kills the rest at once.
	KillAllAfter = time.Minute
	// CancelWithin is how long the ledger gives a worker. To hear of a cancellation can take a bulk publish that was on its
	// way and then another, and so can its report.
	CancelWithin = 4*BulkTimeout + KillAllAfter + DeathWait + LostWithin
)

// The worker's side.
const (
	// PublishEvery is the longest that a worker with no news waits between publishes.
	PublishEvery = StatusLag / 5
	// Lease is how long sandboxes live after a publish that renewed it was sent.
	Lease = FenceWithin - Spare - KillTime
	// Extension is how long they live after a request for an extension was sent, if it is granted. It is short, so that the
	// wait for it delays no verdict.
	Extension = Lease - SuspectAfter - FollowerDelay - CommitTime
	// AcceptMargin is the least lease that is worth starting a sandbox under.
	AcceptMargin = PublishEvery
	// StartWithin is how long a start may take before its sandbox is lost. It is far more than a host that is only busy needs.
	StartWithin = 18 * time.Second
	// DecideWithin is how long after its offer was sent a candidate is abandoned, unless it is known to have won or lost its key.
	// It outlasts a harmless cut and a create.
	DecideWithin = LostWithin
	// KeyKept is how long a key stays bound after its sandbox has expired. A create that began before then can make other
	// candidates until it is answered, and those must be abandoned before the key is free.
	KeyKept = CreateWithin + DecideWithin
	// NoticedPause is the least time for which a worker is stopped that it reports on waking.
	NoticedPause = StatusLag / 2
)

// The ledger's side. Silence is counted from when a replica applied a renewal, which is later than
// the worker sent it. The age of published state is counted from before the worker read that state.
const (
	// LogPause is a gap between entries that means the ledger was silent, rather than its workers.
	LogPause = PublishEvery + PublishEvery/5
	// QuietAfter is the silence after which a worker gets no more sandboxes.
	QuietAfter = 3 * PublishEvery
	// StaleAfter is the age at which published state is flagged.
	StaleAfter = StatusLag - PublishEvery/2

	// LostAfter is the silence that ends an incarnation. It leaves room for a fence that is late.
	LostAfter = FenceWithin + 2*PublishEvery
	// SuspectAfter is the silence after which a worker gets no extension, and SuspectFor is the least time from then to its verdict.
	SuspectAfter = QuietAfter
	SuspectFor   = Extension + HurriedLostAfter - Lease
	// ExtendWithin is how long after its last renewal a lease can be extended. Nobody hears of its sandboxes meanwhile.
	ExtendWithin = BulkTimeout
	// FollowerDelay lets the leader give a verdict first.
	FollowerDelay = CommitTime
	// OverdueAfter is the age at which published state is not given out at all. The sandboxes may be
	// dead by then, and the verdict is late because the ledger has been away.
	OverdueAfter = LostWithin - clockError
	// If a worker's last publish was held up, its state would be overdue before LostAfter. Its verdict
	// then comes when that state is HurryAge old, but never after less silence than HurriedLostAfter.
	HurryAge         = OverdueAfter - FollowerDelay - CommitTime
	HurriedLostAfter = FenceWithin + clockError
	// EchoAge is how long after the ledger said something a publish that echoes it can renew a lease in full.
	EchoAge = HurryAge - HurriedLostAfter - clockError

	// VerdictNearAfter is the silence from which a read may as well wait for the verdict as fail, and
	// VerdictWait is how long it then waits.
	VerdictNearAfter = StatusLag - PublishEvery
	VerdictWait      = HurriedLostAfter - VerdictNearAfter + PublishEvery
)

// DefaultRetention is how long a key and a status outlive their sandbox, unless an operator says otherwise.
const DefaultRetention = 15 * time.Minute
