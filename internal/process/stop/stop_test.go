package stop

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestAProcessHasStoppedWhenTheCallReturns(t *testing.T) {
	busy := exec.Command("sh", "-c", "while :; do :; done")
	require.NoError(t, busy.Start())
	defer func() { _, _ = busy.Process.Kill(), busy.Wait() }()
	process, err := procfs.NewProc(busy.Process.Pid)
	require.NoError(t, err)
	for range 200 {
		require.NoError(t, Process(busy.Process.Pid))
		stat, err := process.Stat()
		require.NoError(t, err)
		require.Equal(t, "T", stat.State)
		require.NoError(t, busy.Process.Signal(syscall.SIGCONT))
	}
	require.NoError(t, busy.Process.Kill())
	require.NoError(t, Process(busy.Process.Pid), "one that has ended is not waited for")
}
