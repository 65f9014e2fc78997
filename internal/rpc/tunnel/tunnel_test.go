package tunnel

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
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

// A slowCall's worker has ended its data, and its program takes nothing.
type slowCall struct {
	grpc.ClientStream
	open  context.Context
	ended bool
}

func (*slowCall) Send(*nodev1.Traffic) error { return nil }
func (*slowCall) CloseSend() error           { return nil }

func (c *slowCall) Recv() (*nodev1.Traffic, error) {
	if !c.ended {
		c.ended = true
		return &nodev1.Traffic{End: true}, nil
	}
	<-c.open.Done()
	return nil, c.open.Err()
}

func TestACallerWaitsForAProgramThatIsSlowToTakeTheLastBytes(t *testing.T) {
	for _, evictAfter := range []time.Duration{time.Hour, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			open, hangUp := context.WithCancel(t.Context())
			end, began := Over(&slowCall{open: open}, hangUp), time.Now()
			_, err := io.ReadAll(end)
			require.NoError(t, errors.Join(err, end.CloseWrite()))
			defer time.AfterFunc(evictAfter, func() { end.Close() }).Stop()
			end.Close()
			require.Equal(t, min(evictAfter, StalledAfter), time.Since(began))
		})
	}
}

// The kernel gives the error to the write, and then a clean end to the read.
func TestNoBreakThatAWriteHasSeenIsACleanEnd(t *testing.T) {
	ours, peer := pair(t)
	reset(peer)
	_, err := ours.tcp.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	ours.noteWrite(&net.OpError{Op: "write", Err: syscall.EHOSTUNREACH})
	_, err = ours.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
