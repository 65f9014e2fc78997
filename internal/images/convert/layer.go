package convert

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"
)

// A layer deletes a file of the layers below it by a whiteout: an empty file with this before its name.
// An opaque whiteout deletes all that they have in its directory.
const whiteout, opaque = ".wh.", ".wh..wh..opq"

const maxZstdWindowBytes = 128 << 20

var gzipMagic, zstdMagic = []byte{0x1f, 0x8b}, []byte{0x28, 0xb5, 0x2f, 0xfd}

// Apply lays one more layer over the tree. It is a tar archive, plain or compressed by gzip or zstd.
// It is read to its end, so that a reader that checks a digest gets to do so.
func (t *Tree) Apply(ctx context.Context, layer io.Reader) error {
	t.layer++
	defer func() { t.layerEnds = append(t.layerEnds, t.spooled) }()
	plain, err := decompress(bufio.NewReaderSize(layer, 256<<10))
	if err != nil {
		return err
	}
	defer plain.Close()
	limited := &limitedReader{t, plain}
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
		if err := t.add(header, archive); err != nil {
			return fmt.Errorf("%.200q: %w", header.Name, err)
		}
	}
	return context.Cause(ctx)
}

func decompress(layer *bufio.Reader) (io.ReadCloser, error) {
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
	return len(start) == len(zstdMagic) && le.Uint32(start)&^0xf == 0x184d2a50
}

// A limitedReader counts against a tree's limit on bytes.
type limitedReader struct {
	tree *Tree
	io.Reader
}

func (r *limitedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.tree.bytesLeft -= int64(n)
	if r.tree.bytesLeft < 0 {
		return 0, r.tree.tooLarge()
	}
	return n, err
}

func (t *Tree) tooLarge() error {
	return fmt.Errorf("the image is too large: the limit is %d MiB, unpacked", t.bytesUpTo>>20)
}

// split returns the directory of a path in an archive, and the name in it, which is empty for the root.
func split(name string) (dir, base string, err error) {
	name = path.Clean(strings.TrimLeft(name, "/"))
	switch {
	case len(name) > maxPathBytes:
		return "", "", unix.ENAMETOOLONG
	case !filepath.IsLocal(name):
		return "", "", errors.New("the path leads out of the image")
	case name == ".":
		return "", "", nil
	}
	dir, base = path.Split(name)
	return dir, base, nil
}

func (t *Tree) add(header *tar.Header, content io.Reader) error {
	if header.Typeflag == tar.TypeXGlobalHeader {
		return nil
	}
	at, name, err := split(header.Name)
	if err != nil {
		return err
	}
	dir, err := t.directory(at, true)
	if err != nil {
		return err
	}
	switch {
	case name == opaque:
		for child := range dir.entries {
			t.removeLower(dir, child)
		}
		return nil
	case strings.HasPrefix(name, whiteout):
		t.removeLower(dir, strings.TrimPrefix(name, whiteout))
		return nil
	case name == "" && header.Typeflag != tar.TypeDir:
		return errors.New("the root must be a directory")
	case name == "":
		return t.describe(t.root, unix.S_IFDIR, header)
	case header.Typeflag == tar.TypeChar || header.Typeflag == tar.TypeBlock: // a sandbox has its own /dev
		delete(dir.entries, name)
		return nil
	case header.Typeflag == tar.TypeDir && dir.entries[name].is(unix.S_IFDIR):
		old := dir.entries[name].inode
		dir.entries[strings.Clone(name)] = entry{old, t.layer}
		return t.describe(old, unix.S_IFDIR, header)
	}
	n, err := t.inodeFor(header, content)
	if err != nil {
		return err
	}
	return t.link(dir, name, n)
}

func (t *Tree) inodeFor(header *tar.Header, content io.Reader) (*inode, error) {
	n := &inode{}
	switch header.Typeflag {
	case tar.TypeDir:
		return n, t.describe(n, unix.S_IFDIR, header)
	case tar.TypeFifo:
		return n, t.describe(n, unix.S_IFIFO, header)
	case tar.TypeSymlink:
		if header.Linkname == "" || len(header.Linkname) > maxPathBytes {
			return nil, errors.New("the link's target is empty or too long")
		}
		n.target = strings.Clone(header.Linkname)
		return n, t.describe(n, unix.S_IFLNK, header)
	case tar.TypeLink:
		return t.hardLinkTarget(header.Linkname)
	case tar.TypeReg, tar.TypeGNUSparse:
		if header.Size > t.bytesUpTo-t.spooled { // the holes of a sparse file are not among the bytes read
			return nil, t.tooLarge()
		}
		if err := t.describe(n, unix.S_IFREG, header); err != nil {
			return nil, err
		}
		return n, t.fill(n, content)
	}
	return nil, fmt.Errorf("tar entries of type %q are not supported", header.Typeflag)
}

func (t *Tree) hardLinkTarget(target string) (*inode, error) {
	at, name, err := split(target)
	if err != nil {
		return nil, err
	}
	dir, err := t.directory(at, false)
	if err != nil || dir.entries[name].inode == nil || dir.entries[name].is(unix.S_IFDIR) {
		return nil, fmt.Errorf("it is a hard link to %.200q, which is not a file of the image", target)
	}
	return dir.entries[name].inode, nil
}

// describe lets an owner that is too high pass, since a later layer may replace the file.
func (t *Tree) describe(n *inode, kind uint16, header *tar.Header) (err error) {
	n.mode, n.modified = kind|uint16(header.Mode&0o7777), header.ModTime
	n.uid, n.gid = uint32(min(uint64(header.Uid), maxID+1)), uint32(min(uint64(header.Gid), maxID+1))
	n.attributes, err = attributesOf(header)
	if err != nil {
		return err
	}
	bytes := 0
	for _, entry := range n.attributes {
		bytes += bytesPerEntry + 2*len(entry) // Pack copies it
	}
	return t.grow(bytes)
}
