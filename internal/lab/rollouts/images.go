package main

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
)

//go:embed agent.py
var agentProgram string

// A catalogue is the workload's images: Debian, the agent, a base and a layer of their own.
type catalogue struct {
	names      []string
	layerBytes atomic.Int64
}

// content returns a file's bytes. Every other 64 are zeros, so it compresses less than twice.
func content(w *oracle.Workload, f oracle.File) []byte {
	bytes := make([]byte, w.FileBytes(f.Layer))
	random := w.Random("file", f)
	for at := 0; at < len(bytes); at += 128 {
		_, _ = random.Read(bytes[at:min(at+64, len(bytes))]) // it cannot fail
	}
	return bytes
}

// hashOf is what the agent's read should print for some files.
func hashOf(w *oracle.Workload, files []oracle.File) (total uint64) {
	for _, f := range files {
		sum := sha256.Sum256(content(w, f))
		total ^= binary.BigEndian.Uint64(sum[:])
	}
	return total
}

// prepareImages returns once all the images are in the cluster's store.
func prepareImages(ctx context.Context, w *oracle.Workload, registry *imagetest.Registry, api *client.Client) (*catalogue, error) {
	debian, err := imagetest.Debian()
	if err != nil {
		return nil, err
	}
	c := &catalogue{names: make([]string, w.Images.Count)}
	system := imagetest.Image(v1.Config{}, debian, imagetest.Layer(imagetest.File("agent.py", 0o644, agentProgram)))
	shared, err := system.Layers()
	if err != nil {
		return nil, err
	}
	if err := c.count(shared[0]); err != nil {
		return nil, err
	}
	layers := map[oracle.Layer]func() (v1.Layer, error){}
	for i := range c.names {
		for _, l := range w.LayersOf(i) {
			layers[l] = sync.OnceValues(func() (v1.Layer, error) { return c.generate(w, registry, l) })
		}
	}
	return c, inParallel(len(c.names), func(i int) (err error) {
		image := system
		for _, l := range w.LayersOf(i) {
			layer, err := layers[l]()
			if err != nil {
				return err
			}
			if image, err = mutate.AppendLayers(image, layer); err != nil {
				return err
			}
		}
		if c.names[i], err = registry.Push(ctx, fmt.Sprintf("task-%d:latest", i), image); err != nil {
			return err
		}
		_, err = api.PrepareImage(ctx, c.names[i], nil)
		return err
	})
}

func (c *catalogue) generate(w *oracle.Workload, registry *imagetest.Registry, l oracle.Layer) (v1.Layer, error) {
	layer, err := registry.Generate(func(yield func(imagetest.Entry) bool) {
		for n := range w.Images.Files {
			f := oracle.File{Layer: l, Number: n}
			if !yield(imagetest.File(f.Path(), 0o644, string(content(w, f)))) {
				return
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return layer, c.count(layer)
}

func (c *catalogue) count(layer v1.Layer) error {
	n, err := layer.Size()
	c.layerBytes.Add(n)
	return err
}

// inParallel calls do with each number below n, on all CPUs.
func inParallel(n int, do func(int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
