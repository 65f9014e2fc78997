package linux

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
		require.Equal(t, &cgroups{v2: true, dirs: []string{service}}, found)
	}
	_, err := cgroupsAt(service, moved)
	require.Error(t, err, "under v2 there is one directory")
}

func TestAWorkerThatCannotSetLimitsStartsNoSandbox(t *testing.T) {
	opened, err := Open(Config{Dir: t.TempDir(), Slots: 1, AllowNoLimits: true, AllowUntraced: true})
	require.NoError(t, err)
	defer opened.Close()
	r := opened.(*linuxRuntime)
	r.slots = newSlotPool(1, &cgroups{v2: true, dirs: []string{t.TempDir()}}, r.dock)
	for _, r.returning = range []bool{false, true} {
		require.ErrorContains(t, r.stockUp(DefaultSpareWait), "start a sandbox")
	}
}

func TestMemoryBeyondAHighMarkIsNotPromised(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"cgroup.procs": "", "memory.max": "2000\n", "memory.high": "1000\n"} {
		require.NoError(t, os.WriteFile(dir+"/"+name, []byte(text), 0o600))
	}
	bytes, _ := (&cgroups{v2: true, dirs: []string{dir}}).memoryLimit()
	require.EqualValues(t, 1000, bytes)
}
