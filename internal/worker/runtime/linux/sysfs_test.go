package linux

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A copy of this test does what a worker does for each sandbox, under a root that has no /sys.
func TestASlotIsUsedWithoutGoingThroughSys(t *testing.T) {
	const slotEnv = "SWARMBOX_TEST_SLOT"
	if dirs := filepath.SplitList(os.Getenv(slotEnv)); len(dirs) > 0 {
		require.NoError(t, unix.Chroot("."))
		useSlot(t, &cgroups{v2: exists(dirs[0] + "/cgroup.controllers"), dirs: dirs})
		return
	}
	_, b := newTestHost(t).join("worker")
	self, err := os.Executable()
	require.NoError(t, err)
	child := exec.Command(self, "-test.run=^"+t.Name()+"$")
	child.Dir, child.Env = t.TempDir(), []string{slotEnv + "=" + strings.Join(b.cgroups.dirs, ":")}
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func useSlot(t *testing.T, c *cgroups) {
	require.True(t, c.reusable())
	if c.v2 {
		require.NoError(t, writeValue(c.cpuDir()+"/cgroup.freeze", 1))
		require.False(t, c.reusable(), "as a worker leaves it that dies during a pause")
		require.NoError(t, writeValue(c.cpuDir()+"/cgroup.freeze", 0))
	}
	require.NoError(t, c.limit(defaultLimits))
	alarm, err := newMemoryAlarm(c)
	require.NoError(t, err)
	alarm.close()
	q := newRequest()
	defer q.close()
	require.NoError(t, q.cgroups(c))
	_, err = c.members()
	require.NoError(t, err)
	_, err = c.timesThrottled()
	require.NoError(t, err)
	require.NotEmpty(t, withAncestors(c.memoryDir()))
}
