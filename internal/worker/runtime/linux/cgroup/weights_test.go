package cgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACrowdedHostLeavesCPUForRenewalsAndForItsDaemons(t *testing.T) {
	const cpus = 8
	for _, perProcess := range []int{1, cpus} {
		for _, workers := range []int{100, 400, 10_000} {
			w := sharesFor(workers, cpus, perProcess)
			all := w.workers + w.helpers + w.Sandboxes
			require.GreaterOrEqual(t, w.workers, all/2)
			require.GreaterOrEqual(t, min(w.helpers, w.Sandboxes), all/4)
			require.LessOrEqual(t, all/cpus, 4*defaultShares)
		}
	}
}

func TestTheSandboxesOfAFewWorkersWeighAsOneProcess(t *testing.T) {
	const cpus = 8
	require.Equal(t, defaultShares, sharesFor(64, cpus, 1).Sandboxes)
	require.Equal(t, defaultShares*cpus, sharesFor(4, cpus, cpus).Sandboxes)
	require.LessOrEqual(t, sharesFor(10_000, 1024, 1024).workers, mostShares)
}
