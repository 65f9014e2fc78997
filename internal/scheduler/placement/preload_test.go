package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATemplatesJobsKeepToFewWorkersWithoutHerding(t *testing.T) {
	for jobs, mostWorkers := range map[int]int{32: 3, 20_000: 1000} {
		m := newModel(16, 4, 250)
		m.preload = []string{"numpy"}
		for n := range jobs {
			require.True(t, m.create(n, "", true))
		}
		used := 0
		for _, free := range m.free {
			used += int(min(70-free, 1))
		}
		t.Logf("%d jobs: %d workers, %d offers", jobs, used, m.offers)
		require.LessOrEqual(t, used, mostWorkers)
		require.LessOrEqual(t, m.offers, jobs+jobs/10)
	}
}
