package linux_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	goruntime "runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Time that the platform takes is not counted against a timeout. Each of these programs needs almost none.
const shortTimeout, longerPause = 6 * time.Second, 7 * time.Second

func pause(pids []int) {
	signalAll(pids, syscall.SIGSTOP)
	time.Sleep(longerPause)
	signalAll(pids, syscall.SIGCONT)
}

func TestAPauseOfTheHostIsNotATimeout(t *testing.T) {
	t.Parallel()
	mark := marker()
	s := enclose(t, linux.Config{}).Begin(runtimetest.Command("sleep", mark))
	holder := holderOf(t, mark)
	req := shell("until [ -e go ]; do sleep 0.05; done")
	req.TimeoutS = shortTimeout.Seconds()
	command, err := s.Process.Exec(t.Context(), req)
	require.NoError(t, err)
	require.NoError(t, s.SetTimeout(shortTimeout))
	pause(family(holder))
	s.Output("touch go")
	runtimetest.Follow(t, command).RequireEnding(apiv1.Reason_completed, 0)
	runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_timeout, runtime.KilledExitCode) // its clock goes on
}

// A frozen cgroup stands in for the host's lock on cgroups, since either blocks whoever joins.
func TestAWaitToJoinItsCgroupsIsNotACommandsTimeout(t *testing.T) {
	freezer, set := newFreezer(t)
	sandboxes := []*runtimetest.Sandbox{liveSandbox(t), enclose(t, linux.Config{Slots: 1, Lean: true}).Begin(&sandbox.Spec{Idle: true})}
	t.Cleanup(func() { set("freezer.state", "THAWED") })
	set("freezer.state", "FROZEN")
	tasks, err := os.OpenFile(freezer+"/tasks", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer tasks.Close()
	var starts errgroup.Group
	begin := func(s *runtimetest.Sandbox, script string, command *runtime.Command) {
		req := shell(script)
		req.TimeoutS = shortTimeout.Seconds()
		starts.Go(func() (err error) {
			*command, err = s.Process.Exec(t.Context(), req)
			return err
		})
	}
	var quick, sleepers [2]runtime.Command
	for i, s := range sandboxes {
		require.NoError(t, linux.DivertEntrance(s.Process, tasks))
		begin(s, "true", &quick[i])
		begin(s, "sleep 1000", &sleepers[i])
	}
	time.Sleep(longerPause)
	blocked, err := os.ReadFile(tasks.Name())
	require.NoError(t, err)
	require.Len(t, strings.Fields(string(blocked)), 4)
	thawed := time.Now()
	set("freezer.state", "THAWED")
	require.NoError(t, starts.Wait())
	for _, sleeper := range sleepers {
		require.LessOrEqual(t, sleeper.Elapsed(), time.Since(thawed), "a client's own deadline goes by this")
	}
	for i := range sandboxes {
		runtimetest.Follow(t, quick[i]).RequireEnding(apiv1.Reason_completed, 0)
		runtimetest.Follow(t, sleepers[i]).RequireEnding(apiv1.Reason_timeout, runtime.KilledExitCode)
	}
}

func TestAPauseOfTheWorkerIsNotACommandsTimeout(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	s := liveSandbox(t)
	begin := func(script string, openStdin bool) runtime.Command {
		req := shell(script)
		req.TimeoutS, req.OpenStdin = shortTimeout.Seconds(), openStdin
		command, err := s.Process.Exec(t.Context(), req)
		require.NoError(t, err)
		return command
	}
	printer, reader, sleeper := begin("head -c 2000000 /dev/zero", false), begin("cat", true), begin("sleep 1000", true)
	script := fmt.Sprintf("kill -STOP %d; sleep %v; kill -CONT %[1]d", os.Getpid(), longerPause.Seconds())
	require.NoError(t, exec.Command("sh", "-c", script).Run())
	_, err := reader.WriteStdin(t.Context(), []byte("late"), true)
	require.NoError(t, err)
	runtimetest.Follow(t, printer).RequireEnding(apiv1.Reason_completed, 0)
	runtimetest.Follow(t, reader).RequireEnding(apiv1.Reason_completed, 0)
	runtimetest.Follow(t, sleeper).RequireEnding(apiv1.Reason_timeout, runtime.KilledExitCode) // an open stdin is no escape
}

func TestAnOutcomeWhileTheWorkerHeldUpTheNetworkCannotBeScored(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	h := enclose(t, linux.Config{})
	network := []string{"192.0.2.1:80"}
	const wait = "until [ -e go ]; do sleep 0.05; done; "
	begin := func(script string, destinations []string) *runtimetest.Sandbox {
		spec := runtimetest.Shell(wait + script)
		spec.AllowNetwork = destinations
		return h.Begin(spec)
	}
	fails, timesOut, succeeds, offline := begin("exit 1", network), begin("", network), begin("exit 0", network), begin("exit 1", nil)
	busy := h.Begin(&sandbox.Spec{Idle: true, AllowNetwork: network})
	command, err := busy.Process.Exec(t.Context(), shell(wait+"exit 1"))
	require.NoError(t, err)
	server := h.Begin(runtimetest.Command("python3", "-c", `
import os, socket
listener = socket.create_server(("127.0.0.1", 8000))
open("ready", "w")
os.system("`+wait+`")
exit(1)`))
	awaitFile(t, server, "ready")
	connection, err := server.Process.Dial(t.Context(), 8000)
	require.NoError(t, err)
	defer connection.Close()

	require.NoError(t, exec.Command("sh", "-c", fmt.Sprintf("kill -STOP %d; sleep 1.5; kill -CONT %[1]d", os.Getpid())).Run())
	require.NoError(t, timesOut.SetTimeout(time.Millisecond))
	for _, s := range []*runtimetest.Sandbox{fails, succeeds, offline, busy, server} {
		_ = s.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
	}
	for _, s := range []*runtimetest.Sandbox{fails, timesOut, succeeds, server} {
		require.GreaterOrEqual(t, s.Wait().GetUsage().GetFrozenS(), 1.5)
	}
	require.GreaterOrEqual(t, usageOf(t, command).GetFrozenS(), 1.5)
	untouched := offline.Wait()
	runtimetest.RequireEnding(t, untouched, apiv1.Reason_completed, 1)
	require.Less(t, untouched.Usage.FrozenS, 1.5)
}

// The worker wakes to find each call for a broker and each ending at once, so there are many, for it to take in any order.
func TestAnOutcomeWhileAPausedWorkerOwedABrokerCannotBeScored(t *testing.T) {
	needRoot(t)
	if !inOwnProcess(t) {
		return
	}
	goruntime.GOMAXPROCS(1) // so that a goroutine which is started does not overtake its starter
	const count = 8
	h, mark := enclose(t, linux.Config{Slots: 2 * count}), marker()
	script := "mkfifo go; sleep " + mark + " & read line < go; timeout 2 /bin/busybox cat /bin/sh > /dev/null; code=$?; rm go; exit $code" // which calls sendfile
	outcomes := make(chan sandbox.Outcome)
	for range count {
		s, command := h.Begin(runtimetest.Shell(script)), execute(t, h.Begin(&sandbox.Spec{Idle: true}), script)
		go func() { outcomes <- s.Wait() }()
		go func() {
			var exit *apiv1.ExecEvent_Exit
			_ = command.Follow(func(event *apiv1.ExecEvent) error { exit = event.GetExit(); return nil })
			outcomes <- exit
		}()
	}
	const pause = `kill -STOP %d; timeout 30 sh -c 'for pid in %s; do echo > /proc/$pid/cwd/go; done
		for pid in %[2]s; do while [ -e /proc/$pid/cwd/go ]; do sleep 0.1; done; done'; sleep 0.2; kill -CONT %[1]d`
	pids := strings.Trim(fmt.Sprint(awaitSleepers(t, mark, 2*count)), "[]")
	require.NoError(t, exec.Command("sh", "-c", fmt.Sprintf(pause, os.Getpid(), pids)).Run())
	for range 2 * count {
		outcome := <-outcomes
		require.EqualValues(t, 124, outcome.GetExitCode(), outcome)
		require.GreaterOrEqual(t, outcome.GetUsage().GetFrozenS(), 2.0, outcome)
	}
}

func TestATimeoutAfterManyBriefPausesOfTheNetworkCannotBeScored(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	h, spec := enclose(t, linux.Config{}), runtimetest.Command("sleep", "1000")
	spec.AllowNetwork = []string{"192.0.2.1:80"}
	online, offline := h.Begin(spec), h.Begin(runtimetest.Command("sleep", "1000"))
	script := fmt.Sprintf("for i in 1 2 3 4 5 6; do kill -STOP %d; sleep 0.5; kill -CONT %[1]d; sleep 0.05; done", os.Getpid())
	require.NoError(t, exec.Command("sh", "-c", script).Run())
	for s, scorable := range map[*runtimetest.Sandbox]bool{online: false, offline: true} {
		require.NoError(t, s.SetTimeout(time.Millisecond))
		require.Equal(t, scorable, sandbox.Scorable(s.Wait().GetUsage()))
	}
}

func TestASlowStartIsNotATimeout(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	h.Begin(runtimetest.Command("sleep", mark))
	holder := holderOf(t, mark)
	spec := runtimetest.Command("/bin/busybox", "echo", "ran")
	spec.CpuMillis, spec.TimeoutS = 30, shortTimeout.Seconds()
	for i := range 1000 {
		spec.Files = append(spec.Files, &apiv1.File{Path: fmt.Sprint(i), Content: make([]byte, 15_000)})
	}
	s := h.Begin(spec)
	for _, pid := range family(holder) {
		isStarting := strings.HasPrefix(procFile(pid, "cmdline"), "swarmbox-helper") && !strings.Contains(procFile(pid, "status"), "\nUid:\t0\t")
		if isStarting {
			signalAll([]int{pid}, syscall.SIGSTOP)
			if strings.HasPrefix(procFile(pid, "cmdline"), "swarmbox-helper") { // or else it has just begun
				time.Sleep(longerPause)
				setQuota(t, cgroupOf(pid, "cpu"), ampleMillis) // it has been caught, and on a slow CPU would outlast a start's own bound
			}
			signalAll([]int{pid}, syscall.SIGCONT)
		}
	}
	runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_completed, 0)
}

func TestASandboxThatIsKilledWhileItsHostStallsNeverRuns(t *testing.T) {
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	h.Begin(runtimetest.Command("sleep", mark))
	helpers := family(holderOf(t, mark))
	for _, files := range [][]*apiv1.File{nil, {{Path: "input"}}} { // which decides how it is forked
		spec := runtimetest.Command("/bin/busybox", "echo", "ran")
		spec.Files = files
		require.NoError(t, sandbox.Normalize(spec))
		signalAll(helpers, syscall.SIGSTOP)
		ctx, kill := context.WithCancel(t.Context())
		time.AfterFunc(200*time.Millisecond, func() {
			kill()
			time.Sleep(time.Second)
			signalAll(helpers, syscall.SIGCONT)
		})
		done := make(chan *apiv1.Result, 1)
		_, err := h.Start(ctx, sandbox.ID{}, spec, func(result *apiv1.Result) { done <- result }, func() {})
		if err != nil {
			require.ErrorIs(t, err, context.Canceled)
			continue
		}
		result := <-done
		runtimetest.RequireEnding(t, result, apiv1.Reason_killed, runtime.KilledExitCode)
		require.Empty(t, result.Stdout)
	}
}

func TestASandboxWhoseStartStallsIsLostMeanwhileAndNeverRuns(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	h.Begin(runtimetest.Command("sleep", mark))
	helpers := family(holderOf(t, mark))
	for _, isKilled := range []bool{false, true} {
		never := marker()
		spec := runtimetest.Command("sleep", never)
		require.NoError(t, sandbox.Normalize(spec))
		signalAll(helpers, syscall.SIGSTOP)
		require.Eventually(t, func() bool {
			return !slices.ContainsFunc(helpers, func(pid int) bool { return strings.Contains(procFile(pid, "status"), "State:\tS") })
		}, runtimetest.Patience, pollInterval)
		ctx, kill := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer kill()
		if isKilled {
			time.AfterFunc(250*time.Millisecond, kill)
		}
		var reports []*apiv1.Result
		// The host goes on only once the loss has been reported.
		_, err := h.Start(ctx, sandbox.ID{}, spec, func(result *apiv1.Result) {
			reports = append(reports, result)
			signalAll(helpers, syscall.SIGCONT)
		}, func() { t.Error("gone was called") })
		if isKilled && errors.Is(err, context.Canceled) { // it had yet to reach the helpers
			signalAll(helpers, syscall.SIGCONT)
			continue
		}
		require.ErrorIs(t, err, runtime.ErrStalled)
		require.Equal(t, []*apiv1.Result{nil}, reports)
		require.Empty(t, sleepers(never))
	}
	h.Output(runtimetest.Command("true"))
}

// Its search for its command takes many seconds at its quota. A start that waited for that would fail, since it finds none.
func TestARequestCannotMakeItsOwnStartLate(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{})
	spec := runtimetest.Command("absent")
	spec.CpuMillis, spec.Env = 10, map[string]string{"PATH": strings.Repeat(":", 125_000)}
	s := h.Begin(spec)
	s.Kill()
	require.NotNil(t, s.Wait())
}
