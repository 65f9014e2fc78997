package wire

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/progress"
)

// narrowLink leads to an address, and carries 4 KiB every 20 ms each way.
func narrowLink(t *testing.T, to string) (address string) {
	listener := listen(t, "127.0.0.1:0")
	carry := func(from, to net.Conn) {
		defer to.Close()
		buffer := make([]byte, 4<<10)
		for {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			time.Sleep(20 * time.Millisecond)
			_, _ = to.Write(buffer[:n])
		}
	}
	go func() {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, _ := net.Dial("tcp", to)
		go carry(near, far)
		carry(far, near)
	}()
	return listener.Addr().String()
}

func TestACallMovesWhileItsBytesDoOrItsHandlerSaysSo(t *testing.T) {
	const large = 200 << 10
	f := &fake{unary: func(ctx context.Context, request []byte) ([]byte, error) {
		switch string(request) {
		case "large reply":
			return make([]byte, large), nil
		case "works":
			StillWorking(ctx)
		case "hangs":
			time.Sleep(3 * movingEvery)
		}
		return nil, nil
	}}
	conn := dial(t, narrowLink(t, f.serve(t)))
	moves := func(request []byte) bool {
		var moved atomic.Bool
		_, err := ask(progress.Listen(t.Context(), func() { moved.Store(true) }), conn, request)
		require.NoError(t, err)
		return moved.Load()
	}
	require.False(t, moves([]byte("hangs")))
	require.True(t, moves(make([]byte, large)))
	require.True(t, moves([]byte("large reply")))
	require.True(t, moves([]byte("works")))
}
