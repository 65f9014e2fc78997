package images

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func (s session) snapshotAndEnd(key string) *apiv1.Snapshot {
	s.t.Helper()
	snapshot, err := s.SnapshotAndEnd(s.t.Context(), s.id, key, 0)
	require.NoError(s.t, err)
	return snapshot
}

// withOneScheduler is for a create just after a snapshot has been deleted or lost. Other schedulers may go on creating in it for a time.
func withOneScheduler(config cluster.Config) cluster.Config {
	config.Schedulers = 1
	return config
}

// lowerLayers counts those of its root.
func (s session) lowerLayers() int {
	return strings.Count(s.sh("grep '^overlay / ' /proc/mounts"), "lowerdir")
}

// changeAtRandom checks the sandbox's files against a model, and returns that of its files afterwards.
func (s session) changeAtRandom(model []byte, seed uint64, changes int, forked ...string) []byte {
	s.t.Helper()
	program, err := os.ReadFile("testdata/model.py")
	require.NoError(s.t, err)
	var next, complaint bytes.Buffer
	command := append([]string{"python3", "-Bc", string(program), fmt.Sprint(seed), fmt.Sprint(changes)}, forked...)
	exit, err := s.Exec(s.t.Context(), &apiv1.ExecRequest{Id: s.id, Command: command, Stdin: model, TimeoutS: patience.Seconds()}, &next, &complaint)
	require.NoError(s.t, err)
	require.Zero(s.t, exit.ExitCode, "%s", &complaint)
	return next.Bytes()
}

// modelRuns gives each run of go test -count a seed of its own.
var modelRuns atomic.Uint64

// checkAgainstAModel ends by wiping the one worker.
func (l lab) checkAgainstAModel(t *testing.T, image string) {
	seed := modelRuns.Add(1)
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	open := func(image string) session { return l.open(t, &apiv1.CreateRequest{Image: image, DiskMib: 256}) }

	const generations, changes = 12, 150
	models := map[string][]byte{}
	s := open(image)
	var model []byte
	for range generations {
		model = s.changeAtRandom(model, random.Uint64(), changes, "forked")
		parent, ends := s, random.IntN(2) == 0
		snapshot, err := l.CreateSnapshot(t.Context(), &apiv1.CreateSnapshotRequest{Id: parent.id, End: ends})
		require.NoError(t, err)
		s = open(snapshot.Image)
		if !ends {
			parent.changeAtRandom(model, random.Uint64(), changes)
			parent.kill()
		}
		if random.IntN(3) == 0 { // which its descendants outlive
			require.NoError(t, l.RemoveImage(t.Context(), snapshot.Image, nil))
		} else {
			models[snapshot.Image] = model
		}
	}
	s.changeAtRandom(model, 0, 0)

	// A worker with an empty disk has only what was packed.
	for image := range models {
		stored, err := l.WaitSnapshot(t.Context(), image)
		require.NoError(t, err)
		require.Equal(t, apiv1.Snapshot_stored, stored.State)
	}
	worker := l.cluster.Role(cluster.Worker)[0]
	worker.Kill()
	require.NoError(t, os.RemoveAll(worker.Dir+"/images"))
	require.NoError(t, worker.Start())
	for image, model := range models {
		s := open(image)
		s.changeAtRandom(model, 0, 0)
		s.kill()
	}
}

func TestASnapshotThatEndsItsSandbox(t *testing.T) {
	l := start(t, workers(1, 8))
	debian, err := imagetest.Debian()
	require.NoError(t, err)
	old := []imagetest.Entry{imagetest.File("old/file", 0o644, "file"), imagetest.Symlink("old/link", "left")}
	for _, dir := range []string{"emptied", "renamed", "moved", "left", "right", "gone"} {
		old = append(old, imagetest.File("old/"+dir+"/a", 0o644, dir), imagetest.File("old/"+dir+"/inner/b", 0o600, dir))
	}
	for i := range 27 {
		old = append(old, imagetest.File(fmt.Sprintf("m/%c/%c/%c", 'a'+i/9, 'a'+i/3%3, 'a'+i%3), 0o644, fmt.Sprint(i)))
	}
	full, small := l.push(t, "debian", v1.Config{}, debian, imagetest.Layer(old...)), l.busybox(t, "busybox", "note")
	in := func(t *testing.T, image string) session { return l.open(t, &apiv1.CreateRequest{Image: image}) }

	t.Run("is exact", func(t *testing.T) {
		parent := in(t, full)
		parent.sh(python(t, "changes.py", ">/dev/shm/log 2>&1 &") + "until [ -e /tmp/ready ]; do kill -0 $! || { cat /dev/shm/log; exit 1; }; sleep 0.05; done")
		describe := func(s session) []string { return strings.Split(s.sh(python(t, "describe.py", "")), "\n") }
		before, fork := describe(parent), in(t, parent.snapshotAndEnd("").Image)
		require.Equal(t, before, describe(fork))
		fork.sh("mv /new/moved /old/left/; mv /old /older; rm /new/.wh.x; echo more >>/new/large; chmod 600 /new/capable /new/sparse; rm -r /inner")
		require.Equal(t, describe(fork), describe(in(t, fork.snapshotAndEnd("").Image)))
	})

	t.Run("has the last instant", func(t *testing.T) {
		parent := l.open(t, &apiv1.CreateRequest{Image: small, SnapshotAtExit: true})
		const writer = "while :; do echo >>/a; echo >>/z; done >/dev/null 2>&1 & until [ -s /z ]; do :; done"
		const count = "echo $(wc -l </a) $(wc -l </z)"
		parent.sh(writer)
		image := parent.snapshotAndEnd("").Image
		result, err := l.WaitResult(t.Context(), parent.id)
		require.NoError(t, err)
		require.Equal(t, apiv1.Reason_killed, result.Reason)
		require.Equal(t, l.output(t, shell(result.GetSnapshot(), count)), l.output(t, shell(image, count)))

		for range 5 { // a stub has the size, and its file the bytes
			parent := in(t, small)
			parent.sh(writer)
			fork := in(t, parent.snapshotAndEnd("").Image)
			require.Equal(t, fork.sh("echo $(stat -c %s /a /z)"), fork.sh("echo $(cat /a | wc -l) $(cat /z | wc -l)"))
			fork.kill()
		}
	})

	t.Run("is shared, and outlives the share", func(t *testing.T) {
		if !kernel.IsAtLeast(6, 15) {
			t.Skip("forks share nothing on this kernel")
		}
		s := in(t, small)
		for _, want := range []int{3, 5, 7, 9, 1, 3} {
			s.sh("echo >>/depth")
			s = in(t, s.snapshotAndEnd("").Image)
			require.Equal(t, want, s.lowerLayers())
		}
		require.Equal(t, 4, s.fork().lowerLayers())
		require.Equal(t, "6\n", s.sh("wc -l </depth"))
	})

	t.Run("is given again for its key", func(t *testing.T) {
		parent := in(t, small)
		forks, err := l.ForkAndEnd(t.Context(), parent.id, "key", 1)
		require.NoError(t, err)
		require.NoError(t, forks[0].Err)
		defer session{l, t, forks[0].Sandbox.Id}.kill()
		first := parent.snapshotAndEnd("key")
		stored, err := l.WaitSnapshot(t.Context(), first.Image)
		require.NoError(t, err)
		require.Equal(t, [2]any{apiv1.Snapshot_stored, first.Digest}, [2]any{stored.State, stored.Digest})
		require.Nil(t, stored.Fork)
		again, err := l.ForkAndEnd(t.Context(), parent.id, "key", 1)
		require.NoError(t, err)
		require.Equal(t, forks[0].Sandbox.Id, again[0].Sandbox.GetId())
		_, err = l.SnapshotAndEnd(t.Context(), parent.id, "another", 0)
		require.ErrorIs(t, err, client.ErrConflict)

		parent = in(t, small)
		require.Equal(t, parent.snapshot("key").Digest, parent.snapshotAndEnd("key").Digest)
		result, err := l.WaitResult(t.Context(), parent.id)
		require.NoError(t, err)
		require.Equal(t, apiv1.Reason_killed, result.Reason)
	})

	t.Run("leaves it running if it is refused", func(t *testing.T) {
		parent := in(t, full)
		for _, beyondLimits := range []string{`python3 -c 'import os; os.makedirs("/bad/" + "d/" * 300)'`, "mkdir /bad; truncate -s 15T /bad/1 /bad/2"} {
			parent.sh("seq 100000 >/kept; " + beyondLimits)
			_, err = l.WithPatience(-1, -1).SnapshotAndEnd(t.Context(), parent.id, "key", 0)
			require.ErrorIs(t, err, client.ErrBadRequest)
			parent.sh("rm -r /bad; seq 100000 | cmp - /kept")
		}
		_, err := l.Pause(t.Context(), parent.id)
		require.NoError(t, err)
		in(t, parent.snapshotAndEnd("key").Image).sh("seq 100000 | cmp - /kept")
	})

	t.Run("matches a model, in a chain with others", func(t *testing.T) { l.checkAgainstAModel(t, full) })
}

func TestASnapshotThatWasNeverStoredStaysDeletedOrIsLost(t *testing.T) {
	l := start(t, withOneScheduler(workers(1, 4)))
	parent := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note")})
	parent.sh("echo graded >/note")
	image := parent.snapshotAndEnd("").Image
	grader := l.open(t, &apiv1.CreateRequest{Image: image})
	for range 2 {
		require.NoError(t, l.RemoveImage(t.Context(), image, nil))
	}
	require.Equal(t, "graded\n", grader.sh("cat /note"))
	_, err := l.Create(t.Context(), shell(image, "true"))
	require.ErrorIs(t, err, client.ErrBadRequest)

	bringBack := l.takeStoreAway(t)
	grader.snapshotAndEnd("key")
	_, err = l.Wait(t.Context(), grader.id)
	require.NoError(t, err)
	l.worker().Kill()
	bringBack()
	require.NoError(t, l.worker().Start())
	_, err = l.GetSnapshot(t.Context(), image)
	require.ErrorIs(t, err, client.ErrExpired)
	_, err = l.SnapshotAndEnd(t.Context(), grader.id, "key", 0)
	require.ErrorIs(t, err, client.ErrLost, "its sandbox has ended, but not by itself")
}

func TestAGradersSnapshotLeavesNothingInTheStoreOrOnTheDisk(t *testing.T) {
	if !kernel.IsAtLeast(6, 15) {
		t.Skip("forks share nothing on this kernel")
	}
	l := startOnSmallDisk(t, 1024)
	image := l.busybox(t, "busybox", "note")
	storedLayers := func() int { return len(files(t, l.cluster.DefaultStore(), "layer-*")) }
	l.output(t, &apiv1.CreateRequest{Image: image, Command: []string{"true"}, DiskMib: 16, WholeImage: true})
	const writtenMiB = 100
	freeMiB := l.freeMiB()
	within(t, "a snapshot that is deleted while it is held back", func() bool { // a busy machine can outlast that
		before := storedLayers()
		parent := l.open(t, &apiv1.CreateRequest{Image: image, DiskMib: 512})
		parent.sh(fmt.Sprintf("head -c %dm /dev/urandom >/work", writtenMiB))
		name := parent.snapshotAndEnd("").Image
		require.NoError(t, l.RemoveImage(t.Context(), name, nil))
		within(t, "its room", func() bool { return l.freeMiB() > freeMiB-writtenMiB/2 || storedLayers() > before })
		return storedLayers() == before
	})

	// Its fork reads its files from the disk, which has given the rest of its room back.
	parent := l.open(t, &apiv1.CreateRequest{Image: image, DiskMib: 512, MemoryMib: 32})
	sum := parent.sh(fmt.Sprintf("head -c %dm /dev/urandom >/work; md5sum /work", writtenMiB))
	grader := l.open(t, &apiv1.CreateRequest{Image: parent.snapshotAndEnd("").Image, DiskMib: 512, MemoryMib: 32})
	require.Equal(t, sum, grader.sh("md5sum /work"))
}

func TestASnapshotEndsASandboxUnderGVisor(t *testing.T) {
	l := start(t, withGVisor(t, workers(1, 4)))
	s := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note"), Isolation: gvisor, DiskMib: 64})
	for _, isolation := range []string{gvisor, ""} {
		s.sh("echo >>/depth; rm -f /note; while :; do echo >>/a; done >/dev/null 2>&1 & until [ -s /a ]; do :; done")
		parent := s
		s = l.open(t, &apiv1.CreateRequest{Image: parent.snapshotAndEnd("").Image, Isolation: isolation, DiskMib: 64})
		result, err := l.WaitResult(t.Context(), parent.id)
		require.NoError(t, err)
		require.Equal(t, apiv1.Reason_killed, result.Reason)
		s.sh(`test ! -e /note; test "$(stat -c %s /a)" = "$(cat /a | wc -l)"; rm /a`)
	}
	require.Equal(t, "2\n", s.sh("wc -l </depth"))
}
