package images

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// ErrDamaged is for bytes that do not have the hash that they should.
var ErrDamaged = errors.New("the image's bytes do not have their checksum")

// readManifest reads the start of a pack, and returns how many bytes that has.
func readManifest(pack io.Reader, name Sum) (*nodev1.ImageManifest, int64, error) {
	var length uint64
	if err := binary.Read(pack, binary.LittleEndian, &length); err != nil {
		return nil, 0, err
	}
	if length > maxManifestBytes {
		return nil, 0, ErrDamaged
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(pack, encoded); err != nil {
		return nil, 0, err
	}
	manifest := &nodev1.ImageManifest{}
	if sha256.Sum256(encoded) != name || manifest.UnmarshalVT(encoded) != nil {
		return nil, 0, ErrDamaged
	}
	for _, blob := range manifest.Blobs {
		isSpread := blob.SlotBytes > 0 && blob.SlotBytes <= blob.StrideBytes && blob.Bytes%uint64(blob.SlotBytes) == 0
		if uint64(len(blob.ChunkSums)/sha256.Size) != (blob.Bytes+ChunkBytes-1)/ChunkBytes || blob.StrideBytes > 0 && !isSpread {
			return nil, 0, ErrDamaged
		}
	}
	return manifest, lengthBytes + int64(length), nil
}

// chunkOf returns the hash and the size of one of a blob's chunks.
func chunkOf(blob *nodev1.ImageBlob, index int64) (Sum, int) {
	return Sum(blob.ChunkSums[index*sha256.Size:]), int(min(ChunkBytes, int64(blob.Bytes)-index*ChunkBytes))
}

// Check reads a pack to its last chunk, and stops at the first that is damaged.
func Check(pack io.Reader, name Sum) error {
	manifest, _, err := readManifest(pack, name)
	if err != nil {
		return err
	}
	buffer := make([]byte, ChunkBytes)
	for _, blob := range manifest.Blobs {
		for index := range int64(len(blob.ChunkSums) / sha256.Size) {
			sum, size := chunkOf(blob, index)
			if err := readChunk(pack, buffer[:size], sum); err != nil {
				return err
			}
		}
	}
	return nil
}

func readChunk(from io.Reader, into []byte, sum Sum) error {
	if _, err := io.ReadFull(from, into); err != nil {
		return err
	}
	if sha256.Sum256(into) != sum {
		return ErrDamaged
	}
	return nil
}
