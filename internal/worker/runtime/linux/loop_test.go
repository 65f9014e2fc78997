package linux

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// processWithDisk returns a sandbox whose init never answers.
func processWithDisk(t *testing.T) (*process, *scratch.Volume) {
	disk := new(scratch.Volume)
	p := &process{
		backend:   native{},
		enclosure: &enclosure{linuxRuntime: &linuxRuntime{logger: slog.New(slog.DiscardHandler)}},
		container: &container.Container{Disk: &scratch.Disk{Volume: disk}, Image: &container.MountedImage{Volume: new(scratch.Volume)}},
	}
	p.bindParts()
	p.live = p.life.begin()
	t.Cleanup(func() { p.life.moveTo(stageGone, nil) })
	var theirs int
	var err error
	p.init, theirs, err = wire.NewChannel()
	require.NoError(t, err)
	t.Cleanup(func() {
		unix.Close(theirs)
		p.init.Close()
	})
	return p, disk
}

func stall(disk *scratch.Volume) {
	disk.NoticeDelays(scratch.DeviceWork{Waiting: true})
	disk.NoticeDelays(scratch.DeviceWork{Waiting: true})
}

func TestAFileCallThatAStalledDiskHeldUpCanBeRetried(t *testing.T) {
	p, disk := processWithDisk(t)
	before := p.hostFaults.currentDelays()
	require.Equal(t, errHeldUp, p.files.explainHoldUp(errHeldUp, before, 0))
	stall(disk)
	require.True(t, apiv1.ErrorOf(p.files.explainHoldUp(errHeldUp, before, 0)).GetRetryable())
	require.NoError(t, p.files.explainHoldUp(nil, before, 0))
}

func TestAStartThatRanOutOfTimeOnAStalledDiskIsNotTheRequests(t *testing.T) {
	p, disk := processWithDisk(t)
	p.hostFaults.delays = p.hostFaults.currentDelays()
	slow := &wire.Failure{Errno: unix.ETIMEDOUT, Own: true}
	require.False(t, p.hostFaults.hostFailedStart(slow))
	stall(disk)
	require.True(t, p.hostFaults.hostFailedStart(slow))
	require.False(t, p.hostFaults.hostFailedStart(&wire.Failure{Errno: unix.ENOENT, Own: true}))
}

func TestATimeoutOnASlowDiskIsNotThePrograms(t *testing.T) {
	const sectorsPerMiB = 2048
	for name, test := range map[string]struct {
		requests, mib, busySeconds, seconds int64 // the first two in each busy second
		lost                                bool
	}{
		"1 MiB a second":                {16, 1, 4, 4, true},
		"20 small requests a second":    {20, 0, 4, 4, true},
		"slow for a moment of its hour": {16, 1, 4, 3600, false},
		"flooded with large requests":   {10, 10, 60, 60, false},
		"flooded with small requests":   {120, 0, 60, 60, false},
		"idle":                          {0, 0, 0, 60, false},
	} {
		p, disk := processWithDisk(t)
		before := p.hostFaults.currentDelays()
		for second := range test.busySeconds + 1 {
			disk.NoticeDelays(scratch.DeviceWork{Requests: second * test.requests, Sectors: second * test.mib * sectorsPerMiB, Busy: time.Duration(second) * time.Second, Waiting: true})
		}
		before.at -= time.Duration(test.seconds) * time.Second
		p.hostFaults.judgeLocked(&apiv1.Result{Reason: apiv1.Reason_completed, ExitCode: 1, Usage: &apiv1.Usage{}}, p.hostFaults.evidenceLocked(before, nil))
		require.NoError(t, p.hostFaults.loss(), name)
		p.hostFaults.judgeLocked(&apiv1.Result{Reason: apiv1.Reason_timeout, Usage: &apiv1.Usage{}}, p.hostFaults.evidenceLocked(before, nil))
		require.Equal(t, test.lost, p.hostFaults.loss() != nil, name)
	}
}

func TestAFileCallThatWaitedForItsImageIsNotBlamedOnTheSandbox(t *testing.T) {
	require.True(t, apiv1.ErrorOf(new(fileCalls).explainHoldUp(errHeldUp, delays{}, fileTime)).Retryable)
}
