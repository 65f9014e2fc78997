package container

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A layer implements runtime.Layer. See journal/forks-that-share.md.
type layer struct {
	root *os.File
	// Stubs are mounted from their file, which is quicker. Other files need a loop device, or a program could not open them with O_DIRECT.
	stubsOf *Container               // until it is mounted
	disk    *scratch.Loan            // which its stubs lead to
	device  func() (*os.File, error) // nil if it has stubs
	volume  *scratch.Volume          // on that

	mu      sync.Mutex
	delta   *os.File // which tells of a failed write once
	failure error
}

// LayerRoom keeps well within what an image may have, so that the layers are sure to make one when they are packed.
func (c *Container) LayerRoom() (files, bytes int64) {
	const maxFiles, maxBytes = 600_000, images.MaxDiskBytes / 8
	var image unix.Statfs_t
	if !takesDetachedLayers || unix.Fstatfs(int(c.Image.Root.Fd()), &image) != nil {
		return 0, 0
	}
	return maxFiles - int64(image.Files-image.Ffree), maxBytes - int64(image.Blocks)*image.Bsize
}

// NewLayer is that of runtime.Sharer.
func (c *Container) NewLayer(delta *os.File, hasStubs bool) (runtime.Layer, error) {
	own, err := os.Open(pathOf(delta))
	if err != nil {
		return nil, err
	}
	if hasStubs {
		return &layer{delta: own, stubsOf: c}, nil
	}
	l := &layer{delta: own, device: sync.OnceValues(func() (*os.File, error) {
		apart, err := os.Open(pathOf(own)) // whose sync must not hear of a failed write in its place
		if err != nil {
			return nil, err
		}
		defer apart.Close()
		return scratch.AttachEarly(apart)
	})}
	go l.device()
	return l, nil
}

func pathOf(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

func (l *layer) Mount() (err error) {
	if l.device != nil {
		device, err := l.device()
		if err == nil {
			l.volume, err = scratch.OpenAttached(device, "erofs")
		}
		if err == nil {
			l.root = l.volume.Root
		}
		return err
	}
	c := l.stubsOf
	l.stubsOf = nil
	if l.root, err = scratch.Mount("erofs", pathOf(l.delta), "ro"); err != nil {
		return err
	}
	overlay := kernel.Duplicate(c.Overlay)
	if overlay == nil {
		return errors.New("its overlay has been closed")
	}
	l.disk, err = c.Disk.Lend(overlay)
	return err
}

func (l *layer) Settle(ctx context.Context) {
	if l.disk != nil {
		l.disk.Settle(ctx)
	}
}

// Failure asks about a range beyond the delta's end, so that it writes nothing and waits for nothing.
func (l *layer) Failure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failure = cmp.Or(l.failure, unix.SyncFileRange(int(l.delta.Fd()), math.MaxInt64/2, 1, unix.SYNC_FILE_RANGE_WAIT_BEFORE))
	if l.failure == nil && l.disk != nil {
		l.failure = l.disk.Failure()
	}
	if l.failure != nil {
		return fmt.Errorf("a write of its snapshot's files failed, perhaps because the worker's disk was full: %w", l.failure)
	}
	return nil
}

func (l *layer) Close() {
	l.root.Close()
	if l.volume != nil {
		l.volume.Close()
	}
	if l.device != nil {
		device, _ := l.device()
		device.Close()
	}
	if l.disk != nil {
		l.disk.Close()
	}
	l.delta.Close()
}

// writeLayers writes what take_layer reads.
func writeLayers(q *wire.Request, layers []runtime.Layer) {
	q.Number(int64(len(layers)))
	for _, l := range layers {
		var disk *os.File
		if loan := l.(*layer).disk; loan != nil {
			disk = loan.Root
		}
		q.Lend(l.(*layer).root)
		q.Lend(disk)
	}
}

// HasLayers is true of a fork that reads a snapshot from its worker's disk, and perhaps from other sandboxes' scratch disks.
func (c *Container) HasLayers() bool { return c != nil && len(c.layers) > 0 }

// keptVolumes have the bytes of its layers' files.
func (c *Container) keptVolumes() (volumes []*scratch.Volume) {
	for _, each := range c.layers {
		if l := each.(*layer); l.disk != nil {
			volumes = append(volumes, l.disk.Volume)
		} else {
			volumes = append(volumes, l.volume)
		}
	}
	return volumes
}
