package e2e

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

type execEvent struct {
	Stdout, Stderr []byte
	Exit           *result
	Attached       *struct{ Pid int }
}

// execOutput joins the events of a whole call.
func (a api) execOutput(method, path string, body any) (output string, exit result) {
	a.t.Helper()
	r := a.send(method, path, body)
	require.Equal(a.t, 200, r.status, "%s", r.body)
	var event execEvent
	for line := range bytes.Lines(r.body) {
		event = execEvent{}
		require.NoError(a.t, json.Unmarshal(line, &event))
		output += string(event.Stdout) + string(event.Stderr)
	}
	require.NotNil(a.t, event.Exit, "%s", r.body)
	return output, *event.Exit
}

// launch starts a command with a key, and hangs up after its first event.
func (a api) launch(path string, request object) (pid int) {
	a.t.Helper()
	body, _ := json.Marshal(request)
	resp, err := httpClient.Post(a.urls[0]+path+"/exec", "application/json", bytes.NewReader(body))
	require.NoError(a.t, err)
	defer resp.Body.Close()
	var first execEvent
	require.NoError(a.t, json.NewDecoder(resp.Body).Decode(&first))
	require.NotNil(a.t, first.Attached, resp.Status)
	return first.Attached.Pid
}

func (a api) awaitStdout(path string) {
	a.t.Helper()
	resp, err := httpClient.Get(a.urls[0] + path)
	require.NoError(a.t, err)
	defer resp.Body.Close()
	events := json.NewDecoder(resp.Body)
	for event := (execEvent{}); len(event.Stdout) == 0; {
		require.NoError(a.t, events.Decode(&event))
	}
}

func (a api) idle() (id, path string) {
	id = a.create(object{"idle": true}).ID
	return id, "/v1/sandboxes/" + id
}

func TestCommandsWithKeys(t *testing.T) {
	_, a := start(t, cluster.Plan{Workers: workers(2, 8)})
	a.subtest("one execution", testOneExecution)
	a.subtest("stdin, terminals and signals", testControl)
	a.subtest("timeouts", testSetTimeout)
	a.subtest("bad input", testBadExecs)
}

func testOneExecution(t *testing.T, a api) {
	id, path := a.idle()
	request := object{"key": "a/key", "command": sh("echo ran >> runs; printf 12345; until [ -e go ]; do sleep 0.05; done; printf 678 >&2; exit 4")}
	a.launch(path, request)
	a.awaitStdout(path + "/exec?key=a/key") // two streams that are written at once can be sent in either order
	ok[object](a, "PUT", path+"/file", file{Path: "go"})
	for range 2 {
		output, exit := a.execOutput("POST", path+"/exec", request)
		require.Equal(t, "12345678", output)
		require.Equal(t, result{ExitCode: 4, Reason: "completed"}, exit)
	}
	require.Equal(t, "ran\n", string(ok[file](a, "GET", path+"/file?path=runs", nil).Content))
	a.fails(409, "POST", path+"/exec", object{"key": "a/key", "command": sh("other")})
	a.fails(400, "GET", path+"/exec?key=a/key&offset=9", nil)
	a.fails(404, "GET", path+"/exec?key=unknown", nil)

	// Its output can still be read just after the sandbox's end, when nothing new can start.
	ok[sandbox](a, "DELETE", path, nil)
	a.result(id)
	output, _ := a.execOutput("GET", path+"/exec?key=a/key&offset=4", nil)
	require.Equal(t, "5678", output)
	a.fails(409, "POST", path+"/exec", object{"key": "new", "command": sh("true")})
}

type details struct {
	DeadlineUs int64 `json:"deadline_us,string"`
	Commands   []struct {
		Key string
		Pid int
	}
}

func testControl(t *testing.T, a api) {
	_, path := a.idle()
	pid := a.launch(path, object{"key": "cat", "command": sh("echo $$; cat"), "open_stdin": true})
	running := ok[details](a, "GET", path+"/details", nil).Commands
	require.Len(t, running, 1)
	require.Equal(t, pid, running[0].Pid)
	for range 2 {
		ok[object](a, "POST", path+"/exec/stdin", object{"key": "cat", "data": []byte("once "), "offset": 0})
	}
	ok[object](a, "POST", path+"/exec/stdin", object{"key": "cat", "data": []byte("more"), "close": true})
	output, _ := a.execOutput("GET", path+"/exec?key=cat", nil)
	require.Equal(t, strconv.Itoa(pid)+"\nonce more", output)

	a.launch(path, object{"key": "tty", "command": sh(`until [ "$(stty size)" = "40 100" ]; do sleep 0.05; done; read name; echo hello $name`), "terminal": object{}})
	ok[object](a, "POST", path+"/exec/resize", object{"key": "tty", "terminal": object{"rows": 40, "columns": 100}})
	ok[object](a, "POST", path+"/exec/stdin", object{"key": "tty", "data": []byte("you\r")})
	output, _ = a.execOutput("GET", path+"/exec?key=tty", nil)
	require.Equal(t, "you\r\nhello you\r\n", output)

	for signal, want := range map[int]result{15: {ExitCode: 143, Reason: "completed"}, 9: {ExitCode: 137, Reason: "killed"}} {
		key := fmt.Sprint("signal-", signal)
		a.launch(path, object{"key": key, "command": []string{"sleep", "600"}})
		ok[object](a, "POST", path+"/exec/signal", object{"key": key, "signal": signal})
		_, exit := a.execOutput("GET", path+"/exec?key="+key, nil)
		require.Equal(t, want, exit)
	}
	require.Empty(t, ok[details](a, "GET", path+"/details", nil).Commands)
}

func testSetTimeout(t *testing.T, a api) {
	id, path := a.idle()
	later := ok[details](a, "POST", path+"/timeout", object{"timeout_s": 7200})
	require.WithinDuration(t, time.Now().Add(2*time.Hour), time.UnixMicro(later.DeadlineUs), time.Minute)
	ok[details](a, "POST", path+"/timeout", object{"timeout_s": 0.2})
	require.Equal(t, "timeout", a.result(id).Reason)
	a.fails(409, "POST", path+"/timeout", object{"timeout_s": 60})
}

func testBadExecs(t *testing.T, a api) {
	_, path := a.idle()
	a.launch(path, object{"key": "plain", "command": []string{"sleep", "600"}})
	a.fails(400, "POST", "/v1/sandboxes", object{"idle": true, "command": sh("true")})
	a.fails(400, "POST", path+"/exec", object{"command": sh("true"), "open_stdin": true})
	a.fails(400, "POST", path+"/exec", object{"key": "k", "command": sh("true"), "terminal": object{"rows": 70_000}})
	a.fails(400, "GET", path+"/exec", nil)
	a.fails(400, "GET", path+"/exec?key=plain&offset=-1", nil)
	a.fails(400, "POST", path+"/exec/signal", object{"key": "plain", "signal": 65})
	a.fails(400, "POST", path+"/exec/resize", object{"key": "plain", "terminal": object{}})
	a.fails(409, "POST", path+"/exec/stdin", object{"key": "plain", "data": []byte("x")})
	a.fails(400, "POST", path+"/timeout", object{})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

// All the schedulers are killed under a command, again and again, while its input and output flow.
func TestACommandOutlivesItsSchedulers(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 2)})
	id, _ := a.idle()
	box, err := client.New(client.Config{URLs: c.URLs(), RetryFor: patience})
	require.NoError(t, err)
	defer box.Close()
	command, err := box.StartExec(t.Context(), &apiv1.ExecRequest{Id: id, Command: sh("echo ran >> runs; cat"), OpenStdin: true})
	require.NoError(t, err)

	var input, output bytes.Buffer
	for i := range 3_000_000 {
		fmt.Fprintln(&input, i)
	}
	written := make(chan error, 1)
	go func() {
		written <- errors.Join(command.WriteStdin(t.Context(), input.Bytes()), command.CloseStdin(t.Context()))
	}()
	killAt := 0
	exit, err := command.Follow(t.Context(), writerFunc(func(b []byte) (int, error) {
		if output.Len() >= killAt {
			killAt += input.Len() / 4
			for _, scheduler := range c.Role(cluster.Scheduler) {
				scheduler.Kill()
				require.NoError(t, scheduler.Start())
			}
		}
		return output.Write(b)
	}), io.Discard)
	require.NoError(t, err)
	require.NoError(t, <-written)
	require.Zero(t, exit.ExitCode)
	require.True(t, bytes.Equal(input.Bytes(), output.Bytes()), "%d bytes went in, and %d came out", input.Len(), output.Len())
	runs, err := box.ReadFile(t.Context(), id, "runs")
	require.NoError(t, err)
	require.Equal(t, "ran\n", string(runs.Content))
}

func TestAWorkerHoldsNoWholeFile(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 2)})
	id, path := a.idle()
	a.execOutput("POST", path+"/exec", object{"command": sh("truncate -s 100M sparse")})
	peakKB := func() int {
		status, err := os.ReadFile(fmt.Sprint("/proc/", c.Role(cluster.Worker)[0].PID(), "/status"))
		require.NoError(t, err)
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		kb, _ := strconv.Atoi(strings.Fields(peak)[0])
		return kb
	}
	before := peakKB()
	require.Len(t, ok[file](a, "GET", path+"/file?path=sparse", nil).Content, 100<<20)
	require.Less(t, peakKB()-before, 95<<10, "garbage counts too")

	box, err := client.New(client.Config{URLs: c.URLs()})
	require.NoError(t, err)
	defer box.Close()
	content := make([]byte, 48<<20)
	_, _ = rand.Read(content)
	before = peakKB()
	require.NoError(t, box.WriteFile(t.Context(), id, &apiv1.File{Path: "sent", Content: content}))
	var sums bytes.Buffer
	check := &apiv1.ExecRequest{Id: id, Key: "check", Command: sh("sha256sum - sent"), Stdin: content}
	_, err = box.Exec(t.Context(), check, &sums, io.Discard)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("%x  -\n%[1]x  sent\n", sha256.Sum256(content)), sums.String())
	require.Less(t, peakKB()-before, 95<<10, "a request that came whole would be held twice")
	content[len(content)-1]++
	_, err = box.Exec(t.Context(), check, io.Discard, io.Discard)
	require.ErrorIs(t, err, client.ErrConflict, "its key was used with another stdin")
}

func TestASchedulerThatIsStoppedFinishesACommandThatHasNoKey(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 2)})
	_, path := a.idle()
	body, _ := json.Marshal(object{"command": sh("echo began; sleep 2")})
	resp, err := httpClient.Post(a.urls[0]+path+"/exec", "application/json", bytes.NewReader(body))
	require.NoError(t, err)
	defer resp.Body.Close()
	events := json.NewDecoder(resp.Body)
	var event execEvent
	require.NoError(t, events.Decode(&event))

	stopped := make(chan error, 1)
	go func() { stopped <- cluster.Terminate(t.Context(), c.Role(cluster.Scheduler)...) }()
	for event.Exit == nil {
		require.NoError(t, events.Decode(&event))
	}
	require.EqualValues(t, "completed", event.Exit.Reason)
	require.NoError(t, <-stopped)
}
