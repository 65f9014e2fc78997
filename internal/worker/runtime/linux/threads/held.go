// Package threads reads what /proc says of a sandbox's threads: what holds them up, which call they are in, and the CPU that they have used.
package threads

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// These look in /proc for holds by the host that the tracer cannot see begin, or cannot see end.

// MayBeHeld reports whether a thread is stopped for a debugger, or is where cgroup v1's freezer could stop it unseen.
// A freeze of the worker's own cgroup stops the holder too, which reports it.
func MayBeHeld(c *cgroup.Group) bool {
	if c == nil {
		return true
	}
	tids, err := c.ListThreads()
	own := oldFreezerOf("self")
	return err != nil || slices.ContainsFunc(tids, func(tid int) bool {
		freezer := oldFreezerOf(strconv.Itoa(tid))
		return kernel.IsInState(tid, "t") || freezer != own && freezer != "/" && freezer != ""
	})
}

// oldFreezerOf returns a thread's cgroup in v1's freezer, or "" if there is none or the thread has ended.
func oldFreezerOf(thread string) string {
	cgroups, _ := kernel.ReadAll("/proc/" + thread + "/cgroup")
	for line := range strings.Lines(string(cgroups)) {
		if fields := strings.SplitN(strings.TrimSpace(line), ":", 3); slices.Contains(strings.Split(fields[1], ","), "freezer") {
			return fields[2]
		}
	}
	return ""
}

// HasHeldHelper reports whether the host holds up one of the helpers of a sandbox that has programs.
func HasHeldHelper(c *cgroup.Group) bool {
	if c == nil {
		return false
	}
	members, _ := c.Members() // without them there is no way to the init
	init := 0
	for _, member := range members {
		if init = initOf(member); init != 0 {
			break
		}
	}
	for pids := []int{init}; init != 0 && len(pids) > 0; pids = pids[1:] {
		if !isHelper(pids[0]) { // a program can stop itself
			continue
		}
		if isHeldByHost(pids[0]) {
			return true
		}
		children, _ := kernel.ReadIDs(fmt.Sprint("/proc/", pids[0], "/task/", pids[0], "/children")) // it may have ended
		pids = append(pids, children...)
	}
	return false
}

func isHelper(pid int) bool {
	status, _ := kernel.ReadStart(fmt.Sprint("/proc/", pid, "/status")) // it may have ended
	_, uids, _ := strings.Cut(status, "\nUid:\t")
	var uid int64
	_, err := fmt.Sscan(uids, &uid)
	return err == nil && uid < hostdir.FirstUID && os.Geteuid() == 0 // without root, programs have the helpers' uid
}

// initOf returns 0 if the process has ended.
func initOf(pid int) int {
	for pid != 0 && kernel.InnermostPid(pid) != "1" {
		pid, _, _ = kernel.ProcessTimes(pid)
	}
	return pid
}

// isHeldByHost is for a helper, which no program can stop. A fork and a move into a cgroup wait for locks of the whole host.
func isHeldByHost(pid int) bool {
	if !kernel.IsInState(pid, "D") {
		return kernel.IsInState(pid, "Tt")
	}
	call, fd := kernel.SystemCallOf(pid)
	if call == unix.SYS_WRITE {
		target, _ := os.Readlink(fmt.Sprint("/proc/", pid, "/fd/", int32(fd))) // it may have ended
		return strings.HasPrefix(target, "/sys/fs/cgroup/")
	}
	return call == unix.SYS_CLONE || call == unix.SYS_CLONE3
}
