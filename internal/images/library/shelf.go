package library

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The store has each layer in parts (parts.go), and records that name layers. An image has a record under its repository and digest,
// and one under each name that has stood for it. roots.go and holds.go have the other kinds. A record is one zstd frame, which has a checksum.
const (
	recordPrefix, probePrefix = "record-", "probe"
	maxRecordBytes            = 256 << 10
	// frameBytes is more than zstd adds to a record that does not compress.
	frameBytes = 4 << 10

	storeTimeout = 30 * time.Second
	// An object whose write fails is tried so many times in all, which takes about 3 s.
	writeTries = 6
	// An image is deleted once it has not been asked for in keepFor. Its records say when that last was, to within touchEvery.
	keepFor, touchEvery = 7 * 24 * time.Hour, 24 * time.Hour
)

var writePauses = backoff.Backoff{First: 320 * time.Millisecond, Longest: 2 * time.Second}

var errDamaged = errors.New("the store has damaged or lost a part of the image")

type missingLayers []*nodev1.ImageLayer

func (missingLayers) Error() string { return errDamaged.Error() }

// A shelf is the images in a store.
type shelf struct {
	store   store.Store
	folder  func() (string, error)
	encoder *zstd.Encoder
	decoder *zstd.Decoder
	writing keyedLock // by layer
	held    holdings
}

func newShelf(objects store.Store, folder func() (string, error)) *shelf {
	s := &shelf{store: objects, folder: folder}
	// Only bad options make these fail.
	s.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(maxConversions), zstd.WithLowerEncoderMem(true))
	s.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*maxRecordBytes))
	return s
}

// call gives one call of the store its folder and its timeout.
func (s *shelf) call(ctx context.Context, do func(ctx context.Context, folder string) error) error {
	folder, err := s.folder()
	if err != nil {
		return err
	}
	if err := ctx.Err(); err != nil { // which a directory does not heed, though a paused collector must not undo a later call
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return do(ctx, folder)
}

func (s *shelf) put(ctx context.Context, name string, data []byte) error {
	return s.call(ctx, func(ctx context.Context, folder string) error { return s.store.Put(ctx, folder, name, data) })
}

// get returns errDamaged for an object that is missing or short.
func (s *shelf) get(ctx context.Context, name string, offset int64, into []byte) (n int, err error) {
	err = s.call(ctx, func(ctx context.Context, folder string) error { return s.store.Get(ctx, folder, name, offset, into) })
	if size, ended := errors.AsType[store.Short](err); ended {
		return int(size), errDamaged
	}
	return len(into), err
}

func (s *shelf) remove(ctx context.Context, name string) error {
	return s.call(ctx, func(ctx context.Context, folder string) error { return s.store.Delete(ctx, folder, name) })
}

func (s *shelf) find(ctx context.Context, prefix string) (names []string, _ error) {
	folder, err := s.folder()
	if err != nil {
		return nil, err
	}
	err = s.inOneLook(ctx, func(s *shelf) (err error) {
		names, err = s.store.Find(ctx, folder, prefix)
		return err
	})
	return names, err
}

func (s *shelf) write(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, name, s.encoder.EncodeAll(data, nil))
}

// probe uses a new name each time, since some stores take only one write a second to a name.
func (s *shelf) probe(ctx context.Context) error {
	name := fmt.Sprintf("%s-%016x", probePrefix, rand.Uint64())
	if err := s.write(ctx, name, nil); err != nil {
		return err
	}
	_ = s.remove(ctx, name) // or else a sweep does
	return nil
}

// insist is for writing what took long to make. A store asks for some writes to be tried again.
func insist(ctx context.Context, write func() error) (err error) {
	for try := range writePauses.Tries(ctx) {
		if err = write(); err == nil || try+1 == writeTries {
			break
		}
	}
	return err
}

// read returns errDamaged for an object that is missing. One that is there takes one round trip.
func (s *shelf) read(ctx context.Context, name string, maxBytes int) ([]byte, error) {
	checked, direct := make(chan error, 1), s.unguarded()
	go func() { checked <- s.check(ctx) }()
	data, err := direct.readFrame(ctx, name, maxBytes)
	if err := cmp.Or(<-checked, err); err != errDamaged || direct == s {
		return data, err
	}
	data, err = direct.readFrame(ctx, name, maxBytes) // it is missing only if it was so between two checks
	return data, cmp.Or(s.check(ctx), err)
}

func (s *shelf) readFrame(ctx context.Context, name string, maxBytes int) ([]byte, error) {
	const usualBytes = 16 << 10
	frame := make([]byte, usualBytes)
	size, err := s.get(ctx, name, 0, frame)
	if err == nil {
		frame = make([]byte, maxBytes+frameBytes)
		size, err = s.get(ctx, name, 0, frame)
	}
	if err != nil && err != errDamaged {
		return nil, err
	}
	data, err := s.decoder.DecodeAll(frame[:size], nil)
	if err != nil || len(data) == 0 {
		return nil, errDamaged
	}
	return data, nil
}

func (s *shelf) writeRecord(ctx context.Context, name string, record *nodev1.ImageRecord) error {
	record.UsedS = time.Now().Unix()
	data, err := record.MarshalVT()
	if err != nil {
		return err
	}
	return s.write(ctx, recordPrefix+name, data)
}

// readRecord returns nil for one that is missing or damaged.
func (s *shelf) readRecord(ctx context.Context, name string) (*nodev1.ImageRecord, error) {
	data, err := s.read(ctx, recordPrefix+name, maxRecordBytes)
	if err != nil && err != errDamaged {
		return nil, err
	}
	record := &nodev1.ImageRecord{}
	if err != nil || record.UnmarshalVT(data) != nil {
		return nil, nil
	}
	return record, nil
}

// lookUp returns nil if the store has no such image, and one with no file if that was withdrawn.
func (s *shelf) lookUp(ctx context.Context, name string) (*nodev1.Image, error) {
	record, err := s.readRecord(ctx, name)
	return record.GetImage(), err
}

// A listed is a record, and the name that a list shows for it.
type listed struct{ record, name string }

// keep records that some names stand for an image, and that it is in use. It leaves a later record as it is.
// The first name's record gets the time of each check, so that the next collector's comes after it whatever their clocks say.
func (s *shelf) keep(ctx context.Context, image *nodev1.Image, names ...listed) error {
	for i, name := range names {
		old, err := s.readRecord(ctx, name.record)
		isKept := isSameImage(old.GetImage(), image) && age(old.UsedS) <= touchEvery
		if err == nil && i == 0 && !isKept { // so a sweep may have taken its layers, or be about to
			var missing []*nodev1.ImageLayer
			if missing, err = s.adopt(ctx, layersOf(image.File)); len(missing) > 0 {
				return missingLayers(missing)
			}
		}
		hasTime := i > 0 || old.GetImage().GetConfirmedMs() >= image.ConfirmedMs
		switch {
		case err != nil:
		case isKept && hasTime:
		case old.GetImage().GetConfirmedMs() > image.ConfirmedMs:
			if isSameImage(old.Image, image) {
				err = s.writeRecord(ctx, name.record, old)
			}
		default:
			err = s.writeRecord(ctx, name.record, &nodev1.ImageRecord{Image: image, Name: name.name})
			if err == nil && old != nil && !isSameImage(old.Image, image) {
				s.changed(ctx)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func age(unixSeconds int64) time.Duration { return time.Since(time.Unix(unixSeconds, 0)) }
