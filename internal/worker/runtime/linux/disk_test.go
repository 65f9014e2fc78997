package linux_test

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest/local"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// smallDisk returns a directory with a filesystem of its own.
func smallDisk(t *testing.T) string {
	dir := t.TempDir()
	script := "truncate -s 200M file && /sbin/mkfs.ext4 -q -m 0 file && mkdir disk && mount -o loop file disk"
	output, err := exec.Command("sh", "-c", "cd "+dir+" && "+script).CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(dir+"/disk", unix.MNT_DETACH)) })
	return dir + "/disk"
}

// fill takes all the room on a disk, until free is called.
func fill(t *testing.T, dir string) (free func()) {
	ballast, err := os.Create(dir + "/ballast")
	require.NoError(t, err)
	var size int64
	for _, step := range []int64{1 << 20, 1024} {
		for unix.Fallocate(int(ballast.Fd()), 0, size, step) == nil {
			size += step
		}
	}
	return func() {
		require.NoError(t, ballast.Truncate(0))
		require.NoError(t, ballast.Sync())
		ballast.Close()
	}
}

// mountBusybox returns what a spec needs in order to run in an image.
func mountBusybox(t *testing.T, r runtime.Runtime) (pinned []byte) {
	layer, err := imagetest.Busybox()
	require.NoError(t, err)
	image, unmount, err := local.Mount(t.TempDir(), layer, r.MountImage)
	require.NoError(t, err)
	t.Cleanup(unmount)
	pinned, err = image.MarshalVT()
	require.NoError(t, err)
	return pinned
}

func TestAFullDiskLosesTheSandboxesThatWriteAndNoLaterOne(t *testing.T) {
	needRoot(t)
	t.Parallel()
	disk := smallDisk(t)
	r := open(t, linux.Config{Dir: disk + "/worker", Slots: 2})
	if err := r.CheckImages(); err != nil {
		t.Skip("this host cannot run images:", err)
	}
	pinned, h := mountBusybox(t, r), runtimetest.Enclose(t, r, runtimetest.Patience*10)
	begin := func(script string, diskMiB uint32) *runtimetest.Sandbox {
		spec := runtimetest.Shell(script)
		spec.Image, spec.MemoryMib, spec.DiskMib, spec.OutputFiles = "busybox", 32, diskMiB, []string{"answer"}
		require.NoError(t, sandbox.Normalize(spec))
		spec.PinnedImage = pinned
		s, err := h.TryNormalized(spec)
		require.NoError(t, err)
		return s
	}
	// The log is larger than the sandbox's memory, so it must be written out.
	const write = "echo 42 > answer; dd if=/dev/zero of=log bs=1M count=64; true"

	program, live := begin("until [ -e /dev/shm/go ]; do sleep 0.05; done; "+write, 0), begin("sleep 1000", 0)
	free := fill(t, disk)
	_ = program.WriteFile(t.Context(), &apiv1.File{Path: "/dev/shm/go"}) // it may be lost already
	require.Nil(t, program.Wait())
	runtimetest.RequireCode(t, apiv1.Error_lost, live.Exec(t.Context(), shell(write), func(*apiv1.ExecEvent) error { return nil }))
	_, err := live.ReadFile(t.Context(), "answer")
	runtimetest.RequireCode(t, apiv1.Error_lost, err)
	require.Nil(t, live.Wait())

	free()
	for range 6 {
		result := begin("echo 42 > answer", 0).Wait()
		runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
		require.Equal(t, "42\n", string(result.Files[0].Content))
	}

	own := begin(write, 48).Wait()
	runtimetest.RequireEnding(t, own, apiv1.Reason_completed, 0)
	require.Contains(t, string(own.Stderr), "No space left", "filling its own quota does not get it lost")
}

// A diskRig runs sandboxes with an image, whose scratch disks are on a filesystem of their own.
type diskRig struct {
	*runtimetest.Harness
	t      *testing.T
	disk   *os.File
	pinned []byte
}

func newDiskRig(t *testing.T) diskRig {
	needRoot(t)
	t.Parallel()
	disk, err := os.Open(smallDisk(t))
	require.NoError(t, err)
	t.Cleanup(func() { disk.Close() })
	r := open(t, linux.Config{Dir: disk.Name() + "/worker", Slots: 3})
	if err := r.CheckImages(); err != nil {
		t.Skip("this host cannot run images:", err)
	}
	pinned := mountBusybox(t, r)
	return diskRig{runtimetest.Enclose(t, r, runtimetest.Patience*10), t, disk, pinned}
}

func (r diskRig) begin(script string) *runtimetest.Sandbox {
	spec := runtimetest.Shell(script)
	spec.Image, spec.MemoryMib, spec.DiskMib = "busybox", 16, 100
	require.NoError(r.t, sandbox.Normalize(spec))
	spec.PinnedImage = r.pinned
	s, err := r.TryNormalized(spec)
	require.NoError(r.t, err)
	return s
}

func TestASandboxWhoseDiskFailsAReadIsLost(t *testing.T) {
	needTracing(t)
	r := newDiskRig(t)
	s := r.begin("sleep 1000")
	// The second file is larger than its memory, so the first is on the disk alone.
	s.Output("dd if=/dev/zero of=first bs=1M count=8 && dd if=/dev/zero of=second bs=1M count=32 && cat second second >/dev/null")
	req := shell("read go; cat first >/dev/null || echo fail")
	req.OpenStdin = true
	command, err := s.Process.Exec(t.Context(), req)
	require.NoError(t, err)
	const shutDown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, after which every read fails
	require.NoError(t, unix.IoctlSetPointerInt(int(r.disk.Fd()), shutDown, withoutFlush))
	_, err = command.WriteStdin(t.Context(), nil, true)
	require.NoError(t, err)
	err = command.Follow(func(*apiv1.ExecEvent) error { return nil })
	runtimetest.RequireCode(t, apiv1.Error_lost, err)
	require.ErrorContains(t, err, "failed a read")
}

// Such a write bypasses the page cache, so its failure goes to the program alone.
func TestASandboxWhoseDirectWriteFindsTheHostsDiskFullIsLost(t *testing.T) {
	needTracing(t)
	r := newDiskRig(t)
	s := r.begin("until [ -e /dev/shm/go ]; do sleep 0.05; done; dd if=/dev/zero of=log bs=1M count=50 oflag=direct")
	free := fill(t, r.disk.Name())
	_ = s.WriteFile(t.Context(), &apiv1.File{Path: "/dev/shm/go"}) // it may be lost already
	result := s.Wait()
	free()
	require.Nil(t, result)

	own := r.begin("dd if=/dev/zero of=log bs=1M oflag=direct").Wait()
	runtimetest.RequireEnding(t, own, apiv1.Reason_completed, 1)
	require.Contains(t, string(own.Stderr), "No space left", "filling its own quota does not get it lost")
}

func TestATimeoutAfterTheDiskStalledIsNotThePrograms(t *testing.T) {
	r := newDiskRig(t)
	writer := r.begin("until [ -e /dev/shm/go ]; do sleep 0.05; done; dd if=/dev/zero of=log bs=1M count=64; sleep 1000")
	const freeze, thaw = 0xc0045877, 0xc0045878 // FIFREEZE and FITHAW
	require.NoError(t, unix.IoctlSetInt(int(r.disk.Fd()), freeze, 0))
	thawed := make(chan error)
	time.AfterFunc(6*time.Second, func() { thawed <- unix.IoctlSetInt(int(r.disk.Fd()), thaw, 0) })
	err := writer.WriteFile(t.Context(), &apiv1.File{Path: "/dev/shm/go"})
	require.NoError(t, errors.Join(<-thawed, err))
	require.NoError(t, writer.SetTimeout(time.Millisecond))
	require.Nil(t, writer.Wait())

	later := r.begin("sleep 1000")
	require.NoError(t, later.SetTimeout(time.Millisecond))
	runtimetest.RequireEnding(t, later.Wait(), apiv1.Reason_timeout, runtime.KilledExitCode)
}

// It dies at its limit of memory, as a program would whose queue to the disk had grown.
func TestAFailureAfterTheDiskStalledBetweenTwoLooksIsNotScored(t *testing.T) {
	r := newDiskRig(t)
	s := r.begin("until [ -e /dev/shm/go ]; do sleep 0.05; done; dd if=/dev/zero of=log bs=1M count=1 oflag=direct; exec dd if=/dev/zero of=/dev/null bs=64M count=1")
	linux.LookNoMore(s.Process)
	const freeze, thaw = 0xc0045877, 0xc0045878 // FIFREEZE and FITHAW
	require.NoError(t, unix.IoctlSetInt(int(r.disk.Fd()), freeze, 0))
	defer unix.IoctlSetInt(int(r.disk.Fd()), thaw, 0)
	require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "/dev/shm/go"}))
	require.Eventually(t, func() bool { return linux.IsStarved(s.Process) }, runtimetest.Patience, pollInterval)
	require.NoError(t, unix.IoctlSetInt(int(r.disk.Fd()), thaw, 0))
	require.NotEmpty(t, s.Wait().Unscorable)
}

func TestAKillFromTheHostOfAnyUserOfAnImageLosesIt(t *testing.T) {
	needTracing(t)
	r, mark := newDiskRig(t), marker()
	s := r.begin("sleep 1000")
	command, err := s.Process.Exec(t.Context(), &apiv1.ExecRequest{Command: []string{"sleep", mark}, User: "1234"})
	require.NoError(t, err)
	signalAll(awaitSleepers(t, mark, 1), unix.SIGKILL)
	runtimetest.RequireCode(t, apiv1.Error_lost, command.Follow(func(*apiv1.ExecEvent) error { return nil }))
}

// Nothing is reserved for it here, so its write fails though it is within its request, and the evictor has no cause to choose it.
func TestABorrowerWhoseWriteHasFailedEndsWithoutACall(t *testing.T) {
	needTracing(t)
	r := newDiskRig(t)
	spec := runtimetest.Shell("until [ -e /dev/shm/go ]; do sleep 0.05; done; sleep 1; dd if=/dev/zero of=log bs=1M count=10 oflag=direct; sleep 1000")
	spec.Image, spec.DiskMib, spec.DiskRequestMib = "busybox", 100, 50
	require.NoError(t, sandbox.Normalize(spec))
	spec.PinnedImage = r.pinned
	s, err := r.TryNormalized(spec)
	require.NoError(t, err)
	defer fill(t, r.disk.Name())()
	_ = s.WriteFile(t.Context(), &apiv1.File{Path: "/dev/shm/go"}) // it may be lost already
	require.Nil(t, s.Wait())
}
