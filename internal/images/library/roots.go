package library

import (
	"context"
	"io"
	"regexp"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A root is a record that keeps an image which no registry has, until a time that its owner sets.
const rootPrefix = "root-"

// A root has two copies, since nothing could make up for damage to its only one.
var rootCopies = []string{".a", ".b"}

var rootPattern = regexp.MustCompile(`^[A-Za-z0-9_.-]+$`)

// StoreLayer checks a layer that a worker sends, and puts it in the store.
func (l *Library) StoreLayer(ctx context.Context, receive func() (*nodev1.StoreLayerRequest, error)) error {
	piece, err := receive()
	if err != nil {
		return err
	}
	layer := piece.Layer
	if !images.IsValid(layer) || images.FileBytes(layer) > 2*sandbox.MaxDiskMiB<<20 {
		return sandbox.BadRequest("the layer is not one that a sandbox could have written")
	}
	release, err := l.intake.admitLayer(ctx, layer)
	if err != nil {
		return err
	}
	defer release()
	spool, err := newSpool()
	if err != nil {
		return unavailable(err)
	}
	defer spool.file.Close()
	for left := images.FileBytes(layer); err != io.EOF; piece, err = receive() {
		if err != nil {
			return err
		}
		if left -= int64(len(piece.Data)); left < 0 {
			return sandbox.BadRequest("the layer is longer than its name says")
		}
		if _, err := spool.Write(piece.Data); err != nil {
			return unavailable(err)
		}
	}
	if err := images.Check(spool, layer); err != nil {
		return unavailable(err)
	}
	return unavailable(l.shelf.putLayer(ctx, layer, spool))
}

func unavailable(err error) error {
	if err == nil {
		return nil
	}
	return sandbox.Unavailable("%v", err)
}

// KeepImage writes a root, if the store has all of its layers. A later call changes nothing, but may mend one of its copies.
// A dry run only names the layers to send. It may leave out one that the store has just lost, which the real call then names.
func (l *Library) KeepImage(ctx context.Context, req *nodev1.KeepImageRequest) (_ *nodev1.KeepImageResponse, err error) {
	const maxRootBytes = 180
	manifest, err := images.ManifestOf(req.Image.GetFile())
	if err != nil || len(req.Root) > maxRootBytes || !rootPattern.MatchString(req.Root) || req.UntilS <= 0 || req.SizeVT() > maxRecordBytes/2 {
		return nil, sandbox.BadRequest("a root needs a plain name, a time, and an image whose description has under %d bytes", maxRecordBytes/2)
	}
	if req.DryRun {
		turn, refusal := l.intake.admitDryRun()
		if refusal != nil {
			return nil, refusal
		}
		defer func() { turn.End(err) }()
		if unseen := l.shelf.notSeenStored(manifest.Layers); len(unseen) > 0 {
			missing, err := l.shelf.adopt(ctx, unseen)
			return &nodev1.KeepImageResponse{Missing: missing}, unavailable(err)
		}
	}
	var old *nodev1.ImageRecord
	missing, err := l.shelf.adoptAnd(ctx, manifest.Layers, func(s *shelf) (err error) {
		old, err = s.readCopies(ctx, rootPrefix+req.Root)
		return err
	})
	if err == nil && old.GetImage() != nil && !isSameImage(old.Image, req.Image) {
		return nil, sandbox.BadRequest("the root %s has another image", req.Root)
	}
	if err != nil || len(missing) > 0 || req.DryRun {
		return &nodev1.KeepImageResponse{Missing: missing}, unavailable(err)
	}
	record := &nodev1.ImageRecord{Image: req.Image.CloneVT(), UntilS: req.UntilS}
	if old.GetImage() != nil {
		record.Image, record.UntilS = old.Image, old.UntilS
	}
	record.Image.SourceCells = nil // this store has it all
	var writes errgroup.Group      // at once, since a root never changes
	for _, suffix := range rootCopies {
		writes.Go(func() error { return l.shelf.writeRecord(ctx, rootPrefix+req.Root+suffix, record.CloneVT()) })
	}
	if err := writes.Wait(); err != nil {
		return nil, unavailable(err)
	}
	stamp, err := l.shelf.stampRecord(ctx, rootPrefix+req.Root)
	return &nodev1.KeepImageResponse{Stamp: stamp}, unavailable(err)
}

func (s *shelf) writeCopies(ctx context.Context, name string, record *nodev1.ImageRecord) error {
	for _, suffix := range rootCopies {
		if err := s.writeRecord(ctx, name+suffix, record); err != nil {
			return err
		}
	}
	return nil
}

// writeAndStamp is writeCopies for a record without which a copy of the store would give wrong answers.
func (s *shelf) writeAndStamp(ctx context.Context, name string, record *nodev1.ImageRecord) error {
	err := s.writeCopies(ctx, name, record)
	if err == nil {
		s.changed(ctx)
	}
	return err
}

// readCopies returns the first copy that is sound and live, or nil.
func (s *shelf) readCopies(ctx context.Context, name string) (*nodev1.ImageRecord, error) {
	return s.firstCopy(ctx, name, isLive)
}

func isAny(*nodev1.ImageRecord) bool { return true }

// firstCopy passes over a copy that the store cannot give only if the other is wanted, and is not a built image's.
// That can be replaced, so its second copy may be an earlier build.
func (s *shelf) firstCopy(ctx context.Context, name string, wanted func(*nodev1.ImageRecord) bool) (*nodev1.ImageRecord, error) {
	copies, errs := make([][]byte, len(rootCopies)), make([]error, len(rootCopies))
	var reads sync.WaitGroup
	for i, suffix := range rootCopies {
		reads.Go(func() { copies[i], errs[i] = s.read(ctx, recordPrefix+name+suffix, maxRecordBytes) })
	}
	reads.Wait()
	var unreadable error
	for i, err := range errs {
		if store.MayBeDamage(err) && !sandbox.IsBuiltRoot(strings.TrimPrefix(name, rootPrefix)) {
			unreadable = err
		} else if err != nil && err != errDamaged {
			return nil, err
		}
		if record := new(nodev1.ImageRecord); err == nil && record.UnmarshalVT(copies[i]) == nil && wanted(record) {
			return record, nil
		}
	}
	return nil, unreadable
}

// Root returns a root's image and when that expires, or nil if there is none or it has expired.
func (l *Library) Root(ctx context.Context, root string) (image *nodev1.Image, until time.Time, err error) {
	if !rootPattern.MatchString(root) {
		return nil, until, nil
	}
	record, err := l.shelf.readCopies(ctx, rootPrefix+root)
	if record == nil {
		return nil, until, unavailable(err)
	}
	return record.Image, time.Unix(record.UntilS, 0), nil
}

// DropRoots deletes the roots whose names have a prefix. Their layers go some hours after they were last used.
func (l *Library) DropRoots(ctx context.Context, prefix string) error {
	names, err := l.shelf.find(ctx, recordPrefix+rootPrefix+prefix)
	for i := 0; err == nil && i < len(names); i++ {
		err = l.shelf.remove(ctx, names[i])
	}
	if err == nil {
		l.shelf.changed(ctx)
	}
	return unavailable(err)
}
