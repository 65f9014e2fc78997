package e2e

import (
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A packed is a cluster whose one worker has room for one raise.
type packed struct {
	*client.Client
	api
	cluster *cluster.Cluster
}

func startPacked(t *testing.T) packed {
	c, a := start(t, cluster.Plan{Workers: []cluster.Workers{{Count: 1, Slots: 16, CPUMillis: 300}}})
	box, err := client.New(client.Config{URLs: c.URLs(), RetryFor: patience})
	require.NoError(t, err)
	t.Cleanup(func() { box.Close() })
	return packed{box, a, c}
}

func (p packed) idle() string {
	return p.create(object{"idle": true, "cpu_request_millis": 10, "full_cpu_request_millis": 200, "memory_mib": 32}).ID
}

func (p packed) details(id string) *apiv1.Details {
	details, err := p.Inspect(p.t.Context(), id)
	require.NoError(p.t, err)
	return details
}

// enqueue returns once the command waits for its turn.
func (p packed) enqueue(request *apiv1.ExecRequest) (*client.Command, func() (*apiv1.ExecEvent_Exit, error)) {
	command := p.NewCommand(request)
	outcome := sync.OnceValues(func() (*apiv1.ExecEvent_Exit, error) { return command.Follow(p.t.Context(), io.Discard, io.Discard) })
	go outcome()
	within(p.t, patience, "a place in the queue", func() bool { return p.details(request.Id).AwaitedCpuRequestMillis == 200 })
	return command, outcome
}

func (p packed) setRequest(id string, millis uint32) {
	details, err := p.SetCPURequest(p.t.Context(), id, millis)
	require.NoError(p.t, err)
	require.Equal(p.t, millis, details.CpuRequestMillis)
}

func TestCommandsOfPackedSandboxesRunInTurn(t *testing.T) {
	p := startPacked(t)
	holder, ids := p.idle(), []string{p.idle(), p.idle(), p.idle()}
	p.setRequest(holder, 200)
	var outcomes []func() (*apiv1.ExecEvent_Exit, error)
	for _, id := range ids {
		_, outcome := p.enqueue(&apiv1.ExecRequest{Id: id, Command: sh("date +%s%N > began; sleep 0.1; date +%s%N > ended")})
		outcomes = append(outcomes, outcome)
	}
	p.fails(429, "POST", "/v1/sandboxes", object{"idle": true, "cpu_request_millis": 10, "first_attempt": true})
	p.fails(429, "PUT", "/v1/sandboxes/"+ids[0]+"/cpu-request", object{"cpu_request_millis": 20})
	_, exit := p.execOutput("POST", "/v1/sandboxes/"+ids[0]+"/exec", object{"command": sh("test ! -e began"), "background": true})
	require.Zero(t, exit.ExitCode)

	p.setRequest(holder, 10)
	var times []string
	for i, id := range ids {
		exit, err := outcomes[i]()
		require.NoError(t, err)
		require.Positive(t, exit.Usage.QueuedS)
		require.Positive(t, p.details(id).Usage.QueuedS)
		require.EqualValues(t, 10, p.details(id).CpuRequestMillis)
		output, _ := p.execOutput("POST", "/v1/sandboxes/"+id+"/exec", object{"command": sh("cat began ended")})
		times = append(times, strings.Fields(output)...)
	}
	require.Len(t, times, 6)
	require.True(t, slices.IsSorted(times), times)

	p.fails(400, "PUT", "/v1/sandboxes/"+holder+"/cpu-request", object{"cpu_request_millis": 201})
	p.fails(400, "PUT", "/v1/sandboxes/"+holder+"/cpu-request", object{})
	p.fails(400, "POST", "/v1/sandboxes", object{"idle": true, "cpu_request_millis": 20, "full_cpu_request_millis": 10})
	p.fails(400, "POST", "/v1/sandboxes", object{"idle": true, "cpu_request_millis": 10, "full_cpu_request_millis": 301})
}

func TestACommandThatWaitsForItsTurnCanBeEnded(t *testing.T) {
	p := startPacked(t)
	holder, id := p.idle(), p.idle()
	p.setRequest(holder, 200)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		command, outcome := p.enqueue(&apiv1.ExecRequest{Id: id, Command: sh("touch ran")})
		require.NoError(t, command.Signal(t.Context(), signal))
		exit, err := outcome()
		require.NoError(t, err)
		require.Equal(t, apiv1.Reason_killed, exit.Reason)
		require.Zero(t, p.details(id).AwaitedCpuRequestMillis)
	}

	doomed := p.idle()
	_, outcome := p.enqueue(&apiv1.ExecRequest{Id: doomed, Command: sh("true")})
	ok[sandbox](p.api, "DELETE", "/v1/sandboxes/"+doomed, nil)
	_, err := outcome()
	require.ErrorIs(t, err, client.ErrConflict)

	ok[sandbox](p.api, "DELETE", "/v1/sandboxes/"+holder, nil)
	_, ending := p.execOutput("POST", "/v1/sandboxes/"+id+"/exec", object{"command": sh("test ! -e ran")})
	require.Zero(t, ending.ExitCode)
}

func TestAProgramThatTimesOutWhileItsCommandWaitsIsNotScored(t *testing.T) {
	p := startPacked(t)
	holder := p.idle()
	id := p.create(object{"command": sh("sleep 1000"), "cpu_request_millis": 10, "full_cpu_request_millis": 200, "memory_mib": 32}).ID
	p.setRequest(holder, 200)
	p.enqueue(&apiv1.ExecRequest{Id: id, Command: sh("true")})
	within(t, patience, "a long wait", func() bool { return p.details(id).Usage.QueuedS > 1 })
	p.confirm("/v1/sandboxes/"+id+"/timeout", object{"timeout_s": 0.1})
	p.result(id)
	result := ok[struct{ Reason, Unscorable string }](p.api, "GET", "/v1/sandboxes/"+id+"/result", nil)
	require.Equal(t, "timeout", result.Reason)
	require.NotEmpty(t, result.Unscorable)
}

func TestASetOfTheRequestThatIsOvertakenSaysSo(t *testing.T) {
	p := startPacked(t)
	holder, id := p.idle(), p.idle()
	p.setRequest(holder, 200)
	raised := make(chan error, 1)
	go func() {
		_, err := p.SetCPURequest(t.Context(), id, 200)
		raised <- err
	}()
	within(t, patience, "a place in the queue", func() bool { return p.details(id).AwaitedCpuRequestMillis == 200 })
	p.setRequest(id, 10)
	require.ErrorIs(t, <-raised, client.ErrConflict)
}

func TestACommandWaitsForItsTurnForLongerThanItsClientRetries(t *testing.T) {
	const retryFor = 8 * time.Second
	p := startPacked(t)
	holder, id := p.idle(), p.idle()
	p.setRequest(holder, 200)
	hasty := p
	var err error
	hasty.Client, err = client.New(client.Config{URLs: p.cluster.URLs(), RetryFor: retryFor})
	require.NoError(t, err)
	defer hasty.Close()
	command := hasty.NewCommand(&apiv1.ExecRequest{Id: id, Command: sh("true")})
	ended := make(chan error, 1)
	go func() {
		_, err := command.Follow(t.Context(), io.Discard, io.Discard)
		ended <- err
	}()
	within(t, patience+2*retryFor, "a long wait", func() bool { return len(ended) > 0 || p.details(id).Usage.QueuedS > 2*retryFor.Seconds() })
	p.setRequest(holder, 10)
	require.NoError(t, <-ended)
}

func TestAPauseAndARestGiveARaiseBack(t *testing.T) {
	p := startPacked(t)
	server, other := p.idle(), p.idle()
	command, err := p.StartExec(t.Context(), &apiv1.ExecRequest{Id: server, Command: sh("read _; while :; do :; done"), OpenStdin: true})
	require.NoError(t, err)
	_, exit := p.execOutput("POST", "/v1/sandboxes/"+other+"/exec", object{"command": sh("true")})
	require.Zero(t, exit.ExitCode)
	require.EqualValues(t, 10, p.details(server).CpuRequestMillis)
	require.NoError(t, command.WriteStdin(t.Context(), []byte("\n")))
	within(t, patience, "the raise of a command that has woken", func() bool { return p.details(server).CpuRequestMillis == 200 })

	p.confirm("/v1/sandboxes/"+server+"/pause", object{})
	p.setRequest(other, 200)
	require.Equal(t, 429, p.post("/v1/sandboxes/"+server+"/resume", object{}).status)
	p.setRequest(other, 10)
	p.confirm("/v1/sandboxes/"+server+"/resume", object{})
	require.EqualValues(t, 200, p.details(server).CpuRequestMillis)
}

func TestCommandsThatWaitRunOnceThoughTheirSchedulerDies(t *testing.T) {
	p := startPacked(t)
	ids := []string{p.idle(), p.idle(), p.idle(), p.idle(), p.idle(), p.idle()}
	p.setRequest(ids[0], 200)
	var all sync.WaitGroup
	for _, id := range ids[1:] {
		_, outcome := p.enqueue(&apiv1.ExecRequest{Id: id, Command: sh("mkdir once")})
		all.Go(func() {
			exit, err := outcome()
			assert.NoError(t, err)
			assert.Zero(t, exit.GetExitCode())
		})
	}
	for _, scheduler := range p.cluster.Role(cluster.Scheduler) {
		scheduler.Kill()
		require.NoError(t, scheduler.Start())
	}
	p.setRequest(ids[0], 10)
	all.Wait()
}
