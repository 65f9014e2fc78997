package convert

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// TypeSocket is a Typeflag for AddExact, since tar has none.
const TypeSocket = 's'

// A layer's entries are zstd frames, which hold the length of each and then its encoding.
const entriesWindowBytes = 256 << 10

var errTooSparse = fmt.Errorf("the image's files, with their holes, must have under %d TiB in all", images.MaxDiskBytes>>40)

// TooLarge is the error for an image that is over a limit.
func TooLarge(maxBytes int64) error {
	return fmt.Errorf("the image is too large: the limit is %d MiB, unpacked", maxBytes>>20)
}

// A LayerWriter writes a layer's file. The same entries always give the same bytes. It cannot be used after an error.
type LayerWriter struct {
	Budget
	chunks             images.Writer
	at                 int64 // where the next file begins
	unpacked, maxBytes int64 // holes do not count
	buffer             []byte

	entries    *zstd.Encoder
	compressed bytes.Buffer
	detached   []byte // the entries that go first

	onEntry func(*nodev1.ImageEntry) error // may be nil
}

// NewLayerWriter returns a writer of a layer whose files may have maxBytes in all.
func NewLayerWriter(to io.Writer, maxBytes int64) *LayerWriter {
	l := &LayerWriter{chunks: images.Writer{To: to}, maxBytes: maxBytes, buffer: make([]byte, images.ChunkBytes)}
	l.entries, _ = zstd.NewWriter(&l.compressed, // the options are valid
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(entriesWindowBytes))
	return l
}

// Close writes the index.
func (l *LayerWriter) Close() (*nodev1.ImageLayer, error) { return l.close(nil) }

// CloseUnique is Close for a layer that no registry has. It gets a name of its own, so that storing an equal layer never rewrites it.
func (l *LayerWriter) CloseUnique() (*nodev1.ImageLayer, error) {
	salt := rand.Text()
	layer, err := l.close(append(le.AppendUint32(le.AppendUint32(nil, skippableMagic), uint32(len(salt))), salt...))
	if err == nil {
		layer.MadeHere = true
	}
	return layer, err
}

func (l *LayerWriter) close(frames []byte) (*nodev1.ImageLayer, error) {
	if err := l.entries.Close(); err != nil {
		return nil, err
	}
	layer, err := l.chunks.CloseLayer(append(l.entries.EncodeAll(l.detached, frames), l.compressed.Bytes()...))
	if err != nil {
		return nil, err
	}
	layer.UnpackedBytes = uint64(l.unpacked)
	return layer, nil
}

// Remove removes what the layers below have at a path.
func (l *LayerWriter) Remove(name string) error {
	return l.write(name, &nodev1.ImageEntry{Kind: nodev1.ImageEntry_REMOVE})
}

// Empty removes what the layers below have in a directory.
func (l *LayerWriter) Empty(dir string) error {
	return l.write(dir, &nodev1.ImageEntry{Kind: nodev1.ImageEntry_EMPTY})
}

// Move renames the directory that the layers below have at from, whatever this layer does to that path.
func (l *LayerWriter) Move(name, from string) error {
	source, err := clean(from)
	if err != nil {
		return err
	}
	l.detached = appendEntry(l.detached, &nodev1.ImageEntry{Kind: nodev1.ImageEntry_DETACH, Path: source})
	return l.write(name, &nodev1.ImageEntry{Kind: nodev1.ImageEntry_MOVE, Target: source})
}

// An Extent is a part of a file that is not a hole. It begins at a block.
type Extent struct{ Offset, Bytes int64 }

// AddExact adds an entry whose name is never taken for a whiteout. A regular file has extents, in order, and data has them end to end.
func (l *LayerWriter) AddExact(header *tar.Header, extents []Extent, data io.Reader) error {
	return l.add(header, maxAttributeBytes, func() (hasHoles bool, err error) {
		var end, filled int64
		for _, e := range extents {
			if e.Offset < end || e.Offset%blockBytes != 0 || e.Bytes < 0 || e.Bytes > header.Size-e.Offset {
				return false, errors.New("its extents are not in order, at blocks, and within it")
			}
			end, filled = e.Offset+e.Bytes, filled+e.Bytes
			if err := l.fill(e.Offset, end, data); err != nil {
				return false, err
			}
		}
		return filled < header.Size, nil
	})
}

var kinds = map[byte]uint32{
	tar.TypeDir: unix.S_IFDIR, tar.TypeFifo: unix.S_IFIFO, tar.TypeSymlink: unix.S_IFLNK, TypeSocket: unix.S_IFSOCK,
	tar.TypeReg: unix.S_IFREG, tar.TypeGNUSparse: unix.S_IFREG,
}

// storedID is one number for all that no sandbox has. It must not change, or a damaged layer could not be converted again to the same bytes.
func storedID(id int) uint32 { return uint32(min(uint64(id), sandbox.MaxID+1)) }

func (l *LayerWriter) add(header *tar.Header, attributeBytes int, fill func() (hasHoles bool, err error)) (err error) {
	kind, known := kinds[header.Typeflag]
	switch {
	case header.Typeflag == tar.TypeChar || header.Typeflag == tar.TypeBlock:
		return l.write(header.Name, &nodev1.ImageEntry{Kind: nodev1.ImageEntry_DEVICE})
	case header.Typeflag == tar.TypeLink:
		target, err := clean(header.Linkname)
		if err != nil {
			return err
		}
		return l.write(header.Name, &nodev1.ImageEntry{Kind: nodev1.ImageEntry_HARD_LINK, Target: target})
	case !known:
		return fmt.Errorf("tar entries of type %q are not supported", header.Typeflag)
	}
	entry := &nodev1.ImageEntry{Mode: kind | uint32(header.Mode&0o7777), Uid: storedID(header.Uid), Gid: storedID(header.Gid)}
	if !header.ModTime.IsZero() {
		entry.ModifiedS, entry.ModifiedNs = header.ModTime.Unix(), uint32(header.ModTime.Nanosecond())
	}
	if entry.Attributes, err = attributesOf(header, attributeBytes); err != nil {
		return err
	}
	switch kind {
	case unix.S_IFLNK:
		if header.Linkname == "" || len(header.Linkname) > maxPathBytes {
			return errors.New("the link's target is empty or too long")
		}
		entry.Target = []byte(header.Linkname)
	case unix.S_IFREG:
		if header.Size >= images.MaxDiskBytes-l.at {
			return errTooSparse
		}
		if entry.HasHoles, err = fill(); err != nil {
			return err
		}
		entry.Size, l.at = header.Size, l.at+blocksFor(header.Size)*blockBytes
	}
	return l.write(header.Name, entry)
}

// fill gives the next file its bytes from start to end.
func (l *LayerWriter) fill(start, end int64, content io.Reader) error {
	l.unpacked += blocksFor(end-start) * blockBytes
	if l.unpacked > l.maxBytes {
		return TooLarge(l.maxBytes)
	}
	for at := start; at < end; at += images.ChunkBytes {
		chunk := l.buffer[:min(images.ChunkBytes, end-at)]
		if _, err := io.ReadFull(content, chunk); err != nil {
			return err
		}
		if err := l.chunks.Add(l.at+at, chunk); err != nil {
			return err
		}
	}
	return nil
}

func (l *LayerWriter) write(name string, entry *nodev1.ImageEntry) (err error) {
	if entry.Path, err = clean(name); err != nil {
		return err
	}
	encoded := appendEntry(l.buffer[:0], entry)
	if err := l.grow(max(bytesPerEntry, 2*len(encoded))); err != nil {
		return err
	}
	if _, err = l.entries.Write(encoded); err != nil || l.onEntry == nil {
		return err
	}
	return l.onEntry(entry)
}

func appendEntry(to []byte, entry *nodev1.ImageEntry) []byte {
	encoded, _ := entry.MarshalVT() // it cannot fail
	return append(binary.AppendUvarint(to, uint64(len(encoded))), encoded...)
}

// clean returns a path from the root, which is itself ".".
func clean(name string) ([]byte, error) {
	name = path.Clean(strings.TrimLeft(name, "/"))
	switch {
	case len(name) > maxPathBytes:
		return nil, unix.ENAMETOOLONG
	case !filepath.IsLocal(name):
		return nil, errors.New("the path leads out of the image")
	}
	return []byte(name), nil
}
