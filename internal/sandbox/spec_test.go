package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATinyLimitIsStillALimit(t *testing.T) {
	require.Positive(t, Seconds(1e-10))
	require.Zero(t, Seconds(0))
}
