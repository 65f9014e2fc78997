package worker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWitnessesSuspectsOutliveItsProcess(t *testing.T) {
	dir := t.TempDir()
	kept := openSuspects(dir)
	for _, list := range [][]uint32{{7, 3}, nil} {
		require.Eventually(t, func() bool {
			kept.keep(list)
			return !kept.saving.Load() && slices.Equal(list, openSuspects(dir).list())
		}, time.Minute, time.Millisecond)
	}
}
