package convert

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// maxEntryBytes has room for two paths and the attributes.
const maxEntryBytes = 16 << 10

// stepsPerEntry is about what decoding one costs.
const stepsPerEntry = 4

// Compose lays all of an image's layers over an empty tree. open returns the entries of one, and its blob but for the size.
func (t *Tree) Compose(manifest *nodev1.ImageManifest, open func(layer int) (entries []byte, files images.Blob, err error)) error {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(entriesWindowBytes)) // the options are valid
	defer decoder.Close()
	reader := bufio.NewReaderSize(decoder, maxEntryBytes)
	applyAll := func(from, to int) error {
		for i := from; i < to; i++ {
			entries, files, err := open(i)
			if err == nil {
				err = decoder.Reset(bytes.NewReader(entries))
			}
			if err == nil {
				reader.Reset(decoder)
				err = t.apply(reader, files)
			}
			if err != nil {
				return fmt.Errorf("layer %d: %w", i+1, err)
			}
		}
		return nil
	}
	pulled, all := images.PulledLayers(manifest), len(manifest.Layers)
	if err := applyAll(0, pulled); err != nil {
		return err
	}
	// A snapshot is the changes to a finished image.
	if err := t.finish(manifest.WorkingDir); err != nil {
		return err
	}
	built := min(max(pulled, int(manifest.BuiltLayers)), all)
	if err := applyAll(pulled, built); err != nil {
		return err
	}
	if manifest.BuiltLayers != images.BeingBuilt {
		if err := t.addContainerFiles(manifest.Volumes); err != nil {
			return err
		}
	}
	if err := applyAll(built, all); err != nil || pulled == all {
		return err
	}
	before := len(t.dressings)
	err := t.makeMountPoints()
	t.lastMountPoints = t.dressings[before:]
	return err
}

// RegularFiles yields the path and size of each that a layer's entries make, up to any damage.
func RegularFiles(entries []byte) iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		decoder, _ := zstd.NewReader(bytes.NewReader(entries), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(entriesWindowBytes)) // the options are valid
		defer decoder.Close()
		for reader, e := bufio.NewReaderSize(decoder, maxEntryBytes), new(nodev1.ImageEntry); readEntry(reader, e) == nil; {
			if e.Kind == nodev1.ImageEntry_MAKE && e.Mode&unix.S_IFMT == unix.S_IFREG && !yield(string(e.Path), e.Size) {
				return
			}
		}
	}
}

// A move is a directory that a layer renames, and where the layers below have it.
type move struct {
	*inode
	name string
}

func (t *Tree) apply(entries *bufio.Reader, files images.Blob) error {
	t.layer, t.moves = t.layer+1, map[string]move{}
	start, detached := t.fileBytes, false
	for e := new(nodev1.ImageEntry); ; {
		err := readEntry(entries, e)
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		if t.steps += stepsPerEntry; t.steps > maxSteps {
			return errors.New("the image's layers make too many changes, or follow too many links")
		}
		if e.Kind != nodev1.ImageEntry_DETACH && !detached { // only now, since one may lie within another
			detached = true
			for _, m := range t.moves {
				delete(m.parent.entries, m.name)
			}
		}
		if detached {
			err = t.change(e)
		} else {
			t.moves[string(e.Path)], err = t.findDirectory(string(e.Path))
		}
		if err != nil {
			return fmt.Errorf("%.200q: %w", e.Path, err)
		}
	}
	files.Bytes = t.fileBytes - start
	t.blobs = append(t.blobs, files)
	return nil
}

func readEntry(entries *bufio.Reader, e *nodev1.ImageEntry) error {
	length, err := binary.ReadUvarint(entries)
	if err != nil {
		return err
	}
	encoded, err := entries.Peek(int(length))
	*e = nodev1.ImageEntry{Path: e.Path[:0]}
	if err != nil || e.UnmarshalVT(encoded) != nil {
		return images.ErrDamaged
	}
	_, err = entries.Discard(len(encoded))
	return err
}

// find returns what is at a path, or nil.
func (t *Tree) find(at string) *inode {
	parent, name := path.Split(at)
	dir, err := t.directory(parent, false)
	if err != nil {
		return nil
	}
	return dir.entries[name].inode
}

func (t *Tree) findDirectory(at string) (move, error) {
	found := t.find(at)
	if !found.is(unix.S_IFDIR) {
		return move{}, unix.ENOTDIR
	}
	return move{found, path.Base(at)}, nil
}

func (t *Tree) change(e *nodev1.ImageEntry) error {
	at, name := path.Split(string(e.Path))
	if e.Kind == nodev1.ImageEntry_EMPTY {
		at += name
	}
	dir, err := t.directory(at, true)
	if err != nil {
		return err
	}
	isDirectory := e.Mode&unix.S_IFMT == unix.S_IFDIR
	switch {
	case e.Kind == nodev1.ImageEntry_EMPTY:
		for child := range dir.entries {
			t.removeLower(dir, child)
		}
		return nil
	case name == "." && isDirectory:
		return t.describe(t.root, e)
	case name == "." || name == ".." || name == "":
		return errors.New("the root must be a directory")
	case e.Kind == nodev1.ImageEntry_REMOVE:
		t.removeLower(dir, name)
		return nil
	case e.Kind == nodev1.ImageEntry_DEVICE:
		delete(dir.entries, name)
		return nil
	case e.Kind == nodev1.ImageEntry_HARD_LINK:
		target := t.find(string(e.Target))
		if target == nil || target.is(unix.S_IFDIR) {
			return fmt.Errorf("it is a hard link to %.200q, which is not a file of the image", e.Target)
		}
		return t.link(dir, name, target)
	case e.Kind == nodev1.ImageEntry_MOVE && t.moves[string(e.Target)].inode != nil:
		moved := t.moves[string(e.Target)].inode
		delete(t.moves, string(e.Target))
		return t.link(dir, name, moved)
	case e.Kind != nodev1.ImageEntry_MAKE || fileTypes[uint16(e.Mode)&unix.S_IFMT] == 0:
		return errors.New("the entry is not valid")
	case isDirectory && dir.entries[name].is(unix.S_IFDIR):
		old := dir.entries[name].inode
		dir.entries[strings.Clone(name)] = entry{old, t.layer}
		return t.describe(old, e)
	case e.Size < 0 || e.Size >= images.MaxDiskBytes-t.fileBytes:
		return errTooSparse
	}
	n := &inode{target: string(e.Target), offset: t.fileBytes, size: e.Size, hasHoles: e.HasHoles && e.Mode&unix.S_IFMT == unix.S_IFREG}
	t.fileBytes += blocksFor(e.Size) * blockBytes
	if err := t.describe(n, e); err != nil {
		return err
	}
	return t.link(dir, name, n)
}

func (t *Tree) describe(n *inode, e *nodev1.ImageEntry) error {
	n.mode, n.modified, n.attributes = uint16(e.Mode), time.Unix(e.ModifiedS, int64(e.ModifiedNs)), nil
	n.uid, n.gid = sandbox.OwnID(e.Uid), sandbox.OwnID(e.Gid)
	for _, attribute := range e.Attributes {
		n.attributes = append(n.attributes, string(attribute))
	}
	return t.grow(n.attributeBytes())
}
