package library

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Besides the records of images, two kinds keep layers in the store. A root keeps an image that no registry has, until a time
// that its owner sets. A hold keeps layers that a sandbox is using, or that are about to get another record.
const (
	rootPrefix, holdPrefix = "root-", "hold-"
	// A hold lasts for holdFor, and is renewed once half of that is left.
	holdFor = 6 * time.Hour
	maxHeld = 128 << 10
	// maxReceives layers are taken from workers at once.
	maxReceives = 4
)

// A root has two copies, since nothing could make up for damage to its only one.
var rootCopies = []string{".a", ".b"}

var rootPattern = regexp.MustCompile(`^[A-Za-z0-9_.-]+$`)

var errDoomed = errors.New("an unused layer of it is being deleted, and can be stored again in a few minutes")

func (s *shelf) hold(ctx context.Context, layers []*nodev1.ImageLayer) error {
	until := time.Now().Add(holdFor)
	record := &nodev1.ImageRecord{UntilS: until.Unix()}
	s.mu.Lock()
	for _, layer := range layers {
		if time.Until(s.heldUntil[string(layer.Sha256)]) < holdFor/2 {
			record.Held = append(record.Held, layer.Sha256)
		}
	}
	s.mu.Unlock()
	if len(record.Held) == 0 {
		return nil
	}
	if err := s.writeRecord(ctx, fmt.Sprintf("%s%d-%016x", holdPrefix, record.UntilS, rand.Uint64()), record); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sum := range record.Held {
		makeRoom(s.heldUntil, maxHeld)
		s.heldUntil[string(sum)] = until
	}
	return nil
}

// adopt returns those of some layers that the store lacks. For half of holdFor, no sweep deletes the others, or what is then
// written of these. sweep.go has the other half of the argument.
func (s *shelf) adopt(ctx context.Context, layers []*nodev1.ImageLayer) (missing []*nodev1.ImageLayer, err error) {
	if err := s.hold(ctx, layers); err != nil {
		return nil, err
	}
	missing = make([]*nodev1.ImageLayer, len(layers))
	err = s.inOneLook(ctx, func(s *shelf) error {
		return eachLayer(ctx, layers, func(ctx context.Context, i int, layer *nodev1.ImageLayer) error {
			if err := s.checkNotDoomed(ctx, layerKey(layer)); err != nil {
				return err
			}
			if err := s.checkEnd(ctx, layer); err != errDamaged {
				return err
			}
			missing[i] = layer
			return nil
		})
	})
	return slices.DeleteFunc(missing, func(layer *nodev1.ImageLayer) bool { return layer == nil }), err
}

// StoreLayer checks a layer that a worker sends, and puts it in the store.
func (l *Library) StoreLayer(ctx context.Context, receive func() (*nodev1.StoreLayerRequest, error)) error {
	select {
	case l.receiving <- struct{}{}:
		defer func() { <-l.receiving }()
	default:
		return sandbox.Refused("the collector is taking as many layers as it may")
	}
	piece, err := receive()
	if err != nil {
		return err
	}
	layer := piece.Layer
	if !images.IsValid(layer) || images.FileBytes(layer) > 2*sandbox.MaxDiskMiB<<20 {
		return sandbox.BadRequest("the layer is not one that a sandbox could have written")
	}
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
func (l *Library) KeepImage(ctx context.Context, req *nodev1.KeepImageRequest) (*nodev1.KeepImageResponse, error) {
	const maxRootBytes = 180
	manifest, err := images.ManifestOf(req.Image.GetFile())
	if err != nil || len(req.Root) > maxRootBytes || !rootPattern.MatchString(req.Root) || req.UntilS <= 0 || req.SizeVT() > maxRecordBytes/2 {
		return nil, sandbox.BadRequest("a root needs a plain name, a time, and an image whose description has under %d bytes", maxRecordBytes/2)
	}
	old, until, err := l.Root(ctx, req.Root)
	if err != nil {
		return nil, err
	}
	if old != nil && !isSameImage(old, req.Image) {
		return nil, sandbox.BadRequest("the root %s has another image", req.Root)
	}
	missing, err := l.shelf.adopt(ctx, manifest.Layers)
	if err != nil || len(missing) > 0 || req.DryRun {
		return &nodev1.KeepImageResponse{Missing: missing}, unavailable(err)
	}
	record := &nodev1.ImageRecord{Image: req.Image.CloneVT(), UntilS: req.UntilS}
	if old != nil {
		record.Image, record.UntilS = old, until.Unix()
	}
	record.Image.SourceCells = nil // this store has it all
	if err := l.shelf.writeCopies(ctx, rootPrefix+req.Root, record); err != nil {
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
