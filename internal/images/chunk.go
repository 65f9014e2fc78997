package images

import (
	"crypto/sha256"
	"io"
	"runtime"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// ChunkBytes is the most that a chunk has, before it is compressed.
	ChunkBytes = 64 << 10
	// BlockBytes is the filesystem's block. Every file begins at one.
	BlockBytes = 4 << 10
)

// Only bad options make these fail. Compression gets a quarter of the cores, since results and sandboxes come first.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(ChunkBytes),
			zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(min(max(runtime.NumCPU()/4, 1), 2*batchesAtOnce)))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(ChunkBytes))
		return d
	})
	buffers = sync.Pool{New: func() any { return new([ChunkBytes]byte) }}
)

// A Chunk is the unit of checking and fetching. It is compressed if that made it smaller.
type Chunk struct {
	// At is its offset among the unpacked bytes, and StoredAt in the file.
	At, StoredAt       int64
	Bytes, StoredBytes int32
	// Sum is of the stored bytes.
	Sum Sum
}

// Chunks are in order of both offsets. Unpacked bytes that no chunk has are zeros.
type Chunks []Chunk

// From returns the number of the first chunk that ends after an unpacked offset.
func (cs Chunks) From(at int64) int {
	return sort.Search(len(cs), func(i int) bool { return cs[i].At+int64(cs[i].Bytes) > at })
}

// FromStored is From for an offset in the file.
func (cs Chunks) FromStored(at int64) int {
	return sort.Search(len(cs), func(i int) bool { return cs[i].StoredAt+int64(cs[i].StoredBytes) > at })
}

// Is reports whether some stored bytes are the chunk's.
func (c *Chunk) Is(stored []byte) bool { return sha256.Sum256(stored) == c.Sum }

// Check returns ErrDamaged if a file lacks the chunk.
func (c *Chunk) Check(file io.ReaderAt) error {
	buffer := buffers.Get().(*[ChunkBytes]byte)
	defer buffers.Put(buffer)
	return readChecked(file, buffer[:c.StoredBytes], c.StoredAt, c.Sum)
}

// unpack needs room for c.Bytes.
func (c *Chunk) unpack(file io.ReaderAt, into []byte) error {
	if c.StoredBytes == c.Bytes {
		return readChecked(file, into[:c.Bytes], c.StoredAt, c.Sum)
	}
	buffer := buffers.Get().(*[ChunkBytes]byte)
	defer buffers.Put(buffer)
	if err := readChecked(file, buffer[:c.StoredBytes], c.StoredAt, c.Sum); err != nil {
		return err
	}
	if data, err := decoder().DecodeAll(buffer[:c.StoredBytes], into[:0]); err != nil || len(data) != int(c.Bytes) {
		return ErrDamaged
	}
	return nil
}

func readChecked(file io.ReaderAt, into []byte, at int64, sum Sum) error {
	n, err := file.ReadAt(into, at)
	if err != nil && err != io.EOF {
		return err
	}
	if n < len(into) || sha256.Sum256(into) != sum {
		return ErrDamaged
	}
	return nil
}
