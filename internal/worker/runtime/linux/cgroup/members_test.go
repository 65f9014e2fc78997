package cgroup

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnInitsThreadIsFoundOnceTheLastInitHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &Group{Version: V1, Dirs: []string{t.TempDir()}}
		hold := func(pids, tids string) {
			assert.NoError(t, os.WriteFile(group.MemoryDir()+"/cgroup.procs", []byte(pids), 0o600))
			assert.NoError(t, os.WriteFile(group.MemoryDir()+"/tasks", []byte(tids), 0o600))
		}
		hold("10\n20\n", "11\n21\n")
		_, found := group.FindInitThread()
		require.False(t, found)

		time.AfterFunc(50*time.Millisecond, func() { hold("20\n", "21\n") })
		thread, found := group.FindInitThread()
		require.True(t, found)
		require.Equal(t, 21, thread.TID)
	})
}
