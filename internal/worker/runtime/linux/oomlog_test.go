package linux

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
)

// No test may exhaust the whole host, so a socket stands for the kernel's log, and a directory for the cgroup.
func TestAKillForTheHostsMemoryIsToldFromTheSandboxsOwn(t *testing.T) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(ends[1])
	log := hostlimits.NewOOMLog(ends[0])
	defer log.Close()
	record := func(why, name string, uid int64) {
		const format = "3,9,130,-;%s: Killed process 77 (%s) total-vm:14980kB, anon-rss:3584kB, file-rss:5372kB, shmem-rss:0kB, UID:%d pgtables:64kB oom_score_adj:1000\n"
		_, err := unix.Write(ends[1], fmt.Appendf(nil, format, why, name, uid))
		require.NoError(t, err)
	}

	// It has met its own limit more often than it has had kills, so its counts explain them all.
	b := &pool.Slot{UID: hostdir.FirstUID, FirstID: hostdir.FirstContainerID, Cgroups: &cgroup.Group{Version: cgroup.V2, Dirs: []string{t.TempDir()}}}
	require.NoError(t, os.WriteFile(b.Cgroups.MemoryDir()+"/memory.events", []byte("max 9\noom 3\noom_kill 2\n"), 0o644))
	check := func() error {
		_, err := b.OwnMemoryKills(log)
		return err
	}
	record("Memory cgroup out of memory", ";Out of memory:", hostdir.FirstUID)
	record("Out of memory", "neighbour", hostdir.FirstUID+1)
	require.NoError(t, check())
	for _, uid := range []int64{hostdir.FirstUID, hostdir.FirstContainerID + 1000} {
		record("Out of memory", "python3", uid)
		require.ErrorIs(t, check(), pool.ErrHostOutOfMemory)
		require.NoError(t, check(), "the slot's next sandbox is not lost for it")
	}
}
