package bench_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/lab/bench"
	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// small has a little of everything, and no limits on speed. More fields take the place of %s.
const small = `{"name": "small", "seed": 7, %s
	"fleet": {"schedulers": 2, "workers": [{"count": 4, "slots": 50}]},
	"phases": [{"seconds": 2, "creates_per_s": 20, "arrivals": {"every_s": 1}, "batch": 5},
	           {"seconds": 2, "creates_per_s": 40, "arrivals": "uniform", "batch": 4}],
	"lifetime_s": {"uniform": [0.1, 1]}, "result_bytes": {"uniform": [0, 30000]}, "nonzero_exit_fraction": 0.2,
	"runs": {"count": 3, "zipf": 1.2}, "status_reads": {"per_s": 50, "zipf": 1.1},
	"retries": {"fraction": 0.3, "delay_s": {"fixed": 0.5}, "concurrent_fraction": 0.5, "zipf": 1.1},
	"kills": {"fraction": 0.1, "after_s": {"fixed": 0.2}}}`

const smallOffers = 120

func writeWorkload(t *testing.T, more string) string {
	path := filepath.Join(t.TempDir(), "small.json")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, small, more), 0o644))
	return path
}

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("these faults need root")
	}
}

func TestTheCommandReportsAndItsHistoryChecksAgain(t *testing.T) {
	t.Parallel()
	binary, dir, out := clustertest.Binary(t), clustertest.Dir(t), t.TempDir()
	text, err := exec.Command(binary, "bench", writeWorkload(t, ""), "--dir", dir, "--report", out+"/r.json", "--counters").CombinedOutput()
	require.NoError(t, err, "%s", text)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	require.Contains(t, lines[len(lines)-1], "PASSED small (real sandboxes")

	var fields map[string]any
	require.NoError(t, report.ReadJSON(out+"/r.json", &fields))
	for name := range strings.FieldsSeq(`runtime workers schedulers offered accepted started results_read lost peak_live
		peak_phase_started_per_s worst_second_fraction accept_p99_ms running_p99_ms refuse_p99_ms result_p99_ms
		attempts_per_create violations faults_not_injected`) {
		require.NotNil(t, fields[name], name)
	}
	require.EqualValues(t, smallOffers, fields["offered"])
	require.Equal(t, fields["accepted"], fields["results_read"])
	var saved report.Report
	require.NoError(t, report.ReadJSON(out+"/r.json", &saved))
	for role, counter := range map[string]string{"worker": "disk_writes", "ledger": "raft_bytes_sent", "scheduler": "messages_sent"} {
		require.Positive(t, saved.Counters[role].PerS[counter], role)
		require.Zero(t, saved.Counters[role].Unread, role)
	}
	page, err := os.ReadFile(out + "/r.html")
	require.NoError(t, err)
	require.Contains(t, string(page), "<svg")

	require.NoDirExists(t, dir+"/cluster")
	text, err = exec.Command(binary, "check", dir+"/history").CombinedOutput()
	require.NoError(t, err, "%s", text)
}

func TestAMissedLimitOrAFaultLeftOutFailsTheRun(t *testing.T) {
	t.Parallel()
	w, err := workload.Read(writeWorkload(t, `"then": "cancel", "expect": {"accept_p99_ms": 0.001}, "faults": [
		{"at_s": 1, "for_s": 1, "do": "clock_jump", "role": "worker", "amount": 60},
		{"at_s": 1, "for_s": 2, "do": "pause", "role": "scheduler", "count": 1}],`))
	require.NoError(t, err)
	var progress bytes.Buffer
	r, err := bench.Run(t.Context(), bench.Config{
		Workload: w, Cluster: cluster.Config{Binary: clustertest.Binary(t), Plan: cluster.Plan{TLS: true}}, Dir: clustertest.Dir(t), Progress: &progress,
	})
	require.NoError(t, err, &progress)
	require.False(t, r.Passed)
	require.Empty(t, r.BrokenPromises())
	require.Len(t, r.Violations, 1)
	require.Len(t, r.Faults, 1)
	require.Len(t, r.FaultsNotInjected, 1)
	require.Contains(t, r.FaultsNotInjected[0], "clock_jump")
}

func TestACrashLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	needRoot(t)
	temp := t.TempDir()
	cmd := exec.Command(clustertest.Binary(t), "bench", writeWorkload(t, `"faults": [
		{"at_s": 0, "for_s": 100, "do": "partition", "role": "worker"},
		{"at_s": 1, "for_s": 100, "do": "pause", "role": "store"}],`))
	cmd.Env = append(os.Environ(), "TMPDIR="+temp)
	start(t, cmd, "fault: pause [store]")
	require.NoError(t, cmd.Process.Signal(syscall.SIGKILL))
	require.Eventually(t, func() bool {
		left, _ := filepath.Glob(temp + "/swarmbox-bench-*")
		mounts, _ := os.ReadFile("/proc/self/mounts")
		return len(left) == 0 && !bytes.Contains(mounts, []byte(temp))
	}, time.Minute, 100*time.Millisecond)
}

// start returns once a command has printed a phrase. The command ends with the test.
func start(t *testing.T, cmd *exec.Cmd, phrase string) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	require.NoError(t, cmd.Start())
	read := func() string { text, _ := os.ReadFile(log.Name()); return string(text) }
	t.Cleanup(func() {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		if t.Failed() {
			t.Logf("%v printed:\n%s", cmd.Args, read())
		}
	})
	require.Eventually(t, func() bool { return strings.Contains(read(), phrase) }, 2*time.Minute, 50*time.Millisecond)
}

// TestShards follows "On many machines" in docs/bench.md, with a directory for each machine.
func TestShards(t *testing.T) {
	t.Parallel()
	const shards = 3
	binary, dir := clustertest.Binary(t), t.TempDir()
	swarmbox := func(format string, args ...any) *exec.Cmd {
		return exec.Command(binary, strings.Fields(fmt.Sprintf(format, args...))...)
	}
	path := writeWorkload(t, `"then": "cancel", "faults": [{"at_s": 2, "for_s": 1, "do": "kill", "role": "worker"}],`)

	observer := swarmbox("bench observe --history %s/host --roots %[1]s/roots --machine worker --workers 4", dir)
	start(t, observer, "ready")
	c := clustertest.Start(t, cluster.Config{
		Plan: cluster.Plan{Workers: []cluster.Workers{{Count: 4, Slots: 50}}},
		Prepare: func(n *cluster.Node, cmd *exec.Cmd) error {
			if n.Role == cluster.Worker {
				cmd.Args = append(cmd.Args, "--root", "payload="+dir+"/roots/"+n.Name)
			}
			return nil
		},
	})

	begin := time.Unix(time.Now().Unix()+6, 0)
	parts := dir + "/host"
	var loads []*exec.Cmd
	for i := range shards {
		loads = append(loads, swarmbox("bench load %s --url %s --shard %d/%d --start %d --history %s/load%[3]d",
			path, strings.Join(c.URLs(), ","), i, shards, begin.Unix(), dir))
		start(t, loads[i], "")
		parts += fmt.Sprintf(" %s/load%d", dir, i)
	}
	time.Sleep(time.Until(begin.Add(2 * time.Second)))
	require.NoError(t, os.WriteFile(dir+"/faults.log", crash(t, c.Node("worker-1")), 0o644))
	for _, load := range loads {
		require.NoError(t, load.Wait())
	}
	require.NoError(t, observer.Process.Signal(syscall.SIGTERM))
	require.NoError(t, observer.Wait())

	text, err := swarmbox("bench faults %s/faults.log --history %[1]s/load0", dir).CombinedOutput()
	require.NoError(t, err, "%s", text)
	for i := range 2 {
		findings, err := swarmbox("check --shard %d/2 %s", i, parts).Output()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(fmt.Sprintf("%s/%d.findings.json", dir, i), findings, 0o644))
	}
	r, err := report.Gather([]string{dir})
	require.NoError(t, err)
	require.Empty(t, r.Violations)
	require.True(t, r.Passed, r.FaultsNotInjected)
	require.EqualValues(t, smallOffers, r.Offered)
	require.Equal(t, []string{"worker-1"}, r.Faults[0].Nodes)
}

// crash restarts a node, and returns the fault log's entry for that.
func crash(t *testing.T, n *cluster.Node) []byte {
	now := func() float64 { return float64(time.Now().UnixNano()) / 1e9 }
	entry := map[string]any{"do": "kill", "nodes": []string{n.Name}, "from": now()}
	n.Kill()
	entry["in_force"] = now()
	time.Sleep(time.Second)
	entry["undoing"] = now()
	require.NoError(t, n.Start())
	entry["until"] = now()
	text, err := json.Marshal(entry)
	require.NoError(t, err)
	return text
}

func TestCommandsRunInImages(t *testing.T) {
	needRoot(t)
	t.Parallel()
	path := filepath.Join(t.TempDir(), "agents.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"name": "agents", "seed": 7, "then": "cancel",
		"fleet": {"schedulers": 1, "workers": [{"count": 3, "slots": 10}]},
		"phases": [{"seconds": 3, "creates_per_s": 4, "arrivals": "uniform", "batch": 1}],
		"lifetime_s": {"fixed": 60}, "result_bytes": {"fixed": 100}, "retries": {"refused_for_s": 60},
		"images": {"count": 2, "mib": {"fixed": 1}, "pull_first": true},
		"execs": {"fraction": 1, "pause_s": {"fixed": 0.1}, "lifetime_s": {"fixed": 0}, "output_bytes": {"fixed": 100}}}`), 0o644))
	text, err := exec.Command(clustertest.Binary(t), "bench", path, "--dir", clustertest.Dir(t), "--report", path+".report").CombinedOutput()
	require.NoError(t, err, "%s", text)
	var r report.Report
	require.NoError(t, report.ReadJSON(path+".report", &r))
	require.Positive(t, r.Cases["exec.output"])
}
