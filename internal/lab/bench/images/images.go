// Package images makes a workload's images, and serves them to the cluster under test.
package images

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// An image's files have this size, and are half zeros. Debian's average 30 KB, and compress by about as much.
	fileBytes = 32 << 10
	// pullsAtOnce keeps every collector busy.
	pullsAtOnce = 32
	// The sandboxes of cache_first ask for so much memory and disk, and are offered for so long.
	fillerMiB, cacheWithin = 16, 2 * time.Minute
	// Schedulers keep room for their shape until fillersForgotten, and workers what they have prepared for more of them.
	fillersForgotten = 33 * time.Second
)

// A Registry has a workload's images. Its methods do nothing if it is nil, as it is for a workload with none.
type Registry struct {
	server   *imagetest.Registry
	workload *workload.Workload
	notes    report.Images
	base     []v1.Layer
}

// Serve listens on an address, and returns once it has the images, whose bytes are new in every run and are generated as they are read.
func Serve(ctx context.Context, address string, w *workload.Workload) (*Registry, error) {
	if w.Images == nil {
		return nil, nil
	}
	server, err := imagetest.Listen(address)
	if err != nil {
		return nil, err
	}
	r := &Registry{server: server, workload: w}
	if w.Images.ReadBase {
		path, content := payload.CheckedFile()
		base, err := server.Generate(slices.Values([]imagetest.Entry{imagetest.File(path, 0o644, string(content))}))
		if err != nil {
			r.Close()
			return nil, err
		}
		r.base = []v1.Layer{base}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.NumCPU())
	for i := range w.Images.Count {
		bytes := w.Images.Bytes(w.Seed, i)
		r.notes.MiB += float64(bytes) / (1 << 20)
		group.Go(func() error { return r.push(ctx, i, bytes) })
	}
	if w.Images.Builders+w.Images.Groupers > 0 {
		group.Go(func() error {
			layer, err := imagetest.Busybox()
			if err == nil {
				_, err = server.Push(ctx, workload.BuildBase, imagetest.Image(v1.Config{}, layer))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		r.Close()
		return nil, fmt.Errorf("make the workload's images: %w", err)
	}
	return r, nil
}

// push makes an image of two layers. The payload and the files by which it is observed are in a named root,
// which such a sandbox has at /mnt.
func (r *Registry) push(ctx context.Context, i, bytes int) error {
	var seed [32]byte
	crand.Read(seed[:])
	data, err := r.server.Generate(func(yield func(imagetest.Entry) bool) {
		random, content := rand.NewChaCha8(seed), make([]byte, fileBytes)
		for n := range bytes / fileBytes {
			_, _ = random.Read(content[:fileBytes/2]) // it cannot fail
			if !yield(imagetest.File(fmt.Sprintf("data/%d/%d", n/100, n), 0o644, string(content))) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	image, err := mutate.AppendLayers(imagetest.Image(v1.Config{}, imagetest.Layer(
		imagetest.Symlink(workload.ImageDir(i)+payload.Path, "/mnt"+payload.Path),
		imagetest.Symlink(payload.ReportsFile, "mnt/"+payload.ReportsFile),
		imagetest.Symlink(payload.AliveFile, "mnt/"+payload.AliveFile))), slices.Concat(r.base, []v1.Layer{data})...)
	if err != nil {
		return err
	}
	_, err = r.server.Push(ctx, workload.ImageName("", i)[1:], image)
	return err
}

// Host is its HOST:PORT, as it listens.
func (r *Registry) Host() string {
	if r == nil {
		return ""
	}
	return r.server.Host
}

// BeforeLoad does what the workload asks for ahead of the load. host is how the cluster reaches the registry.
func (r *Registry) BeforeLoad(ctx context.Context, host string, config client.Config) error {
	if r == nil || !r.workload.Images.PullFirst {
		return nil
	}
	config.RetryRefusedFor = cacheWithin
	api, err := client.New(config)
	if err != nil {
		return err
	}
	defer api.Close()
	began := time.Now()
	group, pulling := errgroup.WithContext(ctx)
	group.SetLimit(pullsAtOnce)
	for i := range r.workload.Images.Count {
		group.Go(func() error {
			_, err := api.PrepareImage(pulling, workload.ImageName(host, i), nil)
			return err
		})
	}
	err = group.Wait()
	r.notes.PullS = time.Since(began).Seconds()
	for i := 0; i < r.workload.Images.Count && r.workload.Images.CacheFirst && err == nil; i++ {
		err = cacheEverywhere(ctx, api, workload.ImageName(host, i), r.workload.Fleet.Workers[0])
	}
	if err == nil && r.workload.Images.CacheFirst {
		ctxtime.Sleep(ctx, fillersForgotten)
	}
	if r.workload.Images.RegistryDown {
		r.Close()
	}
	return err
}

// cacheEverywhere gives each worker one sandbox of the image, and returns once they have all ended.
func cacheEverywhere(ctx context.Context, api *client.Client, image string, workers workload.Workers) error {
	fill := &apiv1.CreateRequest{
		Run: "cache-" + strings.ToLower(crand.Text()), Image: image, WholeImage: true, Idle: true, Root: payload.Root,
		CpuMillis: uint32(workers.CPUMillis), MemoryMib: fillerMiB, DiskRequestMib: fillerMiB,
	}
	answers := api.CreateBatch(ctx, slices.Repeat([]*apiv1.CreateRequest{fill}, workers.Count))
	err := api.KillRun(ctx, fill.Run)
	for _, answer := range answers {
		if err = cmp.Or(err, answer.Err); err != nil {
			return fmt.Errorf("cache %s on every worker: %w", image, err)
		}
		_, err = api.Wait(ctx, answer.Sandbox.Id)
	}
	return err
}

// Notes says how much the registry has been read.
func (r *Registry) Notes() *report.Images {
	if r == nil {
		return nil
	}
	r.notes.Downloads, r.notes.Requests = r.server.Downloads.Load(), r.server.Requests.Load()
	return &r.notes
}

// Close may be called twice.
func (r *Registry) Close() {
	if r != nil {
		r.server.Close()
	}
}
