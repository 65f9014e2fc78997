package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/lab/payload"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type bench struct {
	dir string // holds the static test program
}

// newRoot makes a root with the test program, the file that it locks, and the rivals' mount points.
func (b *bench) newRoot() (string, error) {
	root, err := os.MkdirTemp(b.dir, "root-")
	if err != nil {
		return "", err
	}
	return root, errors.Join(os.Chmod(root, 0o755),
		os.Link(b.dir+payload.Path, root+payload.Path), syscall.Mkfifo(root+"/alive", 0o644),
		os.Mkdir(root+"/proc", 0o755), os.Mkdir(root+"/dev", 0o755), os.Mkdir(root+"/tmp", 0o755))
}

// A fleet is runtimes that share the host as workers' would, though here in one process.
type fleet struct {
	roots      []string
	runtimes   []runtime.Runtime
	enclosures []runtime.Enclosure
	image      *nodev1.Image // nil without -image
	turn       atomic.Uint64
}

// withFleet calls f with new runtimes, and closes them afterwards.
func (b *bench) withFleet(workers, slotsEach int, f func(*fleet) error) (err error) {
	var all fleet
	defer func() {
		for _, e := range all.enclosures {
			err = errors.Join(err, e.Close())
		}
		for _, r := range all.runtimes {
			err = errors.Join(err, r.Close())
		}
	}()
	for range workers {
		root, err := b.newRoot()
		if err != nil {
			return err
		}
		r, err := linux.Open(linux.Config{Dir: root + "-worker", Slots: slotsEach, Lean: *lean, Spares: *spares, SharedCPUMillis: *shared, Roots: map[string]string{payload.Root: root}})
		if err != nil {
			return err
		}
		all.roots, all.runtimes = append(all.roots, root), append(all.runtimes, r)
		e, err := r.Enclose(time.Now().Add(time.Hour))
		if err != nil {
			return err
		}
		all.enclosures = append(all.enclosures, e)
		if *inImage {
			var unmount func()
			all.image, unmount, err = b.mountImage(r)
			if err != nil {
				return err
			}
			defer unmount()
		}
	}
	return f(&all)
}

// A started sandbox sends its result on done.
type started struct {
	runtime.Process
	done chan *apiv1.Result
}

// start gives each runtime its turn.
func (f *fleet) start(program payload.Spec) (started, error) {
	return f.startOn(int(f.turn.Add(1)), program, shape{})
}

func (f *fleet) startOn(worker int, program payload.Spec, s shape) (started, error) {
	spec := &sandbox.Spec{Key: program.Key, Root: payload.Root, Command: program.Command(), CpuMillis: s.cpuMillis, MemoryMib: s.memoryMiB}
	if err := sandbox.Normalize(spec); err != nil {
		return started{}, err
	}
	if f.image != nil {
		spec.Root, spec.DiskMib = "", sandbox.DefaultDiskMiB
		spec.PinnedImage, _ = f.image.MarshalVT() // it cannot fail
	}
	done := make(chan *apiv1.Result, 1)
	var result *apiv1.Result
	process, err := f.enclosures[worker%len(f.enclosures)].Start(
		context.Background(), sandbox.ID{Seq: uint64(worker)}, spec, func(r *apiv1.Result) { result = r }, func() { done <- result })
	return started{process, done}, err
}

func (f *fleet) runBrief() (stdout []byte, err error) {
	s, err := f.start(brief)
	if err != nil {
		return nil, err
	}
	return (<-s.done).GetStdout(), nil
}

// fill starts sandboxes that sleep until the fleet is closed.
func (f *fleet) fill(count int) error {
	all := make([]started, count)
	err := each(count, 16, func(i int) (err error) {
		all[i], err = f.start(sleeper)
		return err
	})
	for _, s := range all {
		if len(s.done) > 0 {
			return fmt.Errorf("a sandbox that should be asleep has ended: %v", <-s.done)
		}
	}
	return err
}

func each(count, atOnce int, f func(i int) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(atOnce)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		group.Go(func() error { return f(i) })
	}
	return group.Wait()
}
