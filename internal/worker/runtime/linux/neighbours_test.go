package linux_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A verdict must depend only on the sandbox's own program. These payloads try to change one.

func TestANeighboursRenamesHideNoOutputFile(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	awaitFile(t, h.Begin(runtimetest.Command("python3", "-c", `
import os
open("a", "w"), open("ready", "w")
while True: os.rename("a", "b"), os.rename("b", "a")`)), "ready")
	spec := runtimetest.Shell("mkdir build out; echo 42 > build/answer; ln -s ../build/answer out/answer")
	for range 100 {
		spec.OutputFiles = append(spec.OutputFiles, "out/answer")
	}
	for range 10 {
		require.Len(t, h.Run(spec).Files, len(spec.OutputFiles))
	}
}

func TestAnOutputFileThatCannotBeReadIsNotAbsent(t *testing.T) {
	t.Parallel()
	spec := runtimetest.Shell("touch open shut; chmod 0 shut; mkdir dir; mkfifo fifo; ln -s /etc/passwd out; ln -s loop loop")
	spec.OutputFiles = []string{"open", "missing", "open/below", "shut", "dir", "fifo", "out", "loop"}
	result := enclose(t, linux.Config{}).Run(spec)
	require.Len(t, result.Files, 1)
	unread := map[string]string{}
	for _, file := range result.UnreadFiles {
		unread[file.Path] = file.Error
	}
	require.Equal(t, map[string]string{
		"shut": "permission denied", "dir": "is a directory", "fifo": "not a regular file",
		"out": "it leads out of the working directory", "loop": "too many levels of symbolic links",
	}, unread)
}

func TestCannotMakeOthersPayForReadingTheRoot(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	h.Output(python("watches", "shared"))
	private := python("watches", "private")
	private.WritableRoot = true
	h.Output(private)
}

// Whoever closes a file walks all the locks on its inode.
func TestAWritableRootSharesNoInode(t *testing.T) {
	needRoot(t) // to make devices
	t.Parallel()
	h := enclose(t, linux.Config{})
	s := h.Begin(&sandbox.Spec{Idle: true, WritableRoot: true})
	const lock = "exec 8< /dev/null 9< /usr/bin/env; flock -n 8 && flock -n 9 && { sleep 1000 & }"
	s.Output(lock)
	other := runtimetest.Shell(lock)
	other.WritableRoot = true
	h.Output(other)
}

func TestADebtOfCPUIsNotLeftToTheNextSandbox(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	// One read fills the buffer, and freeing it is one exit: each is many seconds' worth of this quota.
	// It reads for ever, since a debt is owed on one CPU, and a program that moves to another as its read ends can still exit.
	debtor := runtimetest.Command("dd", "if=/dev/zero", "of=/dev/null", "bs=2000M")
	debtor.CpuMillis, debtor.MemoryMib, debtor.TimeoutS = 10, 2200, 3
	runtimetest.RequireEnding(t, h.Run(debtor), apiv1.Reason_timeout, runtime.KilledExitCode)
	next := runtimetest.Command("/bin/busybox", "true")
	next.CpuMillis, next.MemoryMib, next.TimeoutS = 10, 2200, 4
	h.Output(next)
}

// A frozen process, with another that spins on its account, stands for one that the kernel takes minutes to clear away.
func TestAVerdictDoesNotWaitForASlowDeath(t *testing.T) {
	_, set := newFreezer(t)
	h, mark := enclose(t, linux.Config{}), marker()
	spec := runtimetest.Shell("echo printed; echo written > out; exec sleep " + mark)
	spec.OutputFiles, spec.CpuMillis = []string{"out"}, 10 // so that it has been throttled
	s := h.Begin(spec)
	t.Cleanup(func() { set("freezer.state", "THAWED") })
	program := awaitSleepers(t, mark, 1)[0]
	set("cgroup.procs", program)
	set("freezer.state", "FROZEN")
	spinner := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	require.NoError(t, spinner.Start())
	require.NoError(t, os.WriteFile(cgroupOf(program, "cpuacct")+"/cgroup.procs", fmt.Append(nil, spinner.Process.Pid), 0))
	s.Kill()

	result := s.Verdict()
	require.NoError(t, spinner.Process.Kill())
	require.Error(t, spinner.Wait())
	runtimetest.RequireEnding(t, result, apiv1.Reason_killed, runtime.KilledExitCode)
	require.Equal(t, [2]string{"printed\n", "written\n"}, [2]string{string(result.Stdout), string(result.Files[0].Content)})
	_, err := s.ReadFile(t.Context(), "out")
	runtimetest.RequireCode(t, apiv1.Error_conflict, err)
	select {
	case <-s.Gone():
		require.Fail(t, "its slot is free while it has a process")
	case <-time.After(time.Second):
	}
	require.Equal(t, 10, quotaMillis(cgroupOf(program, "cpu")), "it dies within its own limit")
	set("freezer.state", "THAWED")
	<-s.Gone()
}

// A frozen process stands for one that a busy host gives no CPU to die on.
func TestAVerdictWaitsForADeathThatTheHostHoldsUp(t *testing.T) {
	_, set := newFreezer(t)
	mark := marker()
	s := enclose(t, linux.Config{}).Begin(runtimetest.Command("sleep", mark))
	t.Cleanup(func() { set("freezer.state", "THAWED") })
	set("cgroup.procs", awaitSleepers(t, mark, 1)[0])
	set("freezer.state", "FROZEN")
	s.Kill()

	thaw := time.AfterFunc(2*time.Second, func() { set("freezer.state", "THAWED") })
	defer thaw.Stop()
	runtimetest.RequireEnding(t, s.Verdict(), apiv1.Reason_killed, runtime.KilledExitCode)
	require.Empty(t, sleepers(mark), "it has a result and is alive")
}

// A sandbox that has had many processes used to be given up on soonest.
func TestAVerdictOutwaitsAnyHost(t *testing.T) {
	_, set := newFreezer(t)
	mark := marker()
	s := enclose(t, linux.Config{}).Begin(runtimetest.Shell("for i in $(seq 310); do (:); done; exec sleep " + mark))
	t.Cleanup(func() { set("freezer.state", "THAWED") })
	set("cgroup.procs", awaitSleepers(t, mark, 1)[0])
	set("freezer.state", "FROZEN")
	s.Kill()

	thaw := time.AfterFunc(timing.ShortDeathWait+2*time.Second, func() { set("freezer.state", "THAWED") })
	runtimetest.RequireEnding(t, s.Verdict(), apiv1.Reason_killed, runtime.KilledExitCode)
	require.False(t, thaw.Stop(), "it had a result while it was alive")
}

// The death goes on until the test takes its cause away, so it does not matter how late the test looks.
func TestAVerdictDoesNotWaitForACostlyDeath(t *testing.T) {
	t.Parallel()
	mark := marker()
	s := enclose(t, linux.Config{}).Begin(python("costly_death", mark))
	program := awaitSleepers(t, mark, 1)[0]
	locked := borrowFile(t, program, lockedFD)
	unlock := func() { _ = unix.FcntlFlock(uintptr(locked), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}) }
	defer unlock()
	killedAt := time.Now()
	s.Kill()
	runtimetest.RequireEnding(t, s.Verdict(), apiv1.Reason_killed, runtime.KilledExitCode)
	require.Less(t, time.Since(killedAt), timing.DeathWait, "it was waited for as if the host held it up")
	select {
	case <-s.Gone():
		require.Fail(t, "none is still dying")
	case <-time.After(100 * time.Millisecond):
	}
	unlock()
	<-s.Gone()
}

// lockedFD is where costly_death.py has its file.
const lockedFD = 3

// borrowFile returns a descriptor that shares the locks of another process's.
func borrowFile(t *testing.T, pid, fd int) int {
	pidfd, err := unix.PidfdOpen(pid, 0)
	require.NoError(t, err)
	defer unix.Close(pidfd)
	borrowed, err := unix.PidfdGetfd(pidfd, fd, 0)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(borrowed) })
	return borrowed
}

// cpuTime is that of one thread.
func cpuTime(t *testing.T, pid int, thread string) (used time.Duration) {
	_, err := fmt.Sscan(procFile(pid, "task/"+thread+"/schedstat"), &used)
	require.NoError(t, err)
	return used
}

func TestWhoeverKeepsTheDeadlineDoesNotReap(t *testing.T) {
	t.Parallel()
	mark := marker()
	enclose(t, linux.Config{}).Begin(python("zombies", mark))
	init := parent(awaitSleepers(t, mark, 1)[0])
	threads, err := os.ReadDir(fmt.Sprint("/proc/", init, "/task"))
	require.NoError(t, err)
	var all time.Duration
	for _, thread := range threads {
		all += cpuTime(t, init, thread.Name())
	}
	require.Less(t, cpuTime(t, init, fmt.Sprint(init)), all/2)
}

func TestBurstsEndASharedQuota(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h, mark := enclose(t, linux.Config{Slots: 4, SharedCPUMillis: 200}), marker()
	s := h.Begin(runtimetest.Command("sleep", mark))
	own := cgroupOf(awaitSleepers(t, mark, 1)[0], "cpu")
	s.Output("(while sleep 1; do timeout 0.25 sh -c 'while :; do :; done'; done) > /dev/null 2>&1 &")
	require.Eventually(t, func() bool { return quotaMillis(own) == 1000 }, runtimetest.Patience/4, pollInterval)
}

func TestFinishedCommandsLeaveOneHelperAndNoStdin(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	req := shell("exec 9<&0; (until [ -e go ]; do sleep 0.2; done; head -c 200000 /dev/zero && touch survived-$$) &")
	req.Stdin = make([]byte, 4<<20)
	const commands = 20
	for range commands {
		runtimetest.RequireEnding(t, s.Do(req), apiv1.Reason_completed, 0)
	}
	require.Equal(t, "fifo\n", s.Output("stat -L -c %F /proc/*/fd/9 2> /dev/null | sort -u"), "which holds 64 KiB")
	require.Eventually(t, func() bool {
		// The init, the one that stays, and the visitor of this command.
		return strings.Count(s.Output("cat /proc/[0-9]*/comm; true"), "swarmbox-helper") == 3
	}, runtimetest.Patience, pollInterval)
	s.Output(fmt.Sprintf("touch go; until [ $(ls | grep -c survived) = %d ]; do sleep 0.05; done", commands))
}
