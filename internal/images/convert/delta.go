package convert

import (
	"archive/tar"
	"bufio"
	"crypto/rand"
	"io"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// DeltaHeadBytes are the start of a delta's file, which is left for its superblock.
const DeltaHeadBytes = blockBytes

// No image has the attributes of trustedIndex, or the character devices of whiteoutType.
const trustedIndex, whiteoutType = 4, 3

// A Delta is an EROFS filesystem with only what one sandbox has changed, which overlayfs lays over that sandbox's image.
// It is a plain file that never leaves its worker. Its files' bytes are written first, and Write adds the tables.
type Delta struct {
	filesystem
	extents map[*inode][]Extent // of files with holes
}

// A DeltaFile is an inode of a Delta, of any kind.
type DeltaFile struct{ n *inode }

// NewDelta returns one that has no file.
func NewDelta() *Delta {
	return &Delta{filesystem{attributeIDs: map[string]uint32{}, slotBytes: inodeBytes}, map[*inode][]Extent{}}
}

// NewFile returns a file that has no name yet. A regular one reads from offset on, in the delta's file, and has holes outside its extents.
func (d *Delta) NewFile(header *tar.Header, offset int64, extents []Extent) (DeltaFile, error) {
	n := &inode{
		mode: uint16(kinds[header.Typeflag]) | uint16(header.Mode&0o7777), modified: header.ModTime,
		uid: sandbox.OwnID(uint32(header.Uid)), gid: sandbox.OwnID(uint32(header.Gid)), target: header.Linkname, offset: offset, size: header.Size,
	}
	if n.is(unix.S_IFDIR) {
		n.entries, n.parent = map[string]entry{}, n
	}
	if n.hasHoles = n.size > 0 && (len(extents) != 1 || extents[0].Bytes < n.size); n.hasHoles {
		d.extents[n] = extents
	}
	attributes, err := attributesOf(header, maxAttributeBytes)
	for _, attribute := range attributes {
		n.attributes = append(n.attributes, string(attribute))
	}
	return DeltaFile{n}, err
}

// NewDirectory returns one that only leads to others.
func (d *Delta) NewDirectory() DeltaFile {
	dir, _ := d.NewFile(&tar.Header{Typeflag: tar.TypeDir, Mode: 0o755, ModTime: epoch}, 0, nil) // it has no attribute to refuse
	return dir
}

// NewWhiteout returns a file that hides what lower layers have at any of its names.
func (d *Delta) NewWhiteout() DeltaFile {
	return DeltaFile{&inode{mode: unix.S_IFCHR, modified: epoch}}
}

// Mark gives the file an attribute that only the kernel sees. The name is what follows "trusted.".
func (f DeltaFile) Mark(name, value string) {
	f.n.attributes = append(f.n.attributes, string(encodeAttribute(trustedIndex, name, value)))
}

// Link gives a file a name in a directory.
func (f DeltaFile) Link(name string, child DeltaFile) {
	f.n.entries[name], child.n.parent = entry{inode: child.n}, f.n
}

// DeltaTableBytes is the most room on the disk that the tables of so many files take, but for attributes and lists of holes.
func DeltaTableBytes(files int64) int64 { return files * 2 * blockBytes }

// Write adds the tables, from an offset on that is after all the files' bytes. The delta cannot be used afterwards.
func (d *Delta) Write(to io.WriterAt, root DeltaFile, from int64) error {
	d.number(root.n)
	attributesAt := blocksFor(from) * blockBytes
	inodesAt, err := d.writeOwnData(to, attributesAt)
	if err != nil {
		return err
	}
	var encoded []byte
	for _, n := range slices.Concat(d.inodes, d.sparse) {
		encoded = d.encodeInode(n, encoded)
		if _, err := to.WriteAt(encoded, inodesAt+int64(n.nid())*nidBytes); err != nil {
			return err
		}
	}
	end := inodesAt + (d.slots()+int64(len(d.sparse)))*inodeStrideBytes
	if _, err := to.WriteAt([]byte{0}, end-1); err != nil {
		return err
	}
	block := d.superblock(inodesAt, end)
	le.PutUint32(block[superblockOffset+44:], uint32(attributesAt/blockBytes))
	rand.Read(block[superblockOffset+uuidOffset:][:16])
	_, err = to.WriteAt(block, 0)
	return err
}

// writeOwnData writes the attributes, and then the directories and symbolic links.
func (d *Delta) writeOwnData(to io.WriterAt, at int64) (end int64, err error) {
	w := bufio.NewWriterSize(io.NewOffsetWriter(to, at), 256<<10) // which keeps its first error for Flush
	var padding [blockBytes]byte
	write := func(data []byte) {
		w.Write(data)
		w.Write(padding[:-len(data)&(blockBytes-1)])
		at += blocksFor(int64(len(data))) * blockBytes
	}
	write(d.head)
	for _, n := range d.inodes {
		if n.block = uint32(n.offset / blockBytes); !n.isInLayer() {
			data := n.ownData()
			n.size, n.block = int64(len(data)), uint32(at/blockBytes)
			write(data)
		}
	}
	return at, w.Flush()
}

func (d *Delta) encodeInode(n *inode, buffer []byte) []byte {
	if !n.hasHoles {
		buffer = slices.Grow(buffer[:0], int(n.encodedBytes()))[:n.encodedBytes()]
		d.encode(n, buffer)
		return buffer
	}
	extents := d.extents[n]
	return d.encodeSparse(n, func(from, to int64) bool {
		for len(extents) > 0 && extents[0].Offset+extents[0].Bytes <= from {
			extents = extents[1:]
		}
		return len(extents) > 0 && extents[0].Offset < to
	})
}
