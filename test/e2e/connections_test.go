package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

// outsideServer returns a listener, and the destination by which a sandbox reaches it.
func outsideServer(t *testing.T) (net.Listener, []string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener, []string{listener.Addr().String()}
}

func dialInside(t *testing.T, c *cluster.Cluster, id string, port uint16) (conn client.PortConn) {
	box, err := client.New(client.Config{URLs: c.URLs()})
	require.NoError(t, err)
	t.Cleanup(box.Close)
	within(t, patience, "the server", func() bool {
		conn, err = box.DialPort(t.Context(), id, port)
		return err == nil
	})
	t.Cleanup(func() { conn.Close() })
	return conn
}

// fillAndExit sends until every buffer on the way is full, prints how much that was, and exits.
const fillAndExit = `
s.settimeout(1)
sent = 0
try:
    while True: sent += s.send(bytes(65536))
except TimeoutError: print(sent, end="")`

func TestAConnectionDeliversWhatWasSentBeforeTheSandboxEnded(t *testing.T) {
	outside, destination := outsideServer(t)
	c, a := start(t, cluster.Plan{Workers: workers(1, 2), Schedulers: 1, PermitNetwork: destination})
	requireAll := func(conn io.Reader, sent []byte) {
		got, err := io.Copy(io.Discard, conn)
		require.NoError(t, err)
		require.Equal(t, string(sent), fmt.Sprint(got))
	}

	connect := "import socket, sys\ns = socket.create_connection(sys.argv[1].split(':'))"
	r := a.run(object{"allow_network": destination, "command": []string{"python3", "-c", connect + fillAndExit, destination[0]}})
	upload, err := outside.Accept()
	require.NoError(t, err)
	defer upload.Close()
	requireAll(upload, r.Stdout)

	accept := "import socket\ns = socket.create_server(('', 80)).accept()[0]"
	id := a.create(object{"command": []string{"python3", "-c", accept + fillAndExit}}).ID
	answer := dialInside(t, c, id, 80)
	requireAll(answer, a.result(id).Stdout)
}

// halfway sends a byte on each connection, and then says nothing. On port 81 it resets, and on 82 it tells the outside.
const halfway = `
import socket, struct, sys, threading
out = socket.create_connection(sys.argv[1].split(":"))
def serve(listener, answer):
    while True:
        s = listener.accept()[0]
        answer(s)
        held.append(s)
def reset(s):
    s.recv(9999); s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)); s.close()
held = []
for port, answer in (82, lambda s: out.send(s.recv(1))), (81, reset), (80, lambda s: s.send(b"!")):
    threading.Thread(target=serve, args=(socket.create_server(("", port)), answer)).start()
threading.Event().wait()`

func TestABrokenConnectionNeverLooksWhole(t *testing.T) {
	for name, fault := range map[string]func(*testing.T, *cluster.Cluster){
		"the worker dies": func(_ *testing.T, c *cluster.Cluster) { c.Role(cluster.Worker)[0].Kill() },
		"the worker fences": func(t *testing.T, c *cluster.Cluster) {
			for _, ledger := range c.Role(cluster.Ledger) {
				ledger.Kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			outside, destination := outsideServer(t)
			c, a := start(t, cluster.Plan{Workers: workers(1, 1), Schedulers: 1, PermitNetwork: destination})
			id := a.create(object{"allow_network": destination, "command": []string{"python3", "-c", halfway, destination[0]}}).ID
			raw := dialInside(t, c, id, 80)
			upload, err := outside.Accept()
			require.NoError(t, err)
			defer upload.Close()
			a.fails(409, "GET", "/v1/sandboxes/"+id+"/ports/81/", nil)

			status := make(chan int, 1)
			go func() {
				defer close(status)
				if resp, err := httpClient.Get(c.URLs()[0] + "/v1/sandboxes/" + id + "/ports/82/"); err == nil {
					resp.Body.Close()
					status <- resp.StatusCode
				}
			}()
			for _, conn := range []io.Reader{raw, upload} {
				_, err := io.ReadFull(conn, make([]byte, 1))
				require.NoError(t, err)
			}
			fault(t, c)
			for _, conn := range []io.Reader{raw, upload} {
				_, err := io.ReadAll(conn)
				require.ErrorIs(t, err, syscall.ECONNRESET)
			}
			require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusGone}, <-status)
		})
	}
}

func TestADrainWaitsForAPeerToTakeItsLastBytes(t *testing.T) {
	drainDuringUpload(t, fillAndExit, func(*net.TCPConn) error { return nil })
}

// Both directions have ended, and the worker's kernel has all that the peer has not taken.
func TestADrainWaitsForWhatOnlyItsKernelHolds(t *testing.T) {
	drainDuringUpload(t, "\ns.recv(1), s.sendall(bytes(400000)), print(400000, end='')", (*net.TCPConn).CloseWrite)
}

func drainDuringUpload(t *testing.T, program string, prepare func(*net.TCPConn) error) {
	outside, destination := outsideServer(t)
	c, a := start(t, cluster.Plan{Workers: workers(1, 1), Schedulers: 1, PermitNetwork: destination})
	connect := "import socket, sys\ns = socket.create_connection(sys.argv[1].split(':'))"
	accepted := make(chan net.Conn, 1)
	go func() {
		conn, err := outside.Accept()
		if assert.NoError(t, err) {
			assert.NoError(t, prepare(conn.(*net.TCPConn)))
			accepted <- conn
		}
	}()
	r := a.run(object{"allow_network": destination, "command": []string{"python3", "-c", connect + program, destination[0]}})
	upload := <-accepted
	defer upload.Close()

	worker := c.Role(cluster.Worker)[0]
	ok[object](a, "POST", "/v1/workers/"+worker.Name+"/drain", nil)
	require.Never(t, func() bool { return !worker.Running() }, 4*time.Second, 100*time.Millisecond)
	got, err := io.Copy(io.Discard, upload)
	require.NoError(t, err)
	require.Equal(t, string(r.Stdout), fmt.Sprint(got))
	upload.Close()
	within(t, patience, "the drain's end", func() bool { return !worker.Running() })
}

// neverCloses reads each connection to its end, and keeps it. It answers "count" with how many requests have arrived whole.
const neverCloses = `
import socket
listener, held = socket.create_server(("", 80), backlog=1000), []
while True:
    s = listener.accept()[0]
    held.append((s, s.makefile().read()))
    if held[-1][1] == "count":
        s.sendall(b"%d" % sum(request == "request" for _, request in held))
        s.close()`

func TestConnectionsThatClientsHaveClosedKeepNoOthersOut(t *testing.T) {
	const closed = 600
	c, a := start(t, cluster.Plan{Workers: workers(1, 1), Schedulers: 1})
	id := a.create(object{"command": []string{"python3", "-c", neverCloses}}).ID
	oldest := dialInside(t, c, id, 80)
	require.NoError(t, oldest.CloseWrite())
	box, err := client.New(client.Config{URLs: c.URLs()})
	require.NoError(t, err)
	defer box.Close()
	send := func(request string) client.PortConn {
		conn, err := box.DialPort(t.Context(), id, 80)
		require.NoError(t, err)
		_, err = io.WriteString(conn, request)
		require.NoError(t, err)
		require.NoError(t, conn.CloseWrite())
		return conn
	}
	for range closed {
		require.NoError(t, send("request").Close())
	}
	halfClosed := send("count")
	defer halfClosed.Close()
	answer, err := io.ReadAll(halfClosed)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(closed), string(answer))
	_, err = io.ReadAll(oldest)
	require.ErrorIs(t, err, syscall.ECONNRESET, "a connection that was dropped must not look whole")
}
