package images

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/faults/disk"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// collectorsCount adds up a metric of all collectors.
func (l lab) collectorsCount(t *testing.T, metric string) (total float64) {
	for _, collector := range l.cluster.Role(cluster.Collector) {
		resp, err := http.Get("http://" + collector.MetricsAddress + "/metrics")
		require.NoError(t, err)
		page, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		resp.Body.Close()
		for _, found := range regexp.MustCompile(`(?m)^`+metric+`\S* (\S+)$`).FindAllSubmatch(page, -1) {
			count, err := strconv.ParseFloat(string(found[1]), 64)
			require.NoError(t, err)
			total += count
		}
	}
	return total
}

func (l lab) pullLarge(t *testing.T, mib int) (image, sum string) {
	large, sum := randomLayer("large", mib)
	image = l.push(t, "large:v1", v1.Config{}, busybox(t), large)
	_, err := l.PrepareImage(t.Context(), image, nil)
	require.NoError(t, err)
	return image, sum
}

func TestAPulledImageNeedsOnlyOneCollectorsDisk(t *testing.T) {
	l := start(t, workers(1, 2))
	image, sum := l.pullLarge(t, 10)
	l.registry.Close()
	l.restart(t, cluster.Collector)
	l.output(t, shell("", "true")) // so that the scheduler has found the collectors again
	l.takeOnlyStoreAway(t)
	spoil(t, []string{filepath.Join(l.cluster.Role(cluster.Collector)[0].Dir, "parts")})
	require.Equal(t, sum, l.open(t, &apiv1.CreateRequest{Image: image}).sh("sha256sum </large"))
}

func TestANewImageStartsWhileTheStoreIsDownAndIsStoredLater(t *testing.T) {
	l := start(t, workers(1, 2))
	large, sum := randomLayer("large", 10)
	base := busybox(t)
	image := l.push(t, "new:v1", v1.Config{}, base, large)
	l.output(t, shell("", "true"))
	bringBack := l.takeStoreAway(t)
	require.Equal(t, sum, l.open(t, &apiv1.CreateRequest{Image: image}).sh("sha256sum </large"))
	_, err := l.WithPatience(-1, -1).PrepareImage(t.Context(), image, nil)
	require.ErrorIs(t, err, client.ErrUnavailable, "a pull promises that the store has it")

	downloads := l.registry.Downloads.Load()
	bringBack()
	_, err = l.PrepareImage(t.Context(), image, nil)
	require.NoError(t, err)
	require.Equal(t, downloads, l.registry.Downloads.Load())

	l.registry.Close()
	l.emptyCollectors(t)
	require.NoError(t, os.RemoveAll(filepath.Join(l.worker().Dir, "images")))
	l.restart(t, cluster.Collector, cluster.Scheduler, cluster.Worker)
	require.Equal(t, sum, l.output(t, shell(image, "sha256sum </large")))
}

func TestALaunchReadsEachPartFromTheStoreOnceAndMostOfItFromOtherWorkers(t *testing.T) {
	const count, mib = 8, 64
	config := workers(count, 1)
	config.Metrics = true
	l := start(t, config)
	image, sum := l.pullLarge(t, mib)
	parts := len(files(t, l.cluster.DefaultStore(), "layer-*[0-9]"))
	require.Zero(t, l.collectorsCount(t, "swarmbox_layer_store_reads_total"), "the pull has sent them what it converted")
	l.emptyCollectors(t)

	requests := make([]*apiv1.CreateRequest, count)
	for i := range requests {
		requests[i] = shell(image, "sleep 3600")
	}
	var readers sync.WaitGroup
	for _, answer := range l.CreateBatch(t.Context(), requests) {
		require.NoError(t, answer.Err)
		readers.Go(func() {
			output, _ := session{l, t, answer.Sandbox.Id}.try("", "sha256sum </large")
			assert.Equal(t, sum, output)
		})
	}
	readers.Wait()
	reads, copies := l.collectorsCount(t, "swarmbox_layer_store_reads_total"), l.collectorsCount(t, "swarmbox_layer_sent_bytes_total")/(mib<<20)
	t.Logf("%v reads of %d parts; collectors sent %.1f copies to %d workers", reads, parts, copies, count)
	require.LessOrEqual(t, int(reads), 2*parts)
	require.Less(t, copies, float64(count)*3/4)
}

func TestAColdImageIsReadWhileTheCollectorsDiskIsHung(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "disk")
	shared, err := disk.New(dir)
	require.NoError(t, err)
	t.Cleanup(shared.Close)
	l := start(t, workers(1, 2))
	image, sum := l.pullLarge(t, 10)
	for _, collector := range l.cluster.Role(cluster.Collector) {
		collector.Command = append(collector.Command, "--dir", filepath.Join(dir, collector.Name))
	}
	l.restart(t, cluster.Collector)
	within(t, "their caches to open", func() bool { return len(files(t, dir, "index")) == 2 })
	thaw, err := shared.Hang()
	require.NoError(t, err)
	defer func() { assert.NoError(t, thaw()) }()
	require.Equal(t, sum, l.output(t, shell(image, "sha256sum </large")))
}
