package scheduler

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestACreateThatIsHeldUpStartsNothing(t *testing.T) {
	s := New(Config{Ledgers: topology.Ledgers{{rpctest.Dead}}})
	defer s.ledgers().Close()
	for _, sentAt := range []time.Time{time.Now().Add(-time.Hour), time.Now().Add(time.Hour), time.UnixMicro(math.MinInt64)} {
		date := &apiv1.Date{SentUs: sentAt.UnixMicro(), GoodForS: 60}
		_, single := s.Create(t.Context(), &apiv1.CreateRequest{Command: []string{"true"}, Date: date})
		_, batch := s.CreateBatch(t.Context(), &apiv1.CreateBatchRequest{Requests: []*apiv1.CreateRequest{{Command: []string{"true"}}}, Date: date})
		for _, err := range []error{single, batch} {
			require.Equal(t, apiv1.Error_unavailable, apiv1.ErrorOf(err).GetCode())
			retry := &apiv1.Date{SentUs: apiv1.ErrorOf(err).GetSchedulerTimeUs(), GoodForS: 60}
			require.NoError(t, checkDate(retry, time.Now()))
		}
	}
	for _, goodForS := range []float64{0, -1, math.NaN()} {
		require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(checkDate(&apiv1.Date{GoodForS: goodForS}, time.Now())).GetCode())
	}
}

func TestADateIsNotPartOfWhatIsAskedFor(t *testing.T) {
	s := New(Config{Ledgers: topology.Ledgers{{rpctest.Dead}}})
	defer s.ledgers().Close()
	var hashes []uint64
	for _, date := range []*apiv1.Date{nil, {SentUs: 1, GoodForS: 60}} {
		spec := &apiv1.CreateRequest{Key: "k", Date: date} // which is refused, since it has no command
		_, err := s.Create(t.Context(), spec)
		require.Error(t, err)
		hashes = append(hashes, sandbox.SpecHash(spec))
	}
	require.Equal(t, hashes[0], hashes[1])
}
