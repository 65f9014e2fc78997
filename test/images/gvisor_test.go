package images

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	gvisor = sandbox.IsolationGVisor
	// whichKernel prints gVisor under that, and otherwise nothing.
	whichKernel = "dmesg 2>/dev/null | grep -om1 gVisor || true"
)

func withGVisor(t *testing.T, config cluster.Config) cluster.Config {
	config.Flags = map[cluster.Role][]string{cluster.Worker: {"--gvisor-dir", clustertest.GVisor(t)}}
	return config
}

func TestAnImageUnderGVisor(t *testing.T) {
	l := start(t, withGVisor(t, workers(3, 4)))
	image := l.push(t, "users", v1.Config{WorkingDir: "/app"}, busybox(t),
		imagetest.Layer(imagetest.File("etc/passwd", 0o644, "root:x:0:0::/root:/bin/sh\nann:x:1000:1000::/tmp:/bin/sh\n")))
	s := l.open(t, &apiv1.CreateRequest{Image: image, Isolation: gvisor, DiskMib: 64})
	require.Equal(t, "gVisor\n0\n/app\n", s.sh(whichKernel+"; id -u; pwd"))
	require.Equal(t, "1000 /tmp\n", s.as("ann", "echo $(id -u) $HOME >/dev/stdout"))
	details, err := l.Inspect(t.Context(), s.id)
	require.NoError(t, err)
	require.Equal(t, gvisor, details.Isolation)

	// Its root can kill its other users' programs, and no helper.
	s.as("ann", "sleep 1000 & echo $! >/dev/shm/pid")
	s.sh("kill -9 $(cat /dev/shm/pid); ! kill -9 1 || exit; ! kill -9 $PPID || exit; ! cat /proc/1/environ || exit")
	s.sh("! echo 10 >/proc/sys/fs/nr_open || exit; cat /proc/sys/fs/nr_open")
	pid, err := l.ReadFile(t.Context(), s.id, "/dev/shm/pid")
	require.NoError(t, err)
	require.NotEmpty(t, pid.Content)

	s.sh("mkdir -p /tmp; echo kept >/tmp/kept; chown 1234:99 /tmp/kept; chmod 4711 /tmp/kept; rm /bin/yes; test ! -e written")
	require.NoError(t, l.WriteFile(t.Context(), s.id, &apiv1.File{Path: "written", Content: []byte("by the API\n")}))
	output, _ := s.try("", "dd if=/dev/zero of=big bs=1M count=100; rm big")
	require.Contains(t, output, "No space left on device")
	s.sh("rm big")

	// Either backend forks the other's snapshot.
	const look, want = "cat written /tmp/kept; stat -c '%u:%g %a' /tmp/kept; test ! -e /bin/yes; ", "by the API\nkept\n1234:99 4711\n"
	for _, isolation := range []string{"", gvisor} {
		snapshot, err := l.CreateSnapshot(t.Context(), &apiv1.CreateSnapshotRequest{Id: s.id})
		require.NoError(t, err)
		require.NotEqual(t, isolation, snapshot.Fork.Isolation, "a fork has its parent's")
		s = l.open(t, &apiv1.CreateRequest{Image: snapshot.Image, Isolation: isolation, DiskMib: 64})
		require.Equal(t, want+map[string]string{gvisor: "gVisor\n"}[isolation], s.sh(look+whichKernel))
	}
}

func TestTheNetworksPolicyHoldsUnderGVisor(t *testing.T) {
	config := withGVisor(t, workers(3, 4))
	config.PermitNetwork = []string{"localhost:1024-65535"}
	l := start(t, config)
	var hosts [2]string
	for i := range hosts {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "reached") }))
		t.Cleanup(server.Close)
		hosts[i] = "localhost:" + server.URL[strings.LastIndex(server.URL, ":")+1:]
	}
	req := shell(l.busybox(t, "plain", ""), fmt.Sprintf("wget -qO- http://%s; wget -qO- http://%s || echo ' and refused'", hosts[0], hosts[1]))
	req.Isolation, req.AllowNetwork = gvisor, hosts[:1]
	require.Equal(t, "reached and refused\n", l.output(t, req))
}

func TestOnlyWorkersThatHaveGVisorGetItsCreates(t *testing.T) {
	dir := clustertest.GVisor(t)
	l := start(t, workers(3, 4))
	req := &apiv1.CreateRequest{Command: []string{"sh", "-c", whichKernel}, Isolation: gvisor}
	_, err := l.Create(t.Context(), req)
	require.ErrorContains(t, err, "no worker has 1000 cpu_millis and 512 memory_mib and gVisor")

	worker := l.cluster.Role(cluster.Worker)[0]
	worker.Kill()
	worker.Command = append(worker.Command, "--gvisor-dir", dir)
	clustertest.Restart(t, l.cluster)
	for range 6 {
		result := l.run(t, req)
		require.Equal(t, "gVisor\n", string(result.Stdout))
	}
	for message, bad := range map[string]*apiv1.CreateRequest{
		`isolation must be "gvisor" or empty`: {Idle: true, Isolation: "gVisor"},
		"memory_mib must be at least 64":      {Idle: true, Isolation: gvisor, MemoryMib: 32},
	} {
		_, err = l.Create(t.Context(), bad)
		require.ErrorIs(t, err, client.ErrBadRequest)
		require.ErrorContains(t, err, message)
	}
}

func TestAnOperatorCanRequireGVisorOfATenant(t *testing.T) {
	config := withGVisor(t, workers(3, 4))
	config.Schedulers = 1
	l := start(t, config)
	req := &apiv1.CreateRequest{Key: "early", Command: []string{"sh", "-c", whichKernel}, RequiredIsolation: gvisor}
	require.Empty(t, l.output(t, req), "a client cannot speak for the operator")
	setIsolation := func(isolation string) {
		tenant, err := l.SetTenant(t.Context(), &apiv1.SetTenantRequest{Name: sandbox.DefaultTenant, Isolation: &isolation})
		require.NoError(t, err)
		require.Equal(t, isolation, tenant.Isolation)
	}
	// gVisor can run none of these.
	group := groupOf(idle("main", l.busybox(t, "service", "")))
	group.Key = "group"
	earlier := map[*apiv1.CreateRequest]string{group: "", {Key: "small", Idle: true, MemoryMib: 32}: "", {Key: "slow", Idle: true, CpuMillis: 50}: ""}
	for req := range earlier {
		sb, err := l.Create(t.Context(), req)
		require.NoError(t, err)
		earlier[req] = sb.Id
	}
	setIsolation(gvisor)
	for req, id := range earlier {
		sb, err := l.Create(t.Context(), req)
		require.NoError(t, err)
		require.Equal(t, id, sb.Id, "a retry finds its sandbox")
		for _, req.Key = range []string{"new", ""} {
			_, err = l.Create(t.Context(), req)
			require.ErrorIs(t, err, client.ErrBadRequest)
			require.ErrorContains(t, err, "under gVisor, which the operator requires,")
		}
	}
	require.Empty(t, l.output(t, req), "a retry finds its sandbox")
	req.Key = ""
	require.Equal(t, "gVisor\n", l.output(t, req))
	setIsolation("")
	require.Empty(t, l.output(t, req))
}

func TestAClusterOrAClientCanGiveGVisorToEverySandboxAndBuild(t *testing.T) {
	for _, byOperator := range []bool{true, false} {
		t.Run(fmt.Sprint("by the operator: ", byOperator), func(t *testing.T) {
			config := withGVisor(t, workers(3, 4))
			if byOperator {
				config.RequireIsolation = gvisor
			}
			l := start(t, config)
			if !byOperator {
				var err error
				l.Client, err = client.New(client.Config{URLs: l.cluster.URLs(), RetryFor: patience, RetryRefusedFor: patience, Isolation: gvisor})
				require.NoError(t, err)
				t.Cleanup(l.Client.Close)
			}
			dir := t.TempDir()
			dockerfile := fmt.Sprintf("FROM %s\nRUN (%s) >/built\n", l.busybox(t, "base", ""), whichKernel)
			require.NoError(t, os.WriteFile(filepath.Join(dir, "Dockerfile"), []byte(dockerfile), 0o644))
			image, err := l.Build(t.Context(), dir, "", nil, io.Discard)
			require.NoError(t, err)
			require.Equal(t, "gVisor\ngVisor\n", l.output(t, shell(image, "cat /built; "+whichKernel)))
		})
	}
}
