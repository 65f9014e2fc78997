package library

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/images/registry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/wal"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	maxPulls    = 4
	pullTimeout = time.Hour
	// After a pull has failed, the image is left alone for so many times as long as that took. So clients
	// that retry cannot keep a collector or a registry busy with it.
	restAfterFailure, longestRest = 10, 5 * time.Minute
	// A conversion stops if it would leave less than this free in the temporary directory.
	spareDiskBytes, checkDiskEveryBytes = 1 << 30, 64 << 20
)

var errUnwanted = sandbox.Unavailable("the pull was given up for another, since nobody was asking for its image")

// A pull is the conversion of one digest of one repository, which all names for that share.
type pull struct {
	digest      string
	record      string       // its name in the store
	step        atomic.Value // a string
	done, total atomic.Int64 // bytes, in this step
	askedAt     atomic.Pointer[time.Time]

	ended chan struct{}
	image *nodev1.Image
}

func (p *pull) begin(step string, totalBytes int64) {
	p.step.Store(step)
	p.done.Store(0)
	p.total.Store(totalBytes)
}

// Write counts progress.
func (p *pull) Write(b []byte) (int, error) {
	p.done.Add(int64(len(b)))
	return len(b), nil
}

func (p *pull) unwantedFor() time.Duration { return time.Since(*p.askedAt.Load()) }

func (p *pull) noteAsked() { p.askedAt.Store(new(time.Now())) }

func (p *pull) status() *apiv1.Image {
	p.noteAsked()
	return &apiv1.Image{Digest: p.digest, Step: p.step.Load().(string), DoneBytes: uint64(p.done.Load()), TotalBytes: uint64(p.total.Load())}
}

// obtain returns the image with a digest, which the registry has just said that a name stands for.
// If another name's pull of it fails, this name makes its own, since its credentials may differ.
func (l *Library) obtain(n *name, digest string) (image *nodev1.Image, rest time.Duration, err error) {
	record := recordOfDigest(n.source, digest)
	for {
		l.mu.Lock()
		p, shared := l.pulls[record]
		if !shared {
			p = &pull{digest: digest, record: record, ended: make(chan struct{})}
			p.begin("waiting behind other images", 0)
			p.noteAsked()
			l.pulls[record] = p
		}
		n.pull = p
		l.mu.Unlock()
		if !shared {
			p.image, rest, err = l.load(n.source, p)
			l.mu.Lock()
			delete(l.pulls, record)
			l.mu.Unlock()
			close(p.ended)
			return p.image, rest, err
		}
		<-p.ended
		if p.image != nil {
			return p.image, 0, nil
		}
	}
}

// load finds an image in the store, or else puts it there.
func (l *Library) load(source *registry.Source, p *pull) (image *nodev1.Image, rest time.Duration, err error) {
	image, err = l.shelf.lookUp(l.ctx, p.record)
	if err != nil {
		return nil, 0, sandbox.Unavailable("the image cannot be prepared now: %v", err)
	}
	if image.GetFile() != nil && !l.tracker.isDamaged(image.File) {
		return image, 0, nil
	}
	ctx, cancel := context.WithCancelCause(l.ctx)
	defer cancel(nil)
	place := &place{registry: source.Registry(), unwantedFor: p.unwantedFor, giveUp: func() { cancel(errUnwanted) }}
	if err := l.places.take(ctx, place); err != nil {
		return nil, 0, sandbox.Unavailable("the image cannot be prepared now: %v", err)
	}
	defer l.places.leave(place)
	began := time.Now()
	image, err = l.convert(ctx, source, p, place)
	if err != nil && context.Cause(ctx) == errUnwanted {
		return nil, 0, errUnwanted
	}
	if err != nil {
		explained := source.Explain(err)
		l.logger.Warn("cannot convert an image", "digest", p.digest, "error", explained)
		return nil, min(restAfterFailure*time.Since(began), longestRest), explained
	}
	l.logger.Info("converted an image", "digest", p.digest, "bytes", image.File.Bytes, "took", time.Since(began))
	return image, 0, nil
}

func (l *Library) convert(ctx context.Context, source *registry.Source, p *pull, place *place) (*nodev1.Image, error) {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	remote, err := source.Open(ctx, p.digest)
	if err != nil {
		return nil, err
	}
	if remote.Bytes > l.maxBytes {
		return nil, fmt.Errorf("it is too large: its layers have %d MiB, and the limit is %d", remote.Bytes>>20, l.maxBytes>>20)
	}
	spool, err := newSpool()
	if err != nil {
		return nil, registry.AsOutage(err)
	}
	defer spool.file.Close()

	p.begin("downloading", remote.Bytes)
	tree := convert.New(spool, l.maxBytes)
	tree.BeforeGrowingLarge = func() error { return l.places.growLarge(ctx, place) }
	for i, open := range remote.Layers {
		layer, err := open()
		if err == nil {
			err = tree.Apply(ctx, io.TeeReader(layer, p))
			layer.Close()
		}
		if err != nil {
			return nil, fmt.Errorf("layer %d: %w", i+1, err)
		}
	}
	if err := tree.Finish(remote.Config.WorkingDir); err != nil {
		return nil, err
	}
	remote.Config.WorkingDir = tree.WorkingDir(remote.Config.WorkingDir)
	pack, err := tree.Pack()
	if err != nil {
		return nil, err
	}

	p.begin("storing", pack.Bytes)
	image := &nodev1.Image{Digest: p.digest, Config: remote.Config}
	image.HighNames, err = tree.HighNames(remote.Config.User)
	if err != nil {
		return nil, err
	}
	return image, l.shelf.put(ctx, p.record, image, pack.Sum, pack, p)
}

// A spool is a temporary file with no name. Its failures are not the image's fault.
type spool struct {
	file      *os.File
	unchecked int // bytes since the free space was last looked at
}

func newSpool() (*spool, error) {
	file, err := os.CreateTemp("", "swarmbox-image-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name()) // at worst it is left behind
	return &spool{file: file}, nil
}

func (s *spool) Write(b []byte) (int, error) {
	s.unchecked += len(b)
	if s.unchecked >= checkDiskEveryBytes {
		s.unchecked = 0
		if free, err := wal.OS.FreeBytes(os.TempDir()); err == nil && free < spareDiskBytes {
			return 0, registry.AsOutage(errors.New("its collector's temporary directory is nearly full"))
		}
	}
	n, err := s.file.Write(b)
	return n, registry.AsOutage(err)
}

func (s *spool) ReadAt(b []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(b, offset)
	return n, registry.AsOutage(err)
}
