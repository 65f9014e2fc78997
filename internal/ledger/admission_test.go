package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/batch"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A slowLedger is a replica whose log takes a second to commit anything. It needs synctest's time.
type slowLedger struct {
	*ledger
	inLog, mostInLog atomic.Int64 // bytes
}

func newSlowLedger(workers int) *slowLedger {
	l := &slowLedger{ledger: &ledger{
		cfg: Config{Logger: slog.New(slog.DiscardHandler)}, state: state.New(state.Config{Cells: 1}),
		feedGrew: make(chan struct{}), admission: newAdmission(), cancels: newCancels(),
	}}
	send := func(commands []*ledgerv1.Command) error {
		bytes := int64((&ledgerv1.Batch{Commands: commands}).SizeVT())
		l.mostInLog.Store(max(l.mostInLog.Load(), l.inLog.Add(bytes)))
		time.Sleep(time.Second)
		l.apply(commands...)
		l.inLog.Add(-bytes)
		return nil
	}
	config := batch.Config[*ledgerv1.Command]{Send: send, PerSecond: 100, OverlapAfter: overlapAfter, Size: (*ledgerv1.Command).SizeVT, FullSize: fullEntryBytes}
	l.leases, l.urgent = batch.NewQueue(config), batch.NewQueue(config)
	l.apply(l.state.Founding(nodev1.NewCellID(1, 2), false, 1, 1))
	for i := range workers {
		l.apply(&ledgerv1.Command{Join: &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: fmt.Sprint(i)}}})
	}
	return l
}

func (l *slowLedger) apply(commands ...*ledgerv1.Command) {
	entry, _ := (&ledgerv1.Batch{Commands: commands}).MarshalVT()
	l.Apply(entry)
}

func (l *slowLedger) publishOf(worker int) *nodev1.PublishRequest {
	return &nodev1.PublishRequest{Incarnation: l.state.Incarnations()[worker], Name: fmt.Sprint(worker), Number: 1}
}

func TestOnlyRenewalsGetPastAReplicaThatIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newSlowLedger(0)
		l.turn <- struct{}{}
		for _, method := range nodev1.Ledger_ServiceDesc.Methods {
			info := &grpc.UnaryServerInfo{FullMethod: "/" + nodev1.Ledger_ServiceDesc.ServiceName + "/" + method.MethodName}
			_, err := l.admit(nil)(t.Context(), nil, info, func(context.Context, any) (any, error) { return nil, nil })
			if strings.Contains("Join Publish Extend Clock", method.MethodName) {
				require.NoError(t, err, method.MethodName)
			} else {
				require.True(t, apiv1.ErrorOf(err).GetRetryable(), method.MethodName)
			}
		}
	})
}

func TestAFloodOfChangesAndWritesDoesNotDelayRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workers = 200
		l, large := newSlowLedger(workers), make([]byte, 200<<10)
		began, answers := time.Now(), make(chan *nodev1.PublishResponse, workers)
		for i := range workers {
			req := l.publishOf(i)
			req.Changes = []*nodev1.Change{{Seq: 1, State: apiv1.State_running, Key: large}}
			command := l.state.Publish(req, began)
			go func() {
				_ = l.renew(t.Context(), command)
				answers <- peek(l.ledger, func(s *state.State) *nodev1.PublishResponse { return s.Published(req) })
			}()
			go l.submit(t.Context(), &ledgerv1.Command{Forget: []*nodev1.Binding{{Key: large}}})
		}
		deferred := 0
		for range workers {
			answer := <-answers
			require.True(t, answer.Renewed)
			if answer.ChangesDeferred {
				deferred++
			}
		}
		require.Less(t, time.Since(began), 2*time.Second)
		require.Less(t, deferred, workers, "some changes get through")
		time.Sleep(time.Minute)
		require.Less(t, l.mostInLog.Load(), int64(3*maxUnappliedBytes))
	})
}

func TestWaitingCancellationsReturnWithoutPolling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runs = 2000
		l, returned := newSlowLedger(1), new(atomic.Int64)
		go l.watchKills(t.Context())
		for run := range runs {
			go func() {
				if _, err := l.CancelRun(t.Context(), &nodev1.CancelRunRequest{Run: fmt.Sprint(run)}); err == nil {
					returned.Add(1)
				}
			}()
		}
		time.Sleep(5 * time.Second)
		require.Zero(t, returned.Load(), "the worker has not heard")

		heard := l.publishOf(0)
		heard.Cancels = runs
		l.apply(l.state.Publish(heard, time.Now()))
		synctest.Wait() // no time passes, so nothing can have polled
		require.EqualValues(t, runs, returned.Load())
	})
}
