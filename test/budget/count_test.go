package budget

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// work leaves out the calls by which Go's runtime manages its threads and memory, since they depend on the machine's load.
type work struct{ wakeups, calls float64 }

func (w work) over(n float64) work   { return work{w.wakeups / n, w.calls / n} }
func (w work) minus(other work) work { return work{w.wakeups - other.wakeups, w.calls - other.calls} }

const runtimesCalls = "futex,nanosleep,sched_yield,getpid,gettid,tgkill,rt_sigreturn,rt_sigprocmask,sigaltstack,mmap,munmap,madvise,restart_syscall"

var (
	call = regexp.MustCompile(`(?m)^\d+ +(\w+)\(`)
	// A poll with a timeout of 0 does not wait, and one of 1 ms only finishes a wait that was rounded down.
	wait = regexp.MustCompile(`(?m)epoll_pwait.*, (-1|[2-9]|\d\d+), NULL, \d+\)`)
)

// record returns some of the system calls that a process makes during a call, as strace writes them.
func record(t *testing.T, pid, calls string, during func()) (text string, took time.Duration) {
	log := t.TempDir() + "/calls"
	strace := exec.CommandContext(t.Context(), "strace", "-f", "-p", pid, "-o", log, "-e", "trace="+calls, "-e", "signal=none", "-e", "verbose=none")
	messages, err := strace.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, strace.Start())
	first, _ := bufio.NewReader(messages).ReadString('\n')
	require.Contains(t, first, "attached")
	began := time.Now()
	during()
	require.NoError(t, strace.Process.Signal(os.Interrupt))
	took, _ = time.Since(began), strace.Wait() // it ends by that signal
	return read(t, log), took
}

// trace counts what a process does during a call.
func trace(t *testing.T, pid string, during func()) (_ work, took time.Duration) {
	text, took := record(t, pid, "!"+runtimesCalls, during)
	done := work{wakeups: float64(len(wait.FindAllString(text, -1)))}
	byName := map[string]int{}
	for _, match := range call.FindAllStringSubmatch(text, -1) {
		if match[1] != "epoll_pwait" {
			done.calls++
			byName[match[1]]++
		}
	}
	t.Logf("calls in %v: %v", took.Round(time.Millisecond), byName)
	require.Positive(t, done.wakeups, "a worker renews its lease, so the log has not been understood")
	return done, took
}

// countOwnSuperblocks counts those of a process that another sandbox's does not have.
func countOwnSuperblocks(t *testing.T, pid, other string) int {
	superblocks := func(pid string) map[string]bool {
		queues, err := os.Readlink("/proc/" + pid + "/ns/ipc") // each such namespace has one
		require.NoError(t, err)
		found := map[string]bool{queues: true}
		for mount := range strings.Lines(read(t, "/proc/"+pid+"/mountinfo")) {
			if !strings.Contains(mount, " - mqueue ") {
				found[strings.Fields(mount)[2]] = true // its device
			}
		}
		return found
	}
	own := superblocks(pid)
	for shared := range superblocks(other) {
		delete(own, shared)
	}
	return len(own)
}

func countDescriptors(t *testing.T, pid string) int {
	open, err := os.ReadDir("/proc/" + pid + "/fd")
	require.NoError(t, err)
	return len(open)
}

func parentOf(t *testing.T, pid string) (parent string) {
	_, rest, _ := strings.Cut(read(t, "/proc/"+pid+"/status"), "PPid:")
	_, err := fmt.Sscan(rest, &parent)
	require.NoError(t, err)
	return parent
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}
