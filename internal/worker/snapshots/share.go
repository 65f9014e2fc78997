package snapshots

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Forks can start in a share before it is packed. A snapshot that gets none is packed before its call returns, which slows its callers down.

const (
	// maxSharedFiles bounds a delta's tables, which take a page for each file.
	maxSharedFiles = 200_000
	// maxUnpacked snapshots may wait to be packed. Beyond the first, they may have maxUnpackedBytes.
	maxUnpacked, maxUnpackedBytes = 64, 2 << 30
	// A snapshot that has ended its sandbox is often a grader's, and deleted within seconds. So it waits for holdBackFor unless it is
	// asked for, or those that wait have over maxHeldBackBytes, which the rest of the 30 s might not store.
	holdBackFor, maxHeldBackBytes = 10 * time.Second, 512 << 20
	// A scheduler asks for a snapshot before each create in it. If none comes within forkDueWithin, it was wanted for something else.
	forkDueWithin = 100 * time.Millisecond
)

// A size is what some changes amount to.
type size struct {
	layers, files int64
	// dataBytes leave holes out, and spanBytes do not.
	dataBytes, spanBytes int64
}

func (a size) plus(b size) size {
	return size{a.layers + b.layers, a.files + b.files, a.dataBytes + b.dataBytes, a.spanBytes + b.spanBytes}
}

// mayShare takes the size of the changes, as far as that is known.
func (t *Table) mayShare(s *snapshot, source *Source, own size) bool {
	total := own
	if source.share != nil {
		total = own.plus(source.share.total)
	}
	process, isForkable := source.process.(runtime.Forkable)
	manifest, err := images.ManifestOf(source.mounted().File)
	if !isForkable || err != nil || total.layers > runtime.MaxLayers || len(manifest.Layers)+int(total.layers) > images.MaxLayers {
		return false
	}
	use := diskspace.IdleLayers // a live sandbox's copy stays on the disk beside its layer
	if s.EndsSandbox {
		use = diskspace.Snapshots
	}
	files, bytes := process.Sharer().LayerRoom()
	unpacked := t.unpackedBytes.Load()
	return own.files <= maxSharedFiles && total.files <= files && total.spanBytes <= bytes &&
		t.unpacked.Load() < maxUnpacked && (unpacked == 0 || unpacked+own.dataBytes <= maxUnpackedBytes) &&
		t.Images.Disk.Has(use, convert.DeltaTableBytes(own.files)+own.dataBytes)
}

// A plannedLayer is one that a snapshot may be shared in, once its files have been read.
type plannedLayer struct {
	runtime.Layer
	delta *os.File
}

// planLayer takes an empty file, and returns nil if the snapshot cannot be shared whatever its files are.
func (t *Table) planLayer(s *snapshot, source *Source, delta *os.File) *plannedLayer {
	if !t.mayShare(s, source, size{layers: 1}) {
		return nil
	}
	layer, err := source.process.(runtime.Forkable).Sharer().NewLayer(delta, s.EndsSandbox)
	if err != nil {
		t.warnOfNoShare(s, err)
		return nil
	}
	return &plannedLayer{layer, delta}
}

// giveUp does nothing for nil.
func (l *plannedLayer) giveUp() {
	if l != nil {
		l.Close()
	}
}

func (t *Table) warnOfNoShare(s *snapshot, why error) {
	t.warnOfSharing.Do(func() { t.Logger.Warn("forks will wait for a snapshot to be packed", "name", s.Name, "because", why) })
}

// share takes the layer over, and returns nil if forks must wait for a snapshot's image. Otherwise the share is held, and has
// also taken the file that has c's bytes.
func (t *Table) share(s *snapshot, source *Source, c *changes, layer *plannedLayer) *Share {
	if layer == nil || c.isScattered.Load() || !t.mayShare(s, source, c.size()) || !source.share.hold() {
		layer.giveUp()
		return nil
	}
	v := &Share{
		shares: &t.shares, digest: fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(rand.Text()))), base: source.mounted(), below: source.share,
		size: c.size(), total: c.size(), hurry: s.hurry, users: 1,
		layer: layer.Layer, cleanUps: []func(){source.share.Release, layer.Close},
	}
	if v.below != nil {
		v.total = v.size.plus(v.below.total)
	}
	err := t.roomToRefuse(convert.DeltaTableBytes(v.size.files), func() error { return c.writeDelta(layer.delta) })
	if err == nil {
		err = layer.Mount()
	}
	if err != nil {
		t.warnOfNoShare(s, err)
		v.Release()
		return nil
	}
	content, origin := cmp.Or(c.spool, c.upper), source.originOf(s)
	v.atClose(func() { content.Close() })
	if c.keepsContent = true; c.spool == nil {
		c = nil // it lacks the holes, and the directory can be read again
	}
	v.pack = sync.OnceValues(func() (*nodev1.Image, error) {
		defer content.Close()
		return t.pack(v, origin, content, c)
	})
	return v
}

// pack makes a share's image. Nobody can ask for that snapshot again, so it is tried again here. c is nil if content is an upper directory.
func (t *Table) pack(v *Share, origin origin, content *os.File, c *changes) (*nodev1.Image, error) {
	parent, err := origin.parentImage()
	if err != nil {
		return nil, err
	}
	var layer newLayer
	for tries := 1; ; tries++ {
		err = t.packing.do(t.ctx, func() (err error) {
			read := c
			if c == nil {
				read = &changes{upper: content, keepsContent: true}
				err = read.read(t.ctx, content)
			}
			if err == nil {
				layer, err = t.makeLayer(read, t.roomInTheEnd(read, func() {}))
			}
			return err
		})
		if _, isFinal := errors.AsType[*apiv1.Error](err); err == nil || isFinal || tries == mountTries || !ctxtime.Sleep(t.ctx, mountRetryPause) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	v.atClose(layer.release)
	unpin, err := t.Images.Pin(layer.name) // for the snapshots of its forks, since the store may not have it
	if err != nil {
		return nil, err
	}
	v.atClose(unpin)
	v.shares.mu.Lock()
	v.packed = layer
	v.shares.mu.Unlock()
	image, err := t.compose(origin, parent, layer)
	if err = cmp.Or(err, v.layer.Failure()); err != nil {
		return nil, err
	}
	image.Digest = v.digest
	return image, nil
}

// noteStored says that its layers wait for the store no longer. It does nothing for nil.
func (v *Share) noteStored() {
	for ; v != nil; v = v.below {
		v.shares.mu.Lock()
		release := v.packed.release
		v.shares.mu.Unlock()
		if release != nil {
			release()
		}
	}
}

// publishShare lets forks start, and returns the function that gives the snapshot's image, or nil if it has been deleted.
func (t *Table) publishShare(s *snapshot, source *Source, v *Share) (pack func() (*nodev1.Image, error)) {
	parent := source.parent
	draft := &nodev1.Image{Digest: v.digest, Config: cmp.Or(source.originOf(s).config, parent.Config), File: &nodev1.ImageFile{}, Point: parent.Point}
	t.unpacked.Add(1)
	if t.unpackedBytes.Add(v.size.dataBytes) > maxHeldBackBytes || !s.EndsSandbox {
		s.hurry()
	}
	t.shares.offer(v)
	v.hold()
	t.busy.Go(func() {
		defer v.Release()
		v.layer.Settle(t.ctx)
	})
	t.publish(s, source, func() { s.draft, s.share = s.label(draft), v })

	return func() (*nodev1.Image, error) {
		defer t.unpacked.Add(-1)
		defer t.unpackedBytes.Add(-v.size.dataBytes)
		select {
		case <-s.isWanted:
		case <-t.isDraining:
		case <-t.ctx.Done():
		case <-time.After(holdBackFor):
		}
		if !t.unlessDeleted(s, func() {}) {
			return nil, nil
		}
		image, err := v.pack()
		if err != nil {
			t.shares.withdraw(v.digest)
			return nil, err
		}
		if image = s.label(image.CloneVT()); !t.unlessDeleted(s, func() { s.image, s.draft, s.share = image, nil, nil }) {
			return nil, nil
		}
		return image, nil
	}
}

// noteLookUp is called with mu held.
func (s *snapshot) noteLookUp() {
	if v := s.share; v != nil && !s.isAskedFor.Swap(true) {
		forks := v.countForks(0)
		time.AfterFunc(forkDueWithin, func() {
			if s.isAskedFor.Store(false); v.countForks(0) == forks {
				s.hurry()
			}
		})
	}
}

// Hurry holds no snapshot back any more.
func (t *Table) Hurry() { t.beginDraining() }

// NotPacked is the refusal of a create whose image is only a draft, or nil for any other.
func NotPacked(spec *sandbox.Spec, image *nodev1.Image) error {
	if !sandbox.IsDraft(image) {
		return nil
	}
	return sandbox.ImageOnItsWay(&apiv1.Image{Name: spec.Image, Digest: image.Digest, Step: "being packed by the worker that took it"}, 0)
}
