package linux

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A copy of this test does what a worker does for each sandbox, under a root that has no /sys.
func TestASlotIsUsedWithoutGoingThroughSys(t *testing.T) {
	const slotEnv = "SWARMBOX_TEST_SLOT"
	if dirs := filepath.SplitList(os.Getenv(slotEnv)); len(dirs) > 0 {
		require.NoError(t, unix.Chroot("."))
		c := &cgroup.Group{Version: cgroup.V1, Dirs: dirs}
		if kernel.Exists(dirs[0] + "/cgroup.controllers") {
			c.Version = cgroup.V2
		}
		useSlot(t, c)
		return
	}
	_, b := newTestHost(t).join("worker")
	self, err := os.Executable()
	require.NoError(t, err)
	child := exec.Command(self, "-test.run=^"+t.Name()+"$")
	child.Dir, child.Env = t.TempDir(), []string{slotEnv + "=" + strings.Join(b.Cgroups.Dirs, ":")}
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func useSlot(t *testing.T, c *cgroup.Group) {
	require.True(t, c.Reusable())
	if c.Version == cgroup.V2 {
		require.NoError(t, kernel.WriteValue(c.CPUDir()+"/cgroup.freeze", 1))
		require.False(t, c.Reusable(), "as a worker leaves it that dies during a pause")
		require.NoError(t, kernel.WriteValue(c.CPUDir()+"/cgroup.freeze", 0))
	}
	require.NoError(t, c.Limit(pool.DefaultLimits))
	require.NoError(t, c.Memory().Watch())
	c.Memory().Close()
	q := wire.NewRequest()
	defer q.Close()
	require.NoError(t, writeCgroups(q, c))
	_, err := c.Members()
	require.NoError(t, err)
	_, err = c.TimesThrottled()
	require.NoError(t, err)
	require.NotEmpty(t, cgroup.WithAncestors(c.MemoryDir()))
}
