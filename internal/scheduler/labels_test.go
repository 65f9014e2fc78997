package scheduler_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// manyLabels differ for each sandbox, and are within sandbox.MaxLabelBytes.
func manyLabels(seq uint64) map[string]string {
	labels := map[string]string{"seq": fmt.Sprint(seq)}
	for i := range 255 {
		labels[fmt.Sprintf("%x", i)] = ""
	}
	return labels
}

type labellingLedger struct {
	nodev1.UnimplementedLedgerServer
}

func (labellingLedger) Status(_ context.Context, req *nodev1.StatusRequest) (resp *nodev1.StatusResponse, err error) {
	resp = &nodev1.StatusResponse{}
	for _, id := range req.Ids {
		status := &nodev1.Status{Sandbox: &apiv1.Sandbox{}}
		status.Labels, err = (&ledgerv1.Labels{Labels: manyLabels(id.Seq)}).MarshalVT()
		resp.Statuses = append(resp.Statuses, status)
	}
	return resp, err
}

func TestABatchOfStatusesIsChargedForItsLabels(t *testing.T) {
	s := scheduler.New(scheduler.Config{Ledgers: topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, labellingLedger{})}}})
	req := &apiv1.GetBatchRequest{}
	for seq := range uint64(100) {
		req.Ids = append(req.Ids, sandbox.ID{Incarnation: 1, Seq: seq}.String())
	}
	readWithin := func(bytes int64) (*apiv1.Answers, error) {
		return s.GetBatch(budget.With(t.Context(), budget.New(bytes).Open(0, budget.All, func() {})), req)
	}
	_, err := readWithin(1 << 20)
	require.ErrorContains(t, err, "--memory-budget-mib", "the maps alone take twice that")

	got, err := readWithin(16 << 20)
	require.NoError(t, err)
	require.Equal(t, manyLabels(7), got.Answers[7].Sandbox.GetLabels())
}
