package images

import (
	"errors"
	"io"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func small(image string) *apiv1.CreateRequest {
	return &apiv1.CreateRequest{Image: image, CpuMillis: 100, MemoryMib: 64, DiskMib: 16}
}

func (s session) notice() *apiv1.Notice {
	s.t.Helper()
	lost, err := s.Wait(s.t.Context(), s.id)
	require.NoError(s.t, err)
	require.Equal(s.t, apiv1.State_lost, lost.State)
	return lost.Notice
}

func (s session) recovered(like *apiv1.CreateRequest) session {
	s.t.Helper()
	next, err := s.Recover(s.t.Context(), s.id, like)
	require.NoError(s.t, err)
	return session{s.lab, s.t, next.Id}
}

func TestAMachineThatHasNoticeSavesItsSandboxes(t *testing.T) {
	config := workers(1, 8)
	config.PermitNetwork = []string{"localhost:1024-65535"}
	l := start(t, config)
	m := l.newMachine(t)
	m.alone()
	like := small(l.busybox(t, "spot:1", "hello"))
	like.Env, like.Files, like.AllowNetwork = map[string]string{"A": "b"}, []*apiv1.File{{Path: "state", Content: []byte("first\n")}}, []string{"localhost:5001"}
	between, busy, paused, finishing := l.open(t, like), l.open(t, like), l.open(t, like), l.open(t, like)
	for _, s := range []session{between, busy, paused, finishing} {
		s.sh("echo $SWARMBOX_ID > state")
	}
	_, err := l.Pause(t.Context(), paused.id)
	require.NoError(t, err)
	_, err = l.SetNetwork(t.Context(), between.id, nil)
	require.NoError(t, err)
	inFlight := func(s session, script string) <-chan error {
		ended := make(chan error, 1)
		go func() {
			_, err := l.Exec(t.Context(), &apiv1.ExecRequest{Id: s.id, Command: []string{"sh", "-c", "touch /began; " + script}}, io.Discard, io.Discard)
			ended <- err
		}()
		s.sh("until [ -e /began ]; do sleep 0.01; done")
		return ended
	}
	endless, brief := inFlight(busy, "sleep 3600"), inFlight(finishing, "until [ -e /go ]; do sleep 0.01; done; echo more >> state")
	require.NoError(t, l.cluster.Role(cluster.Worker)[0].Start())

	output, err := m.order(nil, "--notice=60s")
	require.NoError(t, err, output)
	require.Equal(t, apiv1.Notice_saved, between.notice().GetOutcome())
	require.NoError(t, l.WriteFile(t.Context(), finishing.id, &apiv1.File{Path: "/go"}))
	require.NoError(t, <-brief, "a command has some time to end")
	require.ErrorIs(t, <-endless, client.ErrLost)
	for _, s := range []session{between, busy, paused, finishing} {
		snapshot, err := l.GetSnapshot(t.Context(), s.notice().GetSnapshot())
		require.NoError(t, err)
		require.Equal(t, apiv1.Snapshot_stored, snapshot.State, "a loss names only a snapshot that is stored")
		require.ErrorContains(t, l.WriteFile(t.Context(), s.id, &apiv1.File{Path: "late"}), snapshot.Image)
		_, err = l.WaitResult(t.Context(), s.id)
		require.ErrorContains(t, err, "Its processes were not kept, and its files are in "+snapshot.Image)
	}
	output, _ = m.order(nil, "--upgrade")
	require.Regexp(t, "the workers are stopping|no fleet of workers", output)
	m.crash()

	for s, more := range map[session]string{between: "", busy: "", paused: "", finishing: "more\n"} {
		next := s.recovered(like)
		require.Equal(t, s.id+"\n"+more+"b\n", next.sh("cat state; echo $A"))
		require.Equal(t, next.id, s.recovered(like).id)
		details, err := l.Inspect(t.Context(), next.id)
		require.NoError(t, err)
		require.Equal(t, s == between, len(details.Network.GetAllowNetwork()) == 0, "a network that was closed stays so")
	}
}

func TestALossSaysWhyItHasNoSnapshot(t *testing.T) {
	l := start(t, workers(1, 4))
	like := small(l.busybox(t, "spot:2", "hello"))
	unsaved, plain := l.open(t, like), l.open(t, &apiv1.CreateRequest{CpuMillis: 100})
	unsaved.sh("echo work > state")
	plain.sh("true")
	cluster.Each(l.cluster.Role(cluster.Collector), (*cluster.Node).Pause)
	require.ErrorIs(t, l.GiveNotice(t.Context(), "worker-0", 8*24*time.Hour), client.ErrBadRequest)
	require.NoError(t, l.GiveNotice(t.Context(), "worker-0", 24*time.Hour))
	require.Equal(t, "work\n", unsaved.sh("cat state"), "a long notice takes nothing yet")
	began := time.Now()
	output, err := exec.Command(l.cluster.Binary, "drain", "--url", l.cluster.URLs()[0], "--within=4s", "worker-0").CombinedOutput()
	require.NoError(t, err, string(output))
	if err := l.WithPatience(-1, -1).GiveNotice(t.Context(), "worker-0", time.Hour); err != nil { // which changes nothing
		require.True(t, errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrNotFound), "only a worker that has gone fails it: %v", err)
		require.Greater(t, time.Since(began), 2*time.Second, "it cannot have gone yet: %v", err)
	}

	require.Equal(t, apiv1.Notice_no_time, unsaved.notice().GetOutcome())
	require.Equal(t, apiv1.Notice_no_image, plain.notice().GetOutcome())
	_, err = l.Recover(t.Context(), unsaved.id, like)
	require.ErrorIs(t, err, client.ErrLost)
	require.ErrorContains(t, err, "no time")
	cluster.Each(l.cluster.Role(cluster.Collector), (*cluster.Node).Resume)
}
