package linux_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func hoard(way string, amount int, spinS float64) *sandbox.Spec {
	spec := python("hoard", way, amount, spinS)
	spec.MemoryMib = 32
	return spec
}

func TestMemoryThatNoCgroupCountsIsLimitedToo(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{})
	for way, amounts := range map[string]struct{ fine, tooMuch int }{
		"splice": {12, 32}, "splice-in-flight": {12, 32}, "unaccepted": {12, 32}, "netlink": {24, 40}, "corked": {24, 40},
		"locks": {20_000, 70_000}, "ofd-locks": {20_000, 70_000}, "shared-locks": {1000, 3000}, "shared-flocks": {1000, 3000},
	} {
		fine, tooMuch := h.Begin(hoard(way, amounts.fine, 0.3)), h.Begin(hoard(way, amounts.tooMuch, 20))
		require.Equal(t, apiv1.Reason_out_of_memory, tooMuch.Wait().Reason, way)
		runtimetest.RequireEnding(t, fine.Wait(), apiv1.Reason_completed, 0)
	}
	exit := h.Begin(&sandbox.Spec{Idle: true, MemoryMib: 32}).Do(&apiv1.ExecRequest{Command: hoard("splice", 40, 20).Command})
	require.Equal(t, apiv1.Reason_out_of_memory, exit.Reason, "a command")
}

func TestOneFileInManySocketsCountsOnce(t *testing.T) {
	needRoot(t)
	t.Parallel()
	runtimetest.RequireEnding(t, enclose(t, linux.Config{}).Run(hoard("one-file", 64, 0.3)), apiv1.Reason_completed, 0)
}

func TestManyConnectionsCannotTakeASandboxFarBeyondItsMemory(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	if unix.Access("/sys/fs/cgroup/cgroup.controllers", unix.F_OK) != nil { // under v2 the kernel itself counts them
		require.Equal(t, apiv1.Reason_out_of_memory, h.Begin(hoard("connections", 110, 20)).Wait().Reason)
	}
	runtimetest.RequireEnding(t, h.Begin(hoard("connections", 8, 0.3)).Wait(), apiv1.Reason_completed, 0)
}

func TestAFileCannotHaveAnAccessListLargerThanOnADisk(t *testing.T) {
	t.Parallel()
	const program = `import errno, os, struct
def set_list(users):
    entries = [(1, -1)] + [(2, os.getuid())] * users + [(4, -1), (16, -1), (32, -1)]
    os.setxattr(os.memfd_create(""), "system.posix_acl_access", struct.pack("I", 2) + b"".join(struct.pack("HHI", tag, 7, id % 2**32) for tag, id in entries))
set_list(500)
try: set_list(8000)
except OSError as error: print(errno.errorcode[error.errno])`
	result := enclose(t, linux.Config{}).Begin(runtimetest.Command("python3", "-c", program)).Wait()
	require.Equal(t, "ENOSPC\n", string(result.Stdout), "%s", result.Stderr)
}

func TestCopiesOfADescriptorDoNotMultiplyItsLock(t *testing.T) {
	needRoot(t)
	t.Parallel()
	runtimetest.RequireEnding(t, enclose(t, linux.Config{}).Run(hoard("copied-flocks", 3000, 1.5)), apiv1.Reason_completed, 0)
}

func TestListingsAndHiddenLocksAreLimited(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{})
	begin := func(way string, mib int) *runtimetest.Sandbox {
		spec := hoard(way, mib, 0)
		spec.WritableRoot = true
		return h.Begin(spec)
	}
	for _, way := range []string{"listings", "listings-in-flight", "hidden-locks"} {
		fine, tooMuch := begin(way, 24), begin(way, 128)
		require.Equal(t, apiv1.Reason_out_of_memory, tooMuch.Wait().Reason, way)
		runtimetest.RequireEnding(t, fine.Wait(), apiv1.Reason_completed, 0)
	}
	for _, way := range []string{"listings-closed", "batches"} { // what is freed does not add up
		runtimetest.RequireEnding(t, begin(way, 128).Wait(), apiv1.Reason_completed, 0)
	}
	exit := h.Begin(&sandbox.Spec{Idle: true, MemoryMib: 32, WritableRoot: true}).Do(&apiv1.ExecRequest{Command: hoard("listings", 128, 0).Command})
	require.Equal(t, apiv1.Reason_out_of_memory, exit.Reason, "a command")
}

func TestALeanSandboxIsNotBlamedForItsNeighboursSockets(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Lean: true})
	first, second, third := h.Begin(hoard("splice", 12, 1)), h.Begin(hoard("splice", 12, 1)), h.Begin(hoard("splice", 40, 20))
	require.Equal(t, apiv1.Reason_out_of_memory, third.Wait().Reason)
	runtimetest.RequireEnding(t, first.Wait(), apiv1.Reason_completed, 0)
	runtimetest.RequireEnding(t, second.Wait(), apiv1.Reason_completed, 0)
}

func TestCountingABusySandboxDoesNotSpoilItsNetwork(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h, cookies := enclose(t, linux.Config{Slots: 1}), map[string]bool{}
	const rounds = 8
	const program = "import os, socket, time\nwhile time.process_time() < 0.2: pass\nprint(socket.socket().getsockopt(1, 71, 8), flush=True); os._exit(0)"
	for range rounds {
		s := h.Begin(runtimetest.Command("python3", "-c", program))
		cookies[string(s.Wait().Stdout)] = true
		<-s.Gone()
	}
	require.LessOrEqual(t, len(cookies), 2, "the pool may have made one more")
}

// rootWithProgram makes a root that has only one of the C programs of testdata.
func rootWithProgram(t *testing.T, name string) string {
	dir, err := os.MkdirTemp("/var/tmp", "") // which is on a disk
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	require.NoError(t, os.Chmod(dir, 0o755))
	// scripts/test-cgroup-v2 has no compiler, and brings the program.
	built, err := exec.Command("sh", "-c", "cp /swarmbox-$1 $0 || gcc -static -o $0 testdata/$1.c", dir+"/"+name, name).CombinedOutput()
	require.NoError(t, err, "%s", built)
	return dir
}

// The kernel allocates a watcher's events as the process that causes them. A neighbour can do this with /dev/null.
func TestAProgramIsNotBlamedForTheEventsThatItsWatchersHold(t *testing.T) {
	needRoot(t)
	t.Parallel()
	const watchers = 16 // of which each comes to hold 8 MiB
	dir := rootWithProgram(t, "pin")
	name := "/" + strings.Repeat("x", unix.NAME_MAX)
	require.NoError(t, os.WriteFile(dir+name, nil, 0o644))
	for range watchers {
		watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC)
		require.NoError(t, err)
		defer unix.Close(watcher)
		_, err = unix.InotifyAddWatch(watcher, dir, unix.IN_OPEN|unix.IN_CLOSE)
		require.NoError(t, err)
	}
	h := enclose(t, linux.Config{Roots: map[string]string{"data": dir}})
	result := h.Begin(&sandbox.Spec{Root: "data", Command: []string{"/pin", name}, MemoryMib: 32}).Wait()
	runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
}

func TestANeighbourCannotPinTheCachedPagesOfAProgram(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := rootWithProgram(t, "pin")
	large, err := os.Create(dir + "/large")
	require.NoError(t, err)
	defer large.Close()
	h := enclose(t, linux.Config{Roots: map[string]string{"data": dir}})
	begin := func(steps ...string) *runtimetest.Sandbox {
		return h.Begin(&sandbox.Spec{Root: "data", Command: append([]string{"/pin"}, steps...), MemoryMib: 32})
	}
	writeAnew := func() {
		require.NoError(t, large.Truncate(0))
		_, err = large.WriteAt(bytes.Repeat([]byte("x"), 24<<20), 0)
		require.NoError(t, errors.Join(err, large.Sync(), unix.Fadvise(int(large.Fd()), 0, 0, unix.FADV_DONTNEED)))
	}

	writeAnew()
	runtimetest.RequireEnding(t, begin("read", "grow").Wait(), apiv1.Reason_completed, 0)
	writeAnew()
	require.Equal(t, apiv1.Reason_out_of_memory, begin("read", "pin", "grow").Wait().Reason, "its copies are its own")
	writeAnew()
	victim := begin("read", "wait", "grow")
	awaitFile(t, victim, "read")
	awaitFile(t, h.Begin(&sandbox.Spec{Root: "data", Command: []string{"/pin", "pin", "strand", "wait"}, MemoryMib: 128}), "strand")
	runtimetest.RequireEnding(t, victim.Do(&apiv1.ExecRequest{Command: []string{"/pin", "grow"}}), apiv1.Reason_completed, 0)
	_ = victim.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before this is answered
	runtimetest.RequireEnding(t, victim.Wait(), apiv1.Reason_completed, 0)
}
