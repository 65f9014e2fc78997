package server

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Reads fail as soon as the server is killed, and a busy host can hold up the rest of its death. A pause is no failure.
func TestAServersDeathIsKnownBeforeAnyReadFails(t *testing.T) {
	if os.Geteuid() != 0 || unix.Access(Device, unix.W_OK) != nil {
		t.Skip("it needs root and FUSE")
	}
	tables, err := os.Create(t.TempDir() + "/tables")
	require.NoError(t, err)
	defer tables.Close()

	var server Server
	defer server.Close()
	for range 30 {
		_, err := tables.Seek(0, io.SeekStart)
		require.NoError(t, err)
		disk, err := server.Open(&Source{Image: images.FileOf(&nodev1.ImageManifest{}), Tables: tables})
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

func TestTheServerClosesADisksFilesWithTheDisk(t *testing.T) {
	if os.Geteuid() != 0 || unix.Access(Device, unix.W_OK) != nil {
		t.Skip("it needs root and FUSE")
	}
	tables, err := os.Create(t.TempDir() + "/tables")
	require.NoError(t, err)
	defer tables.Close()

	var server Server
	defer server.Close()
	disk, err := server.Open(&Source{Image: images.FileOf(&nodev1.ImageManifest{}), Tables: tables})
	require.NoError(t, err)
	hasTablesOpen := func() bool {
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", disk.process.cmd.Process.Pid))
		return slices.ContainsFunc(links, func(link string) bool {
			target, _ := os.Readlink(link)
			return target == tables.Name()
		})
	}
	_, err = disk.ReadAt(make([]byte, 1), 0)
	require.NoError(t, err)
	require.True(t, hasTablesOpen())
	disk.Close()
	require.Eventually(t, func() bool { return !hasTablesOpen() }, 20*time.Second, 10*time.Millisecond)
}
