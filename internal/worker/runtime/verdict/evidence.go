package verdict

import "time"

// Evidence is what the runtime knows of the time in which one program ran. Its zero value is a job on a sound host.
type Evidence struct {
	Subject Subject
	// OutputIsVerdict says that the caller may score a failure though the program exits with 0.
	OutputIsVerdict bool
	// GaveUp says that its sandbox has had an alarm, has signalled a process of its own to end, or has had an old process fail.
	GaveUp bool
	// Alarmed is the same without the failures, such as that of a shell whose child has been killed.
	Alarmed bool
	// Unseen says that its signals and processes are hidden from the host by a guest kernel, so it may have given up.
	Unseen bool
	// Starved says that it has been stalled so much that its own timers may have fired.
	Starved bool
	// HostExhausted says that its host has run out of something that it uses.
	HostExhausted bool
	// DiskWasSlow says that a disk may be why it has run out of time.
	DiskWasSlow bool
	// Spun is the CPU time that its sandbox has spent waiting for locks that other sandboxes had.
	Spun time.Duration

	Timeout Timeout
	CPU     CPUBudget
	Memory  Memory
	Freezes Freezes
	Guest   Guest
}

// Guest is what is known of a sandbox's own kernel, if it has one.
type Guest struct {
	Unreported  bool // it has died, or has failed to say how the program ended
	MetOwnLimit bool // of memory, or of the host's tasks, mappings or descriptors, at any time
	Crashed     bool // it has ended itself, and said why
}

// A Subject is what has ended.
type Subject int

const (
	Job         Subject = iota // a sandbox's own program
	Command                    // one that was run in a sandbox
	IdleSandbox                // which has no program to blame
)

// Timeout is what the meter knows of a program's deadline.
type Timeout struct {
	Overdue       bool // it ran on past a deadline that was not yet final
	GraceWasOwed  bool // and that time only made up for stalls
	CutShort      bool // stalls took a part of its time that was not made up for
	WaitedForSwap bool
	WaitedForIO   bool // for long enough to starve it; known only of a failure
}

// A CPUBudget is a request's cpu_time_s.
type CPUBudget struct {
	Limit    time.Duration // 0 for none
	KilledAt time.Duration // the time that had been used, if it was killed for that
}

// Memory is what has been killed at a sandbox's own limit.
type Memory struct {
	Kills         int64 // by the kernel, while the program ran
	KilledByGuard bool  // the whole sandbox, for what it held outside its cgroup
}
