package linux

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// processWithDisk returns a sandbox whose init never answers.
func processWithDisk(t *testing.T) (*process, *volume) {
	disk := new(volume)
	p := &process{
		enclosure: &enclosure{linuxRuntime: &linuxRuntime{logger: slog.New(slog.DiscardHandler)}},
		container: &container{disk: &scratchDisk{volume: disk}, image: &mountedImage{volume: new(volume)}},
	}
	p.live, p.end = context.WithCancelCause(t.Context())
	var theirs int
	var err error
	p.init, theirs, err = newChannel()
	require.NoError(t, err)
	t.Cleanup(func() {
		unix.Close(theirs)
		p.init.Close()
	})
	return p, disk
}

func stall(disk *volume) {
	disk.noticeDelays(deviceWork{waiting: true})
	disk.noticeDelays(deviceWork{waiting: true})
}

func TestAFileCallThatAStalledDiskHeldUpCanBeRetried(t *testing.T) {
	p, disk := processWithDisk(t)
	before := p.delays()
	require.Equal(t, errHeldUp, p.explainHoldUp(errHeldUp, before, 0))
	stall(disk)
	require.True(t, apiv1.ErrorOf(p.explainHoldUp(errHeldUp, before, 0)).GetRetryable())
	require.NoError(t, p.explainHoldUp(nil, before, 0))
}

func TestAStartThatRanOutOfTimeOnAStalledDiskIsNotTheRequests(t *testing.T) {
	p, disk := processWithDisk(t)
	p.hostFaults.delays = p.delays()
	slow := &failure{errno: unix.ETIMEDOUT, own: true}
	require.False(t, p.hostFailedStart(slow))
	stall(disk)
	require.True(t, p.hostFailedStart(slow))
	require.False(t, p.hostFailedStart(&failure{errno: unix.ENOENT, own: true}))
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
		before := p.delays()
		for second := range test.busySeconds + 1 {
			disk.noticeDelays(deviceWork{second * test.requests, second * test.mib * sectorsPerMiB, time.Duration(second) * time.Second, true})
		}
		before.at -= time.Duration(test.seconds) * time.Second
		p.doubtLocked(&apiv1.Result{Reason: apiv1.Reason_completed, ExitCode: 1}, before)
		require.NoError(t, p.hostFaults.loss(), name)
		p.doubtLocked(&apiv1.Result{Reason: apiv1.Reason_timeout}, before)
		require.Equal(t, test.lost, p.hostFaults.loss() != nil, name)
	}
}

func TestAFileCallThatWaitedForItsImageIsNotBlamedOnTheSandbox(t *testing.T) {
	require.True(t, apiv1.ErrorOf(new(process).explainHoldUp(errHeldUp, delays{}, fileTime)).Retryable)
}
