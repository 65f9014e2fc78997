package linux

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHostNearItsTotalsIsClosedAndOneAtThemIsDoubted(t *testing.T) {
	h := fakeHost{t, t.TempDir()}
	totals := &hostTotals{proc: h.dir}
	totals.measure()
	require.Empty(t, totals.refusal(), "what cannot be read is no shortage")

	h.write("sys/net/ipv4/tcp_mem", "500\t700\t1000")
	use := func(files, pages int) {
		h.write("sys/fs/file-nr", fmt.Sprint(files, "\t0\t1000"))
		h.write("net/sockstat", fmt.Sprintf("sockets: used 9\nTCP: inuse 2 orphan 0 tw 0 alloc 2 mem %d\nUDP: inuse 0 mem 0", pages))
		totals.measure()
	}
	use(800, 800)
	require.Empty(t, totals.refusal())
	use(900, 0)
	require.Contains(t, totals.refusal(), "file-max")
	use(0, 900)
	require.Contains(t, totals.refusal(), "tcp_mem")
	require.False(t, totals.exhaustedSince(exhaustions{}, true))
	use(0, 1000)
	require.True(t, totals.exhaustedSince(exhaustions{}, true))
	require.False(t, totals.exhaustedSince(exhaustions{}, false), "a sandbox that has sent nothing needs no memory for TCP")
	use(1000, 0)
	use(0, 0)
	require.True(t, totals.exhaustedSince(exhaustions{}, false))
	require.False(t, totals.exhaustedSince(totals.exhaustions(), true))

	h.write("sys/net/ipv4/tcp_mem", "")
	use(0, int(hostPages()*3/32))
	require.True(t, totals.exhaustedSince(totals.exhaustions(), true), "a limit that is hidden is taken to be the kernel's default")
}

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
		h := fakeHost{t, t.TempDir()}
		h.write("memory.usage_in_bytes", 20*mib)
		h.write("memory.kmem.usage_in_bytes", test.kernel)
		h.write("memory.stat", test.stat)
		b := &slot{cgroups: &cgroups{dirs: []string{h.dir}}}
		require.Equal(t, test.fit, b.fitFor(limits{memoryBytes: 512 * mib}), name)
	}
}
