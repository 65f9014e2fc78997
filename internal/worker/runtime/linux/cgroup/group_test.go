package cgroup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Another worker has moved this one down, and has yet to enable the controllers there.
func TestAWorkerThatWasMovedFindsTheCgroupThatItInherited(t *testing.T) {
	service := t.TempDir()
	moved := filepath.Join(service, processesCgroup)
	require.NoError(t, os.Mkdir(moved, 0o755))
	require.NoError(t, os.WriteFile(service+"/cgroup.controllers", []byte("cpu memory\n"), 0o644))
	require.NoError(t, os.WriteFile(moved+"/cgroup.controllers", nil, 0o644))
	for _, dir := range []string{service, moved} {
		found, err := cgroupsAt(dir, dir)
		require.NoError(t, err)
		require.Equal(t, &Group{Version: V2, Dirs: []string{service}}, found)
	}
	_, err := cgroupsAt(service, moved)
	require.Error(t, err, "under v2 there is one directory")
}

func TestMemoryBeyondAHighMarkIsNotPromised(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"cgroup.procs": "", "memory.max": "2000\n", "memory.high": "1000\n"} {
		require.NoError(t, os.WriteFile(dir+"/"+name, []byte(text), 0o600))
	}
	bytes, _ := (&Group{Version: V2, Dirs: []string{dir}}).Memory().LowestLimit()
	require.EqualValues(t, 1000, bytes)
}
