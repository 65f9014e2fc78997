package pool

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
)

func TestACgroupIsUsedAgainOnlyIfWhatIsLeftCanBeReclaimed(t *testing.T) {
	const mib = 1 << 20
	for name, test := range map[string]struct {
		stat   string
		kernel int
		fit    bool
	}{
		"cached files":    {fmt.Sprint("cache ", 20*mib, "\ninactive_file ", 20*mib), 0, true},
		"shared memory":   {fmt.Sprint("cache ", 20*mib, "\nshmem ", 20*mib), 0, false},
		"kernel's memory": {"cache 0", 20 * mib, false},
	} {
		dir := t.TempDir()
		write := func(name string, content any) {
			require.NoError(t, os.WriteFile(dir+"/"+name, fmt.Appendln(nil, content), 0o600))
		}
		write("memory.usage_in_bytes", 20*mib)
		write("memory.kmem.usage_in_bytes", test.kernel)
		write("memory.stat", test.stat)
		b := &Slot{Cgroups: &cgroup.Group{Version: cgroup.V1, Dirs: []string{dir}}}
		require.Equal(t, test.fit, b.fitFor(cgroup.Limits{MemoryBytes: 512 * mib}), name)
	}
}
