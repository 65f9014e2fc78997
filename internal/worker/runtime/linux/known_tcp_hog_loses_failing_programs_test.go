//go:build known

// Known issue (Verdicts): Sandboxes whose `memory_mib` add up to about a tenth of the host's can use up its memory for TCP. Every program on the host
// that fails meanwhile is `lost`, the hog's too. In a container with its own network the worker cannot see that limit, and scores them.

package linux

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// The host is a fake, since the real limit is every process's.
func TestBugAFailureWithNoSocketIsLostWhileTCPHasNoMemory(t *testing.T) {
	h := fakeHost{t, t.TempDir()}
	h.write("sys/net/ipv4/tcp_mem", "500\t700\t1000")
	h.write("net/sockstat", "TCP: inuse 2 orphan 0 tw 0 alloc 2 mem 1000")
	p := &process{enclosure: &enclosure{linuxRuntime: &linuxRuntime{logger: slog.Default()}}, end: func(error) {}}
	_, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	p.init.raw, _ = writer.SyscallConn()
	p.enclosure.totals.proc = h.dir
	p.enclosure.totals.measure()
	p.doubtLocked(&apiv1.Result{Reason: apiv1.Reason_completed, ExitCode: 1}, delays{})
	require.NoError(t, p.standing.lost)
}
