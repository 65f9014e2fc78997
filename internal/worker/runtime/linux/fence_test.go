package linux_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/process/autogroup"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// workerDirEnv makes the test binary act as a worker, so that a test can stop and kill it.
const workerDirEnv = "LINUX_TEST_WORKER_DIR"

// actAsWorker obeys "start SCRIPT", "extend DURATION" and "wait", and answers each with a line.
func actAsWorker(dir string) {
	r, err := linux.Open(linux.Config{Dir: dir, Slots: 4, AllowNoLimits: true, AllowUntraced: true})
	if err != nil {
		log.Fatal(err)
	}
	e, err := r.Enclose(time.Now().Add(time.Hour))
	if err != nil {
		log.Fatal(err)
	}
	results := make(chan *apiv1.Result, 4)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		switch verb, rest, _ := strings.Cut(lines.Text(), " "); verb {
		case "start":
			spec := runtimetest.Shell(rest)
			_ = sandbox.Normalize(spec)
			_, err := e.Start(context.Background(), sandbox.ID{}, spec, func(result *apiv1.Result) { results <- result }, func() {})
			fmt.Println(err)
		case "extend":
			lease, _ := time.ParseDuration(rest)
			fmt.Println(e.Extend(time.Now().Add(lease)))
		case "wait":
			result := <-results
			fmt.Printf("%v %s\n", result.GetReason(), result.GetStdout())
		}
	}
	e.Close()
	r.Close()
	os.Exit(0)
}

// The answers of a worker.
const noError, fencedResult = "<nil>", "reason_unspecified"

type worker struct {
	*exec.Cmd
	t       *testing.T
	dir     string
	orders  io.WriteCloser
	answers *bufio.Reader
}

func startWorker(t *testing.T) *worker {
	self, err := os.Executable()
	require.NoError(t, err)
	w := &worker{Cmd: exec.Command(self), t: t, dir: t.TempDir()}
	w.Env, w.Stderr = append(os.Environ(), workerDirEnv+"="+w.dir), os.Stderr
	w.orders, _ = w.StdinPipe()
	answers, _ := w.StdoutPipe()
	w.answers = bufio.NewReader(answers)
	require.NoError(t, w.Start())
	t.Cleanup(func() {
		_ = w.Process.Signal(syscall.SIGCONT)
		w.orders.Close()
		_ = w.Wait()
	})
	return w
}

func (w *worker) ask(order string) string {
	fmt.Fprintln(w.orders, order)
	answer, err := w.answers.ReadString('\n')
	require.NoError(w.t, err)
	return strings.TrimSpace(answer)
}

// startSleepers returns their marker and pids.
func (w *worker) startSleepers() (string, []int) {
	mark := marker()
	require.Equal(w.t, noError, w.ask("start "+hideDescendants(mark)+"wait"))
	return mark, awaitSleepers(w.t, mark, hiddenDescendants)
}

func (w *worker) requireFenced() {
	require.Equal(w.t, runtime.ErrFenced.Error(), w.ask("extend 1h"))
	require.Equal(w.t, runtime.ErrFenced.Error(), w.ask("start true"))
}

func signalAll(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal)
	}
}

// family returns a process and all of its descendants.
func family(pid int) []int {
	pids := []int{pid}
	lists, _ := filepath.Glob(fmt.Sprint("/proc/", pid, "/task/*/children"))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			_, _ = fmt.Sscan(child, &pid)
			pids = append(pids, family(pid)...)
		}
	}
	return pids
}

func TestFenceKillsWhileEverythingIsStopped(t *testing.T) {
	t.Parallel()
	w := startWorker(t)
	mark, pids := w.startSleepers()
	everything := family(w.Process.Pid)
	require.Subset(t, everything, pids, "sandboxes are descendants of their worker")
	require.Equal(t, noError, w.ask("extend 2s"))
	signalAll(everything, syscall.SIGSTOP)
	awaitSleepers(t, mark, 0)

	require.NoError(t, w.Process.Signal(syscall.SIGCONT))
	w.requireFenced()
	require.Equal(t, fencedResult, w.ask("wait"))
}

// The programs die first, so their inits and visitors live to see it.
func TestWhatTheFenceKillsIsNeverReportedAsAnEnding(t *testing.T) {
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	var all []*runtimetest.Sandbox
	exits := make(chan apiv1.Reason, runtimetest.Slots)
	for range runtimetest.Slots {
		s := h.Begin(runtimetest.Shell("sleep " + mark + "; exit 0"))
		all = append(all, s)
		go func() {
			var exit *apiv1.ExecEvent_Exit
			_ = s.Exec(t.Context(), shell("sleep "+mark+"; exit 0"), func(event *apiv1.ExecEvent) error {
				exit = event.Exit
				return nil
			})
			exits <- exit.GetReason()
		}()
	}
	awaitSleepers(t, mark, 2*len(all))
	_ = h.Extend(time.Now()) // it may be too late already
	for _, s := range all {
		require.Nil(t, s.Wait())
		require.Zero(t, <-exits)
	}
}

func TestAFenceRaisesItsProgramsWeightAndPutsItBack(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	h.Begin(runtimetest.Command("sleep", mark))
	workers := filepath.Dir(cgroupOf(awaitSleepers(t, mark, 1)[0], "cpu"))
	file := workers + "/cpu.shares"
	if _, err := os.Stat(file); err != nil {
		file = workers + "/cpu.weight"
	}
	usual, err := os.ReadFile(file)
	require.NoError(t, err)
	watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, file, unix.IN_MODIFY|unix.IN_CLOSE_WRITE) // like events in a row would merge
	require.NoError(t, err)

	require.NoError(t, h.Close())
	size, _ := unix.Read(watcher, make([]byte, 1024))
	require.Equal(t, 2, size/(2*unix.SizeofInotifyEvent), "writes")
	now, err := os.ReadFile(file)
	require.NoError(t, err)
	require.Equal(t, usual, now)
}

func TestAnExitBeforeTheFenceKeepsItsResult(t *testing.T) {
	t.Parallel()
	w, gate := startWorker(t), marker()
	mark, _ := w.startSleepers()
	require.Equal(t, noError, w.ask("start sleep "+gate+"; printf mine"))
	waiting := awaitSleepers(t, gate, 1)
	require.Equal(t, noError, w.ask("extend 5s"))
	require.NoError(t, w.Process.Signal(syscall.SIGSTOP))
	signalFromInside(t, waiting[0], syscall.SIGUSR1)
	awaitSleepers(t, mark, 0)

	require.NoError(t, w.Process.Signal(syscall.SIGCONT))
	require.ElementsMatch(t, []string{"completed mine", fencedResult}, []string{w.ask("wait"), w.ask("wait")})
}

// newFreezer makes a group of cgroup v1 for a parallel test, and returns what writes to its files.
func newFreezer(t *testing.T) (freezer string, set func(file string, value any)) {
	const freezers = "/sys/fs/cgroup/freezer"
	needRoot(t)
	if _, err := os.Stat(freezers); err != nil {
		t.Skip("under cgroup v2 a frozen process is killed at once")
	}
	t.Parallel()
	freezer, err := os.MkdirTemp(freezers, "swarmbox-test-")
	require.NoError(t, err)
	set = func(file string, value any) {
		require.NoError(t, os.WriteFile(freezer+"/"+file, fmt.Append(nil, value), 0))
	}
	t.Cleanup(func() {
		require.Eventually(t, func() bool { return os.Remove(freezer) == nil }, runtimetest.Patience, pollInterval)
	})
	return freezer, set
}

func TestAHostThatWasFrozenWakesFenced(t *testing.T) {
	freezer, set := newFreezer(t)
	w := startWorker(t)
	t.Cleanup(func() { set("freezer.state", "THAWED") })
	require.Equal(t, noError, w.ask("extend 1h"))
	for _, pid := range family(w.Process.Pid) {
		_ = os.WriteFile(freezer+"/cgroup.procs", fmt.Append(nil, pid), 0) // a short-lived helper may have gone
	}
	mark, pids := w.startSleepers()
	require.Contains(t, procFile(pids[0], "cgroup"), filepath.Base(freezer), "sandboxes stay in their worker's freezer")

	require.Equal(t, noError, w.ask("extend 2s"))
	set("freezer.state", "FROZEN")
	time.Sleep(2500 * time.Millisecond)
	set("freezer.state", "THAWED")
	w.requireFenced()
	require.Equal(t, fencedResult, w.ask("wait"))
	require.Empty(t, sleepers(mark))
}

func TestKillingTheHolderIsAFence(t *testing.T) {
	t.Parallel()
	w := startWorker(t)
	mark, _ := w.startSleepers()
	require.NoError(t, syscall.Kill(family(w.Process.Pid)[1], syscall.SIGKILL))
	require.Equal(t, fencedResult, w.ask("wait"))
	require.Empty(t, sleepers(mark))
	w.requireFenced()
}

func TestClearsUpAfterItsOwnKill(t *testing.T) {
	t.Parallel()
	w := startWorker(t)
	mark, pids := w.startSleepers()
	cgroup := memoryCgroup(pids[0])
	before, statErr := os.Stat(cgroup)
	number, _, _ := strings.Cut(filepath.Base(filepath.Dir(cgroup)), "-")
	dock := "/dev/shm/swarmbox-0/seat-" + number
	owner := dockOwner(dock)
	signalAll(family(w.Process.Pid)[1:], syscall.SIGSTOP) // no helper has to act
	require.NoError(t, w.Process.Kill())

	r := open(t, linux.Config{Dir: w.dir})
	if os.Geteuid() != 0 {
		awaitSleepers(t, mark, 0) // long before the lease of an hour
		return
	}
	require.Empty(t, sleepers(mark))
	require.NoError(t, statErr)
	require.NotEmpty(t, owner)
	require.NoError(t, r.Close())
	// Another worker of this host may have been first to the dock, and then the cgroup is its own.
	require.Eventually(t, func() bool {
		after, err := os.Stat(cgroup)
		next := dockOwner(dock)
		return err != nil || !os.SameFile(before, after) || next != "" && next != owner
	}, runtimetest.Patience, pollInterval)
}

func dockOwner(path string) string {
	content, _ := os.ReadFile(path)
	owner, _, _ := strings.Cut(string(content), "\n")
	return owner
}

func memoryCgroup(pid int) string { return cgroupOf(pid, "memory") }

func cgroupOf(pid int, controller string) string {
	lines := procFile(pid, "cgroup")
	if v1 := regexp.MustCompile(`[:,]` + controller + `(?:,\w+)*:(.*)`).FindStringSubmatch(lines); v1 != nil {
		return "/sys/fs/cgroup/" + controller + v1[1]
	}
	return "/sys/fs/cgroup" + strings.TrimSpace(strings.TrimPrefix(lines, "0::"))
}

// A process that is frozen under v1 cannot die, like one that waits for a lock of a starved kernel.
func freezeUntilCleanup(t *testing.T, set func(string, any), pids ...int) {
	t.Cleanup(func() { set("freezer.state", "THAWED") })
	for _, pid := range pids {
		set("cgroup.procs", pid)
	}
	set("freezer.state", "FROZEN")
}

func TestAStartThatIsHeldUpPastTheDeadlineNeverRuns(t *testing.T) {
	for name, holderRuns := range map[string]bool{"after the holder's kills": true, "while the holder cannot run": false} {
		t.Run(name, func(t *testing.T) {
			_, set := newFreezer(t)
			h, mark, never := enclose(t, linux.Config{Lean: true}), marker(), marker()
			h.Begin(runtimetest.Command("sleep", mark))
			helpers := family(holderOf(t, mark))
			holder, anchor, rest := helpers[0], helpers[1], helpers[2:]
			signalAll(rest, syscall.SIGSTOP)
			require.Eventually(t, func() bool { return !h.Responds(t.Context(), 100*time.Millisecond) }, runtimetest.Patience, pollInterval)
			spec, failed := runtimetest.Command("sleep", never), make(chan error, 1)
			require.NoError(t, sandbox.Normalize(spec))
			go func() {
				_, err := h.Start(context.Background(), sandbox.ID{}, spec, func(*apiv1.Result) {}, func() {})
				failed <- err
			}()

			deadline := time.Now().Add(2 * time.Second)
			require.NoError(t, h.Extend(deadline))
			if holderRuns {
				freezeUntilCleanup(t, set, anchor)
				awaitSleepers(t, mark, 0)
			} else {
				freezeUntilCleanup(t, set, anchor, holder)
			}
			time.Sleep(time.Until(deadline))
			signalAll(rest, syscall.SIGCONT)
			err := <-failed
			require.Error(t, err)
			require.NotErrorIs(t, err, runtime.ErrProgramsFault)
			require.Empty(t, sleepers(never))
		})
	}
}

func TestTheFenceDoesNotWaitForASpawnerThatCannotDie(t *testing.T) {
	_, set := newFreezer(t)
	h, mark := enclose(t, linux.Config{}), marker()
	h.Begin(runtimetest.Command("sleep", mark))
	holder, spawner := holderOf(t, mark), parent(parent(awaitSleepers(t, mark, 1)[0]))
	var spawners []int
	for ; parent(spawner) != holder; spawner = parent(spawner) {
		spawners = append(spawners, spawner)
	}
	require.NotEmpty(t, spawners, "a spawner is pid 1")
	freezeUntilCleanup(t, set, spawners...)
	require.NoError(t, syscall.Kill(holder, syscall.SIGKILL))
	awaitSleepers(t, mark, 0)
}

func TestWorkersHelpersAndSandboxesHaveAShareOfTheCPUEach(t *testing.T) {
	needRoot(t)
	if !inOwnProcess(t) {
		return
	}
	r, mark := open(t, linux.Config{Slots: 1}), marker()
	require.NoError(t, linux.JoinAsOneOfMany(r))
	usual, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	defer autogroup.BoostSelf()() // as a witness is
	h := runtimetest.Enclose(t, r, time.Hour)
	h.Begin(runtimetest.Command("sleep", mark))
	program := awaitSleepers(t, mark, 1)[0]
	inherited := filepath.Dir(filepath.Dir(filepath.Dir(cgroupOf(program, "cpu"))))
	require.Equal(t, inherited+"/swarmbox-nodes", cgroupOf(os.Getpid(), "cpu"))
	require.Equal(t, inherited+"/swarmbox-helpers", cgroupOf(parent(program), "cpu"))
	programs, _ := syscall.Getpriority(syscall.PRIO_PROCESS, program)
	require.Equal(t, usual, programs)
	if _, err := os.Stat(inherited + "/tasks"); err == nil { // v1
		own, _ := syscall.Getpriority(syscall.PRIO_PROCESS, os.Getpid())
		require.Greater(t, own, usual)
		for _, pid := range family(holderOf(t, mark))[:2] {
			require.Equal(t, inherited, filepath.Clean(cgroupOf(pid, "cpu")), "the fence is outside them")
		}
	}
}
