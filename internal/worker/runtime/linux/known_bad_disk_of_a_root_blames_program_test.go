//go:build known

// Known issue (Verdicts): If the disk that has the default root or a named one fails a read, the program that gets the error is blamed. Only
// the disks of an image are watched.

package linux_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// The disk that has a root fails its reads. A program that needs it must be lost, and one that does not must keep its result.
func TestBugAFailedReadOfARootIsNotThePrograms(t *testing.T) {
	needRoot(t)
	disk, err := os.Open(smallDisk(t))
	require.NoError(t, err)
	defer disk.Close()
	root := readableDir(t)
	script := `/sbin/mkfs.ext4 -q -d "$1" "$2/root" 32M && mount -o loop,ro "$2/root" "$3"`
	output, err := exec.Command("sh", "-c", script, "sh", tinyRoot(t), disk.Name(), root).CombinedOutput()
	require.NoError(t, err, "%s", output)
	defer unix.Unmount(root, unix.MNT_DETACH)

	h := enclose(t, linux.Config{Slots: 2, Roots: map[string]string{"tiny": root}})
	const wait = "until [ -e go ]; do cat /bin/sh >/dev/null; done; "
	h.Output(inRoot("tiny", false, "cat /bin/sh >/dev/null && [ -e /top ]")) // all else is now in the cache
	reader, bystander := h.Begin(inRoot("tiny", false, wait+"cat /top")), h.Begin(inRoot("tiny", false, wait))
	const shutDown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, after which every read fails
	require.NoError(t, unix.IoctlSetPointerInt(int(disk.Fd()), shutDown, withoutFlush))

	_ = reader.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
	if result := reader.Wait(); result != nil {
		t.Errorf("the program read %v, with exit code %d: %s", result.Reason, result.ExitCode, result.Stderr)
	}
	_ = bystander.WriteFile(t.Context(), &apiv1.File{Path: "go"})
	require.NotNil(t, bystander.Wait(), "a sandbox that the fault did not touch was lost")
}
