package network

import (
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The kernel reports a reset once, and a splice that has moved some bytes drops that report.
func TestAResetAmidMuchDataIsNeverTheEndOfTheData(t *testing.T) {
	const connections = 200
	server, err := net.Listen("tcp4", hostAddress+":0")
	require.NoError(t, err)
	defer server.Close()
	ends := make(chan error, connections)
	go func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			for err == nil {
				_, err = conn.Write(piece)
			}
			conn.Close()
			ends <- err
		}
	}()
	address := server.Addr().String()
	create(t, start(t, address), address).python(`import struct
for _ in range(int(sys.argv[2])):
    with socket.create_connection(sys.argv[1].split(":")) as conn:
        conn.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        conn.recv(2 << 20, socket.MSG_WAITALL)`, address, fmt.Sprint(connections))
	for range connections {
		require.ErrorIs(t, <-ends, syscall.ECONNRESET, "it is EPIPE if the end of the data came first")
	}
}
