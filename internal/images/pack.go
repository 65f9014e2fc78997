// Package images is the format in which images are stored, sent and read.
//
// An image is a disk that holds one filesystem. The disk is a row of blobs, a blob is a row of chunks, and a manifest has
// the SHA-256 of every chunk. The manifest's own SHA-256 names the image. So whoever has that name can check any
// chunk by itself, wherever it came from, and nothing here passes on a byte that it has not checked.
//
// Each layer of an OCI image becomes one blob that depends on nothing but that layer, so images on one base have
// the same chunks. Only the filesystem's tables, in blobs of their own, are made for each image.
//
// A pack is an image as one stream: the manifest's length in 8 bytes, the manifest, and then every blob.
// pack.go writes one, check.go checks one as it arrives, disk.go reads its disk, and package server shows that to the kernel.
package images

import (
	"crypto/sha256"
	"encoding/binary"
	"io"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// ChunkBytes is the unit of checking.
	ChunkBytes  = 128 << 10
	lengthBytes = 8
	// maxManifestBytes has room for a disk of 256 GiB.
	maxManifestBytes = 64 << 20
)

// A Sum is the SHA-256 of a chunk or a manifest.
type Sum = [sha256.Size]byte

// A Blob is a part of a disk that is yet to be packed.
type Blob struct {
	// Write must write the same bytes each time.
	Write func(io.Writer) error
	// If these are set, the blob is spread out on the disk: see the manifest's Blob.
	SlotBytes, StrideBytes uint32
}

// A Pack can be written any number of times.
type Pack struct {
	// Sum names the image, and Bytes is how many WriteTo writes.
	Sum   Sum
	Bytes int64

	header []byte
	blobs  []Blob
}

// NewPack reads the blobs through, for their hashes.
func NewPack(blobs ...Blob) (*Pack, error) {
	p, manifest := &Pack{blobs: blobs}, &nodev1.ImageManifest{}
	for _, blob := range blobs {
		described := &nodev1.ImageBlob{SlotBytes: blob.SlotBytes, StrideBytes: blob.StrideBytes}
		chunks := chunker{chunk: func(data []byte) {
			sum := sha256.Sum256(data)
			described.ChunkSums = append(described.ChunkSums, sum[:]...)
			described.Bytes += uint64(len(data))
		}}
		if err := blob.Write(&chunks); err != nil {
			return nil, err
		}
		chunks.flush()
		manifest.Blobs = append(manifest.Blobs, described)
		p.Bytes += int64(described.Bytes)
	}
	encoded, err := manifest.MarshalVT()
	if err != nil {
		return nil, err
	}
	p.header = append(binary.LittleEndian.AppendUint64(nil, uint64(len(encoded))), encoded...)
	p.Sum, p.Bytes = sha256.Sum256(encoded), p.Bytes+int64(len(p.header))
	return p, nil
}

// WriteTo writes the pack from its first byte to its last.
func (p *Pack) WriteTo(w io.Writer) (int64, error) {
	if _, err := w.Write(p.header); err != nil {
		return 0, err
	}
	for _, blob := range p.blobs {
		if err := blob.Write(w); err != nil {
			return 0, err
		}
	}
	return p.Bytes, nil
}

// A chunker cuts what is written to it into chunks.
type chunker struct {
	chunk   func([]byte)
	pending []byte
}

func (c *chunker) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		n := min(len(rest), ChunkBytes-len(c.pending))
		c.pending, rest = append(c.pending, rest[:n]...), rest[n:]
		if len(c.pending) == ChunkBytes {
			c.flush()
		}
	}
	return len(data), nil
}

func (c *chunker) flush() {
	if len(c.pending) > 0 {
		c.chunk(c.pending)
		c.pending = c.pending[:0]
	}
}
