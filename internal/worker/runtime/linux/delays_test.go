package linux_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// These tests set kinds of program against kinds of delay. A sound program needs a fraction of its timeout, and is never
// scored as failed. A wrong one gets its verdict. Stolen time and an idle host cannot be arranged, so hostload_test.go has those.

const delayedTimeoutS = 1

var soundPrograms = map[string]string{
	"a loop": burn(0.25),
	"two processes that talk": `python3 -S -c '
import os, time
questions, answers = os.pipe(), os.pipe()
if not os.fork():
    while True: os.write(answers[1], os.read(questions[0], 1))
while time.process_time() < 0.13: os.write(questions[1], b"?"), os.read(answers[0], 1)'`,
}

// A crowdedCPU gives each of its sandboxes under a tenth of itself.
type crowdedCPU struct {
	*runtimetest.Harness
	pinned string
}

func crowd(t *testing.T, config linux.Config) crowdedCPU {
	c := crowdedCPU{enclose(t, config), onOneCPU(t)}
	c.Begin(runtimetest.Shell(c.pinned + "sh -c 'while :; do :; done'"))
	return c
}

func (c crowdedCPU) start(script string) *runtimetest.Sandbox {
	spec := runtimetest.Shell("exec " + c.pinned + script)
	spec.TimeoutS, spec.CpuRequestMillis = delayedTimeoutS, 100
	return c.Begin(spec)
}

func TestBesideBusyNeighboursEachProgramGetsItsOwnVerdict(t *testing.T) {
	needRoot(t)
	t.Parallel()
	c, sound := crowd(t, linux.Config{}), map[string]*runtimetest.Sandbox{}
	for name, script := range soundPrograms {
		sound[name] = c.start(script)
	}
	endless := runtimetest.Shell(c.pinned + "sh -c 'while :; do :; done'") // with a full share, since it needs all of its time
	endless.TimeoutS = delayedTimeoutS
	for _, wrong := range []*runtimetest.Sandbox{c.start("sleep 1000"), c.Begin(endless)} {
		runtimetest.RequireEnding(t, wrong.Wait(), apiv1.Reason_timeout, 137)
	}
	for name, s := range sound {
		t.Run(name, func(t *testing.T) { runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_completed, 0) })
	}
}

func TestAnEarlierCommandsStallDoesNotCancelTheNextOnes(t *testing.T) {
	needRoot(t)
	t.Parallel()
	c := crowd(t, linux.Config{})
	s := c.Begin(&sandbox.Spec{Idle: true, CpuRequestMillis: 100})
	linux.PretendLastLookSawAStall(s.Process, time.Minute)
	command := shell(c.pinned + burn(0.25))
	command.TimeoutS = delayedTimeoutS
	runtimetest.RequireEnding(t, s.Do(command), apiv1.Reason_completed, 0)
}

func TestAStallThatAPausedWorkerMissedIsNotATimeout(t *testing.T) {
	needRoot(t)
	if !inOwnProcess(t) {
		return
	}
	c, lean, mark := crowd(t, linux.Config{}), crowd(t, linux.Config{Lean: true}), marker()
	sleeper := c.Begin(runtimetest.Command("sleep", mark))
	awaitSleepers(t, mark, 1)
	require.Eventually(t, func() bool { return linux.IsSeenAsleep(sleeper.Process) }, runtimetest.Patience, pollInterval)
	sound := map[string]*runtimetest.Sandbox{"a lean loop": lean.start(burn(0.25))}
	for name, script := range soundPrograms {
		sound[name] = c.start(script)
	}
	require.NoError(t, sleeper.SetTimeout(delayedTimeoutS*time.Second))
	require.NoError(t, exec.Command("sh", "-c", fmt.Sprintf("kill -STOP %d; sleep 2; kill -CONT %[1]d", os.Getpid())).Run())

	runtimetest.RequireEnding(t, sleeper.Wait(), apiv1.Reason_timeout, 137)
	for name, s := range sound {
		result := s.Wait()
		require.True(t, result == nil || result.ExitCode == 0, "%s is neither lost nor complete: %v", name, result)
	}
}

func TestAWorkerThatIsLateForADeadlineLosesNothing(t *testing.T) {
	needRoot(t)
	t.Parallel()
	c := crowd(t, linux.Config{})
	endless := runtimetest.Shell("exec " + c.pinned + "sh -c 'while :; do :; done'")
	endless.TimeoutS = delayedTimeoutS
	beLate := func(s *runtimetest.Sandbox) *runtimetest.Sandbox {
		_, deadlineUs := s.Lifetime()
		time.AfterFunc(time.Until(time.UnixMicro(deadlineUs))+100*time.Millisecond, linux.BeLate(s.Process))
		return s
	}
	sound, wrong := beLate(c.start(burn(0.25))), beLate(c.Begin(endless))
	runtimetest.RequireEnding(t, wrong.Wait(), apiv1.Reason_timeout, 137)
	runtimetest.RequireEnding(t, sound.Wait(), apiv1.Reason_completed, 0)
}

func TestAProgramThatEndsAfterItsDeadlineGainsNothingByALateWorker(t *testing.T) {
	needRoot(t)
	t.Parallel()
	mark := marker()
	s := enclose(t, linux.Config{}).Begin(runtimetest.Command("python3", "-S", "-c", `
import os, time
while time.process_time() < 0.3: pass
os.mkfifo("go")
os.system("sleep `+mark+` &")
open("go")`))
	fifo := fmt.Sprint("/proc/", awaitSleepers(t, mark, 1)[0], "/cwd/go")
	require.Eventually(t, func() bool { return linux.IsSeenAsleep(s.Process) }, runtimetest.Patience, pollInterval)
	require.NoError(t, s.SetTimeout(200*time.Millisecond))
	look := linux.BeLate(s.Process)
	time.Sleep(1500 * time.Millisecond)
	if writer, err := os.OpenFile(fifo, os.O_RDWR, 0); err == nil { // or else its grace is over
		defer writer.Close()
	}
	awaitSleepers(t, mark, 0)
	look()
	runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_timeout, 137)
}

func TestADiskThatStalledBeforeAProgramBeganDoesNotExcuseItsTimeout(t *testing.T) {
	s := newDiskRig(t).begin("sleep 1000")
	linux.PretendTheDiskStalledDuringTheStart(s.Process)
	require.NoError(t, s.SetTimeout(time.Millisecond))
	runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_timeout, 137)
}

func TestAStarvedRunnerThatGivesUpOnATestIsNotScoredThoughItExitsWithZero(t *testing.T) {
	needTracing(t)
	t.Parallel()
	h := enclose(t, linux.Config{})
	for runner, unscorable := range map[string]bool{
		"timeout 0.1 sleep 1000": true,
		`python3 -S -c 'import subprocess; subprocess.run(["sleep", "1000"], timeout=0.1)'`: true,
		`python3 -S -c 'import signal; signal.setitimer(0, 0.1); signal.pause()'`:           true,
		"sh -c 'sleep 0.6; exit 1'": true,
		"sleep 1000 & false":        false,
	} {
		script := "until [ -e go ]; do sleep 0.05; done; " + runner + " || echo FAILED"
		job, agent := h.Begin(runtimetest.Shell(script)), h.Begin(&sandbox.Spec{Idle: true})
		agent.Output("timeout 0.01 sleep 1000; true") // which is nothing to the next command
		command := execute(t, agent, script)
		for _, s := range []*runtimetest.Sandbox{job, agent} {
			linux.Starve(s.Process)
			_ = s.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
		}
		for _, outcome := range []sandbox.Outcome{job.Wait(), exitOf(t, command)} {
			require.Zero(t, outcome.GetExitCode())
			require.Equal(t, unscorable, outcome.GetUnscorable() != "", "%s: %v", runner, outcome)
		}
		agent.Kill()
		agent.Wait()
	}
}

func TestAStarvedRunnerWhoseOutputIsItsVerdictIsNotScored(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h, script := enclose(t, linux.Config{}), shell(untilGo+"echo failed")
	script.OutputIsVerdict = true
	job, agent := h.Begin(&sandbox.Spec{Command: script.Command, OutputIsVerdict: true}), h.Begin(&sandbox.Spec{Idle: true})
	command, err := agent.Process.Exec(t.Context(), script)
	require.NoError(t, err)
	for _, s := range []*runtimetest.Sandbox{job, agent} {
		linux.Starve(s.Process)
		_ = s.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
	}
	for _, outcome := range []sandbox.Outcome{job.Wait(), exitOf(t, command)} {
		require.Zero(t, outcome.GetExitCode())
		require.NotEmpty(t, outcome.GetUnscorable())
	}
}

func TestAStarvedProgramThatDiesAtItsOwnLimitIsScored(t *testing.T) {
	needTracing(t)
	t.Parallel()
	h := enclose(t, linux.Config{})
	const tooMuch = "dd if=/dev/zero of=/dev/null bs=200M count=1; "
	for script, unscorable := range map[string]string{
		"sleep 0.6; " + tooMuch + "exit $?":      "",
		tooMuch + "timeout -s KILL 0.1 sleep 60": sandbox.Starved,
		tooMuch + "exit 1":                       sandbox.Starved,
	} {
		spec := runtimetest.Shell(untilGo + script)
		spec.MemoryMib = 32
		job := h.Begin(spec)
		linux.Starve(job.Process)
		_ = job.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
		result := job.Wait()
		require.Equal(t, apiv1.Reason_out_of_memory, result.Reason, script)
		if result.Unscorable != sandbox.Frozen {
			require.Equal(t, unscorable, result.Unscorable, script)
		}
	}
}

func TestACommandThatEndsAfterItsDeadlineLeavesNoChildren(t *testing.T) {
	needRoot(t)
	t.Parallel()
	s, child, first := enclose(t, linux.Config{}).Begin(&sandbox.Spec{Idle: true}), marker(), marker()
	command := execute(t, s, fmt.Sprintf(`timeout 1000 sleep %s >/dev/null 2>&1 & exec python3 -S -c '
import os, time
while time.process_time() < 0.3: pass
os.execlp("sleep", "sleep", "%s")'`, child, first))
	awaitSleepers(t, child, 1)
	awaitSleepers(t, first, 1)
	look := linux.BeLate(s.Process)
	linux.EndInGrace(command)
	awaitSleepers(t, first, 0)
	look()
	require.Equal(t, apiv1.Reason_timeout, exitOf(t, command).Reason)
	awaitSleepers(t, child, 0)
}

func TestAFileCallThatRunsOutOfTimeIsBlamedOnlyOnASandboxThatHadThatTime(t *testing.T) {
	needRoot(t)
	t.Parallel()
	const busy = "while :; do :; done"
	h, mark := enclose(t, linux.Config{}), marker()
	for name, test := range map[string]struct {
		program      string
		all, stalled time.Duration
		code         apiv1.Error_Code
	}{
		"it had the time":       {busy, time.Hour, 0, apiv1.Error_conflict},
		"it was stalled":        {busy, time.Hour, time.Hour, apiv1.Error_unavailable},
		"its worker was paused": {busy, 0, 0, apiv1.Error_unavailable},
		"it only sleeps":        {"sleep " + mark, time.Hour, 0, apiv1.Error_unavailable},
		"it has no program":     {"", time.Hour, 0, apiv1.Error_unavailable},
	} {
		s := h.Begin(&sandbox.Spec{Idle: true})
		require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "file", Content: make([]byte, 4<<20)}))
		if test.program != "" {
			s.Output(test.program + " >/dev/null 2>&1 &")
		}
		if name == "it only sleeps" {
			pid := awaitSleepers(t, mark, 1)[0]
			require.Eventually(t, func() bool {
				return strings.HasPrefix(procFile(pid, "syscall"), fmt.Sprint(unix.SYS_CLOCK_NANOSLEEP, " "))
			}, runtimetest.Patience, pollInterval)
		}
		ctx, timeIsUp := context.WithCancelCause(t.Context())
		err := s.Process.ReadFile(ctx, &apiv1.ReadFileRequest{Path: "file"}, func(*nodev1.FilePiece) error {
			if ctx.Err() == nil {
				linux.PretendTimeHasPassed(s.Process, test.all, test.stalled)
				timeIsUp(linux.ErrHeldUp)
			}
			time.Sleep(200 * time.Millisecond) // for each of 64 pieces, until the call has noticed
			return nil
		})
		require.Equal(t, test.code, apiv1.ErrorOf(err).GetCode(), name)
		s.Kill()
		s.Wait()
	}
}

func TestAKillForMemoryAfterACommandHasFailedIsNotItsReason(t *testing.T) {
	needRoot(t)
	t.Parallel()
	s := enclose(t, linux.Config{}).Begin(&sandbox.Spec{Idle: true, MemoryMib: 64})
	command := execute(t, s, `mkfifo p; (touch ready; until [ -e go ]; do sleep 0.02; done; exec tail /dev/zero) <p &
		exec >p; until [ -e ready ]; do sleep 0.02; done; exit 3`)
	go func() {
		for !linux.AwaitsFilter(command) && t.Context().Err() == nil {
			time.Sleep(pollInterval)
		}
		_ = s.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // the test may be over
	}()
	exit := exitOf(t, command)
	require.Equal(t, apiv1.Reason_completed, exit.Reason)
	require.EqualValues(t, 3, exit.ExitCode)
}
