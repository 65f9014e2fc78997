// Package observer records what really runs on a host, without asking the system. Each worker gets
// a root directory of its own, so the directory through which a payload reports names its worker.
package observer

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
)

const (
	// Reports are collected this often. They carry their own times, so nothing is lost by waiting.
	collectInterval = 50 * time.Millisecond
	// Locks are probed as often, unless that would take more than this share of a core.
	probeCoreShare = 0.05
	// Past this, precision matters more than cost.
	maxProbeInterval = 500 * time.Millisecond
)

// An Observer watches the workers of one host.
type Observer struct {
	dir           string
	roots         []*root
	stop, stopped chan struct{}
	measuring     sync.WaitGroup
}

// Start makes a root directory in dir for each worker, and records their payloads until Close. It
// is called before the workers start. The file system of dir must allow programs to run.
func Start(dir string, workers []string, w *history.Writer, clock history.Clock) (*Observer, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	program := filepath.Join(dir, "payload.bin")
	if err := payload.Build(program); err != nil {
		return nil, err
	}
	o := &Observer{dir: dir, stop: make(chan struct{}), stopped: make(chan struct{})}
	for _, worker := range workers {
		r := &root{worker: worker, out: w, clock: clock, locks: map[int64]*holders{}}
		o.roots = append(o.roots, r)
		if err := r.open(o.Root(worker), program); err != nil {
			return nil, errors.Join(err, o.closeRoots())
		}
	}
	w.Add(&history.Watch{Source: w.Name(), Workers: workers, From: clock.Now()})
	w.Flush()
	go o.watch()
	return o, nil
}

// Root is the directory to give a worker as its root named payload.Root.
func (o *Observer) Root(worker string) string { return filepath.Join(o.dir, worker) }

func (o *Observer) watch() {
	defer close(o.stopped)
	buffer := make([]byte, pipeBytes)
	tick := time.NewTicker(collectInterval)
	defer tick.Stop()
	var nextProbe time.Time
	for last := false; !last; {
		select {
		case <-tick.C:
		case <-o.stop:
			last = true
		}
		for _, r := range o.roots {
			r.collect(buffer)
		}
		if began := time.Now(); last || began.After(nextProbe) {
			for _, r := range o.roots {
				r.probe(buffer)
			}
			nextProbe = began.Add(min(time.Duration(float64(time.Since(began))/probeCoreShare), maxProbeInterval))
		}
	}
}

// Close records the payloads that are still alive. It is called before the Writer's Close.
func (o *Observer) Close() error {
	close(o.stop)
	<-o.stopped
	o.measuring.Wait()
	return o.closeRoots()
}

func (o *Observer) closeRoots() (err error) {
	for _, r := range o.roots {
		err = errors.Join(err, r.close())
	}
	return err
}
