package linux_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
)

func TestASandboxReadsNoCounterThatAnotherTenantLeft(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	const usedBytes = 64 << 20
	countersAfter := func(tenant, script string) (peakBytes, noRoutes int) {
		spec := runtimetest.Shell(script + `
			cd /sys/fs/cgroup; cat memory.peak memory/memory.max_usage_in_bytes 2>/dev/null
			grep '^Ip: [0-9]' /proc/net/snmp | cut -d ' ' -f 13`)
		spec.Run = sandbox.Scoped(tenant, "r")
		fields := strings.Fields(h.Output(spec))
		require.Len(t, fields, 2)
		peakBytes, _ = strconv.Atoi(fields[0])
		noRoutes, _ = strconv.Atoi(fields[1])
		return peakBytes, noRoutes
	}
	// The namespace has no route, so nothing is sent.
	peakBytes, noRoutes := countersAfter("a", "dd if=/dev/zero of=/dev/null bs=64M count=1; bash -c ': >/dev/tcp/192.0.2.1/1'")
	require.GreaterOrEqual(t, peakBytes, usedBytes)
	require.Positive(t, noRoutes)

	peakBytes, noRoutes = countersAfter("b", "")
	assert.Less(t, peakBytes, usedBytes)
	assert.Zero(t, noRoutes)
}
