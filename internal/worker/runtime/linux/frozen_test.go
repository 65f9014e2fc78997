package linux_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const freeze = 1200 * time.Millisecond

func usageOf(t *testing.T, command runtime.Command) (usage *apiv1.Usage) {
	require.NoError(t, command.Follow(func(event *apiv1.ExecEvent) error {
		usage = event.GetExit().GetUsage()
		return nil
	}))
	return usage
}

func execute(t *testing.T, s *runtimetest.Sandbox, script string) runtime.Command {
	command, err := s.Process.Exec(t.Context(), shell(script))
	require.NoError(t, err)
	return command
}

func TestAnOutcomeSaysHowLongItWasFrozen(t *testing.T) {
	needTracing(t) // and a holder that nothing keeps from its CPU
	t.Parallel()
	for name, victims := range map[string]func(mark string) []int{
		"the holder's clock alone shows it": func(mark string) []int { return []int{holderOf(t, mark)} },
		"the whole host":                    func(mark string) []int { return family(holderOf(t, mark)) },
		"one process":                       sleepers,
	} {
		h, mark := enclose(t, linux.Config{}), marker()
		s := h.Begin(runtimetest.Shell("sleep " + mark + " & " + untilGo))
		awaitSleepers(t, mark, 1)
		during, pids := execute(t, s, "until [ -e thawed ]; do sleep 0.05; done"), victims(mark)
		began := time.Now()
		for _, length := range []time.Duration{freeze, freeze / 4} {
			signalAll(pids, syscall.SIGSTOP)
			time.Sleep(length)
			signalAll(pids, syscall.SIGCONT)
			time.Sleep(freeze / 4)
		}
		most := time.Since(began) - freeze/4
		if name != "the holder's clock alone shows it" { // a real freeze of the host stops the worker's clock too
			require.Zero(t, during.Elapsed(), "%s: a client's own deadline must not blame it", name)
		}
		require.True(t, sandbox.Scorable(usageOf(t, execute(t, s, "sleep 0.9; touch thawed"))), name)
		for _, usage := range []*apiv1.Usage{usageOf(t, during), letGo(t, s).GetUsage()} {
			require.GreaterOrEqual(t, usage.GetFrozenS(), freeze.Seconds(), name)
			require.Less(t, usage.GetFrozenS(), most.Seconds(), "%s: it is the longest, and not the sum", name)
		}
	}
}

func TestATimeoutOfAProgramThatTheHostHasStoppedIsLost(t *testing.T) {
	needTracing(t)
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	stopped, stopsItself := h.Begin(runtimetest.Command("sleep", mark)), h.Begin(runtimetest.Shell("kill -STOP $$"))
	signalAll(awaitSleepers(t, mark, 1), syscall.SIGSTOP)
	require.NoError(t, stopped.SetTimeout(freeze))
	require.NoError(t, stopsItself.SetTimeout(freeze))
	require.Nil(t, stopped.Wait())
	own := stopsItself.Wait()
	runtimetest.RequireEnding(t, own, apiv1.Reason_timeout, runtime.KilledExitCode)
	require.True(t, sandbox.Scorable(own.Usage))
}

func TestAStalledSpawnerDoesNotRespond(t *testing.T) {
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	h.Begin(runtimetest.Command("sleep", mark))
	helpers := family(holderOf(t, mark))[1:]
	signalAll(helpers, syscall.SIGSTOP)
	require.Eventually(t, func() bool { return !h.Responds(t.Context(), 100*time.Millisecond) }, runtimetest.Patience, pollInterval)
	signalAll(helpers, syscall.SIGCONT)
	require.True(t, h.Responds(t.Context(), runtimetest.Patience))
}

func TestAWorkerThatCannotTraceRefusesToStart(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	steps := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, Jf: 1, K: unix.SYS_BPF},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	if os.Geteuid() == 0 {
		filter := &unix.SockFprog{Len: uint16(len(steps)), Filter: &steps[0]}
		_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(filter)))
		require.Zero(t, errno)
	}
	_, err := linux.Open(linux.Config{Dir: t.TempDir(), Slots: 1, AllowNoLimits: true})
	require.ErrorContains(t, err, "--allow-untraced")
	require.Equal(t, "ran\n", enclose(t, linux.Config{}).Output(runtimetest.Command("echo", "ran")))
}

// signalFromInside sends a signal as the victim's own user, since one from the host would lose its sandbox.
func signalFromInside(t *testing.T, pid int, signal syscall.Signal) {
	var owner unix.Stat_t
	require.NoError(t, unix.Stat(fmt.Sprint("/proc/", pid), &owner))
	attributes := &os.ProcAttr{Dir: "/", Sys: &syscall.SysProcAttr{}}
	if os.Geteuid() == 0 {
		attributes.Sys.Credential = &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}
	}
	sender, err := os.StartProcess("/bin/sh", []string{"sh", "-c", fmt.Sprintf("kill -%d %d", signal, pid)}, attributes)
	require.NoError(t, err)
	state, err := sender.Wait()
	require.NoError(t, err)
	require.True(t, state.Success())
}

func TestABriefStopOfTheWholeHostDoesNotExcuseATimeout(t *testing.T) {
	needTracing(t)
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	s := h.Begin(runtimetest.Command("sleep", mark))
	program := awaitSleepers(t, mark, 1)
	holder := []int{holderOf(t, mark)}
	signalAll(holder, syscall.SIGSTOP)
	signalAll(program, syscall.SIGSTOP)
	time.Sleep(freeze / 3)
	signalAll(program, syscall.SIGCONT)
	signalAll(holder, syscall.SIGCONT)
	require.NoError(t, s.SetTimeout(freeze))
	runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_timeout, runtime.KilledExitCode)
}

// Such a command has no ending of its own.
func TestACommandWhoseSandboxEndsSaysHowLongItWasFrozen(t *testing.T) {
	needTracing(t)
	for name, victims := range map[string]func(t *testing.T, mark string) []int{
		"the holder":  func(t *testing.T, mark string) []int { return []int{holderOf(t, mark)} },
		"one process": func(_ *testing.T, mark string) []int { return sleepers(mark) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, mark := enclose(t, linux.Config{}), marker()
			s := h.Begin(runtimetest.Shell(untilGo))
			command := execute(t, s, "exec sleep "+mark)
			awaitSleepers(t, mark, 1)
			pids := victims(t, mark)
			signalAll(pids, syscall.SIGSTOP)
			time.Sleep(freeze)
			signalAll(pids, syscall.SIGCONT)
			s.Kill()
			s.Wait()
			require.GreaterOrEqual(t, usageOf(t, command).FrozenS, freeze.Seconds())
		})
	}
}

// The tracer misses a freeze that the kernel never calls complete, or that finds every process stopped already.
func TestAnOutcomeDuringTheWorkersOwnFreezeReportsIt(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	s := h.Begin(runtimetest.Command("sleep", mark))
	program := awaitSleepers(t, mark, 1)[0]
	signalFromInside(t, program, syscall.SIGSTOP)
	require.Eventually(t, func() bool {
		status, _ := os.ReadFile(fmt.Sprint("/proc/", program, "/status"))
		return strings.Contains(string(status), "State:\tT")
	}, runtimetest.Patience, pollInterval)
	_ = linux.WhileFrozen(s.Process, func() { // it ends meanwhile
		time.Sleep(freeze)
		s.Kill()
		require.GreaterOrEqual(t, s.Verdict().Usage.FrozenS, freeze.Seconds())
	})
}

// No SIGCONT ever reaches such a process.
func TestAStopEndsWithItsProcess(t *testing.T) {
	needTracing(t)
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	s := h.Begin(runtimetest.Shell("sleep " + mark + "; touch reaped; " + untilGo))
	program := awaitSleepers(t, mark, 1)
	signalAll(program, syscall.SIGSTOP)
	signalFromInside(t, program[0], syscall.SIGKILL)
	s.Output("until [ -e reaped ]; do sleep 0.05; done")
	require.True(t, sandbox.Scorable(usageOf(t, execute(t, s, "sleep 0.9"))))
}

func TestShortStopsAddUpForAFailure(t *testing.T) {
	needTracing(t)
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	began, s := time.Now(), h.Begin(runtimetest.Shell("sleep "+mark+" & until [ -e go ]; do sleep 0.05; done; exit 1"))
	pids := awaitSleepers(t, mark, 1)
	for stopped := time.Duration(0); stopped < max(3*freeze, time.Since(began)/4); stopped += freeze / 4 {
		signalAll(pids, syscall.SIGSTOP)
		time.Sleep(freeze / 4)
		signalAll(pids, syscall.SIGCONT)
	}
	_ = s.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
	require.Equal(t, sandbox.Frozen, sandbox.WhyUnscorable(s.Wait()))
}

func TestOneShortFreezeSpoilsAFailureButNoSuccess(t *testing.T) {
	needTracing(t)
	t.Parallel()
	const short = 200 * time.Millisecond
	stop := func(pids []int, length time.Duration) {
		signalAll(pids, syscall.SIGSTOP)
		time.Sleep(length)
		signalAll(pids, syscall.SIGCONT)
	}
	h := enclose(t, linux.Config{})
	for name, hold := range map[string]func(s *runtimetest.Sandbox, mark string){
		"a stop": func(_ *runtimetest.Sandbox, mark string) { stop(sleepers(mark), short) },
		"a snapshot late in its life": func(s *runtimetest.Sandbox, _ string) {
			linux.PretendToBeOld(s.Process)
			require.NoError(t, linux.WhileFrozen(s.Process, func() { time.Sleep(short) }))
		},
		"a pause of its machine": func(_ *runtimetest.Sandbox, mark string) { stop([]int{holderOf(t, mark)}, 500*time.Millisecond) },
	} {
		for _, ending := range []struct {
			script                   string
			outputIsVerdict, mayFail bool
		}{{"exit 1", false, true}, {"timeout 0.01 sleep 1000; true", false, true}, {"true", true, true}, {"true", false, false}} {
			mark := marker()
			spec := runtimetest.Shell("sleep " + mark + " & " + untilGo + ending.script)
			spec.OutputIsVerdict = ending.outputIsVerdict
			s := h.Begin(spec)
			awaitSleepers(t, mark, 1)
			hold(s, mark)
			_ = s.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
			result := s.Wait()
			wasLong := !sandbox.Scorable(result.Usage) // as a busy host can make it
			require.Equal(t, ending.mayFail || wasLong, sandbox.WhyUnscorable(result) == sandbox.Frozen, "%s, and then %v: %v", name, ending, result)
		}
	}
}

func TestACommandThatEndsAsItsHostThawsTellsOfTheFreeze(t *testing.T) {
	needTracing(t)
	t.Parallel()
	s, mark := liveSandbox(t), marker()
	command := execute(t, s, "exec sleep "+mark)
	awaitSleepers(t, mark, 1)
	host := family(holderOf(t, mark))
	signalAll(host, syscall.SIGSTOP)
	time.Sleep(freeze)
	command.Signal(int(syscall.SIGTERM))
	signalAll(host, syscall.SIGCONT)
	require.False(t, sandbox.Scorable(usageOf(t, command)))
}
