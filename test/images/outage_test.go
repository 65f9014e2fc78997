package images

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// An outage has a worker with four slots and no store. Of its image, the worker has busybox, and lacks /large and /opt/sh.
type outage struct {
	lab
	image     string
	bringBack func()
}

func startOutage(t *testing.T) outage {
	o := outage{lab: startOnSmallDisk(t, 512)} // on which nothing is fetched ahead
	large, _ := randomLayer("large", 8)
	padding := make([]byte, 5<<20)
	rand.Read(padding)
	interpreter := imagetest.Layer(imagetest.File("opt/sh", 0o755, "#!/bin/sh\necho ran; exit\n"+string(padding)))
	o.image = o.push(t, "outage:v1", v1.Config{}, busybox(t), large, interpreter)
	o.output(t, o.job("md5sum /bin/sh"))
	o.bringBack = o.takeStoreAway(t)
	return o
}

func (o outage) job(script string) *apiv1.CreateRequest {
	req := shell(o.image, script)
	req.DiskMib = 16
	return req
}

func (o outage) create(t *testing.T, req *apiv1.CreateRequest) session {
	t.Helper()
	sb, err := o.Create(t.Context(), req)
	require.NoError(t, err)
	return session{o.lab, t, sb.Id}
}

func (s session) awaitExit() {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	ended, err := s.Wait(ctx, s.id)
	require.NoError(s.t, err)
	require.Equal(s.t, apiv1.State_exited, ended.State)
}

// startDirectRead leaves a process that no signal can end until its read does.
func (s session) startDirectRead() {
	s.sh(`dd if=/large of=/dev/null bs=1M iflag=direct >/dev/null 2>&1 &
		until ls -l /proc/$!/fd | grep -q /large && grep -q ') D ' /proc/$!/stat; do sleep 0.05; done`)
}

func TestAKillAndATimeoutDoNotWaitForTheStore(t *testing.T) {
	o := startOutage(t)
	neighbour := o.create(t, o.job("sleep 1000"))
	req := o.job("echo out; echo 42 >/answer; sleep 1000")
	req.OutputFiles, req.SnapshotAtExit = []string{"large", "answer"}, true
	killed, late, reader := o.create(t, req.CloneVT()), o.create(t, req), o.create(t, o.job("sleep 1000"))
	reader.startDirectRead()
	for _, s := range []session{killed, late} {
		s.sh("until [ -s /answer ]; do sleep 0.05; done")
	}
	killed.kill()
	reader.kill()
	_, err := o.SetTimeout(t.Context(), late.id, time.Second)
	require.NoError(t, err)
	for _, s := range []session{killed, late, reader} {
		s.awaitExit()
	}

	neighbour.sh("true")
	neighbour.kill()
	for range 4 { // so every slot is free
		o.open(t, &apiv1.CreateRequest{})
	}
	o.bringBack()
	for id, reason := range map[string]apiv1.Reason{killed.id: apiv1.Reason_killed, late.id: apiv1.Reason_timeout} {
		result, err := o.WaitResult(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, reason, result.Reason)
		require.Equal(t, "out\n42\n", string(result.Stdout)+string(result.Files[0].Content))
		require.Equal(t, "large", result.UnreadFiles[0].Path)
		require.Equal(t, apiv1.Snapshot_stored, o.finalState(t, result.GetSnapshot()))
	}
}

func TestAFencedWorkerJoinsAgainWithoutTheStore(t *testing.T) {
	o := startOutage(t)
	o.create(t, o.job("sleep 1000")).startDirectRead()
	require.NoError(t, syscall.Kill(o.worker().PID(), syscall.SIGSTOP))
	time.Sleep(timing.FenceWithin)
	require.NoError(t, syscall.Kill(o.worker().PID(), syscall.SIGCONT))
	o.create(t, shell("", "true")).awaitExit()
	o.create(t, o.job("true")).awaitExit()
}

func TestAJobThatBringsItsScriptIsRefusedUntilTheInterpreterIsHere(t *testing.T) {
	o := startOutage(t)
	req := &apiv1.CreateRequest{Image: o.image, DiskMib: 16, Command: []string{"/run"}, Files: []*apiv1.File{{Path: "run", Executable: true, Content: []byte("#!/opt/sh\n")}}}
	for range 10 { // the first create of any new program is refused
		_, err := o.WithPatience(patience, -1).Create(t.Context(), req.CloneVT())
		require.ErrorIs(t, err, client.ErrRefused)
		time.Sleep(200 * time.Millisecond)
	}
	o.bringBack()
	require.Equal(t, "ran\n", o.output(t, req))
}

// The fork's worker takes its program for the one that it has started in the parent.
func TestAStartOutlastsAnOutage(t *testing.T) {
	o := startOutage(t)
	parent := o.open(t, &apiv1.CreateRequest{Image: o.image, DiskMib: 16})
	parent.sh("ln -sf /opt/sh /bin/sleep")
	fork := o.create(t, &apiv1.CreateRequest{Image: parent.snapshot("").Image, DiskMib: 16, Command: []string{"sleep"}, TimeoutS: 20})
	time.Sleep(35 * time.Second) // a start has 30 s
	o.bringBack()
	result, err := o.WaitResult(t.Context(), fork.id)
	require.NoError(t, err)
	require.Equal(t, "ran\n", string(result.Stdout))
}

func TestASilentRegistryHoldsBackNoOtherCreateOfAStream(t *testing.T) {
	l := start(t, workers(1, 4))
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	conn := rpc.Network{}.DialPublic(strings.TrimPrefix(l.cluster.URLs()[0], "http://"))
	defer conn.Close()
	within(t, "a plain create that is answered first", func() bool { // on a busy machine one can take as long as the look-up
		image := fmt.Sprint(silent.Addr(), "/", strings.ToLower(rand.Text()))
		stream, err := apiv1.NewSwarmboxClient(conn).CreateStream(t.Context(), &apiv1.CreateBatchRequest{Requests: []*apiv1.CreateRequest{shell("", "true"), shell(image, "true")}})
		require.NoError(t, err)
		first, err := stream.Recv()
		require.NoError(t, err)
		return len(first.Answers) == 1 && first.Answers[0].Sandbox != nil
	})
}

func TestASleeperThatWakesToWaitForItsImageIsStalled(t *testing.T) {
	l := startOnDemand(t, 1)
	large, sum := randomLayer("large", 8)
	// It first reads all else that it will need.
	req := shell(l.push(t, "sleeper:v1", v1.Config{}, busybox(t), large), "cat /bin/sh >/dev/null; touch ready; sleep 4; sha256sum < /large")
	req.TimeoutS = 7
	sb, err := l.Create(t.Context(), req)
	require.NoError(t, err)
	session{l, t, sb.Id}.sh("until [ -e ready ]; do sleep 0.05; done")
	bringBack := l.takeStoreAway(t)
	time.Sleep(9 * time.Second)
	bringBack()
	result, err := l.WaitResult(t.Context(), sb.Id)
	require.NoError(t, err)
	require.Equal(t, sum, string(result.Stdout), result.Reason)
	require.True(t, result.Usage.Starved, result.Usage)
}

func TestAServerOfImagesThatStandsStillStarvesItsReader(t *testing.T) {
	l := start(t, workers(1, 1))
	req := shell(l.busybox(t, "held:v1", "note"), "touch ready; until [ -e end ]; do dd if=/bin/sh of=/dev/null bs=4k count=1 iflag=direct; sleep 0.05; done; exit 1")
	req.WholeImage, req.DiskMib, req.TimeoutS = true, 16, 2*patience.Seconds()
	sb, err := l.Create(t.Context(), req)
	require.NoError(t, err)
	s := session{l, t, sb.Id}
	s.sh("until [ -e ready ]; do sleep 0.05; done")
	server := l.imageServer(t)
	require.NoError(t, syscall.Kill(server, syscall.SIGSTOP))
	within(t, "the reader to be starved", func() bool {
		details, err := l.Inspect(t.Context(), sb.Id)
		require.NoError(t, err, "the server dies if it is stopped for a lease")
		return details.Usage.GetStarved()
	})
	require.NoError(t, syscall.Kill(server, syscall.SIGCONT))
	require.NoError(t, l.WriteFile(t.Context(), sb.Id, &apiv1.File{Path: "end"}))
	result, err := l.WaitResult(t.Context(), sb.Id)
	require.NoError(t, err)
	require.NotEmpty(t, result.Unscorable, result)
}
