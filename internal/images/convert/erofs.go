package convert

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
)

// This writes the plainest EROFS that there is, uncompressed and in whole blocks. Its blobs are, in order: the superblock, the extended
// attributes, directories and symbolic links; the files of each layer; the inodes; and the inodes of files that have holes.
// fs/erofs/erofs_fs.h in Linux defines the structures.
// The same layers always give the same bytes. journal/images.md says why no library does this.

const (
	magic            = 0xe0f5e1e2
	blockBits        = 12
	blockBytes       = 1 << blockBits
	superblockOffset = 1024
	uuidOffset       = 48 // within that
	nidBytes         = 32 // an inode's address is its offset in these
	direntBytes      = 12
	extendedAndFlat  = 1 // the format of an inode
	// A file with holes has this format, and its inode is followed by the address of each of its equal pieces.
	extendedInPieces, hasFilesInPieces = 1 | 4<<1, 4
	// maxPieces fit before the next inode. maxPiecesInAll bounds the tables of an image that has many such files.
	maxPieces, maxPiecesInAll = 16000, 4 << 20
	// An inode that has attributes is followed by a header, and by the address of each in units of attributeIDBytes.
	inodeBytes, attributesHeaderBytes, attributeIDBytes = 64, 12, 4

	// An inode's address is its number. An overlay adds 2^63 to that, where JavaScript's doubles are 2,048 apart.
	// So inodes are that far apart on the disk. The gaps are not stored.
	inodeStrideBytes = 2048 * nidBytes
)

var le = binary.LittleEndian

// fileTypes has the number that a directory entry gives each kind of inode.
var fileTypes = map[uint16]byte{unix.S_IFREG: 1, unix.S_IFDIR: 2, unix.S_IFIFO: 5, unix.S_IFSOCK: 6, unix.S_IFLNK: 7}

// A filesystem is a tree that has been laid out.
type filesystem struct {
	inodes       []*inode // the root is first
	sparse       []*inode // those with holes, which come after the rest
	head         []byte   // the superblock's block, and then each attribute once
	attributeIDs map[string]uint32
	slotBytes    int64 // what the largest inode needs
	blocks       int64
}

// Tables is where a filesystem's own tables are kept. It must be empty.
type Tables interface {
	io.Writer
	io.ReaderAt
}

// Disk gives every inode its place. The tree cannot be used afterwards.
func (t *Tree) Disk(tables Tables) (*images.Disk, error) {
	f := &filesystem{head: make([]byte, blockBytes), attributeIDs: map[string]uint32{}, slotBytes: inodeBytes}
	f.number(t.root)
	// A writer keeps its first error for Close.
	var written int64
	var failure error
	blobOf := func(write func(*images.Writer)) images.Blob {
		w := &images.Writer{To: tables, Plain: true}
		write(w)
		chunks, bytes, err := w.Close()
		blob := images.Blob{Chunks: chunks, File: io.NewSectionReader(tables, written, bytes)}
		written, failure = written+bytes, errors.Join(failure, err)
		return blob
	}
	head := blobOf(f.writeHead)
	head.Bytes = f.blocks * blockBytes
	inodes := blobOf(f.writeInodes)
	inodes.Bytes, inodes.SlotBytes, inodes.StrideBytes = f.slots()*inodeStrideBytes, f.slotBytes, inodeStrideBytes
	sparse := blobOf(func(w *images.Writer) { f.writeSparse(w, t) })
	sparse.Bytes = int64(len(f.sparse)) * inodeStrideBytes

	inodesAt := head.Bytes + t.fileBytes
	bytes := inodesAt + inodes.Bytes + sparse.Bytes
	if bytes >= images.MaxDiskBytes {
		return nil, errTooSparse
	}
	super := blobOf(func(w *images.Writer) { _ = w.Add(0, f.superblock(inodesAt, bytes)) })
	super.Bytes, head.Bytes = blockBytes, head.Bytes-blockBytes
	return images.NewDisk(slices.Concat([]images.Blob{super, head}, t.blobs, []images.Blob{inodes, sparse})...), failure
}

// number finds every inode that still has a name.
func (f *filesystem) number(root *inode) {
	root.links = 2
	f.add(root)
	for i := 0; i < len(f.inodes); i++ {
		dir := f.inodes[i]
		for _, name := range slices.Sorted(maps.Keys(dir.entries)) {
			n := dir.entries[name].inode
			if n.links == 0 {
				f.add(n)
			}
			n.links++
			if n.is(unix.S_IFDIR) { // for its . and its ..
				n.links++
				dir.links++
			}
		}
	}
	for i, n := range f.sparse {
		n.number = uint32(len(f.inodes) + i)
	}
}

func (f *filesystem) add(n *inode) {
	if n.hasHoles {
		f.sparse = append(f.sparse, n)
	} else {
		n.number, f.inodes = uint32(len(f.inodes)), append(f.inodes, n)
	}
	for _, entry := range n.attributes {
		if _, ok := f.attributeIDs[entry]; !ok {
			f.attributeIDs[entry], f.head = uint32(len(f.head)/attributeIDBytes), append(f.head, entry...)
		}
	}
	f.slotBytes = max(f.slotBytes, n.encodedBytes())
}

func blocksFor(bytes int64) int64 { return (bytes + blockBytes - 1) / blockBytes }

// The first slot is empty, since programs take the number 0 for no file.
func (f *filesystem) slots() int64 { return 1 + int64(len(f.inodes)) }

func (n *inode) nid() uint64 { return (1 + uint64(n.number)) * inodeStrideBytes / nidBytes }

func (f *filesystem) superblock(inodesAt, bytes int64) []byte {
	block := make([]byte, blockBytes)
	super := block[superblockOffset:]
	le.PutUint32(super[0:], magic)
	super[12] = blockBits
	le.PutUint16(super[14:], uint16(f.inodes[0].nid()))
	le.PutUint64(super[16:], uint64(len(f.inodes)+len(f.sparse)))
	le.PutUint32(super[36:], uint32(bytes/blockBytes))
	le.PutUint32(super[40:], uint32(inodesAt/blockBytes))
	super[uuidOffset] = 1 // a file that is written keeps its inode number only if no other layer of its overlay has this UUID
	if len(f.sparse) > 0 {
		le.PutUint32(super[80:], hasFilesInPieces)
	}
	return block
}

// writeHead writes all that lies between the superblock and the layers' files, and sets f.blocks to where those begin.
func (f *filesystem) writeHead(w *images.Writer) {
	f.blocks = 1
	write := func(data []byte) {
		for piece := range slices.Chunk(data, images.ChunkBytes) {
			_ = w.Add((f.blocks-1)*blockBytes, piece)
			f.blocks += blocksFor(int64(len(piece)))
		}
	}
	write(f.head[blockBytes:])
	for _, n := range f.inodes {
		if !n.isInLayer() {
			data := n.ownData()
			n.size, n.block = int64(len(data)), uint32(f.blocks)
			write(data)
		}
	}
}

func (n *inode) isInLayer() bool { return n.is(unix.S_IFREG) && n.target == "" }

// writeInodes makes small chunks, since the kernel reads one inode at a time.
func (f *filesystem) writeInodes(w *images.Writer) {
	const chunkBytes = 16 << 10
	buffer, at := make([]byte, chunkBytes), f.slotBytes
	for some := range slices.Chunk(f.inodes, int(chunkBytes/f.slotBytes)) {
		chunk := buffer[:int64(len(some))*f.slotBytes]
		for i, n := range some {
			if n.isInLayer() {
				n.block = uint32(f.blocks + n.offset/blockBytes)
			}
			f.encode(n, chunk[int64(i)*f.slotBytes:][:f.slotBytes])
		}
		_ = w.Add(at, chunk)
		at += int64(len(chunk))
	}
}

// writeSparse tells the kernel where files have holes, so that a sandbox which writes to one does not copy those.
func (f *filesystem) writeSparse(w *images.Writer, t *Tree) {
	for i, n := range f.sparse {
		chunks, start := t.chunksAt(n.offset)
		start = n.offset - start
		_ = w.Add(int64(i)*inodeStrideBytes, f.encodeSparse(n, func(from, to int64) bool {
			next := chunks.From(start + from)
			return next < len(chunks) && chunks[next].At < start+to
		}))
	}
}

// encodeSparse returns the inode of a file with holes, and the addresses of its pieces. It asks hasData of each piece in order.
func (f *filesystem) encodeSparse(n *inode, hasData func(from, to int64) bool) []byte {
	bits := blockBits
	for n.size>>bits >= int64(min(maxPieces, 2+maxPiecesInAll/len(f.sparse))) {
		bits++
	}
	encoded := make([]byte, n.encodedBytes())
	n.block = uint32(bits - blockBits) // which that field means in this format
	f.encode(n, encoded)
	le.PutUint16(encoded, extendedInPieces)
	for at := int64(0); at < n.size; at += 1 << bits {
		address := uint32(math.MaxUint32) // a hole
		if hasData(at, min(at+1<<bits, n.size)) {
			address = uint32(f.blocks + (n.offset+at)/blockBytes)
		}
		encoded = le.AppendUint32(encoded, address)
	}
	return encoded
}

// chunksAt returns the chunks of the layer that has an offset, and where that layer starts.
func (t *Tree) chunksAt(offset int64) (chunks images.Chunks, start int64) {
	for _, blob := range t.blobs {
		if offset < start+blob.Bytes {
			return blob.Chunks, start
		}
		start += blob.Bytes
	}
	return nil, start
}

func (n *inode) encodedBytes() int64 {
	if len(n.attributes) == 0 {
		return inodeBytes
	}
	return int64(inodeBytes + attributesHeaderBytes + len(n.attributes)*attributeIDBytes)
}

func (f *filesystem) encode(n *inode, b []byte) {
	clear(b)
	le.PutUint16(b[0:], extendedAndFlat)
	le.PutUint16(b[4:], n.mode)
	le.PutUint64(b[8:], uint64(n.size))
	if n.size > 0 {
		le.PutUint32(b[16:], n.block)
	}
	le.PutUint32(b[20:], n.number+1)
	le.PutUint32(b[24:], n.uid)
	le.PutUint32(b[28:], n.gid)
	le.PutUint64(b[32:], uint64(n.modified.Unix()))
	le.PutUint32(b[40:], uint32(n.modified.Nanosecond()))
	le.PutUint32(b[44:], n.links)
	if len(n.attributes) == 0 {
		return
	}
	le.PutUint16(b[2:], uint16(1+len(n.attributes)))
	b[inodeBytes+4] = byte(len(n.attributes))
	for i, entry := range n.attributes {
		le.PutUint32(b[inodeBytes+attributesHeaderBytes+i*attributeIDBytes:], f.attributeIDs[entry])
	}
}

// DataOf returns where on the disk an encoded inode's data begins. That is 0 unless it is a regular file with data and no holes.
func DataOf(b []byte) int64 {
	if len(b) < inodeBytes || le.Uint16(b) != extendedAndFlat || le.Uint16(b[4:])&unix.S_IFMT != unix.S_IFREG {
		return 0
	}
	return int64(le.Uint32(b[16:])) * blockBytes
}

// ownData returns the data of anything but a regular file. Each block of a directory has some entries, in
// order of name, and then their names.
func (n *inode) ownData() (data []byte) {
	if !n.is(unix.S_IFDIR) {
		return []byte(n.target)
	}
	names := slices.AppendSeq([]string{".", ".."}, maps.Keys(n.entries))
	slices.Sort(names)
	for len(names) > 0 {
		count := 0
		for used := 0; count < len(names) && used+direntBytes+len(names[count]) <= blockBytes; count++ {
			used += direntBytes + len(names[count])
		}
		data = append(data, make([]byte, -len(data)&(blockBytes-1))...)
		nameOffset := count * direntBytes
		for _, name := range names[:count] {
			child := n.child(name)
			data = le.AppendUint16(le.AppendUint64(data, child.nid()), uint16(nameOffset))
			data = append(data, cmp.Or(fileTypes[child.mode&unix.S_IFMT], whiteoutType), 0)
			nameOffset += len(name)
		}
		for _, name := range names[:count] {
			data = append(data, name...)
		}
		names = names[count:]
	}
	return data
}

func (n *inode) child(name string) *inode {
	switch name {
	case ".":
		return n
	case "..":
		return n.parent
	}
	return n.entries[name].inode
}
