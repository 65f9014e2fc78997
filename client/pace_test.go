package client_test

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestASchedulerThatAnswersSlowlyIsPassedOverForAWhile(t *testing.T) {
	for _, cells := range []uint32{1, 8} {
		t.Run(fmt.Sprint(cells, " cells"), func(t *testing.T) {
			t.Parallel()
			const schedulers, creates, share, nobody = 8, 400, 400 / 8, -1
			var slow, latest atomic.Int64
			var arrivals [schedulers]atomic.Int64
			slow.Store(nobody)
			config := client.Config{SilentAfter: time.Hour, AttemptTimeout: time.Hour}
			for i := range int64(schedulers) {
				config.URLs = append(config.URLs, serve(t, &scripted{cells: cells, fail: func(context.Context, string, int) *apiv1.Error {
					latest.Store(i)
					arrivals[i].Add(1)
					if slow.Load() == i {
						time.Sleep(400 * time.Millisecond)
					}
					return nil
				}}))
			}
			c, err := client.New(config)
			require.NoError(t, err)
			defer c.Close()
			require.NoError(t, c.Connect(t.Context()))
			create := func(key int) {
				_, err := c.Create(t.Context(), &apiv1.CreateRequest{Key: strconv.Itoa(key)})
				require.NoError(t, err)
			}
			for key := range creates {
				create(key)
			}
			victim := latest.Load()
			arrivals[victim].Store(0)
			slow.Store(victim)
			for key := range creates {
				create(key)
			}
			require.Less(t, arrivals[victim].Swap(0), int64(share/2))

			slow.Store(nobody)
			for key := 0; arrivals[victim].Load() < share; key++ { // it gets creates again
				create(key)
				time.Sleep(time.Millisecond)
			}
		})
	}
}
