package wire

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

func TestOnlyTheWantedNodeAnswers(t *testing.T) {
	f := new(fake)
	f.Cluster, f.Cell = 1, 2
	f.Life.Store(3)
	address := f.serve(t)
	to := func(wanted Identity) *Conn {
		conn := Dial(config, address, wanted, patience)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	for wanted, why := range map[Identity]string{{9, 2, 3}: "another cluster", {1, 0, 3}: "cell 2, and not of cell 0"} {
		var reached peer.Peer
		_, err := ask(t.Context(), to(wanted), nil, grpc.Peer(&reached))
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.ErrorContains(t, err, why)
		require.Nil(t, reached.Addr, "the request was never sent")
	}

	inLife, inAny := to(Identity{1, 2, 3}), to(Identity{1, 2, 0})
	_, err := ask(t.Context(), inLife, nil)
	require.NoError(t, err)
	f.Life.Store(4)
	_, err = ask(t.Context(), inLife, nil)
	require.Equal(t, codes.Unavailable, status.Code(err), "though it was connected before")
	_, err = ask(t.Context(), inAny, nil)
	require.NoError(t, err)
}

func TestAServerDoesNotRelyOnItsCallerToCheck(t *testing.T) {
	f := new(fake)
	f.Cell = 1
	address := f.serve(t)
	for _, says := range []string{hello, "swarmbox wire 1\n", "swarmbox wire 3\n", "swarmbox wire 5\n"} {
		heard, err := io.ReadAll(rawConn(t, address, says))
		require.NoError(t, err)
		require.Len(t, heard, len(hello), "and then it hangs up")
	}
}

func TestACallerSaysThatANodeIsOfAnotherVersion(t *testing.T) {
	for answer, why := range map[string]string{"": "older version", "swarmbox wire 3\n": `it speaks "swarmbox wire 3", and this node "swarmbox wire 4"`} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = io.ReadFull(conn, make([]byte, len(hello)))
				_, _ = io.WriteString(conn, answer)
				_ = conn.Close()
			}
		}()
		conn := Dial(config, listener.Addr().String(), Identity{}, patience)
		defer conn.Close()
		_, err = conn.dial(time.Now())
		require.ErrorContains(t, err, why)
	}
}
