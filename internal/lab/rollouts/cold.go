package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	metrics "github.com/swarmbox/swarmbox/internal/lab/bench/counters"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
)

// With -cold, a run is only its cold launch, which is timed and not judged. See "Cold launches" in docs/rollouts.md.
var (
	coldLaunches = flag.Int("cold", 0, "only time the cold launch, so many times (once on a fleet)")
	coldShape    = flag.String("shape", "", "with -cold on one machine, the `WORKERS,BASES,IMAGES,SANDBOXES`")
	coldShrink   = flag.Int("shrink", 1, "with -cold on one machine, divide by this the files that a layer has, those that a sandbox reads, and its request for disk")
	coldSystem   = flag.String("system", "", "with -cold on one machine, a gzipped tar with Python, in place of Debian")
	coldCommand  = flag.String("command", "", "with -cold, a shell command in place of the first")
	coldAgainst  = flag.String("against", "", "with -cold on one machine, another build to time in turns")
	coldStore    = flag.Bool("empty-collectors", false, "with -cold on one machine, the collectors have lost their disks too")
)

func runCold(ctx context.Context, w *oracle.Workload, run func(context.Context, *oracle.Workload, string) (*oracle.Record, error)) error {
	if *fleetFile == "" {
		if err := shapeCold(w); err != nil {
			return err
		}
	}
	_, err := keep(ctx, w, run)
	return err
}

// shapeCold applies the flags to one machine's workload.
func shapeCold(w *oracle.Workload) error {
	w.Faults, w.Fleet.Workers = nil, slices.Clone(w.Fleet.Workers)
	workers, images := &w.Fleet.Workers[0].Count, &w.Images
	if *coldShape != "" {
		if _, err := fmt.Sscanf(*coldShape, "%d,%d,%d,%d", workers, &images.Bases, &images.Count, &w.Cold.Count); err != nil {
			return fmt.Errorf("-shape must be WORKERS,BASES,IMAGES,SANDBOXES: %w", err)
		}
	}
	if min(*workers, images.Bases, images.Count, w.Cold.Count, *coldShrink) < 1 || *coldShrink > images.Files {
		return fmt.Errorf("-shape needs one of each, and -shrink must be from 1 to %d", images.Files)
	}
	for _, size := range []*int{&images.Files, &images.BaseMB, &images.LayerMB, &w.Cold.Files} {
		*size /= *coldShrink
	}
	return nil
}

// systemLayer returns the bottom layer of one machine's images.
func systemLayer() ([]byte, error) {
	if *coldSystem != "" {
		return os.ReadFile(*coldSystem)
	}
	return imagetest.Debian()
}

func (r *run) timeColdLaunches(ctx context.Context, api *client.Client) error {
	t := &trainer{run: r, api: api}
	if r.nodes == nil {
		return t.timeColdLaunch(ctx)
	}
	r.template.DiskRequestMib = max(r.template.DiskRequestMib/uint32(*coldShrink), 1)
	builds := []string{*binaryPath}
	if *coldAgainst != "" {
		builds = append(builds, *coldAgainst)
	}
	for ; t.generation < *coldLaunches*len(builds); t.generation++ {
		build := builds[t.generation%len(builds)]
		if err := t.forgetImages(ctx, build); err != nil {
			return err
		}
		fmt.Printf("%s: ", build)
		printWork := countWork(ctx, r.nodes)
		if err := t.timeColdLaunch(ctx); err != nil {
			return err
		}
		printWork()
	}
	return nil
}

// timeColdLaunch fails unless every sandbox gives the right answer.
func (t *trainer) timeColdLaunch(ctx context.Context) error {
	count := t.Cold.Count
	boxes, errs, accepted, answered := make([]*box, count), make([]error, count), make([]float64, count), make([]float64, count)
	counted := t.countReads(ctx)
	t.start = time.Now()
	together(count, func(n int) {
		boxes[n] = t.newBox(t.key(fmt.Sprint("cold-", n)), "serve", origin{image: t.images.Names[t.ImageOf(n)]})
		if errs[n] = t.create(ctx, boxes[n]); errs[n] == nil {
			accepted[n], errs[n] = t.now(), t.answerCold(ctx, boxes[n], t.firstCommands[n])
			answered[n] = t.now()
		}
	})
	counted()
	onWorker, busiest := map[string]int{}, 0
	for _, b := range boxes {
		onWorker[b.worker]++
		busiest = max(busiest, onWorker[b.worker])
	}
	together(count, func(n int) { t.kill(ctx, boxes[n]) })
	if err := errors.Join(errs...); err != nil || t.record.LaunchReads == nil {
		return fmt.Errorf("the launch failed: %.2000v %v", err, t.record.Errors)
	}
	fmt.Printf("answered in %s; accepted in %s; %d on the busiest worker; %d reads of the store\n", spread(answered), spread(accepted), busiest, *t.record.LaunchReads)
	return nil
}

func (t *trainer) answerCold(ctx context.Context, b *box, first firstCommand) error {
	if *coldCommand != "" {
		_, err := t.exec(ctx, b, "first", []string{"/bin/sh", "-c", *coldCommand}, "")
		return err
	}
	r, err := t.exec(ctx, b, "read", agent("read"), first.paths)
	if err == nil && !strings.HasPrefix(string(r.output), fmt.Sprint(first.hash, " ")) {
		return errors.New("its image's files had the wrong bytes")
	}
	return err
}

func spread(seconds []float64) string {
	slices.Sort(seconds)
	if last := len(seconds) - 1; last > 0 {
		return fmt.Sprintf("%.2f s (p99 %.2f, worst %.2f)", seconds[last/2], seconds[last*99/100], seconds[last])
	}
	return fmt.Sprintf("%.2f s", seconds[0])
}

// forgetImages restarts the nodes in a build, with no layer on any worker, and no record of what sandboxes read first.
func (t *trainer) forgetImages(ctx context.Context, build string) (err error) {
	for _, role := range []cluster.Role{cluster.Scheduler, cluster.Worker, cluster.Collector} {
		cluster.Each(t.nodes.Role(role), (*cluster.Node).Stop)
		for _, n := range t.nodes.Role(role) {
			n.Command[0] = build
			if role == cluster.Worker {
				err = errors.Join(err, os.RemoveAll(filepath.Join(n.Dir, "images")))
			}
		}
	}
	if err := errors.Join(err, t.removeFromStore(ctx, "-startup"), t.nodes.Start(ctx)); err != nil {
		return err
	}
	for _, name := range t.images.Names {
		if _, err := t.api.PrepareImage(ctx, name, nil); err != nil {
			return err
		}
	}
	if !*coldStore {
		return nil
	}
	for _, n := range t.nodes.Role(cluster.Collector) { // only now, since a pull fills them
		n.Stop()
		err = errors.Join(err, os.RemoveAll(n.Dir))
	}
	return errors.Join(err, t.nodes.Start(ctx))
}

// countWork returns a function that prints what the nodes say they have done meanwhile.
func countWork(ctx context.Context, nodes *cluster.Cluster) (print func()) {
	const mb = 1e6
	figures := []struct {
		role           cluster.Role
		metric, format string
		unit           float64
	}{
		{cluster.Worker, "swarmbox_image_mounts_total", "workers mounted %.0f images", 1},
		{cluster.Worker, "swarmbox_image_misses_total", ", waited for %.0f fetches", 1},
		{cluster.Worker, "swarmbox_image_fetched_bytes_total", ", fetched %.0f MB", mb},
		{cluster.Worker, "process_cpu_seconds_total", " and used %.1f CPU-s", 1},
		{cluster.Collector, "swarmbox_layer_sent_bytes_total", "; collectors sent %.0f MB", mb},
		{cluster.Collector, "process_cpu_seconds_total", " and used %.1f CPU-s", 1},
	}
	read := func() []float64 {
		totals := make([]float64, len(figures))
		for _, n := range slices.Concat(nodes.Role(cluster.Worker), nodes.Role(cluster.Collector)) {
			page, _ := metrics.Read(ctx, n.MetricsAddress) // or else it counts as nothing
			for i, f := range figures {
				if f.role == n.Role {
					totals[i] += page.Sum(f.metric, "") / f.unit
				}
			}
		}
		return totals
	}
	before := read()
	return func() {
		fmt.Print("    ")
		for i, total := range read() {
			fmt.Printf(figures[i].format, total-before[i])
		}
		fmt.Println()
	}
}
