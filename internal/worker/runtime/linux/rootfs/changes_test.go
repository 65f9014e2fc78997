package rootfs

import (
	"encoding/binary"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Sandboxes that open many files keep the queue full. If each verdict read it in turn, a worker would give only a few a second.
func TestVerdictsThatWaitTogetherShareOneReadOfTheOpens(t *testing.T) {
	queue, flood, err := os.Pipe()
	require.NoError(t, err)
	defer queue.Close()
	overflow, err := binary.Append(nil, binary.NativeEndian, unix.FanotifyEventMetadata{Fd: unix.FAN_NOFD})
	require.NoError(t, err)
	go func() {
		defer flood.Close()
		for err := error(nil); err == nil; {
			_, err = flood.Write(slices.Repeat(overflow, opensPerRead))
		}
	}()
	var changes Changes
	changes.Begin(queue, nil)

	reads := make([]int64, 64) // the time of the last overflow tells one read from another
	var started, verdicts sync.WaitGroup
	changes.mu.Lock()
	for i := range reads {
		started.Add(1)
		verdicts.Go(func() {
			started.Done()
			_, missedNs, err := changes.latestIn(nil)
			assert.NoError(t, err)
			reads[i] = missedNs
		})
	}
	started.Wait()
	time.Sleep(100 * time.Millisecond)
	changes.mu.Unlock()
	verdicts.Wait()
	slices.Sort(reads)
	require.Less(t, len(slices.Compact(reads)), len(reads)/4)
}
