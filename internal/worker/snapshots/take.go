package snapshots

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/wal"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// expiredFor is how long the store keeps a snapshot that has expired, so that it can say so.
	expiredFor = time.Hour
	// A copy leaves spareDiskBytes free for results, and looks after every lookEveryBytes.
	spareDiskBytes, lookEveryBytes = 1 << 30, 32 << 20
)

var (
	errFenced   = sandbox.Unavailable("the sandbox's worker has lost its lease")
	errDiskFull = errors.New("its disk is too full")
)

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

// TakeAtExit is called once a sandbox is gone, and returns when its files are no longer needed.
func (t *Table) TakeAtExit(source *Source) {
	if source == nil || !source.atExit {
		return
	}
	<-source.started
	t.mu.Lock()
	s := source.promised
	t.mu.Unlock()
	var once sync.Once
	readOnce := func(read runtime.FilesReader) (err error) {
		once.Do(func() { err = source.process.ReadLastFiles(t.ctx, read) })
		return err
	}
	defer readOnce(func(context.Context, *os.File) error { return nil }) // which frees them, if nothing else has
	if s == nil {
		return
	}
	err := t.acquire(t.pending)
	if err == nil {
		err = t.take(s, source.parent, func(c *changes) error { return readOnce(c.read) })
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

func (t *Table) acquire(tokens chan<- struct{}) error {
	select {
	case tokens <- struct{}{}:
		return nil
	case <-t.ctx.Done():
		return errFenced
	}
}

// take makes a snapshot's image, and has it stored in the background. It is given a token of pending, and returns that in the end.
func (t *Table) take(s *snapshot, parent *nodev1.Image, read func(*changes) error) error {
	image, release, err := t.makeImage(parent, read)
	if err != nil {
		<-t.pending
		return err
	}
	expires := time.Now().Add(cmp.Or(s.keep, t.DefaultKeep))
	image.ExpiresUs, image.Tenant = expires.UnixMicro(), parent.Tenant
	t.mu.Lock()
	s.image = image
	t.mu.Unlock()
	close(s.taken)

	pendingMetric.Inc()
	t.busy.Go(func() {
		defer func() { <-t.pending }()
		defer pendingMetric.Dec()
		defer release()
		switch err := t.Images.Store(t.ctx, image, sandbox.SnapshotRoot(s.name), expires.Add(expiredFor), func() { s.mayBeStored.Store(true) }); {
		case err == nil:
			t.settle(s, nil)
		case t.ctx.Err() == nil:
			t.Logger.Warn("a snapshot is lost", "name", s.name, "because", err)
			t.settle(s, sandbox.Lost("%s was lost, since it could not be stored: %v", s.name, err))
		}
	})
	return nil
}

// makeImage returns an image that is mounted. Its new layer stays on the disk until release is called.
func (t *Table) makeImage(parent *nodev1.Image, read func(*changes) error) (image *nodev1.Image, release func(), err error) {
	if err := t.acquire(t.taking); err != nil {
		return nil, nil, err
	}
	defer func() { <-t.taking }()
	spool, err := os.CreateTemp(t.Dir, "snapshot-")
	if err != nil {
		return nil, nil, err
	}
	defer spool.Close()
	copied := &changes{spool: spool, checkRoom: t.checkRoom}
	if err := os.Remove(spool.Name()); err != nil {
		return nil, nil, err
	}
	if err := read(copied); err != nil {
		return nil, nil, err
	}
	layer, release, err := t.Images.MakeLayer(func(l *convert.LayerWriter) error { return copied.writeTo(t.ctx, l) })
	if err != nil {
		return nil, nil, err
	}
	if image, err = images.Compose(parent, layer); err != nil {
		err = sandbox.BadRequest("%v", err)
	} else {
		image.Maker, image.Cell, image.Collectors = t.Images.Self, t.Images.Self.Cell, t.Collectors()
		err = t.Images.Load(t.ctx, image)
	}
	if err != nil {
		release()
	}
	return image, release, err
}

// checkRoom is called before a spool grows from one size to another.
func (t *Table) checkRoom(from, to int64) error {
	if from/lookEveryBytes == to/lookEveryBytes {
		return nil
	}
	free, err := wal.OS.FreeBytes(t.Dir)
	if err == nil && free-(to-from) < spareDiskBytes {
		return errDiskFull
	}
	return err
}
