package execs

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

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
