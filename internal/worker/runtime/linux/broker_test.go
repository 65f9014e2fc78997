package linux_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAProgramAtItsLimitOfProcessesCanSplice(t *testing.T) {
	needRoot(t)
	t.Parallel()
	spec := runtimetest.Command("python3", "-c", `
import os, socket, time
(out, into), (ours, theirs) = os.pipe(), socket.socketpair()
if os.fork() == 0:
    time.sleep(0.3)
    os.sendfile(into, os.open("/bin/sh", os.O_RDONLY), 0, 10)
else:
    os.splice(out, ours.fileno(), 10)`)
	spec.MaxProcesses, spec.TimeoutS = 2, 5
	runtimetest.RequireEnding(t, enclose(t, linux.Config{}).Run(spec), apiv1.Reason_completed, 0)
}

func TestABrokersThreadsTakeNoneOfTheProgramsAndAreNotLeftToTheNext(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	spec := runtimetest.Command("python3", "-c", `
import os, socket, threading, time
ours, theirs = socket.socketpair()
pipes = [os.pipe() for _ in range(19)]
for out, _ in pipes:
    threading.Thread(target=os.splice, args=(out, ours.fileno(), 10)).start()
    time.sleep(0.01)
for _, into in reversed(pipes):
    os.sendfile(into, os.open("/bin/sh", os.O_RDONLY), 0, 10)
    assert len(theirs.recv(10)) == 10`)
	spec.MaxProcesses, spec.TimeoutS = 20, 10
	runtimetest.RequireEnding(t, h.Run(spec), apiv1.Reason_completed, 0)
	spec.Run = "another" // whose first init does not stay, and so has no thread there
	spec.Command = []string{"sh", "-c", "cat /sys/fs/cgroup/pids/pids.max || cat /sys/fs/cgroup/pids.max"}
	require.Equal(t, "20\n", string(h.Run(spec).Stdout))
}

// The parent goes on only once both threads of its child have stopped.
func TestASpliceGoesOnAfterAStopOfItsProcess(t *testing.T) {
	needRoot(t)
	t.Parallel()
	result := enclose(t, linux.Config{}).Run(runtimetest.Command("python3", "-c", `
import ctypes, os, signal, socket, sys, threading, time
(source, feed), (sink, _) = os.pipe(), socket.socketpair()
if child := os.fork():
    time.sleep(0.5)
    os.kill(child, signal.SIGSTOP)
    os.waitpid(child, os.WUNTRACED)
    os.kill(child, signal.SIGCONT)
    os.write(feed, b"x")
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
threading.Thread(target=time.sleep, args=[600], daemon=True).start()
if ctypes.CDLL(None, use_errno=True).splice(source, None, sink.fileno(), None, ctypes.c_size_t(1), 0) != 1:
    sys.exit(os.strerror(ctypes.get_errno()))`))
	runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
}
