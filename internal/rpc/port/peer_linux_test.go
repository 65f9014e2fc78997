package port

import (
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACallerThatIsBoundToTheLoopbackDeviceIsFound(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { require.NoError(t, syscall.BindToDevice(int(fd), "lo")) })
	}}
	caller, err := dialer.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer caller.Close()
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	_, err = peerOf(conn)
	require.NoError(t, err)
}

func TestTheKernelSaysWhoIsCallingAndWhetherTheyAreStillThere(t *testing.T) {
	listener, err := ListenForOwner("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		return conn
	}
	require.NoError(t, dial().Close()) // a closed socket reads as root's, so it must not be let in
	caller := dial()
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, caller.LocalAddr().String(), conn.RemoteAddr().String())
	peer, err := peerOf(conn)
	require.NoError(t, err)
	require.EqualValues(t, os.Geteuid(), peer.UID)
	require.False(t, HungUp(conn))

	// Its end is then queued behind bytes that nobody reads.
	require.NoError(t, caller.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = caller.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, caller.Close())
	require.True(t, HungUp(conn))
}
