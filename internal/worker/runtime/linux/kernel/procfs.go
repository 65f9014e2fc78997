package kernel

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ProcessTimes returns zeros for a process that has gone.
func ProcessTimes(pid int) (parent int, own, reaped time.Duration) {
	const ppid, utime, stime, cutime, cstime = 1, 11, 12, 13, 14 // after the name, in proc_pid_stat(5)
	const tick = 10 * time.Millisecond
	stat, _ := ReadAll(fmt.Sprint("/proc/", pid, "/stat"))
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	if len(fields) <= cstime {
		return 0, 0, 0
	}
	field := func(i int) int {
		number, _ := strconv.Atoi(fields[i])
		return number
	}
	return field(ppid), time.Duration(field(utime)+field(stime)) * tick, time.Duration(field(cutime)+field(cstime)) * tick
}

// InnermostPid is the pid that a process has in its own namespace, or empty if it has ended.
func InnermostPid(pid int) string {
	status, _ := ReadAll(fmt.Sprint("/proc/", pid, "/status"))
	_, rest, _ := strings.Cut(string(status), "\nNSpid:")
	line, _, _ := strings.Cut(rest, "\n")
	return line[strings.LastIndexByte(line, '\t')+1:]
}

// IsInState takes one or more of the letters that ps shows.
func IsInState(tid int, states string) bool { return strings.IndexByte(states, StateOf(tid)) >= 0 }

// StateOf returns the letter that ps shows, which is X for a thread that has ended.
func StateOf(tid int) byte {
	const dead = "X"
	status, _ := ReadStart(fmt.Sprint("/proc/", tid, "/status")) // it may have ended
	_, state, _ := strings.Cut(status, "\nState:\t")
	return cmp.Or(state, dead)[0]
}

// SystemCallOf returns the call in which a thread waits, and its first argument. The call is -1 if there is none.
func SystemCallOf(tid int) (call int, first uint64) {
	text, _ := ReadStart(fmt.Sprint("/proc/", tid, "/syscall"))
	if _, err := fmt.Sscan(text, &call, &first); err != nil {
		return -1, 0 // it is running, or has ended
	}
	return call, first
}
