package linux_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const untilGo = "until [ -e go ]; do sleep 0.05; done; "

// rootOnDisk mounts a tiny root from a file, and returns it with the directory that has the file.
func rootOnDisk(t *testing.T) (root, disk string) {
	root, disk = readableDir(t), smallDisk(t)
	script := `/sbin/mkfs.ext4 -q -d "$1" "$2/root" 32M && mount -o loop,ro "$2/root" "$3"`
	output, err := exec.Command("sh", "-c", script, "sh", tinyRoot(t), disk, root).CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Cleanup(func() { _ = unix.Unmount(root, unix.MNT_DETACH) })
	return root, disk
}

// shutDown makes every later read of a filesystem fail.
func shutDown(t *testing.T, mount string) {
	const request, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	dir, err := os.Open(mount)
	require.NoError(t, err)
	defer dir.Close()
	require.NoError(t, unix.IoctlSetPointerInt(int(dir.Fd()), request, withoutFlush))
}

func letGo(t *testing.T, s *runtimetest.Sandbox) *apiv1.Result {
	_ = s.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
	return s.Wait()
}

func TestAFailedReadOfARootLosesOnlyTheSandboxesThatNeededIt(t *testing.T) {
	needTracing(t)
	root, disk := rootOnDisk(t)
	h := enclose(t, linux.Config{Slots: 2, Roots: map[string]string{"tiny": root}})
	const wait = "until [ -e go ]; do cat /bin/sh >/dev/null; done; "
	h.Output(inRoot("tiny", false, "cat /bin/sh >/dev/null && [ -e /top ]")) // all else is now in the cache
	reader, bystander := h.Begin(inRoot("tiny", false, wait+"cat /top; true")), h.Begin(inRoot("tiny", false, wait))
	shutDown(t, disk)
	require.Nil(t, letGo(t, reader))
	require.NotNil(t, letGo(t, bystander))
}

func TestARootThatHasShutDownIsNotThePrograms(t *testing.T) {
	needRoot(t)
	t.Parallel()
	root, _ := rootOnDisk(t)
	h := enclose(t, linux.Config{Slots: 2, Roots: map[string]string{"tiny": root}})
	reader := h.Begin(inRoot("tiny", false, "until [ -e go ]; do :; done; cat /top"))
	shutDown(t, root)
	require.Nil(t, letGo(t, reader))
}
