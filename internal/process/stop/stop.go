// Package stop stops a process, as a fault that must be in place before anything is measured.
package stop

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Process sends SIGSTOP, and returns once no thread runs. The signal alone stops nothing until one thread gets a CPU,
// or its disk answers, and the others serve on meanwhile.
func Process(pid int) error {
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	for isRunning(pid) {
		time.Sleep(time.Millisecond)
	}
	return nil
}

// isRunning does not wait for a thread that is stuck in the kernel, as on a hung disk, once another has stopped:
// that one will stop before it runs any more of the program.
func isRunning(pid int) bool {
	var states []string
	threads, _ := procfs.AllThreads(pid) // none, if it has ended
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && !strings.Contains("ZX", stat.State) {
			states = append(states, stat.State)
		}
	}
	isStopped := func(state string) bool { return strings.EqualFold(state, "T") }
	mayRun := func(state string) bool { return !isStopped(state) && state != "D" }
	return len(states) > 0 && (!slices.ContainsFunc(states, isStopped) || slices.ContainsFunc(states, mayRun))
}
