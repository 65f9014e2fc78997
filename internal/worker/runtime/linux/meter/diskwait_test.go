package meter

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
)

func TestAServiceIsStalledByNeighboursOfItsVolumesOnlyWhileItWaits(t *testing.T) {
	const s = time.Second
	stall := func(waits bool, own, host queueTimes) time.Duration {
		w, v := &diskWait{}, &volumesWait{waitsForIO: func() bool { return waits }}
		return w.advance(v.add(own, queueTimes{s, s}, w.own), host)
	}
	require.Equal(t, 3*s/4, stall(true, queueTimes{}, queueTimes{s, 4 * s}))
	require.Zero(t, stall(false, queueTimes{}, queueTimes{s, 4 * s}), "another service is using them")
	require.Zero(t, stall(true, queueTimes{s, 3 * s}, queueTimes{s, 4 * s}), "its own disk is no neighbour")
}

func TestAServiceIsStalledOnlyByTheRequestsOfOtherGroups(t *testing.T) {
	busyFor := func(device *os.File, seconds, depth int) {
		_, err := device.WriteAt(fmt.Appendf(nil, "0 0 0 0 0 0 0 0 0 %9d %9d\n", 1000*seconds, 1000*seconds*depth), 0)
		require.NoError(t, err)
	}
	var own, sibling, host *os.File
	for _, device := range []**os.File{&own, &sibling, &host} {
		var err error
		*device, err = os.CreateTemp(t.TempDir(), "")
		require.NoError(t, err)
		defer (*device).Close()
	}
	group, w, other := new(scratch.Queues), NewDiskWait(own, host), NewDiskWait(sibling, host)
	w.JoinGroup(group)
	other.JoinGroup(group)

	busyFor(own, 1, 1)
	busyFor(sibling, 1, 2)
	busyFor(host, 1, 4)
	require.Equal(t, time.Second/4, w.stall())

	other.end() // so its disk is now a stranger's
	busyFor(own, 2, 1)
	busyFor(sibling, 2, 2)
	busyFor(host, 2, 4)
	require.Equal(t, 3*time.Second/4, w.stall())
}
