package linux_test

import (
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
	// The kernel never gives a cgroup's number to another.
	seenAfter := func(tenant, script string) (cgroup, noRoutes string) {
		spec := runtimetest.Shell(script + `
			cd /sys/fs/cgroup; cd memory 2>/dev/null; stat -c %i .
			grep '^Ip: [0-9]' /proc/net/snmp | cut -d ' ' -f 13`)
		spec.Run = sandbox.Scoped(tenant, "r")
		fields := strings.Fields(h.Output(spec))
		require.Len(t, fields, 2)
		return fields[0], fields[1]
	}
	// The namespace has no route, so nothing is sent.
	first, noRoutes := seenAfter("a", "bash -c ': >/dev/tcp/192.0.2.1/1'")
	require.NotEqual(t, "0", noRoutes)

	second, noRoutes := seenAfter("b", "")
	assert.NotEqual(t, first, second, "its cgroup")
	assert.Equal(t, "0", noRoutes)
}
