package server

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
)

// Reads fail as soon as the server is killed, and a busy host can hold up the rest of its death. A pause is no failure.
func TestAServersDeathIsKnownBeforeAnyReadFails(t *testing.T) {
	if os.Geteuid() != 0 || unix.Access(Device, unix.W_OK) != nil {
		t.Skip("it needs root and FUSE")
	}
	pack, err := images.NewPack(images.Blob{Write: func(w io.Writer) error {
		_, err := w.Write(make([]byte, 4096))
		return err
	}})
	require.NoError(t, err)
	file, err := os.Create(t.TempDir() + "/pack")
	require.NoError(t, err)
	defer file.Close()
	_, err = pack.WriteTo(file)
	require.NoError(t, err)

	var server Server
	defer server.Close()
	for range 30 {
		disk, err := server.Open(file, pack.Sum)
		require.NoError(t, err)
		for _, signal := range []os.Signal{unix.SIGSTOP, unix.SIGCONT} {
			require.NoError(t, disk.process.cmd.Process.Signal(signal))
			time.Sleep(time.Millisecond)
			require.NoError(t, disk.Failure())
		}
		require.NoError(t, disk.process.cmd.Process.Kill())
		for err == nil {
			_, err = disk.ReadAt(make([]byte, 1), 0)
		}
		require.Error(t, disk.Failure(), "a read got: %v", err)
		disk.Close()
	}
}
