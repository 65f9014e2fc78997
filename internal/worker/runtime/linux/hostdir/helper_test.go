package hostdir

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

func TestAHostsWorkersShareOneCopyOfTheHelper(t *testing.T) {
	t.Parallel()
	hostDir := t.TempDir()
	load := func() (*os.File, os.FileInfo) {
		file, err := LoadHelper(hostDir)
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		info, err := file.Stat()
		require.NoError(t, err)
		return file, info
	}
	first, original := load()
	_, second := load()
	require.True(t, os.SameFile(original, second))
	first.Close()
	_, third := load()
	require.True(t, os.SameFile(original, third))
}

func TestOnlyASealedCopyOfTheSameHelperIsShared(t *testing.T) {
	t.Parallel()
	pathOf := func(fd uintptr) string { return fmt.Sprint("/proc/self/fd/", fd) }
	sealed, err := kernel.SealedFile("swarmbox-helper", []byte("old build"))
	require.NoError(t, err)
	defer sealed.Close()
	require.NoError(t, openSealed(pathOf(sealed.Fd()), []byte("old build")).Close())
	require.Nil(t, openSealed(pathOf(sealed.Fd()), []byte("new build")))
	require.Nil(t, openSealed(pathOf(sealed.Fd()), []byte("old")))

	unsealed, err := unix.MemfdCreate("swarmbox-helper", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	require.NoError(t, err)
	defer unix.Close(unsealed)
	require.Nil(t, openSealed(pathOf(uintptr(unsealed)), nil))

	fifo := t.TempDir() + "/fifo"
	require.NoError(t, unix.Mkfifo(fifo, 0o600))
	require.Nil(t, openSealed(fifo, nil))
}
