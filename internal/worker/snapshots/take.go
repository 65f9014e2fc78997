package snapshots

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/cache"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/images/server"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A sandbox that has ended keeps its slot for at most so long while its files are read, which slows creates down to the pace of snapshots.
	keepSlotFor = 2 * time.Second
	// The image of a snapshot at exit is mounted so many times, with such pauses, before it is given up.
	mountTries, mountRetryPause = 20, time.Second
)

var errFenced = sandbox.Unavailable("the sandbox's worker has lost its lease")

// explain keeps the errors that are the sandbox's own. Any other is the worker's, and worth a retry.
func (t *Table) explain(err error) *apiv1.Error {
	if t.ctx.Err() != nil {
		return errFenced
	}
	if known, ok := errors.AsType[*apiv1.Error](err); ok {
		return known
	}
	return sandbox.Refused("the worker could not take the snapshot: %v", err)
}

// TakeAtExit is called once a sandbox is gone, and returns when its files are no longer needed. If that takes long, it calls vacate first.
func (t *Table) TakeAtExit(source *Source, vacate func()) {
	if source == nil || !source.atExit {
		return
	}
	<-source.started
	t.mu.Lock()
	s := source.promised
	t.mu.Unlock()
	if s == nil {
		_ = source.process.ReadLastFiles(t.ctx, func(context.Context, *os.File) error { return nil }) // which frees them
		return
	}
	t.pending.Add(1)
	defer t.Images.Hold(source.parent)()
	taken := make(chan error)
	go func() { taken <- t.take(s, source, t.readLast) }()
	var err error
	select {
	case err = <-taken:
	case <-time.After(keepSlotFor):
		t.unslotted.Add(1)
		vacate()
		err = <-taken
		t.unslotted.Add(-1)
	}
	if err != nil {
		t.Logger.Warn("a snapshot is lost", "name", s.name, "because", err)
		why := t.explain(err)
		if why.Code != apiv1.Error_bad_request {
			why = sandbox.Lost("%s was lost: %s", s.name, why.Message)
		}
		t.settle(s, why)
	}
}

// inTurn calls do once fewer than maxTaking are running.
func (t *Table) inTurn(do func() error) error {
	select {
	case t.taking <- struct{}{}:
		defer func() { <-t.taking }()
		return do()
	case <-t.ctx.Done():
		return errFenced
	}
}

// A newLayer stays on the disk until release is called.
type newLayer struct {
	name    *nodev1.ImageLayer
	release func()
}

func (t *Table) makeLayer(c *changes, take cache.RoomTaker) (layer newLayer, err error) {
	layer.name, layer.release, err = t.Images.MakeLayer(take, func(l *convert.LayerWriter) error { return c.writeTo(t.ctx, l) })
	return layer, err
}

// copyLive makes a layer of the files of a sandbox that goes on running.
func (t *Table) copyLive(source *Source) (layer newLayer, err error) {
	err = t.inTurn(func() error {
		spool, err := os.CreateTemp(t.Dir, "snapshot-")
		if err != nil {
			return err
		}
		defer spool.Close()
		c := &changes{spool: spool, takeRoom: func(bytes int64, write func() error) error {
			return t.Images.Disk.Take(diskspace.Snapshots, bytes, write)
		}}
		if err := os.Remove(spool.Name()); err != nil {
			return err
		}
		if err = c.readLive(t.ctx, source.process.ReadFiles); err == nil {
			layer, err = t.makeLayer(c, t.roomOrRefusal(c))
		}
		return err
	})
	return layer, err
}

// readLast makes a layer of the files of a sandbox that has ended, and frees them.
func (t *Table) readLast(source *Source) (layer newLayer, err error) {
	err = source.process.ReadLastFiles(t.ctx, func(ctx context.Context, upper *os.File) error {
		if !t.Images.Disk.Has(diskspace.Snapshots, 0) { // those that have the turns may be waiting for room
			source.process.TrimLastFiles()
		}
		return t.inTurn(func() (err error) {
			c := &changes{upper: upper}
			if err = c.read(ctx, upper); err == nil {
				layer, err = t.makeLayer(c, t.roomInTheEnd(c, source.process.TrimLastFiles))
			}
			return err
		})
	})
	if err != nil && layer.release != nil { // its scratch disk has turned out to be unsound
		layer.release()
	}
	return layer, err
}

// take makes a snapshot's image, and has it stored in the background. The caller has counted it as pending.
func (t *Table) take(s *snapshot, source *Source, read func(*Source) (newLayer, error)) error {
	parent := source.parent
	releaseParent := t.Images.KeepUnstored(parent)
	image, release, err := t.makeImage(s, source, read)
	if err != nil {
		releaseParent()
		t.pending.Add(-1)
		return err
	}
	expires := time.Now().Add(cmp.Or(s.keep, t.defaultKeep()))
	image.ExpiresUs, image.Tenant = expires.UnixMicro(), parent.Tenant
	t.mu.Lock()
	s.image = image
	t.mu.Unlock()
	close(s.taken)

	pendingMetric.Inc()
	t.busy.Go(func() {
		defer t.pending.Add(-1)
		defer releaseParent()
		defer pendingMetric.Dec()
		defer release()
		switch stamp, err := t.Images.Store(t.ctx, image, sandbox.SnapshotRoot(s.name), expires.Add(sandbox.ExpiredSnapshotKeptFor), func() { s.mayBeStored.Store(true) }); {
		case err == nil:
			s.stamp.Store(stamp)
			t.settle(s, nil)
		case t.ctx.Err() == nil:
			t.Logger.Warn("a snapshot is lost", "name", s.name, "because", err)
			t.settle(s, sandbox.Lost("%s was lost, since it could not be stored: %v", s.name, err))
		}
	})
	return nil
}

// makeImage returns an image that is mounted. Its new layer stays on the disk until release is called.
func (t *Table) makeImage(s *snapshot, source *Source, read func(*Source) (newLayer, error)) (image *nodev1.Image, release func(), err error) {
	layer, err := read(source)
	if err != nil {
		return nil, nil, err
	}
	if image, err = images.Compose(source.parent, layer.name); err != nil {
		err = sandbox.BadRequest("%v", err)
	} else {
		if s.isTemplate {
			image = images.WithConfig(image, source.templateConfig())
		}
		t.Images.SetMaker(image)
		err = t.mount(image, s.isPromised)
	}
	if err != nil {
		layer.release()
	}
	return image, layer.release, err
}

// mount shows that the layers make a filesystem. Nobody can ask again for a promised snapshot, so that is tried again here.
// A try does not count while the disk has no room for the filesystem's tables.
func (t *Table) mount(image *nodev1.Image, isPromised bool) error {
	for tries := 0; ; {
		err := t.Images.Load(t.ctx, image)
		if unfit, ok := errors.AsType[server.UnfitError](err); ok {
			return errUnfit(unfit)
		}
		if err == nil || !isPromised {
			return err
		}
		if t.Images.Disk.MakeRoom(diskspace.Borrowers, 0) {
			tries++
		}
		if tries == mountTries || !ctxtime.Sleep(t.ctx, mountRetryPause) {
			return err
		}
	}
}
