package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAPauseGivesNoStateThatItsLedgerHasNotGiven(t *testing.T) {
	t.Parallel()
	ledger := answeringLedger{resp: &nodev1.StatusResponse{Statuses: []*nodev1.Status{{Error: sandbox.Unavailable("overdue")}}}}
	s := New(Config{Ledgers: topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, ledger)}}})
	defer s.ledgers().Close()
	defer s.view.Close()
	s.view.Update(time.Now().Add(time.Hour), 0, digestOfOne(1, 1000, rpctest.Serve(t, &nodev1.Worker_ServiceDesc, pausingWorker{})), true)
	_, err := s.Pause(t.Context(), &apiv1.PauseRequest{Id: sandbox.ID{Incarnation: 1, Seq: 1}.String()})
	require.Equal(t, apiv1.Error_unavailable, apiv1.ErrorOf(err).GetCode())
}
