package network

import (
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// serveOnHost hands each connection to a function, one at a time, and closes them when the test ends.
func serveOnHost(t *testing.T, host string, accepted func(net.Conn)) string {
	server, err := net.Listen("tcp4", host+":0")
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	go func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			defer conn.Close()
			accepted(conn)
		}
	}()
	return server.Addr().String()
}

func TestConnectionsThatAProgramHasClosedFreeTheirPlaces(t *testing.T) {
	const closed = 700
	requests := make(chan string, closed)
	busy := serveOnHost(t, hostAddress, func(conn net.Conn) {
		request, _ := io.ReadAll(conn)
		requests <- string(request)
	})
	var first net.Conn
	sound := serveOnHost(t, hostAddress, func(conn net.Conn) {
		if first == nil {
			first = conn
			return
		}
		fmt.Fprint(first, "late")
		fmt.Fprint(conn, "hi")
	})
	require.Equal(t, "hi late", create(t, start(t, busy, sound), busy, sound).python(`
busy, sound = (address.split(":") for address in sys.argv[1:3])
half_closed = socket.create_connection(sound)
half_closed.shutdown(socket.SHUT_WR)
for _ in range(int(sys.argv[3])):
    with socket.create_connection(busy) as conn: conn.sendall(b"request")
print(socket.create_connection(sound).recv(2).decode(), half_closed.recv(4).decode())`, busy, sound, fmt.Sprint(closed)))
	for range closed {
		require.Equal(t, "request", <-requests)
	}
}

func TestASandboxsPortIsItsOwnThoughItMayReachTheHosts(t *testing.T) {
	address := serveOnHost(t, "127.0.0.1", func(conn net.Conn) { fmt.Fprint(conn, "host") })
	_, port, _ := net.SplitHostPort(address)
	b := create(t, start(t, address), address)
	b.python(`
own = socket.create_server(("", int(sys.argv[1])))
if not os.fork(): os.close(1), os.close(2), own.accept()[0].sendall(b"mine")`, port)
	number, _ := net.LookupPort("tcp", port)
	conn, err := b.DialPort(t.Context(), b.id, uint16(number))
	require.NoError(t, err)
	defer conn.Close()
	answer, err := io.ReadAll(io.LimitReader(conn, 4))
	require.NoError(t, err)
	require.Equal(t, "mine", string(answer))
	b.gets("ho", address)
}

// The kernel backs off at most tcp_retries2 times, and drops a closed socket's data once it has done so tcp_orphan_retries times.
func TestAClosedSocketInsideWaitsForAsLongAsTheGateway(t *testing.T) {
	require.Equal(t, "True", create(t, start(t, "public"), "public").python(`
orphan, most = (int(open("/proc/sys/net/ipv4/tcp_" + name).read()) for name in ("orphan_retries", "retries2"))
print(orphan > most)`))
}

func TestUploadsToAHungPeerKeepNoLaterSandboxOut(t *testing.T) {
	t.Parallel()
	hung := serveOnHost(t, hostAddress, func(net.Conn) {})
	c := startCluster(t, 2, hung)
	for range 10 {
		b := create(t, c, hung)
		b.python(`socket.create_connection(sys.argv[1].split(":")).sendall(bytes(300000))`, hung)
		b.refusalsInResult()
	}
}
