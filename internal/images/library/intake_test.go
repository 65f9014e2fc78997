package library

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAStoreThatIsAwayGetsNoMoreRequestsForALargerBacklog(t *testing.T) {
	requestsFor := func(pending int) int64 {
		var requests atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			l := &Library{intake: newIntake(), shelf: shelfOn(&sync.Map{}, func(string, string) error {
				requests.Add(1)
				return errors.New("503")
			})}
			for range 300 {
				for range pending {
					_, err := l.KeepImage(t.Context(), &nodev1.KeepImageRequest{Root: "root", Image: imageOf(), UntilS: 1, DryRun: true})
					require.Error(t, err)
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
		return requests.Load()
	}
	few := requestsFor(maxDryRuns)
	require.NotZero(t, few)
	require.Less(t, requestsFor(20*maxDryRuns), 2*few)
}

func TestABusyCollectorRefusesNewSnapshotsAndFinishesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, small := newIntake(), &nodev1.ImageLayer{}
		var stored atomic.Int32
		var all sync.WaitGroup
		for range maxReceivedParts + maxDryRuns {
			all.Go(func() {
				if release, err := in.admitLayer(context.Background(), small); err == nil {
					time.Sleep(layerWait / 2)
					stored.Add(1)
					release()
				}
			})
		}
		synctest.Wait()
		_, err := in.admitDryRun()
		require.Equal(t, errBusy, err)
		all.Wait()
		require.EqualValues(t, maxReceivedParts+maxDryRuns, stored.Load())
		_, err = in.admitDryRun()
		require.NoError(t, err)
	})
}
