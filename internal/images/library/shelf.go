package library

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/registry"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// In its cell's folder, an image is its pack, cut into objects of chunkBytes, a record under its repository and digest, and a record
// under each name that has stood for it. Every object is one zstd frame, which has a checksum.
const (
	chunkPrefix, recordPrefix = "image-chunk-", "image-record-"
	probePrefix               = "image-probe"
	chunkBytes                = 4 << 20
	maxRecordBytes            = 64 << 10
	// frameBytes is more than zstd adds to a chunk that does not compress.
	frameBytes = 4 << 10

	storeTimeout = 30 * time.Second
	// A chunk whose write fails is written again after a pause, which doubles from the first of these to the last.
	firstWritePause, lastWritePause = 100 * time.Millisecond, 1600 * time.Millisecond
	// An image is deleted once it has not been asked for in keepFor. Its records say when that last was, to within touchEvery.
	keepFor, touchEvery = 7 * 24 * time.Hour, 24 * time.Hour
	sweepEvery          = time.Hour
)

var errDamaged = errors.New("the store has damaged or lost a part of the image")

// A shelf is the images in a cell's store.
type shelf struct {
	store   store.Store
	folder  func() (string, error)
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

func newShelf(objects store.Store, folder func() (string, error)) *shelf {
	s := &shelf{store: objects, folder: folder}
	// Only bad options make these fail.
	s.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(maxPulls), zstd.WithLowerEncoderMem(true))
	s.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*chunkBytes))
	return s
}

// chunksOf is what the names of a file's chunks begin with.
func chunksOf(file *nodev1.ImageFile) string {
	return fmt.Sprintf("%s%d-%016x-", chunkPrefix, file.GetMadeS(), file.GetNonce())
}

func (s *shelf) write(ctx context.Context, name string, data []byte) error {
	folder, err := s.folder()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return s.store.Put(ctx, folder, name, s.encoder.EncodeAll(data, nil))
}

// read returns errDamaged for an object that is missing. A store that has vanished has no objects either,
// so that is believed only if the store can be written to.
func (s *shelf) read(ctx context.Context, name string, maxBytes int) ([]byte, error) {
	data, err := s.readOnce(ctx, name, maxBytes)
	if err != errDamaged {
		return data, err
	}
	if err := s.probe(ctx); err != nil {
		return nil, fmt.Errorf("the store is down: %w", err)
	}
	return s.readOnce(ctx, name, maxBytes)
}

// probe uses a new name each time, since some stores take only one write a second to a name.
func (s *shelf) probe(ctx context.Context) error {
	name := fmt.Sprintf("%s-%016x", probePrefix, rand.Uint64())
	if err := s.write(ctx, name, nil); err != nil {
		return err
	}
	if folder, err := s.folder(); err == nil {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		_ = s.store.Delete(ctx, folder, name) // or else a sweep does
	}
	return nil
}

// insist writes an object that took long to make. A store asks for some writes to be tried again.
func (s *shelf) insist(ctx context.Context, name string, data []byte) error {
	err := s.write(ctx, name, data)
	for pause := firstWritePause; err != nil && pause <= lastWritePause && ctxtime.Sleep(ctx, pause/2+rand.N(pause)); pause *= 2 {
		err = s.write(ctx, name, data)
	}
	return err
}

func (s *shelf) readOnce(ctx context.Context, name string, maxBytes int) ([]byte, error) {
	folder, err := s.folder()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	frame := make([]byte, maxBytes+frameBytes)
	err = s.store.Get(ctx, folder, name, 0, frame)
	size, ended := errors.AsType[store.Short](err)
	if err != nil && !ended {
		return nil, err
	}
	data, err := s.decoder.DecodeAll(frame[:size], nil)
	if err != nil || len(data) == 0 {
		return nil, errDamaged
	}
	return data, nil
}

// put stores an image's chunks and then its record, and sets its file.
func (s *shelf) put(ctx context.Context, record string, image *nodev1.Image, sum images.Sum, pack io.WriterTo, progress io.Writer) error {
	file := &nodev1.ImageFile{Sha256: sum[:], MadeS: time.Now().Unix(), Nonce: rand.Uint64()}
	chunks := &chunkWriter{ctx: ctx, shelf: s, file: file}
	if _, err := pack.WriteTo(io.MultiWriter(chunks, progress)); err != nil {
		return err
	}
	if err := chunks.flush(); err != nil {
		return err
	}
	image.File = file
	return registry.AsOutage(s.writeRecord(ctx, record, image))
}

// A chunkWriter stores whole chunks, whatever the sizes of its writes. The store's errors are outages.
type chunkWriter struct {
	ctx     context.Context
	shelf   *shelf
	file    *nodev1.ImageFile
	pending []byte
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		n := min(len(rest), chunkBytes-len(w.pending))
		w.pending, rest = append(w.pending, rest[:n]...), rest[n:]
		if len(w.pending) < chunkBytes {
			break
		}
		if err := w.flush(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w *chunkWriter) flush() error {
	if len(w.pending) == 0 {
		return nil
	}
	err := w.shelf.insist(w.ctx, fmt.Sprint(chunksOf(w.file), w.file.Bytes/chunkBytes), w.pending)
	w.file.Bytes += uint64(len(w.pending))
	w.pending = w.pending[:0]
	return registry.AsOutage(err)
}

// readFrom returns a file's bytes from an offset to the end of that chunk.
func (s *shelf) readFrom(ctx context.Context, file *nodev1.ImageFile, offset uint64) ([]byte, error) {
	number := offset / chunkBytes
	chunk, err := s.read(ctx, fmt.Sprint(chunksOf(file), number), chunkBytes)
	if err != nil {
		return nil, err
	}
	if uint64(len(chunk)) != min(chunkBytes, file.Bytes-number*chunkBytes) {
		return nil, errors.New("the image does not have that size")
	}
	return chunk[offset%chunkBytes:], nil
}

func (s *shelf) writeRecord(ctx context.Context, name string, image *nodev1.Image) error {
	data, err := (&nodev1.ImageRecord{Image: image, UsedS: time.Now().Unix()}).MarshalVT()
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
	if err != nil || record.UnmarshalVT(data) != nil || record.Image == nil {
		return nil, nil
	}
	return record, nil
}

// lookUp returns nil if the store has no such image, and one with no file if that was withdrawn.
func (s *shelf) lookUp(ctx context.Context, name string) (*nodev1.Image, error) {
	record, err := s.readRecord(ctx, name)
	return record.GetImage(), err
}

// keep records that some names stand for an image, and that it is in use. It leaves a later record as it is.
// The first name's record gets the time of each check, so that the next collector's comes after it whatever their clocks say.
func (s *shelf) keep(ctx context.Context, image *nodev1.Image, names ...string) error {
	for i, name := range names {
		old, err := s.readRecord(ctx, name)
		hasTime := i > 0 || old.GetImage().GetConfirmedMs() >= image.ConfirmedMs
		switch {
		case err != nil:
		case isSameImage(old.GetImage(), image) && age(old.UsedS) <= touchEvery && hasTime:
		case old.GetImage().GetConfirmedMs() > image.ConfirmedMs:
			if isSameImage(old.Image, image) {
				err = s.writeRecord(ctx, name, old.Image)
			}
		default:
			err = s.writeRecord(ctx, name, image)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func age(unixSeconds int64) time.Duration { return time.Since(time.Unix(unixSeconds, 0)) }

func (s *shelf) sweepLoop(ctx context.Context, logger *slog.Logger) {
	for ctxtime.Sleep(ctx, sweepEvery) {
		if err := s.sweep(ctx); err != nil {
			logger.Warn("cannot sweep the store for unused images", "error", err)
		}
	}
}

// sweep deletes the records that have not been used lately, and then the chunks that no record names.
// An image can always be fetched again, so a mistake here costs only time.
func (s *shelf) sweep(ctx context.Context) error {
	folder, err := s.folder()
	if err != nil {
		return err
	}
	var records, garbage []string
	chunks := map[string][]string{} // by chunksOf
	err = s.store.List(ctx, folder, func(names []string) error {
		for _, name := range names {
			var madeS int64
			if record, ok := strings.CutPrefix(name, recordPrefix); ok {
				records = append(records, record)
			} else if strings.HasPrefix(name, probePrefix) {
				garbage = append(garbage, name)
			} else if _, err := fmt.Sscanf(name, chunkPrefix+"%d-", &madeS); err == nil && age(madeS) > 2*pullTimeout {
				file := name[:strings.LastIndexByte(name, '-')+1]
				chunks[file] = append(chunks[file], name)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, name := range records {
		record, err := s.readRecord(ctx, name)
		switch {
		case err != nil:
			return err
		case age(record.GetUsedS()) > keepFor:
			garbage = append(garbage, recordPrefix+name)
		default:
			delete(chunks, chunksOf(record.Image.File))
		}
	}
	for _, names := range chunks {
		garbage = append(garbage, names...)
	}
	for _, name := range garbage {
		if err := s.store.Delete(ctx, folder, name); err != nil {
			return err
		}
	}
	return nil
}
