package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A failingFeed gives what failure returns. Once that is nil, it gives pages.
type failingFeed struct {
	apiv1.SwarmboxClient
	grpc.ClientStream
	failure func() error
}

func (f failingFeed) ReadFeedStream(context.Context, *apiv1.ReadFeedRequest, ...grpc.CallOption) (apiv1.Swarmbox_ReadFeedStreamClient, error) {
	return f, f.failure()
}

func (failingFeed) Recv() (*apiv1.ReadFeedResponse, error) { return &apiv1.ReadFeedResponse{}, nil }

func TestAFeedOutlastsAnObjectThatTheStoreIsFailing(t *testing.T) {
	outage := sandbox.Unavailable("the store is down")
	failing := sandbox.Unavailable("the store fails one object")
	failing.ObjectFailing = new(true)
	for name, test := range map[string]struct {
		retryFor, failingFor, thenDownFor time.Duration
		follows, givesUp                  bool
	}{
		"for a long repair":     {failingFor: 11 * time.Minute},
		"and a short outage":    {failingFor: 11 * time.Minute, thenDownFor: 20 * time.Second},
		"but not a long outage": {failingFor: time.Minute, thenDownFor: time.Minute, givesUp: true},
		"nor for ever":          {failingFor: time.Hour, givesUp: true},
		"unless it is followed": {failingFor: time.Hour, follows: true},
		"nor with no retries":   {retryFor: -1, failingFor: time.Second, givesUp: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{URLs: []string{"127.0.0.1:1"}, RetryFor: test.retryFor})
			require.NoError(t, err)
			defer c.Close()
			began := time.Now()
			c.schedulers[0].bulk = failingFeed{failure: func() error {
				switch since := time.Since(began); {
				case since == 0:
					return outage
				case since < test.failingFor:
					return failing
				case since < test.failingFor+test.thenDownFor:
					return outage
				}
				return nil
			}}
			read := c.Read
			if test.follows {
				read = c.Follow
			}
			for _, err = range read(t.Context(), Feed{Run: "r"}) {
				break
			}
			require.Equal(t, test.givesUp, err != nil, "%s: %v", name, err)
		})
	}
}
