package images

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func (s session) snapshot(key string) *apiv1.Snapshot {
	s.t.Helper()
	snapshot, err := s.Snapshot(s.t.Context(), s.id, key, 0)
	require.NoError(s.t, err)
	return snapshot
}

func (s session) fork() session {
	s.t.Helper()
	forks, err := s.Fork(s.t.Context(), s.id, "", 1)
	require.NoError(s.t, err)
	require.NoError(s.t, forks[0].Err)
	fork := session{s.lab, s.t, forks[0].Sandbox.Id}
	s.t.Cleanup(fork.kill)
	return fork
}

func (s session) kill() {
	_, _ = s.WithPatience(-1, -1).Kill(context.Background(), s.id) // its worker may be gone
}

// python is a shell command that runs a file of testdata.
func python(t *testing.T, name, redirections string) string {
	program, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return fmt.Sprintf("python3 -B - <<'END' %s\n%s\nEND\n", redirections, program)
}

func TestSnapshots(t *testing.T) {
	const destination = "127.0.0.1:9" // which nothing dials
	config := workers(2, 16)
	config.Flags = map[cluster.Role][]string{cluster.Scheduler: {"--permit-network", destination}}
	l := start(t, config)
	debian, err := imagetest.Debian()
	require.NoError(t, err)
	old := []imagetest.Entry{imagetest.File("old/file", 0o644, "file"), imagetest.Symlink("old/link", "left")}
	for _, dir := range []string{"emptied", "renamed", "moved", "left", "right", "gone"} {
		old = append(old, imagetest.File("old/"+dir+"/a", 0o644, dir), imagetest.File("old/"+dir+"/inner/b", 0o600, dir))
	}
	full, small := l.push(t, "debian", v1.Config{}, debian, imagetest.Layer(old...)), l.busybox(t, "busybox", "note")

	t.Run("exact", func(t *testing.T) {
		parent := l.open(t, &apiv1.CreateRequest{Image: full})
		parent.sh(python(t, "changes.py", ">/dev/shm/log 2>&1 &") + "until [ -e /tmp/ready ]; do kill -0 $! || { cat /dev/shm/log; exit 1; }; sleep 0.05; done")
		describe := func(s session) []string { return strings.Split(s.sh(python(t, "describe.py", "")), "\n") }
		before, fork := describe(parent), parent.fork()
		require.Equal(t, before, describe(fork))
		fork.sh("mv /new/moved /old/left/; mv /old /older; rm /new/.wh.x; echo more >>/new/large; chmod 600 /new/capable; rm -r /inner")
		require.Equal(t, describe(fork), describe(fork.fork()))
		require.Equal(t, before, describe(parent))
	})

	t.Run("the root's owner and mode", func(t *testing.T) {
		const describe = "stat -c '%a %u %g' /"
		parent := l.open(t, &apiv1.CreateRequest{Image: l.push(t, "closed", v1.Config{}, busybox(t), imagetest.Layer(imagetest.Dir(".", 0o700)))})
		require.Equal(t, "755 0 0\n", parent.sh(describe), "as in Docker, a layer has no say")
		parent.sh("chmod 1770 /; chown 5:6 /")
		require.Equal(t, "1770 5 6\n", parent.fork().fork().as("7:6", describe))
	})

	t.Run("with no working directory", func(t *testing.T) {
		parent := l.open(t, &apiv1.CreateRequest{Image: l.push(t, "app", v1.Config{WorkingDir: "/app"}, busybox(t))})
		parent.sh("rmdir /app")
		exit, err := l.Exec(t.Context(), &apiv1.ExecRequest{Id: parent.fork().id, Cwd: "/", Command: []string{"test", "!", "-e", "/app"}}, io.Discard, io.Discard)
		require.NoError(t, err)
		require.Zero(t, exit.ExitCode)
	})

	t.Run("one instant", func(t *testing.T) {
		parent := l.open(t, &apiv1.CreateRequest{Image: small})
		parent.sh("mkdir /m; cd /m; seq 2000 | xargs touch /a z; while :; do echo >>/a; echo >>z; done >/dev/null 2>&1 &")
		for range 10 {
			var first, last int
			fork := parent.fork()
			_, err := fmt.Sscanln(fork.sh("echo $(wc -l </a) $(wc -l </m/z)"), &first, &last)
			require.NoError(t, err)
			require.Contains(t, []int{0, 1}, first-last)
			fork.kill()
		}
	})

	t.Run("beside processes that wait", func(t *testing.T) {
		parent := l.open(t, &apiv1.CreateRequest{Image: full})
		parent.sh(`exec >/dev/null 2>&1; flock /tmp/lock sleep 600 & flock /tmp/lock sleep 600 & sleep 600 & kill -STOP $!
			python3 -c "import os, socket; a, b = socket.socketpair(); f = os.open('/usr/bin/python3', 0); open('/tmp/up', 'w'); os.sendfile(a.fileno(), f, 0, 1 << 22)" &
			until [ -e /tmp/up ]; do sleep 0.05; done; sleep 0.2`)
		_, err := l.WithPatience(-1, -1).Snapshot(t.Context(), parent.id, "", 0)
		require.NoError(t, err)
	})

	t.Run("a stop counts in frozen_s and against no timeout", func(t *testing.T) {
		parent := l.open(t, &apiv1.CreateRequest{Image: small})
		parent.sh("mkdir /m; cd /m; seq 20000 | xargs touch")
		// Each stop wakes the command. On a busy host, one that came as its time ran out would rightly lose the sandbox.
		const timeout, stops = 5 * time.Second, 3
		began, exits := time.Now(), make(chan *apiv1.ExecEvent_Exit, 1)
		command, err := l.StartExec(t.Context(), &apiv1.ExecRequest{Id: parent.id, Command: []string{"sleep", "120"}, TimeoutS: timeout.Seconds()})
		require.NoError(t, err)
		var took time.Duration
		go func() {
			exit, _ := command.Follow(t.Context(), io.Discard, io.Discard)
			took = time.Since(began)
			exits <- exit
		}()
		for range stops {
			parent.snapshot("")
		}
		exit := <-exits
		require.Equal(t, apiv1.Reason_timeout, exit.GetReason())
		require.Positive(t, exit.Usage.FrozenS)
		require.Greater(t, took.Seconds(), timeout.Seconds()+exit.Usage.FrozenS/2)
	})

	t.Run("deep", func(t *testing.T) {
		s := l.open(t, &apiv1.CreateRequest{Image: small})
		for depth := range 20 {
			s.sh(fmt.Sprintf("echo >>/depth; touch /%d", depth))
			fork := s.fork()
			s.kill()
			s = fork
		}
		require.Equal(t, "20 20\n", s.sh("echo $(wc -l </depth) $(ls -d /[0-9]* | wc -l)"))
	})

	t.Run("keys", func(t *testing.T) {
		parent := l.open(t, &apiv1.CreateRequest{Image: small})
		first := parent.snapshot("key")
		parent.sh("echo later >/note")
		require.NotEqual(t, first.Image, parent.snapshot("other").Image)
		require.Equal(t, first.Digest, parent.snapshot("key").Digest)
		parent.kill()
		_, err := l.Wait(t.Context(), parent.id)
		require.NoError(t, err)
		require.Equal(t, first.Digest, parent.snapshot("key").Digest)
		_, err = l.Snapshot(t.Context(), parent.id, "too late", 0)
		require.ErrorIs(t, err, client.ErrConflict)
		result := l.run(t, shell(first.Image, "cat /note"))
		require.Equal(t, [2]string{"note", first.Digest}, [2]string{string(result.Stdout), result.ImageDigest})
	})

	t.Run("a network that was closed stays so", func(t *testing.T) {
		parent := l.open(t, &apiv1.CreateRequest{Image: small, AllowNetwork: []string{destination}})
		require.Equal(t, []string{destination}, parent.snapshot("").Fork.AllowNetwork)
		_, err := l.SetNetwork(t.Context(), parent.id, nil)
		require.NoError(t, err)
		require.Empty(t, parent.snapshot("").Fork.AllowNetwork)
	})

	t.Run("at exit", func(t *testing.T) {
		for script, timeoutS := range map[string]float64{"exit 3": 0, "sleep 60": 1} {
			req := shell(small, "echo last >/note; "+script)
			req.SnapshotAtExit, req.TimeoutS = true, timeoutS
			require.Equal(t, "last\n", l.output(t, shell(l.run(t, req).GetSnapshot(), "cat /note")))
		}
		require.Nil(t, l.run(t, &apiv1.CreateRequest{Image: small, Command: []string{"missing"}, SnapshotAtExit: true}).Snapshot)
	})

	t.Run("retention", func(t *testing.T) {
		snapshot, err := l.Snapshot(t.Context(), l.open(t, &apiv1.CreateRequest{Image: small}).id, "", 2*time.Second)
		require.NoError(t, err)
		time.Sleep(time.Until(time.UnixMicro(snapshot.ExpiresUs + 1)))
		_, err = l.GetSnapshot(t.Context(), snapshot.Image)
		require.ErrorIs(t, err, client.ErrExpired)
		_, err = l.Create(t.Context(), shell(snapshot.Image, "true"))
		require.ErrorContains(t, err, "retention")
	})

	t.Run("bad input", func(t *testing.T) {
		_, err := l.Snapshot(t.Context(), l.open(t, &apiv1.CreateRequest{}).id, "", 0)
		require.ErrorIs(t, err, client.ErrBadRequest)
		_, err = l.Create(t.Context(), &apiv1.CreateRequest{Idle: true, SnapshotAtExit: true})
		require.ErrorIs(t, err, client.ErrBadRequest)

		parent := l.open(t, &apiv1.CreateRequest{Image: full})
		_, err = l.GetSnapshot(t.Context(), parent.snapshot("").Image+"0")
		require.ErrorIs(t, err, client.ErrNotFound)
		for _, beyondLimits := range []string{`python3 -c 'import os; os.makedirs("/bad/" + "d/" * 300)'`, "mkdir /bad; truncate -s 15T /bad/1 /bad/2"} {
			parent.sh(beyondLimits)
			_, err = l.WithPatience(-1, -1).Snapshot(t.Context(), parent.id, "key", 0)
			require.ErrorIs(t, err, client.ErrBadRequest)
			parent.sh("rm -r /bad")
		}
		parent.snapshot("key")
	})
}

func TestOnlyAPendingSnapshotIsLostWithItsWorker(t *testing.T) {
	l := start(t, workers(1, 4))
	parent := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note")})
	parent.sh("echo saved >/note")
	stored, err := l.WaitSnapshot(t.Context(), parent.snapshot("stored").Image)
	require.NoError(t, err)
	require.Equal(t, apiv1.Snapshot_stored, stored.State)

	collectors, worker := l.cluster.Role(cluster.Collector), l.cluster.Role(cluster.Worker)[0]
	for _, node := range collectors {
		node.Kill()
	}
	pending := parent.snapshot("pending")
	require.Equal(t, apiv1.Snapshot_pending, pending.State)
	require.Equal(t, "saved\n", l.open(t, &apiv1.CreateRequest{Image: pending.Image}).sh("cat /note"))
	worker.Kill()
	require.DirExists(t, worker.Dir+"/images")
	require.NoError(t, os.RemoveAll(worker.Dir+"/images"))
	for _, node := range append([]*cluster.Node{worker}, collectors...) {
		require.NoError(t, node.Start())
	}

	lost, err := l.WaitSnapshot(t.Context(), pending.Image)
	require.NoError(t, err)
	require.Equal(t, apiv1.Snapshot_lost, lost.State)
	_, err = l.Create(t.Context(), shell(pending.Image, "true"))
	require.ErrorIs(t, err, client.ErrLost)
	_, err = l.Snapshot(t.Context(), parent.id, "pending", 0)
	require.ErrorIs(t, err, client.ErrLost)
	require.Equal(t, "saved\n", l.output(t, shell(parent.snapshot("stored").Image, "cat /note")))

	layers, err := filepath.Glob(l.cluster.DefaultStore() + "/*/layer-*")
	require.NoError(t, err)
	for _, layer := range layers {
		require.NoError(t, os.Remove(layer))
	}
	lost, err = l.GetSnapshot(t.Context(), stored.Image)
	require.NoError(t, err)
	require.Equal(t, apiv1.Snapshot_lost, lost.State, "the store has lost it")
}

func TestADrainWaitsForPendingSnapshots(t *testing.T) {
	l := start(t, workers(4, 2))
	req := shell(l.busybox(t, "busybox", "note"), "mkdir /m; cd /m; seq 30000 | xargs touch; head -c 100000000 /dev/urandom >/large")
	req.SnapshotAtExit = true
	sb, err := l.Create(t.Context(), req)
	require.NoError(t, err)
	require.NoError(t, l.Drain(t.Context(), sb.Worker))
	result, err := l.WaitResult(t.Context(), sb.Id)
	require.NoError(t, err)
	within(t, "the worker's exit", func() bool { return !l.cluster.Node(sb.Worker).Running() })
	require.Equal(t, "100000000\n", l.output(t, shell(result.GetSnapshot(), "wc -c </large")))
}

func TestASnapshotKeepsAsManyAttributesAsAFileCanHave(t *testing.T) {
	l := start(t, workers(1, 2))
	debian, err := imagetest.Debian()
	require.NoError(t, err)
	const fill = `python3 -c '
import contextlib, os
os.mknod("large"); os.mknod("many")
for size in range(4096, 3000, -1):
    with contextlib.suppress(OSError): os.setxattr("large", "user.a", b"v" * size, os.XATTR_CREATE)
for number in range(300):
    with contextlib.suppress(OSError): os.setxattr("many", f"user.{number:04}", b"")
assert len(os.getxattr("large", "user.a")) > 4000 and len(os.listxattr("many")) > 200'
`
	const describe = `python3 -c 'import os; print([[(key, os.getxattr(name, key)) for key in sorted(os.listxattr(name))] for name in ("large", "many")])'`
	req := shell(l.push(t, "debian:test", v1.Config{WorkingDir: "/tmp"}, debian), fill+describe)
	req.SnapshotAtExit = true
	parent := l.run(t, req)
	require.Zero(t, parent.ExitCode, "%s", parent.Stderr)
	require.Equal(t, string(parent.Stdout), l.output(t, shell(parent.GetSnapshot(), "echo more >>large; "+describe)))
}
