package main

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/binary"
	"fmt"
	"maps"
	"runtime"
	"sync"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
)

//go:embed agent.py
var agentProgram string

// A catalogue is some of the workload's images: Debian, the agent, a base and a layer of their own.
type catalogue struct {
	// Names are by the images' numbers.
	Names map[int]string
	// LayerBytes is the compressed size of each layer, by its name.
	LayerBytes map[string]int64
}

func newCatalogue() *catalogue { return &catalogue{map[int]string{}, map[string]int64{}} }

func (c *catalogue) add(other *catalogue) {
	maps.Copy(c.Names, other.Names)
	maps.Copy(c.LayerBytes, other.LayerBytes)
}

// A share is one machine's part of the images. All images of one base are in the same share.
type share struct {
	index, of int
	debian    func() ([]byte, error) // reads the bottom layer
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

// prepareImages returns once a share of the images is in the cluster's store.
func prepareImages(ctx context.Context, w *oracle.Workload, own share, registry *imagetest.Registry, api *client.Client) (*catalogue, error) {
	debian, err := own.debian()
	if err != nil {
		return nil, err
	}
	system := imagetest.Image(v1.Config{}, debian, imagetest.Layer(imagetest.File("agent.py", 0o644, agentProgram)))
	var numbers []int
	generated := map[oracle.Layer]func() (v1.Layer, error){}
	for i := range w.Images.Count {
		if layers := w.LayersOf(i); layers[0].Index%own.of == own.index {
			numbers = append(numbers, i)
			for _, l := range layers {
				generated[l] = sync.OnceValues(func() (v1.Layer, error) { return generate(w, registry, l) })
			}
		}
	}
	var mu sync.Mutex
	c := newCatalogue()
	return c, inParallel(len(numbers), func(n int) (err error) {
		i, image := numbers[n], system
		for _, l := range w.LayersOf(i) {
			layer, err := generated[l]()
			if err != nil {
				return err
			}
			if image, err = mutate.AppendLayers(image, layer); err != nil {
				return err
			}
		}
		name, err := registry.Push(ctx, fmt.Sprintf("task-%d:latest", i), image)
		if err != nil {
			return err
		}
		if _, err := api.PrepareImage(ctx, name, nil); err != nil {
			return err
		}
		manifest, err := image.Manifest()
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		c.Names[i] = name
		for place, layer := range w.LayerNames(i) {
			c.LayerBytes[layer] = manifest.Layers[place].Size
		}
		return nil
	})
}

func generate(w *oracle.Workload, registry *imagetest.Registry, l oracle.Layer) (v1.Layer, error) {
	return registry.Generate(func(yield func(imagetest.Entry) bool) {
		for n := range w.Images.Files {
			f := oracle.File{Layer: l, Number: n}
			if !yield(imagetest.File(f.Path(), 0o644, string(content(w, f)))) {
				return
			}
		}
	})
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
