package goruntime

import (
	"os"
	"strconv"
	"time"
)

// usualSlack is that of every role.
const usualSlack = 5 * time.Millisecond

// CalmMonitor slows the Go runtime's monitor thread, if this process has the right to.
//
// Whenever a process wakes, that thread polls every 20 µs until the process sleeps again. On a virtual
// machine each of those short timers is an exit to the hypervisor: a quarter of a worker's CPU went on them.
//
// slack is how much later than it asks the monitor may be woken. It delays only the monitor's
// duties, such as finding other work for a thread that is blocked in a system call.
func CalmMonitor(slack time.Duration) {
	dir, err := os.Open("/proc/self/task")
	if err != nil {
		return
	}
	defer dir.Close()
	// The kernel lists threads as they were made, and the monitor is the first that Go makes.
	if threads, _ := dir.Readdirnames(2); len(threads) == 2 {
		_ = os.WriteFile("/proc/"+threads[1]+"/timerslack_ns", strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
	}
}
