package images

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/rpc"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// bulky pushes an image that has about so many MiB, and a note.
func (l lab) bulky(t *testing.T, tag string, mib int) string {
	filler := make([]byte, mib<<20)
	rand.Read(filler)
	return l.push(t, tag, v1.Config{}, busybox(t), imagetest.Layer(imagetest.File("filler", 0o644, string(filler)), imagetest.File("note", 0o644, tag)))
}

// occupy starts count sandboxes in an image, which stay until the test ends. On workers of one slot, that takes as many workers.
func (l lab) occupy(t *testing.T, image, note string, count int) (lastID string) {
	t.Helper()
	requests := make([]*apiv1.CreateRequest, count)
	for i := range requests {
		requests[i] = shell(image, "sleep 3600")
	}
	for _, answer := range l.CreateBatch(t.Context(), requests) {
		require.NoError(t, answer.Err)
		require.Equal(t, note, session{l, t, answer.Sandbox.Id}.sh("cat /note"))
		lastID = answer.Sandbox.Id
	}
	return lastID
}

func (l lab) restart(t *testing.T, roles ...cluster.Role) {
	for _, role := range roles {
		for _, node := range l.cluster.Role(role) {
			node.Kill()
		}
	}
	clustertest.Restart(t, l.cluster)
}

// onlyOnTheFirstWorker occupies that worker, while the others fail to fetch the image.
func (l lab) onlyOnTheFirstWorker(t *testing.T, image, note string) {
	for _, other := range l.cluster.Role(cluster.Worker)[1:] {
		inTheWay := filepath.Join(other.Dir, "images")
		require.NoError(t, os.WriteFile(inTheWay, nil, 0o600))
		defer os.Remove(inTheWay)
	}
	id := l.occupy(t, image, note, 1)
	require.Len(t, files(t, l.cluster.Dir, "*.layer"), 2)
	session{l, t, id}.sh("cat /filler > /dev/null")
}

func TestTheRegistryIsReadOnceForAllWorkers(t *testing.T) {
	config := workers(8, 1)
	config.Cells, config.Schedulers, config.TLS = 2, 3, true
	l := start(t, config)
	l.occupy(t, l.bulky(t, "hot:v1", 10), "hot:v1", 8)
	require.Len(t, l.cachedLayersWith(t, "hot:v1"), 8)
	require.EqualValues(t, 4, l.registry.Downloads.Load(), "a manifest, a config and two layers")
}

func TestAnImageOutlivesItsRegistryAndEveryProcess(t *testing.T) {
	l := start(t, workers(4, 1))
	image := l.busybox(t, "kept:v1", "kept")
	l.output(t, shell(image, "true"))
	l.registry.Close()
	l.restart(t, cluster.Collector, cluster.Scheduler, cluster.Worker)
	l.occupy(t, image, "kept", 4)

	_, err := l.WithPatience(-1, -1).PrepareImage(t.Context(), l.registry.Host+"/new:v1", nil)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "cannot be fetched now")
}

func TestWorkersFetchFromEachOtherWhileTheStoreIsDown(t *testing.T) {
	l := start(t, workers(5, 1))
	image := l.bulky(t, "shared:v1", 10)
	l.onlyOnTheFirstWorker(t, image, "shared:v1")
	l.registry.Close()
	l.takeStoreAway(t)
	l.occupy(t, image, "shared:v1", 4)
}

func TestAnOutageOfTheStoreIsNotTakenForDamage(t *testing.T) {
	l := start(t, workers(2, 1))
	image, store := l.busybox(t, "safe:v1", "safe"), l.cluster.DefaultStore()
	l.output(t, shell(image, "true"))
	isReady := func() {
		time.Sleep(1100 * time.Millisecond) // after which a collector looks again
		for _, url := range l.cluster.URLs() {
			api := apiv1.NewSwarmboxClient(rpc.Network{}.DialPublic(strings.TrimPrefix(url, "http://")))
			status, err := api.PrepareImage(t.Context(), &apiv1.PrepareImageRequest{Image: image})
			require.NoError(t, err)
			require.True(t, status.Ready, status)
		}
	}
	isReady()
	downloads := l.registry.Downloads.Load()

	require.NoError(t, os.Rename(store, store+".away"))
	l.emptyCollectors(t)
	for _, worker := range l.cluster.Role(cluster.Worker) {
		require.NoError(t, os.RemoveAll(filepath.Join(worker.Dir, "images")))
	}
	l.restart(t, cluster.Worker)
	within(t, "a worker to ask the store", func() bool {
		_, err := l.WithPatience(patience, -1).Create(t.Context(), shell(image, "true"))
		return strings.Contains(fmt.Sprint(err), "fetching it has failed")
	})
	isReady()
	l.restart(t, cluster.Collector)
	isReady()

	require.NoError(t, os.Rename(store+".away", store))
	l.occupy(t, image, "safe", 2)
	require.Equal(t, downloads, l.registry.Downloads.Load())
}

func spoil(t *testing.T, paths []string) {
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)/2] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

func TestDamagedCopiesAreNeverUsed(t *testing.T) {
	l := start(t, workers(5, 1))
	image := l.bulky(t, "fragile:v1", 10)
	l.onlyOnTheFirstWorker(t, image, "fragile:v1")
	right, err := os.ReadFile(l.cachedLayerWith(t, "fragile:v1"))
	require.NoError(t, err)
	allReadRight := func(count int) {
		for range count {
			require.Equal(t, fmt.Sprintf("%x  -\n", sha256.Sum256(right[:10<<20])), l.open(t, &apiv1.CreateRequest{Image: image}).sh("sha256sum < /filler"))
		}
	}

	spoil(t, l.cachedLayersWith(t, "fragile:v1")) // which other workers now ask for
	allReadRight(4)

	for _, path := range files(t, l.cluster.Dir, "*.layer") {
		require.NoError(t, os.Truncate(path, 4096))
	}
	spoil(t, files(t, l.cluster.DefaultStore(), "layer-*-1"))
	l.emptyCollectors(t)
	before := l.registry.Downloads.Load()
	l.restart(t, cluster.Worker)
	allReadRight(5)
	require.Equal(t, before+3, l.registry.Downloads.Load(), "that layer is converted once more")
}

func TestTheCacheIsBoundedAndKeepsWhatIsInUse(t *testing.T) {
	config := workers(1, 4)
	config.Flags = map[cluster.Role][]string{cluster.Worker: {"--image-cache-mib=20"}}
	l := start(t, config)
	inUse := l.open(t, &apiv1.CreateRequest{Image: l.bulky(t, "in-use:v1", 4)})
	for i := range 5 {
		tag := fmt.Sprintf("passing:%d", i%4)
		require.Equal(t, tag, l.output(t, shell(l.bulky(t, tag, 4), "cat /filler > /dev/null; cat /note")))
		require.LessOrEqual(t, bytesOnDisk(t, l.cluster.Dir, "*.layer"), int64(20<<20))
	}
	require.Equal(t, "4194304\n", inUse.sh("wc -c </filler"))

	large := l.bulky(t, "large:v1", 20)
	// A refusal after a failover is not final, and a client of one scheduler makes none.
	direct := connect(t, l.cluster, l.cluster.URLs()[0])
	within(t, "a refusal that says why", func() bool {
		_, err := direct.WithPatience(patience, -1).Create(t.Context(), shell(large, "true"))
		require.ErrorIs(t, err, client.ErrRefused)
		return strings.Contains(err.Error(), "more than its --image-cache-mib")
	})
}

func TestWorkersThatCannotRunImagesSaySo(t *testing.T) {
	config := workers(1, 2)
	config.Flags = map[cluster.Role][]string{cluster.Worker: {"--lean"}}
	l := start(t, config)
	_, err := l.Create(t.Context(), shell(l.busybox(t, "any:v1", ""), "true"))
	require.ErrorIs(t, err, client.ErrBadRequest)
	require.ErrorContains(t, err, "can run images")
}

// cachedLayersWith returns the workers' files that have some text, which must be too short to compress.
func (l lab) cachedLayersWith(t *testing.T, note string) []string {
	return slices.DeleteFunc(files(t, l.cluster.Dir, "*.layer"), func(path string) bool {
		content, _ := os.ReadFile(path)
		return !bytes.Contains(content, []byte(note))
	})
}

func (l lab) cachedLayerWith(t *testing.T, note string) string {
	paths := l.cachedLayersWith(t, note)
	require.Len(t, paths, 1)
	return paths[0]
}

func bytesOnDisk(t *testing.T, dir, pattern string) (bytes int64) {
	for _, path := range files(t, dir, pattern) {
		if info, err := os.Stat(path); err == nil {
			bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
	}
	return bytes
}

// changeCachedImage changes a byte of some text in the only worker's only image.
func (l lab) changeCachedImage(t *testing.T, note string) {
	path := l.cachedLayerWith(t, note)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("X"), int64(strings.Index(string(content), note)))
	require.NoError(t, err)
}

func TestACachedImageThatHasChangedIsFetchedAgain(t *testing.T) {
	l := start(t, workers(1, 1))
	const note = "the note as it was pushed"
	image := l.busybox(t, "changed:v1", note)
	l.output(t, shell(image, "true"))
	l.changeCachedImage(t, note)
	require.Equal(t, note, l.output(t, shell(image, "cat /note")))
}

func TestAChmodOfACachedImageLosesNothingAndHidesNothing(t *testing.T) {
	l := start(t, workers(1, 2))
	const note = "the note as it was pushed"
	image := l.busybox(t, "changed:v1", note)
	s := l.open(t, &apiv1.CreateRequest{Image: image})
	s.sh("true")
	path := l.cachedLayerWith(t, note)
	before, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(path, 0o640))
	require.Equal(t, note, l.output(t, shell(image, "cat /note")))
	require.NoError(t, os.Link(path, filepath.Join(l.cluster.Dir, "backup")))
	require.Equal(t, note, s.sh("cat /note"))

	l.changeCachedImage(t, note)
	require.NoError(t, os.Chtimes(path, time.Time{}, before.ModTime()))
	require.NoError(t, os.Remove(filepath.Join(l.cluster.Dir, "backup")))
	require.NoError(t, os.Remove(path))
	require.Equal(t, note, s.sh("cat /note"), "the kernel still has what was checked")
	require.Equal(t, note, l.output(t, shell(image, "cat /note")))
}

func TestDeletingAnImageThatHasChangedHidesNothing(t *testing.T) {
	l := start(t, workers(1, 1))
	const note = "the note as it was pushed"
	image := l.busybox(t, "changed:v1", note)
	s := l.open(t, &apiv1.CreateRequest{Image: image})
	s.sh("true")
	path := l.cachedLayerWith(t, note)
	l.changeCachedImage(t, note)
	require.NoError(t, os.Remove(path))
	require.Equal(t, note, s.sh("cat /note"))
	s.kill()
	require.Equal(t, note, l.output(t, shell(image, "cat /note")))
}
