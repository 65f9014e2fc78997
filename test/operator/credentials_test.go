// Package operator tests credentials and monitoring on clusters of real processes.
package operator

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// patience only turns a hang into a failure.
const patience = time.Minute

// secured is a cluster with credentials, and what its users and its attackers might hold.
type secured struct {
	*cluster.Cluster
	set     credentials.Set
	trainer *client.Client
	// intruder is a worker of the cluster that has been broken into.
	intruder, foreigner rpc.Network
}

func TestCredentials(t *testing.T) {
	c := secured{Cluster: clustertest.Start(t, cluster.Config{Plan: cluster.Plan{TLS: true, Runtime: "simulated"}})}
	c.set, c.trainer = cluster.CredentialsIn(c.Dir), connect(t, c.Cluster)
	require.NoError(t, c.set.Issue(credentials.Plan{Workers: []string{"intruder"}}))
	c.intruder = c.nodeNetwork(t, c.set.WorkerDir("intruder"), credentials.Worker)
	foreign := credentials.Set(t.TempDir())
	require.NoError(t, foreign.Issue(credentials.Plan{}))
	c.foreigner = c.nodeNetwork(t, foreign.RoleDir(credentials.Ledger), credentials.Ledger)

	t.Run("a client needs TLS and the token", c.testClients)
	t.Run("every other port needs the cluster's certificate", c.testNodePorts)
	t.Run("only ledgers reach the peer port", c.testPeerPorts)
	t.Run("a certificate does not let an older version in", c.testOldProtocol)
	t.Run("a worker makes no other role's calls", c.testRoles)
	t.Run("a worker cannot speak for another", c.testImpersonation)
	t.Run("the job goes on, also through a ledger that had to copy its log", func(t *testing.T) {
		ledgers := c.Role(cluster.Ledger)
		ledgers[0].Kill()
		require.NoError(t, os.RemoveAll(ledgers[0].Dir))
		require.NoError(t, ledgers[0].Start())
		scheduler := c.nodeNetwork(t, c.set.RoleDir(credentials.Scheduler), credentials.Scheduler)
		conn := dialNode(t, scheduler, ledgers[0].Address)
		require.Eventually(t, func() bool { return probe(t, conn, nodev1.Ledger_ListRuns_FullMethodName) == nil }, patience, 100*time.Millisecond)
		ledgers[1].Kill()
		runJob(t, c.trainer, 1, 20)
	})
	t.Run("a snapshot needs no ledger to be taken from its own worker alone", c.testSnapshotWithoutLedger)
}

func connect(t *testing.T, c *cluster.Cluster) *client.Client {
	config := client.Config{URLs: c.URLs(), RetryRefusedFor: patience}
	var err error
	if c.TLS {
		config.CAFile, config.Token, err = cluster.CredentialsIn(c.Dir).ClientSettings()
		require.NoError(t, err)
	}
	trainer, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(trainer.Close)
	return trainer
}

// runJob runs sandboxes to their results, one run after another.
func runJob(t *testing.T, trainer *client.Client, runs, each int) {
	for range runs {
		run, ids := rand.Text(), []string{}
		for range each {
			created, err := trainer.Create(t.Context(), &apiv1.CreateRequest{Run: run, Command: []string{"echo", "hi"}})
			require.NoError(t, err)
			ids = append(ids, created.Id)
		}
		for _, id := range ids {
			result, err := trainer.WaitResult(t.Context(), id)
			require.NoError(t, err)
			require.Equal(t, "hi\n", string(result.Stdout))
		}
	}
}

func (c secured) nodeNetwork(t *testing.T, dir string, role credentials.Role) rpc.Network {
	node, err := credentials.LoadNode(dir, role)
	require.NoError(t, err)
	return rpc.Network{Cluster: c.Ledgers.Fingerprint(), Node: node}
}

func dial(t *testing.T, network rpc.Network, address string) *grpc.ClientConn {
	conn := network.DialPublic(address)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func dialNode(t *testing.T, network rpc.Network, address string) grpc.ClientConnInterface {
	conn := network.DialNode(rpc.Target{Address: address})
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// probe makes any call with an empty request, and returns how it failed.
func probe(t *testing.T, conn grpc.ClientConnInterface, method string) *apiv1.Error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	return apiv1.ErrorOf(conn.Invoke(ctx, method, &apiv1.Empty{}, &apiv1.Empty{}))
}

// status returns the HTTP status of a GET, or 0 if there was no answer. It trusts any server, as an
// attacker would.
func status(url string, config *tls.Config, token string) int {
	config = config.Clone()
	config.InsecureSkipVerify = true
	request, _ := http.NewRequest(http.MethodGet, url, nil)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// presenting sends a node's certificate even if the server does not name its authority.
func presenting(network rpc.Network) *tls.Config {
	config := network.Node.MutualTLS()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &config.Certificates[0], nil }
	return config
}

func (c secured) testClients(t *testing.T) {
	scheduler, good := c.Role(cluster.Scheduler)[0], c.Network.Client
	require.Equal(t, 200, status(scheduler.URL()+"/v1/fleet", good.TLS, good.Token))
	require.Equal(t, 401, status(scheduler.URL()+"/v1/fleet", good.TLS, "wrong"))
	require.Equal(t, 401, status(scheduler.URL()+"/v1/fleet", presenting(c.intruder), ""))
	require.NotEqual(t, 200, status("http://"+scheduler.Address+"/v1/fleet", good.TLS, good.Token))

	monitor := &http.Client{Transport: &http.Transport{TLSClientConfig: good.TLS.Clone()}}
	_, figures := get(t, monitor, "https://monitor:"+good.Token+"@"+scheduler.Address+"/metrics")
	require.Contains(t, figures, "swarmbox_certificate_expiry_timestamp_seconds")

	const method = apiv1.Swarmbox_GetFleet_FullMethodName
	require.Nil(t, probe(t, dial(t, c.Network, scheduler.Address), method))
	require.NotNil(t, probe(t, dial(t, rpc.Network{}, scheduler.Address), method))
	wrong := rpc.Network{Client: &credentials.Client{TLS: good.TLS, Token: "wrong"}}
	require.Equal(t, apiv1.Error_unauthenticated, probe(t, dial(t, wrong, scheduler.Address), method).GetCode())

	out, err := exec.Command(c.Binary, "run", "--dir", c.Dir, "--", "echo", "hi").CombinedOutput()
	require.NoError(t, err, "%s", out)
	out, err = exec.Command(c.Binary, "nodes", "--url", scheduler.URL()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "SWARMBOX_TOKEN")
}

// raw dials a node with any TLS settings.
func (c secured) raw(t *testing.T, config *tls.Config, address string) grpc.ClientConnInterface {
	config = config.Clone()
	config.InsecureSkipVerify = true
	anyone := func(*tls.ConnectionState, string) error { return nil }
	conn := wire.Dial(wire.Config{Codec: encoding.GetCodecV2("proto"), MaxMessageBytes: rpc.MaxMessageBytes, TLS: config, Allow: anyone}, address, wire.Identity{Cluster: c.Ledgers.Fingerprint()}, patience)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (c secured) testNodePorts(t *testing.T) {
	for _, n := range c.Nodes {
		if n.Role == cluster.Scheduler {
			continue
		}
		// Only a connection that is let in can learn that there is no such service.
		letIn := func(conn grpc.ClientConnInterface) bool {
			return strings.Contains(probe(t, conn, "/no/such").Message, "unknown service")
		}
		require.True(t, letIn(c.raw(t, presenting(c.intruder), n.Address)), n.Name)
		require.False(t, letIn(dialNode(t, rpc.Network{Cluster: c.Ledgers.Fingerprint()}, n.Address)), "%s, with no TLS", n.Name)
		require.False(t, letIn(c.raw(t, c.Network.Client.TLS, n.Address)), "%s, with a client's token", n.Name)
		require.False(t, letIn(c.raw(t, presenting(c.foreigner), n.Address)), "%s, from another cluster", n.Name)
	}
}

func (c secured) testPeerPorts(t *testing.T) {
	ledger := c.nodeNetwork(t, c.set.RoleDir(credentials.Ledger), credentials.Ledger)
	for _, n := range c.Role(cluster.Ledger) {
		address := netip.MustParseAddrPort(n.Address)
		deliver := func(as rpc.Network) *apiv1.Error {
			return probe(t, dialNode(t, as, fmt.Sprint(address.Addr(), ":", address.Port()+1)), ledgerv1.Replica_Deliver_FullMethodName)
		}
		require.Contains(t, deliver(ledger).Message, "wrong ledger group", "a ledger is heard, though it names no replica")
		require.Equal(t, apiv1.Error_forbidden, deliver(c.intruder).Code)
		require.Contains(t, deliver(c.foreigner).Message, "handshake")
		require.Contains(t, deliver(rpc.Network{Cluster: ledger.Cluster}).Message, "handshake")
		url := fmt.Sprint("https://", address.Addr(), ":", address.Port()+1)
		require.Zero(t, status(url, presenting(c.foreigner), ""))
		require.Zero(t, status(url, c.Network.Client.TLS, c.Network.Client.Token))
	}
}

func (c secured) testRoles(t *testing.T) {
	for role, methods := range map[cluster.Role]string{
		cluster.Worker:    "Worker/Place Worker/Kill Worker/Exec Worker/AttachExec Worker/WriteStdin Worker/SignalExec Worker/ResizeTerminal Worker/AbandonCall Worker/Inspect Worker/ReadLogs Worker/GetStats Worker/SetTimeout Worker/SetCpuRequest Worker/SetNetwork Worker/StopService Worker/SetPaused Worker/ReadFile Worker/WriteFile Worker/StageFile Worker/Dial Worker/Drain",
		cluster.Collector: "Collector/Read Collector/Recall",
		cluster.Ledger: "Ledger/Watch Ledger/Status Ledger/List Ledger/ListRuns Ledger/CancelRun Ledger/AcceptKeyLoss Ledger/Describe Ledger/Found " +
			"Ledger/KeepKills Ledger/TakeKills Ledger/DropKills Ledger/KeysKept Ledger/DatePause Ledger/SetRunPaused Ledger/ReadPauses " +
			"Ledger/Announce Ledger/Commit Ledger/Feed Ledger/Tail Ledger/File Ledger/NoteDamage Ledger/Garbage Ledger/Reindex",
	} {
		conn := dialNode(t, c.intruder, c.Role(role)[0].Address)
		for method := range strings.FieldsSeq(methods) {
			require.Equal(t, apiv1.Error_forbidden, probe(t, conn, "/swarmbox.node.v1."+method).GetCode(), method)
		}
	}
	scheduler := c.nodeNetwork(t, c.set.RoleDir(credentials.Scheduler), credentials.Scheduler)
	require.Equal(t, apiv1.Error_forbidden, probe(t, dialNode(t, scheduler, c.Ledgers[0][0]), nodev1.Ledger_Publish_FullMethodName).GetCode())
}

func (c secured) keepImage(t *testing.T, worker rpc.Network, root string) error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	collector := nodev1.NewCollectorClient(dialNode(t, worker, c.Role(cluster.Collector)[0].Address))
	image := &nodev1.Image{File: images.FileOf(&nodev1.ImageManifest{})}
	_, err := collector.KeepImage(ctx, &nodev1.KeepImageRequest{Root: root, Image: image, UntilS: time.Now().Add(time.Hour).Unix()})
	return err
}

func (c secured) testSnapshotWithoutLedger(t *testing.T) {
	created, err := c.trainer.Create(t.Context(), &apiv1.CreateRequest{Command: []string{"true"}})
	require.NoError(t, err)
	id, err := sandbox.ParseID(created.Id)
	require.NoError(t, err)
	cluster.Each(c.Role(cluster.Ledger), (*cluster.Node).Kill)
	root := sandbox.SnapshotRoot(sandbox.ExitSnapshotName(id))
	require.Equal(t, apiv1.Error_forbidden, apiv1.ErrorOf(c.keepImage(t, c.intruder, root)).GetCode())
	require.NoError(t, c.keepImage(t, c.nodeNetwork(t, c.set.WorkerDir(created.Worker), credentials.Worker), root))
}

func (c secured) testImpersonation(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	victim, err := c.trainer.Create(ctx, &apiv1.CreateRequest{Run: "victim", Command: []string{"sleep", "600"}})
	require.NoError(t, err)
	id, err := sandbox.ParseID(victim.Id)
	require.NoError(t, err)
	cells := ledgerclient.New(c.intruder, c.Ledgers)
	defer cells.Close()
	collector := nodev1.NewCollectorClient(dialNode(t, c.intruder, c.Role(cluster.Collector)[0].Address))

	exit := &nodev1.Change{Seq: id.Seq, Run: "victim", State: apiv1.State_exited, Reason: apiv1.Reason_completed}
	forged, err := (&apiv1.Result{Id: victim.Id, Run: "victim", Stdout: []byte("forged")}).MarshalVT()
	require.NoError(t, err)
	join := func(name string) (*nodev1.JoinResponse, error) {
		worker := &nodev1.WorkerInfo{Name: name, Address: "127.0.0.1:1", Capacity: &apiv1.Resources{}}
		return ledgerclient.Call(ctx, cells[0], nodev1.LedgerClient.Join, &nodev1.JoinRequest{Worker: worker, Nonce: 1, Previous: id.Incarnation})
	}
	publish := func(name string) (*nodev1.PublishResponse, error) {
		return ledgerclient.Call(ctx, cells[0], nodev1.LedgerClient.Publish,
			&nodev1.PublishRequest{Name: name, Incarnation: id.Incarnation, Number: 1 << 40, Changes: []*nodev1.Change{exit}, Leaving: true})
	}
	ship := func(name string, incarnation uint32) (*nodev1.ShipResponse, error) {
		return collector.Ship(ctx, &nodev1.ShipRequest{Worker: name, Shipments: []*nodev1.Shipment{{Incarnation: incarnation, Exit: exit, Result: forged}}})
	}
	forbidden := func(_ any, err error) {
		t.Helper()
		require.Equal(t, apiv1.Error_forbidden, apiv1.ErrorOf(err).GetCode(), err)
	}

	// Under the victim's name.
	forbidden(join(victim.Worker))
	forbidden(publish(victim.Worker))
	forbidden(ship(victim.Worker, id.Incarnation))
	// Under its own name, with the victim's incarnation. These are answered, and change nothing.
	own, err := join("intruder")
	require.NoError(t, err)
	published, err := publish("intruder")
	require.NoError(t, err)
	require.True(t, published.Ended)
	_, err = ship("intruder", id.Incarnation)
	require.NoError(t, err)
	// For a sandbox of its own, with the victim's ID inside the result.
	forbidden(ship("intruder", own.Incarnation))
	// With an image, in place of the victim's snapshot or a built one.
	forbidden(nil, c.keepImage(t, c.intruder, sandbox.SnapshotRoot(sandbox.ExitSnapshotName(id))))
	err = c.keepImage(t, c.intruder, sandbox.BuiltRoot("", sandbox.TaggedName("grader")))
	require.ErrorContains(t, err, "not the root of a snapshot")

	_, err = c.trainer.Kill(ctx, victim.Id)
	require.NoError(t, err)
	result, err := c.trainer.WaitResult(ctx, victim.Id)
	require.NoError(t, err)
	require.Equal(t, apiv1.Reason_killed, result.Reason)
	feed, err := apiv1.NewSwarmboxClient(dial(t, c.Network, c.Role(cluster.Scheduler)[0].Address)).ReadFeed(ctx, &apiv1.ReadFeedRequest{Run: "victim"})
	require.NoError(t, err)
	require.Len(t, feed.Results, 1)
	require.Empty(t, feed.Results[0].Stdout)
	require.Empty(t, feed.Lost)
}

func TestCredentialsCanBeTurnedOnLater(t *testing.T) {
	config, ids := cluster.Config{Dir: clustertest.Dir(t), Plan: cluster.Plan{Runtime: "simulated", Schedulers: 1}}, map[string]bool{}
	for _, config.TLS = range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", config.TLS), func(t *testing.T) {
			trainer := connect(t, clustertest.Start(t, config))
			created, err := trainer.Create(t.Context(), &apiv1.CreateRequest{Key: "k", Command: []string{"echo", "hi"}})
			require.NoError(t, err)
			_, err = trainer.WaitResult(t.Context(), created.Id)
			require.NoError(t, err)
			ids[created.Id] = true
		})
	}
	require.Len(t, ids, 1)
}

func TestNodesRefuseToStartUnguarded(t *testing.T) {
	set := credentials.Set(t.TempDir())
	out, err := exec.Command(clustertest.Binary(t), "credentials", string(set), "--machine", "m1").CombinedOutput()
	require.NoError(t, err, "%s", out)
	worker := "worker --cell 0 --slots 1 --runtime simulated --dir " + t.TempDir()
	fails := func(command, want string) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		args := strings.Fields(command + " --ledgers 127.0.0.1:1,127.0.0.1:3,127.0.0.1:5")
		out, err := exec.CommandContext(ctx, clustertest.Binary(t), args...).CombinedOutput()
		require.Error(t, err, command)
		require.Contains(t, string(out), want, command)
	}
	for _, role := range []string{"scheduler", worker, "collector --cell 0 --store " + t.TempDir(), "ledger --cell 0 --replica 0 --dir " + t.TempDir()} {
		fails(role+" --listen 0.0.0.0:0", "needs --credentials")
		fails(role+" --listen 127.0.0.1:0 --metrics-listen :0", "needs --credentials")
		fails(role+" --listen 127.0.0.1:0 --credentials "+set.RoleDir(credentials.Monitor), "a monitor's credentials")
	}
	fails(worker+" --listen 127.0.0.1:0 --name m2-0 --credentials "+set.WorkerDir("m1"), `is for "m1-*"`)
}
