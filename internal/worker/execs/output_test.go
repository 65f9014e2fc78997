package execs

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestOutputIsKeptHoweverSmallItsPieces(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		const rounds = minKeptBytes / chunkBytes / 2
		go func() {
			f := b.fake("k")
			defer close(f.prints)
			for range rounds {
				f.prints <- &apiv1.ExecEvent{Stdout: []byte("a")}
				f.prints <- &apiv1.ExecEvent{Stdout: []byte("b"), Stderr: []byte("c")}
			}
		}()
		for range 2 {
			output, err := b.readAll("k", 0)
			require.NoError(t, err)
			require.Equal(t, bytes.Repeat([]byte("abC"), rounds), output)
		}
		require.Zero(t, b.log.unsentBytes)
	})
}

func TestOldOutputThatMayBeDroppedUnreadGoesBeforeNewerOutput(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		req := request("server")
		req.DropUnread = true
		require.ErrorIs(t, b.Exec(t.Context(), req, func(*apiv1.ExecEvent) error { return errBroken }), errBroken)
		server := b.fake("server")
		defer close(server.prints)
		for range minKeptBytes/pieceBytes - 2 {
			server.prints <- &apiv1.ExecEvent{Stdout: make([]byte, pieceBytes)}
		}
		synctest.Wait()

		b.fake("tests").flood(8)
		for range 2 {
			output, err := b.readAll("tests", 0)
			require.NoError(t, err)
			require.Len(t, output, 8*pieceBytes)
		}
	})
}

type host struct{ freeMiB atomic.Int64 }

func (h *host) Repay(loan admission.Supplies) { h.freeMiB.Add(loan.MemoryMiB) }

func (h *host) Borrow(loan admission.Supplies) bool {
	return h.freeMiB.Load() >= loan.MemoryMiB && h.freeMiB.Add(-loan.MemoryMiB) >= 0
}

func TestOutputIsKeptOnlyAsFarAsTheHostHasRoom(t *testing.T) {
	for freeMiB, keptMiB := range map[int64]int{0: 4, 4: 8, 100: 16} {
		run(t, func(t *testing.T, b *bench) {
			b.Table = b.store.NewTable(b.queue, 16*keptFraction)
			b.host.freeMiB.Store(freeMiB)
			b.fake("k").flood(20 << 20 / pieceBytes)
			require.NoError(t, b.Exec(t.Context(), request("k"), func(*apiv1.ExecEvent) error { return nil }))
			require.InDelta(t, keptMiB<<20, b.log.keptBytes, 2*pieceBytes)
			b.store.Retire(sandbox.ID{}, b.Table)
			time.Sleep(keptAfterEnd + time.Second)
			require.Equal(t, freeMiB, b.host.freeMiB.Load())
		})
	}
}

func TestOutputIsAwaitedUntilItHasExpiredThoughItHasBeenSent(t *testing.T) {
	for _, isRead := range []bool{true, false} {
		run(t, func(t *testing.T, b *bench) {
			b.launch("k").flood(1)
			b.store.Retire(sandbox.ID{}, b.Table)
			time.Sleep(keptAfterEnd - time.Second)
			require.True(t, b.store.Awaited())
			if isRead {
				_, err := b.readAll("k", 0)
				require.NoError(t, err)
				require.True(t, b.store.Awaited(), "its reader may yet ask again")
			}
			time.Sleep(2 * time.Second)
			require.False(t, b.store.Awaited())
		})
	}
}
