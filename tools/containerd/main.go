// Command containerd times containerd on the job of workloads/host-images.json, as a peer: see journal/benchmarks/images.md.
// It is a module of its own, so that nothing else needs containerd's dependencies. Run it as root, by the script beside it.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"time"

	containerd "github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/contrib/seccomp"
	"github.com/containerd/containerd/v2/core/mount"
	"github.com/containerd/containerd/v2/core/snapshots"
	"github.com/containerd/containerd/v2/pkg/cio"
	"github.com/containerd/containerd/v2/pkg/namespaces"
	"github.com/containerd/containerd/v2/pkg/oci"
	"golang.org/x/sync/errgroup"
)

const (
	namespace, snapshotter, image = "peer", "overlayfs", "image"
	outputBytes                   = 20_000
)

func main() {
	address := flag.String("address", "", "containerd's socket")
	busybox := flag.String("busybox", "/bin/busybox", "a static busybox, which is all of the image")
	atOnce := flag.Int("at-once", 32, "how many jobs run at a time")
	length := flag.Duration("for", 15*time.Second, "how long to start jobs")
	flag.Parse()
	if err := measure(*address, *busybox, *atOnce, *length); err != nil {
		log.Fatal(err)
	}
}

func measure(address, busybox string, atOnce int, length time.Duration) error {
	client, err := containerd.New(address)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, release, err := client.WithLease(namespaces.WithNamespace(context.Background(), namespace))
	if err != nil {
		return err
	}
	defer release(ctx)
	if err := makeImage(ctx, client.SnapshotService(snapshotter), busybox); err != nil {
		return err
	}

	var jobs atomic.Int64
	var callers errgroup.Group
	began := time.Now()
	for range atOnce {
		callers.Go(func() (err error) {
			for ; err == nil && time.Since(began) < length; jobs.Add(1) {
				err = runJob(ctx, client)
			}
			return err
		})
	}
	if err := callers.Wait(); err != nil {
		return err
	}
	fmt.Printf("containerd, %d at once: %.0f started/s\n", atOnce, float64(jobs.Load())/time.Since(began).Seconds())
	return nil
}

func makeImage(ctx context.Context, layers snapshots.Snapshotter, busybox string) error {
	program, err := os.ReadFile(busybox)
	if err != nil {
		return err
	}
	const draft = "draft"
	mounts, err := layers.Prepare(ctx, draft, "")
	if err == nil {
		err = mount.WithTempMount(ctx, mounts, func(root string) error { return os.WriteFile(root+"/busybox", program, 0o755) })
	}
	if err != nil {
		return err
	}
	return layers.Commit(ctx, image, draft)
}

// runJob has the limits of a default sandbox and Docker's filter, and no user namespace or quota of disk.
func runJob(ctx context.Context, client *containerd.Client) (err error) {
	id := rand.Text()
	if _, err := client.SnapshotService(snapshotter).Prepare(ctx, id, image); err != nil {
		return err
	}
	container, err := client.NewContainer(ctx, id, containerd.WithSnapshotter(snapshotter), containerd.WithSnapshot(id), containerd.WithNewSpec(
		oci.WithProcessArgs("/busybox", "head", "-c", fmt.Sprint(outputBytes), "/dev/zero"), oci.WithCgroup(namespace+"-"+id),
		oci.WithMemoryLimit(512<<20), oci.WithCPUCFS(100_000, 100_000), oci.WithPidsLimit(4096), seccomp.WithDefaultProfile()))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, container.Delete(ctx, containerd.WithSnapshotCleanup)) }()
	var stdout, stderr bytes.Buffer
	task, err := container.NewTask(ctx, cio.NewCreator(cio.WithStreams(nil, &stdout, &stderr)))
	if err != nil {
		return err
	}
	exited, err := task.Wait(ctx)
	if err == nil {
		err = task.Start(ctx)
	}
	if err == nil {
		<-exited
		task.IO().Wait()
	}
	status, deleteErr := task.Delete(ctx, containerd.WithProcessKill)
	if err = errors.Join(err, deleteErr); err == nil && (status.ExitCode() != 0 || stdout.Len() != outputBytes) {
		return fmt.Errorf("a job exited with %d after %d bytes: %s", status.ExitCode(), stdout.Len(), &stderr)
	}
	return err
}
