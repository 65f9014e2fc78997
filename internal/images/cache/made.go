package cache

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A RoomTaker calls write once the disk has room for so many bytes. It may call it again if the disk was full after all.
type RoomTaker func(bytes int64, write func() error) error

// MakeLayer writes a new layer, which is pending, and stays on the disk, until release is called.
func (c *Cache) MakeLayer(take RoomTaker, write func(*convert.LayerWriter) error) (_ *nodev1.ImageLayer, release func(), _ error) {
	l, unpin, err := c.writeLayer(take, write)
	if err != nil {
		return nil, nil, err
	}
	countPending := func(sign int64) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pendingBytes += sign * images.FileBytes(l.name)
	}
	countPending(+1)
	release = func() {
		unpin()
		countPending(-1)
		c.EvictUnused(func() bool { return c.fits(0) })
	}
	l.measure()
	if err := l.loadIndex(c.ctx, &progress{}); err != nil {
		release()
		return nil, nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, chunk := range l.all() {
		l.setPresent(chunk, true)
	}
	l.isPrepared.Store(true)
	return l.name, release, nil
}

// writeLayer returns a layer that is pinned.
func (c *Cache) writeLayer(take RoomTaker, write func(*convert.LayerWriter) error) (_ *layer, unpin func(), _ error) {
	out := &accountedWriter{take: take}
	err := take(0, func() (err error) {
		if err = os.MkdirAll(c.Dir, 0o700); err == nil {
			out.to, err = os.CreateTemp(c.Dir, temporaryPrefix)
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	defer os.Remove(out.to.Name()) // if all has gone well, it has been renamed
	defer out.to.Close()
	writer := convert.NewLayerWriter(out, sandbox.MaxDiskMiB<<20)
	if err := write(writer); err != nil {
		return nil, nil, err
	}
	name, err := writer.CloseUnique()
	if err == nil {
		err = take(0, func() error { return os.Rename(out.to.Name(), filepath.Join(c.Dir, fileNameOf(name))) })
	}
	if err != nil {
		return nil, nil, err
	}
	return c.pinLayer(name)
}

type accountedWriter struct {
	take    RoomTaker
	to      *os.File
	written int64
}

func (w *accountedWriter) Write(data []byte) (n int, err error) {
	err = w.take(int64(len(data)), func() (err error) {
		n, err = w.to.WriteAt(data, w.written)
		return err
	})
	w.written += int64(n)
	return n, err
}

// PendingBytes is the size of the layers that MakeLayer has made, and that have not been released.
func (c *Cache) PendingBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pendingBytes
}

// KeepUnstored keeps those layers of a mounted image that the store may lack. Their makers may die before they are stored.
func (c *Cache) KeepUnstored(image *nodev1.Image) (release func()) {
	var kept []*layer
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[string(image.File.Sha256)]; e != nil && e.mount != nil {
		kept = slices.DeleteFunc(slices.Clone(e.layers), func(l *layer) bool { return !l.mayBeOnlyHere() })
	}
	return keepOpen(kept)
}

// Pin keeps all that a layer's file has, until release is called.
func (c *Cache) Pin(name *nodev1.ImageLayer) (release func(), err error) {
	_, release, err = c.pinLayer(name)
	return release, err
}

func (c *Cache) pinLayer(name *nodev1.ImageLayer) (_ *layer, release func(), _ error) {
	l, err := c.openLayer(name)
	if err != nil {
		return nil, nil, err
	}
	pin := func(change int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		l.pins += change
	}
	pin(+1)
	return l, sync.OnceFunc(func() {
		pin(-1)
		l.close()
	}), nil
}

// Load returns once an image is mounted. The programs that have been started in its parent can then be started in it at once.
func (c *Cache) Load(ctx context.Context, image *nodev1.Image) error {
	for {
		c.mu.Lock()
		e, err := c.want(image, func(*entry) {})
		var busy <-chan struct{}
		if e != nil {
			if busy = e.busy; busy == nil {
				c.inheritNeeds(e)
			}
		}
		c.mu.Unlock()
		if err != nil || e != nil && busy == nil {
			return err
		}
		select {
		case <-busy:
		case <-time.After(firstPause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// inheritNeeds is called with mu held. The new layer is all here, and what a start reads of the others is what it read in the parent.
func (c *Cache) inheritNeeds(e *entry) {
	manifest, err := images.ManifestOf(e.image.File)
	if err != nil || len(manifest.Layers) == 0 {
		return
	}
	manifest.Layers = manifest.Layers[:len(manifest.Layers)-1]
	if parent := c.entries[string(images.FileOf(manifest).Sha256)]; parent != nil && parent.mount != nil && len(e.needs) == 0 {
		e.needs = maps.Clone(parent.needs)
		maps.DeleteFunc(e.needs, func(_ need, met bool) bool { return !met })
		if len(e.needs) > 0 {
			e.needs[need{}] = true
		}
	}
}
