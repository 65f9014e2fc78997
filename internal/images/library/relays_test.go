package library

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/images"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Every worker reads every part, and asks only one other node for each.
func TestCollectorsSendEachPartOnceAndNoWorkerSendsMuchMoreThanItReads(t *testing.T) {
	const parts = 256
	layer := &nodev1.ImageLayer{Sha256: make([]byte, 32)}
	for count, maxHops := range map[int]int{4: 2, 32: 4, 1000: 6, 3000: 7} {
		var all relays
		workers, known := make([]*nodev1.Peer, count), map[*nodev1.Peer][]*nodev1.Peer{}
		for i := range workers {
			workers[i] = &nodev1.Peer{Address: fmt.Sprint("10.0.0.1:", i)}
			all.hear(workers[i], time.Now())
		}
		for _, worker := range workers {
			known[worker] = all.hear(worker, time.Now())
			require.Less(t, len(known[worker]), 64, "it has a connection to each")
		}
		sent, longest := map[*nodev1.Peer]int{}, 0
		for part := range int64(parts) {
			next := map[*nodev1.Peer]*nodev1.Peer{}
			for _, worker := range workers {
				next[worker] = images.NextRelay(worker, known[worker], layer, part*partBytes)
				sent[next[worker]]++
			}
			for _, at := range workers {
				for hops := 0; at != nil; at, hops = next[at], hops+1 {
					longest = max(longest, hops)
				}
			}
		}
		require.Equal(t, parts, sent[nil], "by collectors, to %d workers", count)
		most := slices.Max(slices.Collect(maps.Values(sent)))
		t.Logf("%d workers: %d hops at most, and the busiest sends %.1f layers", count, longest, float64(most)/parts)
		require.LessOrEqual(t, longest, maxHops)
		require.Less(t, most, 8*parts)
	}
}

func TestOnlyWorkersThatAreFetchingAreRelays(t *testing.T) {
	var all relays
	hear := func(i int, at time.Time) []*nodev1.Peer { return all.hear(&nodev1.Peer{Address: fmt.Sprint(i)}, at) }
	now := time.Now()
	for i := range minRelays - 1 {
		require.Empty(t, hear(i, now))
	}
	require.NotEmpty(t, hear(minRelays, now))
	require.Empty(t, hear(0, now.Add(2*relaysFor)))
}
