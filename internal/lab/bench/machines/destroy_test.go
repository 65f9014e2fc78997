package machines

import (
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADestroyedNodeNeitherClosesNorRefuses(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer peer.Close()
	served, err := listener.AcceptTCP()
	require.NoError(t, err)

	node := exec.Command("sleep", "1000")
	for _, socket := range []interface {
		File() (*os.File, error)
		Close() error
	}{listener, served} {
		file, err := socket.File()
		require.NoError(t, err)
		require.NoError(t, socket.Close())
		node.ExtraFiles = append(node.ExtraFiles, file)
	}
	require.NoError(t, node.Start())
	for _, file := range node.ExtraFiles {
		require.NoError(t, file.Close())
	}

	m := new(machine)
	defer m.closeDeafSockets()
	m.deaf, err = deafen(node.Process.Pid)
	require.NoError(t, node.Process.Kill())
	_ = node.Wait() // it was killed
	require.NoError(t, err)

	const silence = 100 * time.Millisecond
	_, err = peer.Write([]byte("anyone?"))
	require.NoError(t, err)
	require.NoError(t, peer.SetReadDeadline(time.Now().Add(silence)))
	_, err = peer.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = net.DialTimeout("tcp", listener.Addr().String(), silence)
	require.ErrorContains(t, err, "timeout")
}
