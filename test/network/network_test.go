package network

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func start(t *testing.T, permitted ...string) *client.Client {
	t.Parallel()
	return startCluster(t, 8, permitted...)
}

func startCluster(t testing.TB, slots int, permitted ...string) *client.Client {
	plan := cluster.Plan{Workers: []cluster.Workers{{Count: 1, Slots: slots}}, Schedulers: 1, PermitNetwork: permitted}
	c, err := client.New(client.Config{URLs: clustertest.Start(t, cluster.Config{Plan: plan}).URLs()})
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

type box struct {
	*client.Client
	t  testing.TB
	id string
}

func create(t testing.TB, c *client.Client, allowed ...string) box {
	made, err := c.Create(t.Context(), &apiv1.CreateRequest{Idle: true, CpuRequestMillis: 50, MemoryMib: 256, AllowNetwork: allowed})
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = c.Kill(context.Background(), made.Id) })
	return box{c, t, made.Id}
}

func (b box) python(script string, args ...string) string {
	b.t.Helper()
	var output strings.Builder
	command := b.NewCommand(&apiv1.ExecRequest{Id: b.id, TimeoutS: 60, Command: append([]string{"python3", "-c", "import os, socket, sys, threading, time\n" + script}, args...)})
	exit, err := command.Follow(b.t.Context(), &output, &output)
	require.NoError(b.t, err)
	require.Zero(b.t, exit.ExitCode, output.String())
	return strings.TrimSpace(output.String())
}

// What a connection can get.
const reached, refused, reset, unknown = "hi", "ConnectionRefusedError", "ConnectionResetError", "gaierror"

func (b box) gets(want string, destinations ...string) {
	b.t.Helper()
	for _, destination := range destinations {
		require.Equal(b.t, want, b.python(`
try: print(socket.create_connection(sys.argv[1].split(":")).recv(2).decode())
except OSError as error: print(type(error).__name__)`, destination), destination)
	}
}

func (b box) allow(destinations ...string) *apiv1.Network {
	network, err := b.SetNetwork(b.t.Context(), b.id, destinations)
	require.NoError(b.t, err)
	return network
}

func (b box) refusalsInResult() []string {
	_, err := b.Kill(b.t.Context(), b.id)
	require.NoError(b.t, err)
	result, err := b.WaitResult(b.t.Context(), b.id)
	require.NoError(b.t, err)
	return result.RefusedDestinations
}

func TestPublicIsNothingPrivate(t *testing.T) {
	c := start(t, "public")
	onHost, err := net.Listen("tcp4", ":8000")
	require.NoError(t, err)
	defer onHost.Close()
	go greetAndEcho(onHost)
	for name, address := range map[string]string{"site": "203.0.113.5", "private": "10.0.0.5", "loop": "127.0.0.1", "link": "169.254.7.7", "node": hostAddress} {
		records.Store(name+".open.test", address)
	}

	b := create(t, c, "public")
	b.gets(reached, "site.open.test:8000", "192.0.2.9:8003")
	b.gets(refused, "10.0.0.5:8000", "169.254.7.7:8000", "100.64.0.1:8000", "127.0.0.1:8000")
	b.gets(unknown, "private.open.test:8000", "loop.open.test:8000", "link.open.test:8000", "none.open.test:8000")
	b.gets(reset, "node.open.test:8000")
	require.Equal(t, "203.0.113.5", b.python(`print(socket.gethostbyname("site.open.test"))`))
	require.Equal(t, "hi", b.python(`
own = socket.create_server(("", 8000))
socket.create_connection(("localhost", 8000)), own.accept()
print(socket.create_connection(("site.open.test", 8000)).recv(2).decode())`), "a server inside and one outside can have the same port")
	require.Equal(t, []string{
		"10.0.0.5:8000", "100.64.0.1:8000", "169.254.7.7:8000", hostAddress + ":8000", "link.open.test", "loop.open.test", "private.open.test",
	}, b.refusalsInResult())

	// A name that the operator permits only as part of public stays public, whatever it comes to resolve to.
	b = create(t, c, "*.open.test:8000")
	b.gets(reached, "site.open.test:8000")
	alias := b.python(`print(socket.gethostbyname("site.open.test"))`)
	records.Store("site.open.test", "10.0.0.5")
	b.gets(reset, alias+":8000", "site.open.test:8000", "loop.open.test:8000", "node.open.test:8000")
	_, err = c.SetNetwork(t.Context(), b.id, []string{"10.0.0.5:8000"})
	require.ErrorIs(t, err, client.ErrForbidden)

	// Nor does asking for a node's machine by its address make that public.
	b.allow(hostAddress+":8000", "198.51.100.0/24:8000")
	b.gets(reset, hostAddress+":8000")
	b.gets(reached, resolverAddress+":8000")
	b.gets(refused, "203.0.113.5:8000")
	b.gets(unknown, "site.open.test:8000")
}

func TestRules(t *testing.T) {
	c := start(t, "public", "*.lab.test:1-65535", "10.0.0.0/8:8000-8003")
	for _, name := range []string{"a.mirror.lab.test", "mirror.lab.test", "secret.lab.test"} {
		records.Store(name, "10.0.0.5")
	}

	t.Run("wildcards and ranges", func(t *testing.T) {
		b := create(t, c, "*.mirror.lab.test:8001-8002", "10.1.0.0/16:8000")
		b.gets(reached, "a.mirror.lab.test:8001", "A.Mirror.lab.test:8002", "10.1.255.3:8000")
		b.gets(refused, "a.mirror.lab.test:8003", "10.0.0.5:8001", "10.2.0.1:8000", "10.1.0.1:8001")
		b.gets(unknown, "mirror.lab.test:8001", "secret.lab.test:8001", "b.mirror.lab.test:8001")
		require.Equal(t, "3", b.python(`
s = socket.socket(type=socket.SOCK_DGRAM)
try: s.sendto(b"x", ("10.1.0.1", 8000)), sys.exit("UDP was sent")
except PermissionError: s.connect((sys.argv[1], 53))
s.send(b"\0\1\1\0\0\1\0\0\0\0\0\0\6secret\3lab\4test\0\0\x10\0\1")
print(s.recv(512)[3] & 15)`, resolverAddress), "a query for any server is answered by the worker")
		_, leaked := asked.Load("secret.lab.test")
		require.False(t, leaked)
		require.Equal(t, []string{
			"10.0.0.5:8001", "10.1.0.1:8000", "10.1.0.1:8001", "10.2.0.1:8000", "a.mirror.lab.test:8003", "mirror.lab.test", "secret.lab.test",
		}, b.refusalsInResult())
	})

	t.Run("a change cuts what it no longer allows", func(t *testing.T) {
		b := create(t, c)
		b.gets("OSError", "203.0.113.5:8000")
		b.allow("public", "a.mirror.lab.test:8000")
		b.python(`
kept, cut = (socket.create_connection((host, 8000)) for host in ("a.mirror.lab.test", "203.0.113.5"))
kept.recv(2), cut.recv(2), os.mkfifo("answers")
if os.fork(): sys.exit()
os.closerange(0, 3)
with open("answers", "w") as answers:
    for conn in kept, cut:
        try: conn.send(b"open"), print(conn.recv(4).decode(), file=answers)
        except OSError as error: print(type(error).__name__, file=answers)`)
		require.EqualValues(t, 2, b.allow("a.mirror.lab.test:8000").Version)
		require.Equal(t, "open\n"+reset, b.python(`print(open("answers").read())`))
		b.gets(refused, "203.0.113.5:8000")
		b.allow()
		b.gets(unknown, "a.mirror.lab.test:8000")
		b.gets(refused, "127.53.0.1:8000")
	})

	t.Run("much data passes whole on many connections", func(t *testing.T) {
		require.Equal(t, "20", create(t, c, "public").python(`
whole = []
def exchange():
    sent, conn = os.urandom(2 << 20), socket.create_connection(("203.0.113.5", 8000))
    threading.Thread(target=lambda: (conn.sendall(sent), conn.shutdown(socket.SHUT_WR))).start()
    whole.append(conn.makefile("rb").read() == b"hi" + sent)
threads = [threading.Thread(target=exchange) for _ in range(20)]
[t.start() for t in threads], [t.join() for t in threads], print(sum(whole))`))
	})

	t.Run("a sandbox may have all its rules", func(t *testing.T) {
		b := create(t, c, append(strings.Fields(strings.Repeat("public:8000 ", 127)), "10.0.0.5:8001")...)
		b.gets(reached, "10.0.0.5:8001")
	})
}
