package linux_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/runtime"
	"github.com/swarmbox/swarmbox/internal/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/runtime/runtimetest"
)

func open(t testing.TB, config linux.Config) runtime.Runtime {
	t.Helper()
	config.Dir = t.TempDir()
	r, err := linux.Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	return r
}

func TestContract(t *testing.T) {
	runtimetest.Contract(t, func(t *testing.T) runtime.Runtime { return open(t, linux.Config{Slots: runtimetest.Slots}) })
}
