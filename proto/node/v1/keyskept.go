package nodev1

import (
	"slices"
	"time"
)

const keptShares = 0xff

// Add lists a run by its fingerprint. Runs must be sorted afterwards.
func (k *KeysKeptResponse) Add(run uint32, kept time.Duration) {
	k.Runs = append(k.Runs, run&^keptShares|uint32(min(keptShares, kept.Milliseconds()*keptShares/max(k.LongestMs, 1))))
}

// Of returns at most what was added for a run.
func (k *KeysKeptResponse) Of(run uint32) time.Duration {
	longest := time.Duration(k.LongestMs) * time.Millisecond
	if i, _ := slices.BinarySearch(k.Runs, run&^keptShares); i < len(k.Runs) && k.Runs[i]&^keptShares == run&^keptShares {
		return longest / keptShares * time.Duration(k.Runs[i]&keptShares)
	}
	return longest
}
