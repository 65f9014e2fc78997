//go:build known

// Known issue (Tenants): When hosts, and not room, limit the starts, and their pace swings, a heavy tenant can get under 90% of its share.
// After each dip, competing tenants are also held below what the hosts could start for some seconds.

package shares

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestBugHostsWhosePaceSwingsAreSharedToo(t *testing.T) {
	eachCluster(t, func(t *testing.T, m model) {
		for _, m.slowEveryS = range []int{0, 2, 3, 5} {
			flood, second := &load{tenant: "a", perS: 10_000, livesS: 0.1}, &load{tenant: "b", perS: 1500, livesS: 0.1}
			m.slots, m.startsPerS, m.loads = 100_000, 2000, []*load{flood, second}
			m.run(20)
			worst := 1.0
			for from := 5; from <= 15; from++ {
				own := second.startsPerS(from, from+5)
				worst = min(worst, own/((own+flood.startsPerS(from, from+5))/2))
			}
			t.Logf("slow every %d s: %.2f of its due at worst, and %.0f starts a second in all", m.slowEveryS, worst, flood.startsPerS(5, 20)+second.startsPerS(5, 20))
			assert.Greater(t, worst, 0.9)
		}
	})
}
