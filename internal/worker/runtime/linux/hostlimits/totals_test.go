package hostlimits

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

func TestAHostNearItsTotalsIsClosedAndOneAtThemIsDoubted(t *testing.T) {
	h := fakeHost{t, t.TempDir()}
	totals := &Totals{Proc: h.dir}
	totals.Note(totals.Read())
	require.Empty(t, totals.Refusal(), "what cannot be read is no shortage")

	h.write("sys/net/ipv4/tcp_mem", "500\t700\t1000")
	use := func(files, pages int) {
		h.write("sys/fs/file-nr", fmt.Sprint(files, "\t0\t1000"))
		h.write("net/sockstat", fmt.Sprintf("sockets: used 9\nTCP: inuse 2 orphan 0 tw 0 alloc 2 mem %d\nUDP: inuse 0 mem 0", pages))
		totals.Note(totals.Read())
	}
	use(800, 800)
	require.Empty(t, totals.Refusal())
	use(900, 0)
	require.Contains(t, totals.Refusal(), "file-max")
	use(0, 900)
	require.Contains(t, totals.Refusal(), "tcp_mem")
	require.False(t, totals.ExhaustedSince(Exhaustions{}, true))
	use(0, 1000)
	require.True(t, totals.ExhaustedSince(Exhaustions{}, true))
	require.False(t, totals.ExhaustedSince(Exhaustions{}, false), "a sandbox that has sent nothing needs no memory for TCP")
	use(1000, 0)
	use(0, 0)
	require.True(t, totals.ExhaustedSince(Exhaustions{}, false))
	require.False(t, totals.ExhaustedSince(totals.Exhaustions(), true))

	h.write("sys/net/ipv4/tcp_mem", "")
	use(0, int(kernel.HostPages()*3/32))
	require.True(t, totals.ExhaustedSince(totals.Exhaustions(), true), "a limit that is hidden is taken to be the kernel's default")
}
