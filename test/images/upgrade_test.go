package images

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A machine has one worker under `swarmbox fleet`.
type machine struct {
	lab
	t         *testing.T
	dir, host string
	fleet     *exec.Cmd
}

func (l lab) newMachine(t *testing.T) *machine {
	m := &machine{lab: l, t: t, dir: clustertest.Dir(t), host: fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))}
	m.boot()
	m.awaitWorkers("m-0")
	return m
}

func (m *machine) command(flags ...string) *exec.Cmd {
	return exec.Command(m.cluster.Binary, slices.Concat([]string{"fleet", "worker", "--ledgers", m.cluster.Ledgers.String(), "--dir", m.dir,
		"--advertise-host", m.host, "--machine", "m", "--metrics-base-port", "12000"}, flags,
		[]string{"--", "--slots=8", "--cpu-millis=3000", "--spare-slots=4", cluster.UnboundedScratch})...)
}

func (m *machine) boot() {
	fleet := m.command()
	fleet.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	require.NoError(m.t, fleet.Start())
	m.fleet = fleet
	m.t.Cleanup(func() { _, _ = fleet.Process.Signal(os.Interrupt), fleet.Wait() })
}

// crash returns once its workers, which die with their fleet, have let go of their ports.
func (m *machine) crash() {
	_ = m.fleet.Process.Kill() // it may have drained
	for _, port := range []string{"10000", "10001", "10002", "12000"} {
		within(m.t, "port "+port, func() bool {
			listener, err := net.Listen("tcp", m.host+":"+port)
			return err == nil && listener.Close() == nil
		})
	}
}

func (m *machine) order(env []string, flags ...string) (string, error) {
	command := m.command(flags...)
	command.Env = append(os.Environ(), env...)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (m *machine) upgrade() {
	output, err := m.order(nil, "--upgrade")
	require.NoError(m.t, err, output)
}

// awaitWorkers returns once the cluster has just these of the machine's, and so has the machine's disk.
func (m *machine) awaitWorkers(names ...string) {
	m.t.Helper()
	within(m.t, fmt.Sprint(names), func() bool {
		fleet, err := m.Fleet(m.t.Context())
		require.NoError(m.t, err)
		var found []string
		for _, w := range fleet.Workers {
			if strings.HasPrefix(w.Name, "m-") {
				found = append(found, w.Name)
			}
		}
		dirs, _ := filepath.Glob(m.dir + "/worker/m-*")
		return slices.Equal(slices.Sorted(slices.Values(found)), names) && len(dirs) == len(names)
	})
}

// alone drains the cluster's own worker.
func (m *machine) alone() {
	worker := m.cluster.Role(cluster.Worker)[0]
	require.NoError(m.t, cluster.Terminate(m.t.Context(), worker))
}

// metrics returns those of the worker that has the port, once that is not draining.
func (m *machine) metrics() (text string) {
	get := func(path string) bool {
		response, err := http.Get("http://" + m.host + ":12000" + path)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		text = string(body)
		return response.StatusCode == http.StatusOK
	}
	within(m.t, "metrics", func() bool { return get("/readyz") && get("/metrics") })
	return text
}

func (s session) worker() string {
	sb, err := s.Get(s.t.Context(), s.id)
	require.NoError(s.t, err)
	return sb.Worker
}

func TestAnUpgradeLosesNoSandboxAndRefusesNoCreate(t *testing.T) {
	l := start(t, workers(1, 1))
	m := l.newMachine(t)
	m.alone()
	image := l.busybox(t, "upgraded:1", "hello")
	oneCore := func() *apiv1.CreateRequest {
		return &apiv1.CreateRequest{Image: image, CpuMillis: 1000, MemoryMib: 64, DiskMib: 16}
	}
	first := l.open(t, oneCore())
	first.sh("echo kept > /file; cat /note /bin/* > /dev/null")

	creating, stop := context.WithCancel(t.Context())
	var workers []string
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ; creating.Err() == nil; time.Sleep(20 * time.Millisecond) {
			req := shell(image, "cat /note")
			req.CpuMillis, req.MemoryMib, req.DiskMib = 100, 64, 16
			sb, err := l.Create(t.Context(), req)
			if !assert.NoError(t, err) {
				return
			}
			result, err := l.WaitResult(t.Context(), sb.Id)
			assert.NoError(t, err)
			assert.Equal(t, "hello", string(result.GetStdout()))
			workers = append(workers, sb.Worker)
		}
	}()
	output, err := m.order([]string{"SWARMBOX_SPOOL_MIB=1"}, "--upgrade")
	require.Error(t, err)
	require.Contains(t, output, "--spool-mib must be at least", "a bad upgrade says why, and changes nothing")
	output, _ = m.order(nil, "--upgrade", "--count=2")
	require.Contains(t, output, "an upgrade cannot change")
	m.awaitWorkers("m-0")

	m.upgrade()
	second := l.open(t, oneCore())
	note, err := l.ReadFile(t.Context(), second.id, "/note") // a command's output would keep its worker for a minute
	require.NoError(t, err)
	require.Equal(t, "hello", string(note.Content))
	require.Contains(t, m.metrics(), "\nswarmbox_image_fetched_bytes_total 0\n", "the new worker has the old one's images, and its port")
	require.Equal(t, "m-1000", second.worker())
	m.upgrade()
	m.awaitWorkers("m-0", "m-1000", "m-2000")
	stop()
	<-done
	require.Subset(t, workers, []string{"m-0", "m-1000"})

	third := l.open(t, oneCore())
	_, err = l.WithPatience(patience, -1).Create(t.Context(), shell(image, "true"))
	require.ErrorIs(t, err, client.ErrRefused, "three generations have three cores between them")
	require.Equal(t, "kept\n", first.sh("cat /file"))
	require.Equal(t, "m-2000", third.worker())
	_, err = l.Kill(t.Context(), second.id)
	require.NoError(t, err)
	require.Equal(t, "hello", l.output(t, shell(image, "cat /note")), "in the room that an older one has freed")
	m.awaitWorkers("m-0", "m-2000")

	// After a crash of the machine the newest goes on, and the oldest only sends what it has.
	m.crash()
	m.boot()
	m.awaitWorkers("m-2000")
	m.upgrade()
	m.awaitWorkers("m-0")
	require.Equal(t, "hello", l.output(t, shell(image, "cat /note")))
}
