package snapshots

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/cache"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/images/server"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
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
	defer t.Images.Hold(source.mounted())()
	source.share.hold() // as its sandbox still does
	defer source.share.Release()
	done := make(chan error)
	go func() { done <- t.take(s, source, t.readLast) }()
	var err error
	select {
	case err = <-done:
	case <-time.After(keepSlotFor):
		t.unslotted.Add(1)
		vacate()
		err = <-done
		t.unslotted.Add(-1)
	}
	if err != nil {
		t.lose(s, err)
	}
}

// lose is for a snapshot whose name a client has, and whose files could not be made into an image.
func (t *Table) lose(s *snapshot, err error) {
	t.Logger.Warn("a snapshot is lost", "name", s.Name, "because", err)
	why := t.explain(err)
	if why.Code != apiv1.Error_bad_request {
		why = sandbox.Lost("%s was lost: %s", s.Name, why.Message)
	}
	t.settle(s, why)
}

// turns has a token for each call of do that is running.
type turns chan struct{}

func (t turns) do(ctx context.Context, do func() error) error {
	select {
	case t <- struct{}{}:
		defer func() { <-t }()
		return do()
	case <-ctx.Done():
		return errFenced
	}
}

// A newLayer is pending, and stays on the disk, until release is first called.
type newLayer struct {
	name    *nodev1.ImageLayer
	release func()
}

func (t *Table) makeLayer(c *changes, take cache.RoomTaker) (newLayer, error) {
	name, release, err := t.Images.MakeLayer(take, func(l *convert.LayerWriter) error { return c.writeTo(t.ctx, l) })
	if err != nil {
		return newLayer{}, err
	}
	return newLayer{name, sync.OnceFunc(release)}, nil
}

// taken is a snapshot's files: a share that is held, or else an image that is mounted.
type taken struct {
	share   *Share
	image   *nodev1.Image
	release func()
}

func takenAs(v *Share) taken { return taken{share: v, release: v.Release} }

// take publishes a snapshot, and has it stored in the background. The caller has counted it as pending.
func (t *Table) take(s *snapshot, source *Source, read func(*snapshot, *Source) (taken, error)) error {
	if !source.share.hold() {
		t.pending.Add(-1)
		return runtime.ErrEnded
	}
	releaseParent := t.Images.KeepUnstored(source.mounted())
	end := func() {
		releaseParent()
		source.share.Release()
		t.pending.Add(-1)
	}
	files, err := read(s, source)
	if err != nil {
		end()
		return err
	}
	s.expires, s.tenant = time.Now().Add(cmp.Or(s.Keep, t.defaultKeep())), source.parent.Tenant
	pack := func() (*nodev1.Image, error) { return files.image, nil }
	if files.share != nil {
		pack = t.publishShare(s, source, files.share)
	} else {
		t.publish(s, source, func() { s.image = s.label(files.image) })
	}
	pendingMetric.Inc()
	t.busy.Go(func() {
		defer end()
		defer pendingMetric.Dec()
		defer files.release()
		switch image, err := pack(); {
		case err != nil && t.ctx.Err() == nil:
			t.lose(s, err)
		case image != nil:
			t.store(s, image)
			cmp.Or(files.share, source.share).noteStored()
		}
	})
	return nil
}

func (t *Table) store(s *snapshot, image *nodev1.Image) {
	switch stamp, err := t.Images.Store(t.ctx, image, sandbox.SnapshotRoot(s.Name), s.expires.Add(sandbox.ExpiredSnapshotKeptFor), func() { s.mayBeStored.Store(true) }); {
	case err == nil:
		s.stamp.Store(stamp)
		t.settle(s, nil)
	case t.ctx.Err() == nil:
		t.Logger.Warn("a snapshot is lost", "name", s.Name, "because", err)
		t.settle(s, sandbox.Lost("%s was lost, since it could not be stored: %v", s.Name, err))
	}
}

func (t *Table) compose(origin origin, parent *nodev1.Image, layer newLayer) (*nodev1.Image, error) {
	image, err := images.Compose(parent, layer.name)
	if err != nil {
		return nil, sandbox.BadRequest("%v", err)
	}
	if origin.config != nil {
		image = images.WithConfig(image, origin.config)
	}
	t.Images.SetMaker(image)
	return image, nil
}

// makeImage takes the layer over.
func (t *Table) makeImage(s *snapshot, source *Source, layer newLayer) (taken, error) {
	origin := source.originOf(s)
	image, err := origin.parentImage()
	if err == nil {
		image, err = t.compose(origin, image, layer)
	}
	if err == nil {
		err = t.mount(image, s.isPromised)
	}
	if err != nil {
		layer.release()
		return taken{}, err
	}
	return taken{image: image, release: layer.release}, nil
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
