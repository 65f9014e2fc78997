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
		defer unix.Close(theirs)
		defer p.init.Close()

		before := p.delays()
		for second := range test.busySeconds + 1 {
			disk.noticeDelays(deviceWork{second * test.requests, second * test.mib * sectorsPerMiB, time.Duration(second) * time.Second, true})
		}
		before.at -= time.Duration(test.seconds) * time.Second
		p.doubtLocked(&apiv1.Result{Reason: apiv1.Reason_completed, ExitCode: 1}, before)
		require.NoError(t, p.standing.loss(), name)
		p.doubtLocked(&apiv1.Result{Reason: apiv1.Reason_timeout}, before)
		require.Equal(t, test.lost, p.standing.loss() != nil, name)
	}
}
