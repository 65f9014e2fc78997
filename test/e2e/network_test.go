package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// fetch prints each URL's answer, or "no".
const fetch = `
import sys, urllib.request
for url in sys.argv[1:]:
    try: print(urllib.request.urlopen(url, timeout=3).read().decode())
    except OSError: print("no")`

func serveWord(t *testing.T, word string) (number string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, word) }))
	t.Cleanup(server.Close)
	_, number, _ = net.SplitHostPort(server.Listener.Addr().String())
	return number
}

func TestASandboxReachesOnlyTheDestinationsThatItNames(t *testing.T) {
	model, other := serveWord(t, "model"), serveWord(t, "other")
	permitted := []string{"localhost:" + model, "127.0.0.0/8:" + other, "*.example:" + model, "0.0.0.0/0:80"}
	c, a := start(t, cluster.Plan{Workers: workers(1, 4), Schedulers: 1, PermitNetwork: permitted})
	answers := func(allow []string, urls ...string) []string {
		r := a.run(object{"allow_network": allow, "command": append([]string{"python3", "-c", fetch}, urls...)})
		require.Empty(t, string(r.Stderr))
		return strings.Fields(string(r.Stdout))
	}
	urls := []string{"http://localhost:" + model, "http://127.0.0.1:" + other}
	require.Equal(t, []string{"no", "no"}, answers(nil, urls...))
	require.Equal(t, []string{"model", "no"}, answers([]string{"localhost:" + model}, urls...))
	require.Equal(t, []string{"model", "other"}, answers([]string{"localhost:" + model, "127.0.0.1:" + other}, urls...))
	a.fails(403, "POST", "/v1/sandboxes", object{"idle": true, "allow_network": []string{"localhost:" + other}})
	a.fails(403, "POST", "/v1/sandboxes", object{"idle": true, "allow_network": []string{"169.254.169.254:80"}})
	a.fails(400, "POST", "/v1/sandboxes", object{"idle": true, "allow_network": []string{"localhost"}})

	// A name stands for an address of the sandbox's own. Nothing connects to it.
	r := a.run(object{"allow_network": []string{"Model.example:" + model, "192.0.2.1:80"}, "command": []string{"python3", "-c", `
import socket
print(socket.getaddrinfo("model.example", 80, type=socket.SOCK_STREAM, flags=socket.AI_ADDRCONFIG)[0][4][0], socket.gethostbyname("localhost"))
socket.gethostbyname("other.example")`}})
	require.Equal(t, "127.53.0.1 127.0.0.1\n", string(r.Stdout))
	require.Contains(t, string(r.Stderr), "Name or service not known")

	// Not even the operator can open a node's port to sandboxes.
	scheduler := c.Role(cluster.Scheduler)[0]
	own := strings.TrimPrefix(scheduler.URL(), "http://")
	scheduler.Kill()
	scheduler.Command = append(scheduler.Command, "--permit-network", own)
	clustertest.Restart(t, c)
	require.Equal(t, []string{"model", "no"}, answers([]string{"localhost:" + model, own}, urls[0], scheduler.URL()+"/healthz"))
}

// Connections that wait are in the worker's memory, with what has been sent on them.
func TestASandboxCanLeaveItsWorkerOnlySoManyConnections(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	destination := []string{silent.Addr().String()}
	_, a := start(t, cluster.Plan{Workers: workers(1, 1), Schedulers: 1, PermitNetwork: destination})
	r := a.run(object{"allow_network": destination, "command": []string{"python3", "-c", `
import socket, sys
for _ in range(1000): socket.create_connection(sys.argv[1].split(":"), timeout=0.5).close()`, destination[0]}})
	require.Contains(t, string(r.Stderr), "timed out")
}

func TestEveryPortOfEveryNodeDropsASandboxsPackets(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Plan: cluster.Plan{Workers: workers(1, 1), Runtime: "simulated"}, Metrics: true})
	addresses := everyPort(t, c)
	asSandbox := net.Dialer{Timeout: time.Second, Control: func(network, _ string, socket syscall.RawConn) error {
		return port.MarkAsSandboxes(network, socket)
	}}
	var dialling sync.WaitGroup
	for _, address := range addresses {
		dialling.Go(func() {
			if conn, err := net.Dial("tcp", address); assert.NoError(t, err) {
				conn.Close()
			}
			_, err := asSandbox.Dial("tcp", address)
			assert.ErrorContains(t, err, "timeout", address)
		})
	}
	dialling.Wait()
}

// insideServer has an HTTP server on port 8000, and on 8001 one that echoes once it has had everything.
const insideServer = `
import http.server, socket, threading
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(201)
        self.send_header("Location", self.headers.get("Go-To", "/made"))
        self.end_headers()
        self.wfile.write(f"{self.path} {self.headers['Authorization']} ".encode() + body)
    def do_DELETE(self):
        self.wfile.write(b"HTTP/1.1 099 No such status\r\n\r\n")
    def do_PUT(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"go on: ")
        self.wfile.write(self.rfile.read(int(self.headers["Content-Length"])))
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Handler).serve_forever).start()
echo = socket.create_server(("127.0.0.1", 8001))
while True:
    with echo.accept()[0] as conn: conn.sendall(conn.makefile("rb").read())`

func TestAClientReachesAPortInside(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 2)})
	id, path := a.idle()
	a.fails(404, "GET", path+"/ports/8000/", nil)
	a.fails(400, "GET", path+"/ports/65536/", nil)
	a.launch(path, object{"key": "server", "command": []string{"python3", "-c", insideServer}})
	within(t, patience, "the server", func() bool { return a.send("GET", path+"/ports/8001", nil).status == 400 })

	for goTo, want := range map[string]string{"next?a=b": path + "/ports/8000/a%2Fb/next?a=b", "/%2e%2e/%2e%2e/exec": "", c.URLs()[0] + "/v1/runs": ""} {
		req, _ := http.NewRequest("POST", c.URLs()[0]+path+"/ports/8000/a%2Fb/c?d=e", strings.NewReader("body"))
		req.Header = http.Header{"Authorization": {"Bearer secret"}, "Go-To": {goTo}}
		resp, err := httpClient.Do(req)
		require.NoError(t, err)
		body, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		require.Equal(t, "/a%2Fb/c?d=e Bearer secret body", string(body))
		require.Equal(t, 201, resp.StatusCode)
		require.Equal(t, want, resp.Header.Get("Location"))
		require.Contains(t, resp.Header.Get("Content-Security-Policy"), "sandbox")
	}

	a.fails(409, "DELETE", path+"/ports/8000/", nil)
	requireAnswerBeforeBody(t, c.URLs()[0]+path+"/ports/8000/")

	box, err := client.New(client.Config{URLs: c.URLs()})
	require.NoError(t, err)
	defer box.Close()
	requireEcho(t, box, id)
	_, err = box.DialPort(t.Context(), id, 9)
	require.ErrorIs(t, err, client.ErrNotFound)

	// The sandbox's end closes its connections.
	conn, err := box.DialPort(t.Context(), id, 8001)
	require.NoError(t, err)
	defer conn.Close()
	ok[sandbox](a, "DELETE", path, nil)
	rest, _ := io.ReadAll(conn)
	require.Empty(t, rest)
}

// requireAnswerBeforeBody sends the end of a request's body only once the answer has begun.
func requireAnswerBeforeBody(t *testing.T, url string) {
	first := strings.Repeat("a", 16<<10) // enough to fill every buffer on the way
	rest, sender := io.Pipe()
	defer time.AfterFunc(patience, func() { sender.Close() }).Stop()
	req, _ := http.NewRequest("PUT", url, io.MultiReader(strings.NewReader(first), rest))
	req.ContentLength = int64(len(first + "end"))
	resp, err := httpClient.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	_, err = io.WriteString(sender, "end")
	require.NoError(t, err)
	sender.Close()
	body, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	require.Equal(t, "go on: "+first+"end", string(body))
}

func requireEcho(t *testing.T, box *client.Client, id string) {
	sent := make([]byte, 8<<20)
	rand.Read(sent)
	conn, err := box.DialPort(t.Context(), id, 8001)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(sent)
	require.NoError(t, err)
	require.NoError(t, conn.CloseWrite())
	got, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, got), "%d bytes came back", len(got))
}

func TestAPortInsideWithCredentials(t *testing.T) {
	c, _ := start(t, cluster.Plan{Workers: workers(1, 2), Schedulers: 1, TLS: true})
	config := client.Config{URLs: c.URLs()}
	var err error
	config.CAFile, config.Token, err = cluster.CredentialsIn(c.Dir).ClientSettings()
	require.NoError(t, err)
	box, err := client.New(config)
	require.NoError(t, err)
	defer box.Close()
	sb, err := box.Create(t.Context(), &apiv1.CreateRequest{Command: []string{"python3", "-c", insideServer}})
	require.NoError(t, err)
	within(t, patience, "the server", func() bool {
		conn, err := box.DialPort(t.Context(), sb.Id, 8001)
		return err == nil && conn.Close() == nil
	})
	requireEcho(t, box, sb.Id)

	config.Token = "wrong"
	stranger, err := client.New(config)
	require.NoError(t, err)
	defer stranger.Close()
	_, err = stranger.DialPort(t.Context(), sb.Id, 8001)
	require.ErrorIs(t, err, client.ErrUnauthenticated)
}
