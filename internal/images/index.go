package images

import (
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An index is the number of chunks in 4 bytes, a row for each, and then the entries, which are package convert's.
// A row has the chunk's first block in 4 bytes, its two sizes less one in 2 bytes each, and its SHA-256.
const countBytes, rowBytes = 4, 8 + sha256.Size

const (
	// MaxDiskBytes is what the filesystem's 32-bit numbers of blocks can reach.
	MaxDiskBytes  = BlockBytes << 32
	maxIndexBytes = 1 << 30
)

var le = binary.LittleEndian

// An Index describes a layer.
type Index struct {
	Chunks  Chunks
	Entries []byte
}

// IsValid reports whether a layer's name, which may be nil, is safe to act on.
func IsValid(layer *nodev1.ImageLayer) bool {
	return len(layer.GetSha256()) == sha256.Size && layer.IndexBytes >= countBytes && layer.IndexBytes <= maxIndexBytes && layer.ChunkBytes <= MaxDiskBytes
}

// FileBytes is the size of a layer's file.
func FileBytes(layer *nodev1.ImageLayer) int64 { return int64(layer.ChunkBytes + layer.IndexBytes) }

// CloseLayer is Close, and then writes the index.
func (w *Writer) CloseLayer(entries []byte) (*nodev1.ImageLayer, error) {
	chunks, chunkBytes, err := w.Close()
	if err != nil {
		return nil, err
	}
	index := le.AppendUint32(make([]byte, 0, countBytes+len(chunks)*rowBytes+len(entries)), uint32(len(chunks)))
	for _, c := range chunks {
		index = le.AppendUint32(index, uint32(c.At/BlockBytes))
		index = le.AppendUint16(le.AppendUint16(index, uint16(c.Bytes-1)), uint16(c.StoredBytes-1))
		index = append(index, c.Sum[:]...)
	}
	index = append(index, entries...)
	sum := sha256.Sum256(index)
	_, err = w.To.Write(index)
	return &nodev1.ImageLayer{Sha256: sum[:], ChunkBytes: uint64(chunkBytes), IndexBytes: uint64(len(index))}, err
}

// ReadIndex reads the index from a layer's file.
func ReadIndex(file io.ReaderAt, layer *nodev1.ImageLayer) (*Index, error) {
	encoded := make([]byte, layer.IndexBytes)
	if err := readChecked(file, encoded, int64(layer.ChunkBytes), Sum(layer.Sha256)); err != nil {
		return nil, err
	}
	count, rows := int(le.Uint32(encoded)), encoded[countBytes:]
	if count > len(rows)/rowBytes {
		return nil, ErrDamaged
	}
	index := &Index{Chunks: make(Chunks, count), Entries: slices.Clone(rows[count*rowBytes:])}
	var end, storedEnd int64
	for i := range index.Chunks {
		row := rows[i*rowBytes:]
		c := Chunk{
			At: int64(le.Uint32(row)) * BlockBytes, StoredAt: storedEnd,
			Bytes: int32(le.Uint16(row[4:])) + 1, StoredBytes: int32(le.Uint16(row[6:])) + 1, Sum: Sum(row[8:]),
		}
		if c.At < end {
			return nil, ErrDamaged
		}
		index.Chunks[i], end, storedEnd = c, c.At+int64(c.Bytes), storedEnd+int64(c.StoredBytes)
	}
	if storedEnd != int64(layer.ChunkBytes) {
		return nil, ErrDamaged
	}
	return index, nil
}

// Check reads all of a layer's file, and stops at the first part that is damaged.
func Check(file io.ReaderAt, layer *nodev1.ImageLayer) error {
	index, err := ReadIndex(file, layer)
	for i := 0; err == nil && i < len(index.Chunks); i++ {
		err = index.Chunks[i].Check(file)
	}
	return err
}
