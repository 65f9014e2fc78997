package linux

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
)

func TestAWorkerThatCannotSetLimitsStartsNoSandbox(t *testing.T) {
	opened, err := Open(Config{Dir: t.TempDir(), Slots: 1, AllowNoLimits: true, AllowUntraced: true})
	require.NoError(t, err)
	defer opened.Close()
	r := opened.(*linuxRuntime)
	inherited := t.TempDir()
	own := filepath.Join(inherited, cgroup.SandboxesCgroup, "dock")
	require.NoError(t, errors.Join(os.MkdirAll(own, 0o755), os.Mkdir(inherited+"/"+cgroup.HelpersCgroup, 0o755), os.WriteFile(inherited+"/"+cgroup.HelpersCgroup+"/cgroup.procs", nil, 0o644)))
	r.slots = pool.New(1, &cgroup.Group{Version: cgroup.V2, Dirs: []string{own}}, r.dock)
	for _, r.returning = range []bool{false, true} {
		require.ErrorContains(t, r.stockUp(DefaultSpareWait), "start a sandbox")
	}
}
