package linux

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSandboxesWeighMoreBesideManyWorkersButNeverStarveOne(t *testing.T) {
	const cpus = 8
	require.Equal(t, workerShares, sandboxShares(64, cpus, true))
	require.Equal(t, workerShares*cpus, sandboxShares(4, cpus, false))
	require.GreaterOrEqual(t, sandboxShares(400, cpus, true), 400*workerShares/10)
	require.LessOrEqual(t, sandboxShares(10_000, cpus, true)/cpus, 16*workerShares)
}
