package convert

import (
	"archive/tar"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This lets a build read and change a composed tree. Its paths are absolute and clean.

// maxEditSteps is above maxSteps, since a build looks up each directory on the way to each file.
const maxEditSteps = 16 * maxSteps

func (t *Tree) at(name string) *inode {
	if name == "/" {
		return t.root
	}
	return t.find(name)
}

// Stat returns nil if nothing is at a path. It does not follow a link at its end.
func (t *Tree) Stat(name string) *apiv1.ContextFile {
	n := t.at(name)
	if n == nil {
		return nil
	}
	file := &apiv1.ContextFile{Path: []byte(name), Mode: uint32(n.mode), ModifiedNs: n.modified.UnixNano()}
	if n.is(unix.S_IFLNK) {
		file.Target = []byte(n.target)
	} else {
		file.Size = n.size + int64(len(n.target))
	}
	return file
}

// List returns the names in a directory, in order.
func (t *Tree) List(dir string) []string { return slices.Sorted(maps.Keys(t.at(dir).entries)) }

// An OpenFile has what Stat leaves out.
type OpenFile struct {
	UID, GID int
	// PAXRecords has its attributes, as a tar header would.
	PAXRecords map[string]string
	Content    io.Reader
	// Sparse is the same bytes, if they have holes. An Editor that is given it keeps those.
	Sparse *SparseContent
	// Inode is equal for all of its names.
	Inode any
}

// Open takes the path of something that Compose has made.
func (t *Tree) Open(name string) OpenFile {
	n := t.at(name)
	file := OpenFile{UID: int(n.uid), GID: int(n.gid), PAXRecords: recordsOf(n.attributes), Inode: n, Content: strings.NewReader(n.target)}
	if n.size > 0 {
		file.Content = io.NewSectionReader(images.NewDisk(t.blobs...), n.offset, n.size)
	}
	if n.size > 0 && n.hasHoles {
		file.Sparse = &SparseContent{file.Content.(*io.SectionReader), t.extentsOf(n)}
	}
	return file
}

// SparseContent is a file's bytes, and where it has any.
type SparseContent struct {
	*io.SectionReader
	extents []Extent
}

func (t *Tree) extentsOf(n *inode) (extents []Extent) {
	chunks, layerStart := t.chunksAt(n.offset)
	start := n.offset - layerStart
	for _, chunk := range chunks[chunks.From(start):] {
		if chunk.At >= start+n.size {
			break
		}
		extents = append(extents, Extent{chunk.At - start, int64(chunk.Bytes)})
	}
	return extents
}

// Layers counts those that Compose has applied.
func (t *Tree) Layers() int { return len(t.blobs) }

// An Editor writes one more layer, and lays each entry over its tree at once. The tree cannot read the new files.
type Editor struct {
	*Tree
	writer *LayerWriter
	// Changed says whether the layer has any entry.
	Changed bool
}

// Edit is called after Compose. It shows what the layers have put under the mount points.
func (t *Tree) Edit(writer *LayerWriter) *Editor {
	t.layer, t.moves = t.layer+1, map[string]move{}
	for _, d := range t.lastMountPoints {
		if d.covered.is(unix.S_IFDIR) {
			d.dir.entries[d.name] = d.covered
		}
	}
	e := &Editor{Tree: t, writer: writer}
	writer.onEntry = func(entry *nodev1.ImageEntry) error {
		if e.Changed = true; t.steps > maxEditSteps {
			return errors.New("it makes too many changes, or follows too many links")
		}
		return t.change(entry)
	}
	return e
}

// Add never takes a name for a whiteout.
func (e *Editor) Add(header *tar.Header, content io.Reader) error {
	if sparse, ok := content.(*SparseContent); ok {
		var parts []io.Reader
		for _, extent := range sparse.extents {
			parts = append(parts, io.NewSectionReader(sparse, extent.Offset, extent.Bytes))
		}
		return e.writer.AddExact(header, sparse.extents, io.MultiReader(parts...))
	}
	return e.writer.add(header, maxAttributeBytes, func() (hasHoles bool, err error) { return false, e.writer.fill(0, header.Size, content) })
}

// Remove writes the entry of a device, which unlike a whiteout also takes away what this layer has made.
func (e *Editor) Remove(name string) error {
	return e.writer.write(name, &nodev1.ImageEntry{Kind: nodev1.ImageEntry_DEVICE})
}

// Rename takes something that is still where the layers below have it, and a path that is free.
func (e *Editor) Rename(from, to string) error {
	if m, err := e.findDirectory(from); err == nil {
		e.moves[strings.TrimPrefix(from, "/")] = m
		delete(m.parent.entries, m.name)
		return e.writer.Move(to, from)
	}
	if err := e.Add(&tar.Header{Name: to, Typeflag: tar.TypeLink, Linkname: from}, nil); err != nil {
		return err
	}
	return e.Remove(from)
}
