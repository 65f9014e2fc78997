package tunnel

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func pair(t *testing.T) (ours *Socket, peer *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	peer, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	conn, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return NewSocket(conn, conn), peer
}

func reset(conn *net.TCPConn) {
	_ = conn.SetLinger(0)
	conn.Close()
}

func TestJoinPassesOnHowTheDataEnded(t *testing.T) {
	for _, want := range []error{io.EOF, syscall.ECONNRESET} {
		a, sender := pair(t)
		b, reader := pair(t)
		go Join(a, b)
		_, err := sender.Write([]byte("half"))
		require.NoError(t, err)
		_, err = io.ReadFull(reader, make([]byte, len("half")))
		require.NoError(t, err)
		if want != io.EOF {
			_ = sender.SetLinger(0)
		}
		sender.Close()
		_, err = reader.Read(make([]byte, 1))
		require.ErrorIs(t, err, want)
	}
}

func TestAResetThatAWriteHasSeenIsNoCleanEnd(t *testing.T) {
	ours, peer := pair(t)
	reset(peer)
	for {
		if _, err := ours.Write([]byte("more")); err != nil {
			break
		}
	}
	_, err := ours.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
