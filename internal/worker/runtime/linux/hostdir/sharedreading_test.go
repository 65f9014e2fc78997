package hostdir

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkersShareOnlyAReadingThatIsFreshWholeAndOfTheSameFile(t *testing.T) {
	hostDir, reads := t.TempDir(), int64(0)
	join := func(file string) SharedReading[int64] {
		s, err := ShareReading[int64](hostDir, "reading", file)
		require.NoError(t, err)
		return s
	}
	get := func(s SharedReading[int64], maxAge time.Duration) int64 {
		items, _ := s.Get(maxAge, func() []int64 { reads++; return []int64{reads, 7} })
		return items[0]
	}
	first, second := join("/proc/stat"), join("/proc/stat")
	require.EqualValues(t, 1, get(first, time.Hour))
	require.EqualValues(t, 1, get(second, time.Hour))
	require.EqualValues(t, 2, get(second, 0))
	first.latest.items[1]++
	require.EqualValues(t, 3, get(first, time.Hour), "its writer was stopped halfway")
	require.EqualValues(t, 4, get(join("/dev/null"), time.Hour))
}
