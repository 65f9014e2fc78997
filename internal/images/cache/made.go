package cache

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A collector has keepTimeout to write a root or take a piece of a layer. To store one it also has the time of its bytes at a slow store's rate.
// That doubles whenever it runs out, so that a slow store only costs time.
const keepTimeout, longestKeepTimeout, slowStoreBytesPerS = 10 * time.Second, 80 * time.Second, 2 << 20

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

// Store puts the layers of an image in the store of the worker's cell, and then a root that keeps them there until some time.
// It goes on trying until ctx ends, unless the request is at fault. It calls beforeRoot whenever the root is about to be written.
// It returns the stamp that followed the root.
func (c *Cache) Store(ctx context.Context, image *nodev1.Image, root string, until time.Time, beforeRoot func()) (stamp uint64, _ error) {
	req := &nodev1.KeepImageRequest{Root: root, Image: image, UntilS: until.Unix()}
	patience := keepTimeout
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		began := time.Now()
		err := c.callAny(ctx, c.cellCollectors(), sandbox.MaxTimeout, func(ctx context.Context, collector nodev1.CollectorClient) (err error) {
			stamp, err = c.storeThrough(ctx, collector, req, patience, beforeRoot)
			return err
		})
		if time.Since(began) >= patience {
			patience = min(2*patience, longestKeepTimeout)
		}
		if err == nil || codeOf(err) == apiv1.Error_bad_request || !ctxtime.Sleep(ctx, pause/2+rand.N(pause)) {
			return stamp, err
		}
	}
}

func (c *Cache) storeThrough(ctx context.Context, collector nodev1.CollectorClient, req *nodev1.KeepImageRequest, patience time.Duration, beforeRoot func()) (stamp uint64, _ error) {
	keep := func(dryRun bool) ([]*nodev1.ImageLayer, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		resp, err := collector.KeepImage(ctx, &nodev1.KeepImageRequest{Root: req.Root, Image: req.Image, UntilS: req.UntilS, DryRun: dryRun})
		stamp = resp.GetStamp()
		return resp.GetMissing(), err
	}
	missing, err := keep(true)
	for i := 0; err == nil && i < len(missing); i++ {
		err = c.upload(ctx, collector, missing[i], req.Image, patience)
	}
	if err != nil {
		return 0, err
	}
	beforeRoot()
	if missing, err = keep(false); len(missing) > 0 {
		return 0, errors.New("the store lacks layers that it has taken")
	}
	return stamp, err
}

// upload first fetches whatever this worker lacks of the layer, which may be of a snapshot that another made.
func (c *Cache) upload(ctx context.Context, collector nodev1.CollectorClient, name *nodev1.ImageLayer, image *nodev1.Image, patience time.Duration) (err error) {
	l, release, err := c.pinLayer(name)
	if err != nil {
		return err
	}
	defer release()
	defer func() {
		if err != nil && ctx.Err() == nil && l.isBeyondRepair(ctx) {
			err = sandbox.BadRequest("its only copy is damaged")
		}
	}()
	l.image.CompareAndSwap(nil, image)
	if err := l.prepare(ctx, true, &progress{}); err != nil {
		return err
	}
	if err := l.fetchAll(ctx, l.all(), fetchesAtOnce, &progress{}); err != nil {
		return err
	}
	return l.send(ctx, collector, patience)
}

// isBeyondRepair checks the file of a layer that the store lacks, and has other workers asked for what is damaged.
func (l *layer) isBeyondRepair(ctx context.Context) bool {
	_, err := images.ReadIndex(l.data, l.name)
	isDamaged := err != nil && l.fetchIndex(ctx) != nil
	for i, chunk := range l.index() {
		if chunk.Check(l.data) != nil {
			isDamaged = true
			l.mu.Lock()
			l.setPresent(uint32(i), false) // so the next upload fetches it
			l.mu.Unlock()
		}
	}
	return isDamaged && l.lostReports.Load() >= maxLostReports
}

func (l *layer) send(ctx context.Context, collector nodev1.CollectorClient, patience time.Duration) error {
	name := l.name
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	stream, err := collector.StoreLayer(ctx)
	if err != nil {
		return err
	}
	for at, size := int64(0), images.FileBytes(name); at < size; at += images.MaxReadBytes {
		piece := &nodev1.StoreLayerRequest{Layer: name, Data: make([]byte, min(images.MaxReadBytes, size-at))}
		if _, err := l.data.ReadAt(piece.Data, at); err != nil {
			return err
		}
		if stream.Send(piece) != nil {
			break // and the answer says why
		}
		silence.Reset(patience)
	}
	silence.Reset(patience + time.Duration(images.FileBytes(name)/slowStoreBytesPerS)*time.Second)
	if _, err = stream.CloseAndRecv(); err == nil {
		l.isStored.Store(true)
	}
	return err
}
