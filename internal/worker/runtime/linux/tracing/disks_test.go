package tracing

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
)

// loopDevices returns disks whose every read fails once spoil has been called.
func loopDevices(t *testing.T, count int) (disks []*os.File, spoil func()) {
	dir := t.TempDir()
	script := `cd "$1" && truncate -s 16M file && "$2" -q file && mkdir mount && mount -o loop file mount && truncate -s 1M mount/file`
	output, err := exec.Command("sh", "-c", script, "sh", dir, scratch.MkfsPath()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(filepath.Join(dir, "mount"), unix.MNT_DETACH)) })
	file, err := os.Open(filepath.Join(dir, "mount/file"))
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	for range count {
		disk, err := scratch.AttachEarly(file)
		require.NoError(t, err)
		t.Cleanup(func() { disk.Close() })
		disks = append(disks, disk)
	}
	return disks, func() {
		const shutDown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
		require.NoError(t, unix.IoctlSetPointerInt(int(file.Fd()), shutDown, withoutFlush))
	}
}

// readEach reads a block of each disk, past the page cache, and counts the failures. With nil it reads as the host.
func readEach(t *testing.T, as *syscall.SysProcAttr, disks ...*os.File) (failures int) {
	for _, disk := range disks {
		cmd := exec.CommandContext(t.Context(), "dd", "iflag=direct", "bs=4096", "count=1")
		cmd.Dir, cmd.Stdin, cmd.SysProcAttr = "/", disk, as
		if cmd.Run() != nil {
			failures++
		}
	}
	return failures
}

func TestAFailedReadCountsOnlyForTheSandboxesThatReadThatDisk(t *testing.T) {
	account, sandboxed := openAccount(t)
	own, spoilOwn := loopDevices(t, 16)
	others, spoilOthers := loopDevices(t, 16)
	require.Zero(t, readEach(t, sandboxed, own...))
	require.Zero(t, readEach(t, sandboxed, own...))
	spoilOthers()
	require.Equal(t, len(others), readEach(t, nil, others...))
	require.Zero(t, account.HostFaults())

	spoilOwn()
	require.Equal(t, 1, readEach(t, nil, own[len(own)-1]))
	require.True(t, account.HostFaults().BadDisk)
}

func TestAReadThatFailedBeforeASandboxBeganDoesNotCount(t *testing.T) {
	account, sandboxed := openAccount(t)
	disks, spoil := loopDevices(t, 1)
	spoil()
	require.Equal(t, 1, readEach(t, sandboxed, disks...))
	require.True(t, account.HostFaults().BadDisk)
	account.openedNs = nowNs() // as for a later sandbox that has read the disk's sound blocks
	require.False(t, account.HostFaults().BadDisk)
}

func TestASandboxThatHasReadTooManyDisksToNameMissesNoFailure(t *testing.T) {
	account, sandboxed := openAccount(t)
	sound, _ := loopDevices(t, maxDisksRead)
	last, spoil := loopDevices(t, 1)
	require.Zero(t, readEach(t, sandboxed, sound...))
	spoil()
	require.Equal(t, 1, readEach(t, sandboxed, last...))
	require.True(t, account.HostFaults().BadDisk)
}
