package linux_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestLiveStdin(t *testing.T) {
	t.Parallel()
	s, req := liveSandbox(t), shell("echo pid $$; cat /dev/stdin; echo closed")
	req.Stdin, req.OpenStdin = []byte("first "), true
	d := s.Converse(req)
	d.Say("second ")
	d.Hear("first second ")
	pid := d.Pid()
	_, err := d.WriteStdin(t.Context(), []byte("last "), true)
	require.NoError(t, err)
	d.RequireEnding(apiv1.Reason_completed, 0)
	require.True(t, strings.HasPrefix(string(d.Wait().Stdout), "pid "+strconv.Itoa(int(pid))+"\n"))
	d.Hear("second last closed")
	_, err = d.WriteStdin(t.Context(), []byte("late"), false)
	runtimetest.RequireCode(t, apiv1.Error_conflict, err)
}

func TestAWriteToACommandThatIsNotReadingSaysHowFarItGot(t *testing.T) {
	t.Parallel()
	s, req := liveSandbox(t), shell("until [ -e go ]; do sleep 0.05; done; wc -c")
	req.OpenStdin = true
	d, data := s.Converse(req), make([]byte, 4<<20)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	written, err := d.WriteStdin(ctx, data, true)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	s.Output("touch go")
	_, err = d.WriteStdin(t.Context(), data[written:], true)
	require.NoError(t, err)
	d.Hear("4194304\n")
}

func TestSignals(t *testing.T) {
	t.Parallel()
	s, mark := liveSandbox(t), marker()
	d := s.Converse(shell("trap 'echo caught' USR1; echo ready; while :; do sleep 0.05; done"))
	d.Hear("ready")
	d.Signal(int(syscall.SIGUSR1))
	d.Hear("caught")
	d.Signal(int(syscall.SIGTERM))
	d.RequireEnding(apiv1.Reason_completed, 128+15)

	// One that comes before the program has been executed is not lost.
	d = s.Converse(&apiv1.ExecRequest{Command: []string{"sleep", "1000"}})
	d.Signal(int(syscall.SIGINT))
	d.RequireEnding(apiv1.Reason_completed, 128+2)

	d = s.Converse(shell(hideDescendants(mark) + "sleep 1000"))
	awaitSleepers(t, mark, hiddenDescendants)
	d.Signal(sandbox.SIGKILL)
	d.RequireEnding(apiv1.Reason_killed, runtime.KilledExitCode)
	require.Empty(t, sleepers(mark))
}

// Nothing reads the command's output before the end, so its pipes and its visitor are full.
func TestACommandsLastOutputOutlivesItsSandbox(t *testing.T) {
	t.Parallel()
	const fill = `
import os, select, time
os.set_blocking(1, False)
count = 0
while select.select([], [1], [], 0.1)[1]: count += os.write(1, b"x" * 4096)
os.write(2, b"last words")
with open("counting", "w") as f: f.write(str(count))
os.rename("counting", "count")
time.sleep(%d)`
	h := enclose(t, linux.Config{})
	for name, end := range map[string]func(*runtimetest.Sandbox, runtime.Command){
		"kill":    func(s *runtimetest.Sandbox, _ runtime.Command) { s.Kill() },
		"timeout": func(s *runtimetest.Sandbox, _ runtime.Command) { _ = s.SetTimeout(time.Millisecond) },
		"exit":    func(s *runtimetest.Sandbox, _ runtime.Command) { s.Do(shell("touch go")) },
		"both":    func(s *runtimetest.Sandbox, c runtime.Command) { c.Signal(sandbox.SIGKILL); s.Kill() },
	} {
		for _, lingerSeconds := range []int{0, forever} {
			s := h.Begin(runtimetest.Shell("until [ -e go ]; do sleep 0.05; done"))
			command, err := s.Process.Exec(t.Context(), &apiv1.ExecRequest{Command: []string{"python3", "-c", fmt.Sprintf(fill, lingerSeconds)}})
			require.NoError(t, err)
			awaitFile(t, s, "count")
			count := s.Output("cat count")
			end(s, command)
			s.Wait()

			d := runtimetest.Follow(t, command)
			d.Wait()
			require.Equal(t, count, strconv.Itoa(len(d.Wait().Stdout)), name)
			require.Equal(t, "last words", string(d.Wait().Stderr), name)
			if lingerSeconds > 0 {
				d.RequireEnding(apiv1.Reason_killed, runtime.KilledExitCode)
			}
		}
	}
}

// A visitor that is stopped stands for one that its host does not run.
func TestACommandsLastOutputIsNotDroppedByASlowHost(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	for _, resumes := range []bool{true, false} {
		s, mark := h.Begin(&sandbox.Spec{Idle: true}), marker()
		command, err := s.Process.Exec(t.Context(), shell("sleep "+mark+"; echo last words"))
		require.NoError(t, err)
		sleeper := awaitSleepers(t, mark, 1)[0]
		program := parent(sleeper)
		visitor := []int{parent(program)}
		hasState := func(pid int, state string) func() bool {
			return func() bool { return strings.Contains(procFile(pid, "status"), "\nState:\t"+state) }
		}
		signalAll(visitor, syscall.SIGSTOP)
		require.Eventually(t, hasState(visitor[0], "T"), runtimetest.Patience, pollInterval)
		signalFromInside(t, sleeper, syscall.SIGUSR1)
		require.Eventually(t, hasState(program, "Z"), runtimetest.Patience, pollInterval)
		s.Kill()
		if !resumes {
			runtimetest.RequireCode(t, apiv1.Error_unavailable, command.Follow(func(*apiv1.ExecEvent) error { return nil }))
			continue
		}
		time.Sleep(time.Second)
		signalAll(visitor, syscall.SIGCONT)
		d := runtimetest.Follow(t, command)
		d.RequireEnding(apiv1.Reason_completed, 0)
		require.Equal(t, "last words\n", string(d.Wait().Stdout))
	}
}

func TestTerminals(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	for _, writable := range []bool{false, true} {
		s := h.Begin(&sandbox.Spec{Idle: true, WritableRoot: writable})
		d := s.Converse(&apiv1.ExecRequest{Command: []string{"bash", "--norc"}, Terminal: &apiv1.Terminal{Rows: 30}})
		d.Say("stty size; tty; echo to stderr | tr a-z A-Z >&2\n")
		d.Hear("30 80\r\n/dev/pts/0\r\nTO STDERR\r\n")
		d.Resize(&apiv1.Terminal{Rows: 50, Columns: 132})
		d.Say("until [ \"$(stty size)\" = '50 132' ]; do sleep 0.05; done; echo $((6 * 7)) resized\n")
		d.Hear("42 resized")

		mark := marker()
		d.Say("sleep " + mark + "\n")
		awaitSleepers(t, mark, 1)
		d.Say("\x03")
		awaitSleepers(t, mark, 0)
		d.Say("exit 3\n")
		d.RequireEnding(apiv1.Reason_completed, 3)

		// None of the output is lost to an exit that follows at once.
		result := s.Do(&apiv1.ExecRequest{Command: []string{"head", "-c", "1000000", "/dev/zero"}, Terminal: &apiv1.Terminal{}})
		require.Len(t, result.Stdout, 1_000_000)
	}
}

// All sandboxes' terminals come from one pool of the host's, so none may have a second allowance.
func TestMovingItsTerminalsGetsASandboxNoMore(t *testing.T) {
	needRoot(t) // without it, no command can mount anything
	t.Parallel()
	s := enclose(t, linux.Config{}).Begin(&sandbox.Spec{Idle: true, WritableRoot: true})
	req := shell("mv /dev /old && mkdir -p /dev/pts")
	req.Terminal = &apiv1.Terminal{}
	runtimetest.RequireEnding(t, s.Do(req), apiv1.Reason_completed, 0)
	runtimetest.RequireEnding(t, s.Do(req), apiv1.Reason_failed_to_start, 127)
}

func TestNothingInsideEndsAnIdleSandbox(t *testing.T) {
	needRoot(t) // without it, kill -1 takes the command's visitor too
	t.Parallel()
	s := enclose(t, linux.Config{}).Begin(&sandbox.Spec{Idle: true, MemoryMib: 64})
	s.Do(shell("kill -KILL 1 2 -1"))
	hog := &apiv1.ExecRequest{Command: []string{"python3", "-c", "b'x' * (100 << 20)"}}
	runtimetest.RequireEnding(t, s.Do(hog), apiv1.Reason_out_of_memory, runtime.KilledExitCode)
	require.Equal(t, "alive\n", s.Output("echo alive"))
}

func TestAWriteThatALossCutsShortSaysLost(t *testing.T) {
	t.Parallel()
	for _, byFence := range []bool{true, false} {
		h, mark := enclose(t, linux.Config{Slots: 1}), marker()
		s, req := h.Begin(runtimetest.Command("sleep", mark)), shell("sleep 1000")
		init := parent(awaitSleepers(t, mark, 1)[0])
		req.OpenStdin = true
		d := s.Converse(req)
		if byFence {
			require.NoError(t, h.Extend(time.Now().Add(time.Second)))
		} else {
			time.AfterFunc(200*time.Millisecond, func() { _ = syscall.Kill(init, syscall.SIGKILL) })
		}
		_, err := d.WriteStdin(t.Context(), make([]byte, 16<<20), true)
		runtimetest.RequireCode(t, apiv1.Error_lost, err)
	}
}

// Frozen helpers stand for those of a busy host, which die long after the fence has begun.
func TestACallWaitsForAFenceThatIsSlowToKill(t *testing.T) {
	_, set := newFreezer(t)
	h, mark := enclose(t, linux.Config{Slots: 1}), marker()
	s := h.Begin(runtimetest.Command("sleep", mark))
	init := parent(awaitSleepers(t, mark, 1)[0])
	set("cgroup.procs", init)
	set("cgroup.procs", parent(init))
	set("freezer.state", "FROZEN")
	t.Cleanup(func() { set("freezer.state", "THAWED") })
	_ = h.Extend(time.Now()) // which is fenced either way

	answer := make(chan error, 1)
	go func() {
		_, err := s.ReadFile(t.Context(), "any")
		answer <- err
	}()
	time.Sleep(3 * time.Second)
	set("freezer.state", "THAWED")
	runtimetest.RequireCode(t, apiv1.Error_lost, <-answer)
}

func TestAKillReachesALeanCommandsDescendants(t *testing.T) {
	needRoot(t)
	t.Parallel()
	s, mark := enclose(t, linux.Config{Lean: true}).Begin(runtimetest.Command("sleep", "1000")), marker()
	command := execute(t, s, "setsid sleep "+mark+" & wait")
	awaitSleepers(t, mark, 1)
	command.Signal(9)
	require.Equal(t, apiv1.Reason_killed, exitOf(t, command).Reason)
	awaitSleepers(t, mark, 0)
}

func TestAKillThatComesAsItsCommandEndsSparesTheNext(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	for range 3 {
		command, err := s.Process.Exec(t.Context(), shell("true"))
		require.NoError(t, err)
		require.NoError(t, command.Follow(func(*apiv1.ExecEvent) error { // the exit is its only event
			time.Sleep(50 * time.Millisecond) // in which its visitor offers to stay
			command.Signal(sandbox.SIGKILL)
			return nil
		}))
		s.Converse(shell("true")).RequireEnding(apiv1.Reason_completed, 0)
	}
}
