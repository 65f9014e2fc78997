package images

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// randomLayer has one file. sum is what sha256sum says of that.
func randomLayer(name string, mib int) (layer []byte, sum string) {
	content := make([]byte, mib<<20)
	rand.Read(content)
	return imagetest.Layer(imagetest.File(name, 0o644, string(content))), fmt.Sprintf("%x  -\n", sha256.Sum256(content))
}

func (l lab) cachedMiB(t *testing.T) int { return int(bytesOnDisk(t, l.cluster.Dir, "*.layer") >> 20) }

// restIsFetchedAfter is how soon after a launch docs/images.md lets a worker fetch all of an image.
const restIsFetchedAfter = 5 * time.Second

// lastReady returns when the only worker last called an image ready, and what it had fetched for that.
func (l lab) lastReady(t *testing.T) (at time.Time, bytes int) {
	log, err := os.ReadFile(l.cluster.Role(cluster.Worker)[0].LogPath)
	require.NoError(t, err)
	found := regexp.MustCompile(`time=(\S+) .*an image is ready.* fetched=(\d+)`).FindAllSubmatch(log, -1)
	require.NotEmpty(t, found)
	last := found[len(found)-1]
	at, err = time.Parse(time.RFC3339, string(last[1]))
	require.NoError(t, err)
	bytes, err = strconv.Atoi(string(last[2]))
	require.NoError(t, err)
	return at, bytes
}

// requireReadyWithLessThan bounds what was fetched for the latest start, and returns that. The cache shows it only until the rest may come.
func (l lab) requireReadyWithLessThan(t *testing.T, mib int) (fetchedBytes int) {
	t.Helper()
	readyAt, fetchedBytes := l.lastReady(t)
	require.Less(t, fetchedBytes, mib<<20)
	if cachedMiB := l.cachedMiB(t); time.Since(readyAt) < restIsFetchedAfter {
		require.Less(t, cachedMiB, mib)
	}
	return fetchedBytes
}

// emptyCollectors leaves them running, with disks that have lost every layer.
func (l lab) emptyCollectors(t *testing.T) {
	for _, collector := range l.cluster.Role(cluster.Collector) {
		require.NoError(t, os.Truncate(filepath.Join(collector.Dir, "parts"), 0))
	}
}

// takeStoreAway leaves no collector with a layer either, so only workers have any.
func (l lab) takeStoreAway(t *testing.T) (bringBack func()) {
	defer l.emptyCollectors(t)
	return l.takeOnlyStoreAway(t)
}

func (l lab) takeOnlyStoreAway(t *testing.T) (bringBack func()) {
	store := l.cluster.DefaultStore()
	require.NoError(t, os.Rename(store, store+".away"))
	return func() { require.NoError(t, os.Rename(store+".away", store)) }
}

func TestALayerIsDownloadedStoredAndCachedOnce(t *testing.T) {
	config := workers(2, 8)
	config.Cells = 2
	l := start(t, config)
	base, sum := randomLayer("base", 16)
	var requests []*apiv1.CreateRequest
	for i := range 6 {
		own, _ := randomLayer("own", 1)
		req := shell(l.push(t, fmt.Sprintf("project%d:v1", i), v1.Config{}, busybox(t), base, own), "sleep 3600")
		req.WholeImage, requests = true, append(requests, req)
	}
	for _, answer := range l.CreateBatch(t.Context(), requests) {
		require.NoError(t, answer.Err)
		defer func() { require.Equal(t, sum, session{l, t, answer.Sandbox.Id}.sh("sha256sum < /base")) }()
	}
	require.EqualValues(t, 6*3+2, l.registry.Downloads.Load(), "each has a manifest, a config and a layer of its own")
	require.Less(t, bytesOnDisk(t, l.cluster.DefaultStore(), "layer-*"), int64(16+6+2)<<20)
	require.Less(t, l.cachedMiB(t), 2*(16+6+2))
	l.takeStoreAway(t) // which sandboxes that asked for all of their images do without
}

// pushTwoFiles pushes an image of 31 MiB, and returns the sums of its /first and /rest.
func (l lab) pushTwoFiles(t *testing.T) (image, firstSum, restSum string) {
	first, firstSum := randomLayer("first", 6)
	rest, restSum := randomLayer("rest", 24)
	return l.push(t, "lazy:v1", v1.Config{}, busybox(t), first, rest), firstSum, restSum
}

func TestAnImageIsReadOnDemand(t *testing.T) {
	l := startOnDemand(t, 1)
	image, firstSum, _ := l.pushTwoFiles(t)
	s := l.open(t, &apiv1.CreateRequest{Image: image})
	require.Less(t, l.cachedMiB(t), 3)
	require.Equal(t, firstSum, s.sh("sha256sum < /first"))
	require.Less(t, l.cachedMiB(t), 3+6)
}

func TestAnImageIsReadOnDemandAndThenFetchedWhole(t *testing.T) {
	l := start(t, workers(1, 2))
	image, firstSum, restSum := l.pushTwoFiles(t)
	s := l.open(t, &apiv1.CreateRequest{Image: image})
	l.requireReadyWithLessThan(t, 3)
	require.Equal(t, firstSum, s.sh("sha256sum < /first"))

	within(t, "the rest", func() bool { return l.cachedMiB(t) >= 31 })
	l.open(t, &apiv1.CreateRequest{Image: image, WholeImage: true})
	l.takeStoreAway(t)
	require.Equal(t, restSum, s.sh("sha256sum < /rest"))
}

// recordedFirstBytes returns how much the store's only start-up set has, from its layer's first byte on and with no gap.
func (l lab) recordedFirstBytes(t *testing.T) int {
	paths := files(t, l.cluster.DefaultStore(), "layer-*-startup")
	if len(paths) == 0 {
		return 0
	}
	frame, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	data, err := zstd.DecodeTo(nil, frame)
	require.NoError(t, err)
	record := &nodev1.StartupRecord{}
	require.NoError(t, record.UnmarshalVT(data))
	require.Len(t, record.Reports, 1)
	var chunks uint32
	for slices.Contains(record.Reports[0].Chunks, chunks) {
		chunks++
	}
	return int(chunks) * images.ChunkBytes
}

func TestWhatWasReadFirstIsFetchedBeforeALaterStart(t *testing.T) {
	l := start(t, workers(1, 1))
	large, _ := randomLayer("large", 24)
	image := l.push(t, "recorded:v1", v1.Config{}, busybox(t), large)
	const script = "head -c 3000000 /large | sha256sum"
	want := l.output(t, shell(image, script))
	// The first record is of only 2 s, which on a busy machine is a part of that.
	within(t, "a record of all that it read", func() bool { return l.recordedFirstBytes(t) >= 3_000_000 })
	l.cluster.Role(cluster.Worker)[0].Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(l.cluster.Role(cluster.Worker)[0].Dir, "images")))
	l.restart(t, cluster.Collector)

	s := l.open(t, &apiv1.CreateRequest{Image: image})
	require.Greater(t, l.requireReadyWithLessThan(t, 8), 3_000_000)
	l.takeStoreAway(t)
	require.Equal(t, want, s.sh(script))
}

func TestAnOutageOfTheStoreIsAStallAndNoTimeout(t *testing.T) {
	l := startOnDemand(t, 3)
	large, sum := randomLayer("large", 8)
	padding := make([]byte, 5<<20)
	rand.Read(padding)
	program := imagetest.Layer(imagetest.File("bin/program", 0o755, "#!/bin/sh\necho ran; exit\n"+string(padding)))
	image := l.push(t, "outage:v1", v1.Config{}, busybox(t), large, program)
	reader, neighbour := l.open(t, &apiv1.CreateRequest{Image: image}), l.open(t, &apiv1.CreateRequest{Image: image})
	bringBack := l.takeStoreAway(t)

	var out bytes.Buffer
	var exit *apiv1.ExecEvent_Exit
	ended := make(chan error)
	go func() {
		var err error
		exit, err = l.Exec(t.Context(), &apiv1.ExecRequest{Id: reader.id, Command: []string{"sh", "-c", "sha256sum < /large"}, TimeoutS: 3}, &out, &out)
		ended <- err
	}()
	slept, err := l.Exec(t.Context(), &apiv1.ExecRequest{Id: neighbour.id, Command: []string{"sleep", "100"}, TimeoutS: 7}, io.Discard, io.Discard)
	require.NoError(t, err)
	require.Equal(t, apiv1.Reason_timeout, slept.Reason, "it has waited for nothing")
	_, err = connect(t, l.cluster, l.cluster.URLs()[0]).WithPatience(patience, -1).Create(t.Context(), &apiv1.CreateRequest{Image: image, Command: []string{"program"}})
	require.ErrorIs(t, err, client.ErrRefused, "its start could not wait")

	bringBack()
	require.NoError(t, <-ended)
	require.Equal(t, sum, out.String())
	require.Greater(t, exit.Usage.StalledS, 3.0)
	require.Equal(t, "ran\n", l.output(t, &apiv1.CreateRequest{Image: image, Command: []string{"program"}}))
}

// A loop device takes 128 reads at once. A start that had to read a directory would wait behind those, past its deadline.
func TestNoCreateIsAcceptedBehindADeviceFullOfHungReads(t *testing.T) {
	l := startOnDemand(t, 3)
	entries := []imagetest.Entry{imagetest.File("unread/until/now", 0o644, "")}
	for i := range 200 {
		content := make([]byte, 256<<10)
		rand.Read(content)
		entries = append(entries, imagetest.File(fmt.Sprint("many/", i), 0o644, string(content)))
	}
	image := l.push(t, "jammed:v1", v1.Config{}, busybox(t), imagetest.Layer(entries...))
	reader := l.open(t, &apiv1.CreateRequest{Image: image})
	bringBack := l.takeStoreAway(t)
	// It first reads all that it will need itself.
	reader.sh(`hung() { sleep 0.5; grep -ls ') D ' /proc/[0-9]*/stat | wc -l; }
		cat /bin/sh >/dev/null; ls -l /bin /many; hung
		for file in /many/*; do sha256sum $file >/dev/null 2>&1 & done
		until [ $(hung) -ge 200 ]; do :; done; sleep 2`)

	req := &apiv1.CreateRequest{Image: image, Command: []string{"sleep", "3600"}, Files: []*apiv1.File{{Path: "unread/until/new", Content: []byte("ran")}}}
	_, err := l.WithPatience(patience, -1).Create(t.Context(), req.CloneVT())
	require.ErrorIs(t, err, client.ErrRefused)
	bringBack()
	require.Equal(t, "ran", l.open(t, req).sh("cat unread/until/new"))
}

func TestAReadThatWaitsForAPausedWorkerIsNoTimeout(t *testing.T) {
	l := start(t, workers(1, 2))
	worker := l.cluster.Role(cluster.Worker)[0].PID()
	for try := 0; ; try++ { // on a busy machine the program can end before the pause, which then shows nothing
		require.Less(t, try, 20)
		large, _ := randomLayer("large", 8)
		req := shell(l.push(t, fmt.Sprint("paused:v", try), v1.Config{}, busybox(t), large), "sleep 1; sha256sum < /large")
		req.TimeoutS = 3
		sb, err := l.Create(t.Context(), req)
		require.NoError(t, err)
		if _, err := l.Exec(t.Context(), &apiv1.ExecRequest{Id: sb.Id, Command: []string{"sh", "-c", "true"}}, io.Discard, io.Discard); err != nil { // which waits for its start
			require.ErrorIs(t, err, client.ErrConflict)
		}
		require.NoError(t, syscall.Kill(worker, syscall.SIGSTOP))
		pausedUs := time.Now().UnixMicro()
		time.Sleep(3500 * time.Millisecond)
		require.NoError(t, syscall.Kill(worker, syscall.SIGCONT))
		result, err := l.WaitResult(t.Context(), sb.Id)
		if err != nil {
			require.ErrorIs(t, err, client.ErrLost)
			return
		}
		if require.Equal(t, apiv1.Reason_completed, result.Reason, result.Usage); result.EndedUs > pausedUs {
			return
		}
	}
}

func TestTheFenceKillsASandboxWhoseReadHangs(t *testing.T) {
	l := startOnDemand(t, 1)
	name := rand.Text()
	large, _ := randomLayer(name, 8)
	s := l.open(t, &apiv1.CreateRequest{Image: l.push(t, "hung:v1", v1.Config{}, busybox(t), large)})
	l.takeStoreAway(t)
	s.sh("/bin/cat /" + name + " > /dev/null 2>&1 &")
	isReading := func() bool {
		paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		for _, path := range paths {
			if command, _ := os.ReadFile(path); string(command) == "/bin/cat\x00/"+name+"\x00" {
				return true
			}
		}
		return false
	}
	within(t, "the reader", isReading)
	time.Sleep(200 * time.Millisecond)
	worker := l.cluster.Role(cluster.Worker)[0].PID()
	require.NoError(t, syscall.Kill(worker, syscall.SIGSTOP))
	defer syscall.Kill(worker, syscall.SIGCONT)
	time.Sleep(timing.FenceWithin)
	require.False(t, isReading())
}

func TestImagesInUseMayBeLargerThanTheCache(t *testing.T) {
	config := workers(1, 4)
	config.Flags = map[cluster.Role][]string{cluster.Worker: {"--image-cache-mib=20"}}
	l := start(t, config)
	var readers []func()
	for i := range 4 {
		large, sum := randomLayer("large", 12)
		s := l.open(t, &apiv1.CreateRequest{Image: l.push(t, fmt.Sprint("crowded:", i), v1.Config{}, busybox(t), large), MemoryMib: 16})
		readers = append(readers, func() {
			output, _ := s.try("", "for i in 1 2 3; do sha256sum < /large; done")
			assert.Equal(t, strings.Repeat(sum, 3), output)
		})
	}
	var group sync.WaitGroup
	for _, read := range readers {
		group.Go(read)
	}
	group.Wait()
	require.LessOrEqual(t, l.cachedMiB(t), 20)
}

func TestKnowingALayersDigestDoesNotGetIt(t *testing.T) {
	l := start(t, workers(1, 1))
	secret := imagetest.Layer(imagetest.File("note", 0o644, "secret"))
	digest, _, _ := v1.SHA256(bytes.NewReader(secret))
	l.output(t, shell(l.push(t, "private:v1", v1.Config{}, busybox(t), secret), "true"))
	other, err := imagetest.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer other.Close()
	for _, registry := range []*imagetest.Registry{l.registry, other} {
		image, err := registry.Push(t.Context(), "claim:v1", imagetest.Image(v1.Config{}, busybox(t), secret))
		require.NoError(t, err)
		registry.Tamper(func(w http.ResponseWriter, r *http.Request) bool { // the other says that it has the layer, and cannot send it
			lacks := strings.HasSuffix(r.URL.Path, digest.String()) && (registry == l.registry || r.Method == http.MethodGet)
			if lacks {
				http.NotFound(w, r)
			}
			return lacks
		})
		_, err = l.Create(t.Context(), shell(image, "cat /note"))
		require.ErrorIs(t, err, client.ErrBadRequest)
	}
}

func TestADownloadThatBreaksIsResumed(t *testing.T) {
	l := start(t, workers(1, 1))
	large, sum := randomLayer("large", 3)
	digest, _, _ := v1.SHA256(bytes.NewReader(large))
	var sent atomic.Int64
	l.registry.Tamper(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, digest.String()) {
			return false
		}
		http.ServeContent(&breakingWriter{w, 1 << 20, &sent}, r, "", time.Time{}, bytes.NewReader(large))
		return true
	})
	require.Equal(t, sum, l.output(t, shell(l.push(t, "broken:v1", v1.Config{}, busybox(t), large), "sha256sum < /large")))
	require.EqualValues(t, len(large), sent.Load())
}

func TestImagesAreListedAndRemoved(t *testing.T) {
	l := start(t, workers(1, 2))
	listed := func() (names []string) {
		images, err := l.ListImages(t.Context())
		require.NoError(t, err)
		for _, image := range images {
			require.NotZero(t, image.StoredBytes)
			names = append(names, strings.TrimPrefix(strings.TrimSuffix(image.Name, image.Digest), l.registry.Host))
		}
		return names
	}
	require.Empty(t, listed())
	kept, removed := l.busybox(t, "kept:v1", "kept"), l.busybox(t, "removed:v1", "removed")
	for _, image := range []string{kept, removed} {
		_, err := l.PrepareImage(t.Context(), image, nil)
		require.NoError(t, err)
	}
	s := l.open(t, &apiv1.CreateRequest{Image: removed})
	require.Equal(t, []string{"/kept:v1", "/kept@", "/removed:v1", "/removed@"}, listed())

	require.NoError(t, l.RemoveImage(t.Context(), removed, nil))
	require.Equal(t, []string{"/kept:v1", "/kept@"}, listed())
	require.ErrorIs(t, l.RemoveImage(t.Context(), removed, nil), client.ErrNotFound)
	require.Equal(t, "removed", s.sh("cat /note"))
	require.Equal(t, "removed", l.output(t, shell(removed, "cat /note")))
}

func TestAMirrorIsAskedFirstAndGetsNoCredentials(t *testing.T) {
	var registries [2]*imagetest.Registry
	for i := range registries {
		var err error
		registries[i], err = imagetest.Listen("127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(registries[i].Close)
	}
	origin, mirror, config := lab{registry: registries[0]}, lab{registry: registries[1]}, workers(1, 1)
	config.Flags = map[cluster.Role][]string{cluster.Collector: {"--registry-mirror", origin.registry.Host + "=http://" + mirror.registry.Host + "/proxy"}}
	l := start(t, config)
	mirror.busybox(t, "proxy/both:v1", "mirrored")
	req := shell(origin.busybox(t, "both:v1", "original"), "cat /note")
	require.Equal(t, "mirrored", l.output(t, req.CloneVT()))
	require.Zero(t, origin.registry.Requests.Load())
	require.Equal(t, "not mirrored", l.output(t, shell(origin.busybox(t, "one:v1", "not mirrored"), "cat /note")))
	req.RegistryAuth = &apiv1.RegistryAuth{Username: imagetest.Username, Password: "password"}
	require.Equal(t, "original", l.output(t, req))
}

type breakingWriter struct {
	http.ResponseWriter
	left int
	sent *atomic.Int64
}

func (w *breakingWriter) Write(data []byte) (int, error) {
	n, err := w.ResponseWriter.Write(data[:min(len(data), w.left)])
	w.left -= n
	w.sent.Add(int64(n))
	return n, err
}
