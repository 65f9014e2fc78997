package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/cli/demo"
)

// output can be read while a command writes it.
type output struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (o *output) Write(b []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(b)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

// A command is one run of swarmbox.
type command struct {
	*exec.Cmd
	t              *testing.T
	stdout, stderr output
	exited         chan struct{}
}

func swarmbox(t *testing.T, args ...string) *command {
	c := &command{Cmd: exec.Command(clustertest.Binary(t), args...), t: t}
	c.Stdout, c.Stderr = &c.stdout, &c.stderr
	c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return c
}

// begin starts the command, which is stopped when the test ends.
func (c *command) begin() *command {
	c.exited = make(chan struct{})
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Pdeathsig fires when this thread ends, so let nobody else end it
		started <- c.Start()
		_ = c.Wait()
		close(c.exited)
	}()
	require.NoError(c.t, <-started)
	c.t.Cleanup(func() {
		_ = c.Process.Signal(syscall.SIGINT) // so that workers do not drain
		_ = c.Process.Signal(syscall.SIGTERM)
		<-c.exited
		require.NotContains(c.t, c.stderr.String(), "DATA RACE")
	})
	return c
}

func (c *command) running() bool {
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// exits waits for the command to end with this code, and starts it first if need be.
func (c *command) exits(code int) *command {
	c.t.Helper()
	if c.exited == nil {
		c.begin()
	}
	within(c.t, 3*patience, c.String()+" to exit", func() bool { return !c.running() })
	require.Equal(c.t, code, c.ProcessState.ExitCode(), "%s\n%s%s", c, &c.stdout, &c.stderr)
	return c
}

func (c *command) succeeds() string {
	c.t.Helper()
	return c.exits(0).stdout.String()
}

func (c *command) failsWith(code int, mention string) {
	c.t.Helper()
	require.Contains(c.t, c.exits(code).stderr.String(), mention)
}

func (c *command) signal(signal syscall.Signal) *command {
	sendSignal(c.t, c.Process.Pid, signal)
	return c
}

func (c *command) waitToPrint(text string) {
	c.t.Helper()
	within(c.t, 2*patience, "it to print "+text, func() bool {
		require.True(c.t, c.running(), "%s", &c.stderr)
		return strings.Contains(c.stdout.String(), text)
	})
}

func parse[T any](t *testing.T, text string) (v T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &v), text)
	return v
}

// cli makes commands that use one cluster.
type cli func(t *testing.T, name string, args ...string) *command

func TestCommands(t *testing.T) {
	c, a := start(t, cluster.Plan{})
	cli := func(t *testing.T, name string, args ...string) *command {
		return swarmbox(t, append([]string{name, "--dir", c.Dir}, args...)...)
	}
	a.subtest("run", func(t *testing.T, _ api) { testRun(t, cli) })
	a.subtest("interrupt", func(t *testing.T, _ api) { testInterrupt(t, cli) })
	a.subtest("no owner", func(t *testing.T, _ api) { testNothingRunsOnWithNoOwner(t, cli) })
	a.subtest("create in doubt", func(t *testing.T, a api) { testRunUndoesACreateInDoubt(t, a, c.URLs()) })
	a.subtest("agent", func(t *testing.T, _ api) { testAgentCommands(t, cli) })
	a.subtest("a sandbox's life", func(t *testing.T, a api) { testLife(t, a, cli) })
	a.subtest("feed", func(t *testing.T, a api) { testFeedCommand(t, a, cli) })
	a.subtest("fleet", func(t *testing.T, _ api) {
		require.Regexp(t, `(?m)^0 +ok +3 +\d+/24 `, cli(t, "status").succeeds())
		require.Regexp(t, `(?m)^worker-2 +0 +\S+ +\d/8 .* linux +yes`, cli(t, "nodes").succeeds())
		require.Len(t, parse[struct{ Workers []object }](t, cli(t, "nodes", "--json").succeeds()).Workers, 3)
		cli(t, "drain", "nobody").failsWith(1, "nobody")
	})
	a.subtest("finding the cluster", func(t *testing.T, _ api) {
		run := swarmbox(t, "run", "echo", "-n", "hi")
		run.Env = append(os.Environ(), "SWARMBOX_URL=http://127.0.0.1:1,"+c.URLs()[0])
		require.Equal(t, "hi", run.succeeds())
		swarmbox(t, "ls", "--dir", t.TempDir()).failsWith(1, "swarmbox up")
		swarmbox(t, "ls", "--url", "127.0.0.1:1", "--retry-for", "0").failsWith(1, "connection refused")
	})
}

func testRun(t *testing.T, cli cli) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "task"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "task", "go.sh"), []byte("#!/bin/sh\ncat; echo $A >&2; echo 42 >answer; exit 3"), 0o755))
	run := cli(t, "run", "-i", "-e", "A=b,c", "-f", "task", "-o", "answer", "--", "task/go.sh")
	run.Dir, run.Stdin = dir, strings.NewReader("piped")
	run.exits(3)
	require.Equal(t, "piped", run.stdout.String())
	require.Equal(t, "b,c\n", run.stderr.String())
	answer, err := os.ReadFile(filepath.Join(dir, "answer"))
	require.NoError(t, err)
	require.Equal(t, "42\n", string(answer))

	r := parse[result](t, cli(t, "run", "--json", "--key", "k", "-l", "a=b", "--", "echo", "hi").succeeds())
	require.Equal(t, "hi\n", string(r.Stdout))
	require.Equal(t, map[string]string{"a": "b"}, r.Labels)

	cli(t, "run", "--key", "k", "--", "false").failsWith(125, "conflict")
	cli(t, "run", "--memory-mib", "1000000", "--", "true").failsWith(125, "no worker")
	cli(t, "run", "-o", "unmade", "--", "true").failsWith(125, `lacks the output files ["unmade"]`)
	cli(t, "run", "-o", "unmade", "--", "false").failsWith(1, `lacks the output files ["unmade"]`)
	cli(t, "run", "-f", "missing", "--", "true").failsWith(125, "missing")
	cli(t, "run", "--timeout", "100ms", "--", "sleep", "600").failsWith(128+9, "timeout")
}

func testInterrupt(t *testing.T, cli cli) {
	s := newSleepers()
	run := cli(t, "run", "sleep", s.mark, "0").begin()
	s.waitFor(t, 1)
	run.signal(syscall.SIGINT).failsWith(125, "killed")
	s.waitFor(t, 0)
}

func testNothingRunsOnWithNoOwner(t *testing.T, cli cli) {
	unread, closedPipe, err := os.Pipe()
	require.NoError(t, err)
	defer closedPipe.Close()
	require.NoError(t, unread.Close())
	directory, err := os.Open("/") // which cannot be read
	require.NoError(t, err)
	defer directory.Close()

	id := strings.TrimSpace(cli(t, "run", "--idle").succeeds())
	for _, spoil := range []func(*command){
		func(c *command) { c.Stdout = closedPipe },
		func(c *command) { c.Stderr = closedPipe },
		func(c *command) { c.Stdin = directory },
	} {
		exec := cli(t, "exec", "-i", id, "--", "sh", "-c", "echo out; echo err >&2; sleep 600")
		spoil(exec)
		exec.exits(125)
	}
	within(t, patience, "the commands to end", func() bool { return !strings.Contains(cli(t, "inspect", id).succeeds(), "sleep") })
	cli(t, "kill", id).succeeds()

	detached := cli(t, "run", "--idle", "--run", "unowned")
	detached.Stdout = closedPipe
	detached.failsWith(125, "broken pipe")
	within(t, patience, "the sandbox to end", func() bool { return strings.Contains(cli(t, "ls", "--run", "unowned").succeeds(), "killed") })
}

func testLife(t *testing.T, a api, cli cli) {
	detached := func() string {
		return strings.TrimSpace(cli(t, "run", "-d", "--run", "life", "-l", "a=b", "--", "sh", "-c", "echo up; sleep 600").succeeds())
	}
	id, other := detached(), detached()
	require.Equal(t, "-d -- -i\n", cli(t, "exec", id, "echo", "-d", "--", "-i").succeeds())
	cli(t, "snapshot", "--keep=1h", "snapshot:"+id).failsWith(1, "cannot change one that exists")
	require.Equal(t, "/usr\n", cli(t, "exec", id, "--cwd", "/usr", "--", "pwd").succeeds())
	exec := cli(t, "exec", "-i", id, "--", "sh", "-c", "tr a-z A-Z; exit 5")
	exec.Stdin = strings.NewReader("loud")
	require.Equal(t, "LOUD", exec.exits(5).stdout.String())

	a.waitForState(id, "running")
	require.Regexp(t, id+` +life +worker-\d +running +- +- +a=b`, cli(t, "status", id).succeeds())
	require.Regexp(t, `(?m)^life +\d +0 +0 +0$`, cli(t, "ls").succeeds())
	cli(t, "results", id).failsWith(1, "not found")

	cli(t, "kill", id).succeeds()
	require.Equal(t, "up\n", cli(t, "results", "--follow", id).succeeds())
	require.Equal(t, id, parse[sandbox](t, cli(t, "ls", "--run", "life", "--state", "exited", "--json").succeeds()).ID)
	cli(t, "exec", id, "true").failsWith(125, "conflict")

	cli(t, "kill").failsWith(1, "--run")
	cli(t, "kill", "--run", "life").succeeds()
	require.Equal(t, "killed", a.result(other).Reason)
	cli(t, "status", other, "made-up").failsWith(1, "made-up")
}

func testAgentCommands(t *testing.T, cli cli) {
	id := strings.TrimSpace(cli(t, "run", "--idle").succeeds())
	key := strings.TrimSpace(cli(t, "exec", "-d", id, "--", "sh", "-c", "echo early; exec sleep 600").succeeds())
	require.Regexp(t, key+` +\d+ +sh -c`, cli(t, "inspect", "--set-timeout", "2h", id).succeeds())
	terminal := cli(t, "exec", "-t", id, "--", "sh", "-c", "read word; tty; echo $word$word")
	terminal.Stdin = strings.NewReader("ha\n")
	require.Contains(t, terminal.succeeds(), "/dev/pts/0\r\nhaha")
	unfinishedLine := cli(t, "exec", "-t", id, "--", "wc", "-c")
	unfinishedLine.Stdin = strings.NewReader("one\ntwo")
	require.Contains(t, unfinishedLine.succeeds(), "7\r\n")
	for _, shell := range []string{"sh", "bash"} {
		script := cli(t, "exec", "-t", id, "--", shell)
		script.Stdin = strings.NewReader("sleep 0.3\necho $((6*7))")
		require.Contains(t, script.succeeds(), "42\r\n", shell)
	}
	cli(t, "signal", id, key, "nonsense").failsWith(1, "no signal")
	cli(t, "signal", id, key, "term").succeeds()
	require.Equal(t, "rly\n", cli(t, "attach", "--offset", "2", id, key).exits(128+15).stdout.String())

	cli(t, "exec", "-d", id, "--", "python3", "-c", insideServer).succeeds()
	cli(t, "run", "--allow-network", "model.example:80", "true").failsWith(125, "--permit-network")
	cli(t, "forward", id, "http").failsWith(1, "not a port")
	forward := cli(t, "forward", id, "8000").begin()
	forward.waitToPrint("\n")
	within(t, patience, "an answer from inside", func() bool {
		return newAPI(t, []string{"http://" + strings.TrimSpace(forward.stdout.String())}).send("POST", "/", "body").status == 201
	})

	s := newSleepers()
	exec := cli(t, "exec", id, "sleep", s.mark, "0").begin()
	s.waitFor(t, 1)
	exec.signal(syscall.SIGINT).failsWith(125, "killed")
	s.waitFor(t, 0)
	cli(t, "kill", id).succeeds()
}

func testFeedCommand(t *testing.T, a api, cli cli) {
	follow := cli(t, "results", "--run", "fed", "--follow").begin()
	first := a.create(echo("fed", 1)).ID
	follow.waitToPrint(first)
	cursor := parse[page](t, cli(t, "results", "--run", "fed", "--json").succeeds()).Cursor

	second := a.create(echo("fed", 2)).ID
	follow.waitToPrint(second)
	require.Regexp(t, second+` +0 +completed +\S+ +"2"`, follow.signal(syscall.SIGINT).succeeds())
	requireEchoes(t, parse[page](t, cli(t, "results", "--run", "fed", "--json", "--cursor", cursor).succeeds()), []string{second})
}

func TestCommandsReportALossRatherThanHang(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 2)})
	s := newSleepers()
	cluster.Each(c.Role(cluster.Collector), (*cluster.Node).Kill)
	unshipped := a.waitForState(a.create(echo("r", 1)).ID, "exited").ID
	idle := a.waitForState(strings.TrimSpace(swarmbox(t, "run", "--dir", c.Dir, "--idle").succeeds()), "running").ID
	results := swarmbox(t, "results", "--dir", c.Dir, "--follow", unshipped).begin()
	run := swarmbox(t, "run", "--dir", c.Dir, "sleep", s.mark, "0").begin()
	s.waitFor(t, 1)

	c.Node("worker-0").Kill()
	run.failsWith(125, "lost")
	results.failsWith(1, "lost")
	for _, id := range []string{idle, unshipped} {
		swarmbox(t, "results", "--dir", c.Dir, id).failsWith(1, "swarmbox: lost:")
	}
	require.Contains(t, swarmbox(t, "status", "--dir", c.Dir, unshipped).succeeds(), "exited (result lost)")

	clustertest.Restart(t, c)
	require.Equal(t, "1", string(a.result(unshipped).Stdout))
	require.NotContains(t, swarmbox(t, "status", "--dir", c.Dir, unshipped).succeeds(), "lost")
	require.Equal(t, "1", swarmbox(t, "results", "--dir", c.Dir, unshipped).succeeds())
}

func TestCommandsWithNoClusterFailOnAFullDisk(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer full.Close()
	for _, name := range []string{"version", "--version", "help"} {
		c := swarmbox(t, name)
		c.Stdout = full
		c.failsWith(1, "no space left")
	}
}

func TestDemoVerifiesAndCleansUp(t *testing.T) {
	t.Parallel()
	temp := t.TempDir()
	demo := swarmbox(t, "demo", "--sandboxes", "200")
	demo.Env = append(os.Environ(), "TMPDIR="+temp)
	require.Contains(t, demo.succeeds(), "200 real sandboxes")
	left, err := os.ReadDir(temp)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestDemoFitsASmallMachineAndWaitsForRoom(t *testing.T) {
	small, _ := start(t, cluster.Plan{Workers: []cluster.Workers{{Count: 1, Slots: 1, MemoryMiB: 64}}})
	impatient, err := client.New(client.Config{URLs: small.URLs(), RetryRefusedFor: -1})
	require.NoError(t, err)
	defer impatient.Close()
	require.NoError(t, demo.Run(t.Context(), impatient, 3, io.Discard))
}
