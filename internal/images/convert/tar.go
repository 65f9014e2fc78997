package convert

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

// A layer deletes a file of the layers below it by a whiteout: an empty file with this before its name.
// An opaque whiteout deletes all that they have in its directory.
const whiteout, opaque = ".wh.", ".wh..wh..opq"

const maxZstdWindowBytes, skippableMagic = 128 << 20, 0x184d2a50

var gzipMagic, zstdMagic = []byte{0x1f, 0x8b}, []byte{0x28, 0xb5, 0x2f, 0xfd}

// AddArchive adds an OCI layer: a tar archive, plain or compressed by gzip or zstd.
// It is read to its end, so that a reader that checks a digest gets to do so.
func (l *LayerWriter) AddArchive(ctx context.Context, layer io.Reader) error {
	plain, err := Decompress(bufio.NewReaderSize(layer, 256<<10))
	if err != nil {
		return err
	}
	defer plain.Close()
	limited := &limitedReader{Reader: plain, limit: l.maxBytes}
	archive := tar.NewReader(limited)
	for ctx.Err() == nil {
		header, err := archive.Next()
		if err == io.EOF {
			_, err = io.Copy(io.Discard, limited)
			return err
		}
		if err != nil {
			return err
		}
		if err := l.Add(header, archive); err != nil {
			return fmt.Errorf("%.200q: %w", header.Name, err)
		}
	}
	return context.Cause(ctx)
}

// Add adds one entry of an OCI layer, which may be a whiteout.
func (l *LayerWriter) Add(header *tar.Header, content io.Reader) error {
	if header.Typeflag == tar.TypeXGlobalHeader {
		return nil
	}
	switch dir, name := path.Split(path.Clean(header.Name)); {
	case name == opaque:
		return l.Empty(dir)
	case name == whiteout || name == whiteout+"." || name == whiteout+"..": // which name nothing in the directory
		return nil
	case strings.HasPrefix(name, whiteout):
		return l.Remove(dir + strings.TrimPrefix(name, whiteout))
	}
	return l.add(header, maxPulledAttributeBytes, func() (hasHoles bool, err error) { return false, l.fill(0, header.Size, content) })
}

// Decompress undoes gzip or zstd, and passes anything else on as it is.
func Decompress(layer *bufio.Reader) (io.ReadCloser, error) {
	start, err := layer.Peek(len(zstdMagic))
	switch {
	case err != nil && err != io.EOF:
		return nil, err
	case bytes.HasPrefix(start, gzipMagic):
		return gzip.NewReader(layer)
	case bytes.HasPrefix(start, zstdMagic) || isSkippableFrame(start):
		decoder, err := zstd.NewReader(layer, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return io.NopCloser(layer), nil
}

// isSkippableFrame knows a frame that zstd passes over, with which some tools begin a layer.
func isSkippableFrame(start []byte) bool {
	return len(start) == len(zstdMagic) && le.Uint32(start)&^0xf == skippableMagic
}

type limitedReader struct {
	io.Reader
	read, limit int64
}

func (r *limitedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.read += int64(n)
	if r.read > r.limit {
		return 0, TooLarge(r.limit)
	}
	return n, err
}
