// Under the race detector, timers that fire together in a bubble crash a third of runs: see golang/go#78156. make simulate runs this.
//go:build !race

package claim

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/claim/witness"
	"github.com/swarmbox/swarmbox/internal/rpc"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A restartedWitness is silent until it is back. It offers an empty disk once it has heard of the epoch.
type restartedWitness struct {
	rpc.Conn
	name            string
	backAt, hearsAt time.Time
}

func (w restartedWitness) NewStream(ctx context.Context, _ *grpc.StreamDesc, _ string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(time.Until(w.backAt)):
		return &diskCopy{name: w.name, ended: time.Now().Before(w.hearsAt)}, nil
	}
}

type diskCopy struct {
	grpc.ClientStream
	name  string
	ended bool
}

func (*diskCopy) SendMsg(any) error { return nil }
func (*diskCopy) CloseSend() error  { return nil }

func (d *diskCopy) RecvMsg(m any) error {
	if d.ended {
		return io.EOF
	}
	chunk := m.(*nodev1.CopyChunk)
	d.ended, chunk.Name, chunk.Stamp = true, d.name, 1
	return nil
}

func TestTwoDisksWaitForTheThirdHoweverLongItIsAway(t *testing.T) {
	for _, thirdIsAway := range []time.Duration{disksWait - time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			k := &Keeper{claimant: &Claimant{}, ledgers: noLedgers(), witness: &witness.Witness{}, logger: slog.New(slog.DiscardHandler)}
			c, panel := &catchUp{keeper: k, began: time.Now()}, &nodev1.Panel{Epoch: 2, Base: 1}
			for name, away := range map[string]time.Duration{"a": 0, "b": 0, "c": thirdIsAway} {
				seat := &nodev1.Seat{Name: name, Address: name}
				panel.Sources = append(panel.Sources, seat)
				c.sources = append(c.sources, source{targetOf(panel, seat), restartedWitness{name: name, backAt: c.began.Add(away), hearsAt: c.began.Add(retryAfter)}})
			}
			require.True(t, k.persist(t.Context(), "catching up", func() error {
				_, err := c.findBase(t.Context(), panel)
				return err
			}))
			require.GreaterOrEqual(t, time.Since(c.began), thirdIsAway)
			require.LessOrEqual(t, time.Since(c.began), thirdIsAway+2*retryAfter)
		})
	}
}
