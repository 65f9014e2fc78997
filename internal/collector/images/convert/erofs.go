package convert

import (
	"bufio"
	"encoding/binary"
	"io"
	"maps"
	"slices"

	"golang.org/x/sys/unix"
)

// This writes the plainest EROFS that there is: a block for the superblock, then every inode, and then each
// inode's data, uncompressed, in whole blocks. fs/erofs/erofs_fs.h in Linux defines the structures.
// The same layers always give the same bytes. journal/images.md says why no library does this.

const (
	magic            = 0xe0f5e1e2
	blockBits        = 12
	blockBytes       = 1 << blockBits
	superblockOffset = 1024
	nidBytes         = 32 // an inode's address is its offset in these
	direntBytes      = 12
	extendedAndFlat  = 1 // the format of an inode

	// An inode needs only 64 bytes. But its address is its number, and JavaScript can tell two of those apart
	// only if they differ by 32: see EMPTY_LAYERS in the worker's container.c.
	inodeBytes = 32 * nidBytes
)

var le = binary.LittleEndian

// fileTypes has the number that a directory entry gives each kind of inode.
var fileTypes = map[uint16]byte{unix.S_IFREG: 1, unix.S_IFDIR: 2, unix.S_IFIFO: 5, unix.S_IFLNK: 7}

// A Filesystem is a tree that has been laid out.
type Filesystem struct {
	spool  io.ReaderAt
	inodes []*inode // the root is first
	blocks int64
}

// Lay gives every inode its place. The tree cannot be changed afterwards.
func (t *Tree) Lay() (*Filesystem, error) {
	f := &Filesystem{spool: t.spool, inodes: []*inode{t.root}}
	t.root.links = 2
	for i := 0; i < len(f.inodes); i++ {
		dir := f.inodes[i]
		for _, name := range slices.Sorted(maps.Keys(dir.entries)) {
			n := dir.entries[name].inode
			if n.links == 0 {
				n.number, f.inodes = uint32(len(f.inodes)), append(f.inodes, n)
			}
			n.links++
			if n.is(unix.S_IFDIR) { // for its . and its ..
				n.links++
				dir.links++
			}
		}
	}
	f.blocks = 1 + blocksFor(int64(len(f.inodes))*inodeBytes)
	for _, n := range f.inodes {
		if !n.is(unix.S_IFREG) {
			n.size = int64(len(n.ownData()))
		}
		n.block = uint32(f.blocks)
		f.blocks += blocksFor(n.size)
	}
	if f.Bytes() > t.bytesUpTo {
		return nil, t.tooLarge()
	}
	return f, nil
}

func blocksFor(bytes int64) int64 { return (bytes + blockBytes - 1) / blockBytes }

// Bytes is how many WriteTo writes.
func (f *Filesystem) Bytes() int64 { return f.blocks * blockBytes }

func (n *inode) nid() uint64 { return (blockBytes + uint64(n.number)*inodeBytes) / nidBytes }

// WriteTo writes the filesystem from its first byte to its last.
func (f *Filesystem) WriteTo(to io.Writer) (int64, error) {
	w := bufio.NewWriterSize(to, 1<<20) // it keeps its first error for Flush
	var zeros [blockBytes]byte
	pad := func(after int64) { _, _ = w.Write(zeros[:blocksFor(after)*blockBytes-after]) }

	_, _ = w.Write(f.firstBlock())
	for _, n := range f.inodes {
		_, _ = w.Write(n.encode())
	}
	pad(int64(len(f.inodes)) * inodeBytes)
	for _, n := range f.inodes {
		if !n.is(unix.S_IFREG) {
			_, _ = w.Write(n.ownData())
		} else if _, err := io.CopyN(w, io.NewSectionReader(f.spool, n.offset, n.size), n.size); err != nil {
			return 0, err
		}
		pad(n.size)
	}
	return f.Bytes(), w.Flush()
}

func (f *Filesystem) firstBlock() []byte {
	block := make([]byte, blockBytes)
	super := block[superblockOffset:]
	le.PutUint32(super[0:], magic)
	super[12] = blockBits
	le.PutUint16(super[14:], uint16(f.inodes[0].nid()))
	le.PutUint64(super[16:], uint64(len(f.inodes)))
	le.PutUint32(super[36:], uint32(f.blocks))
	return block
}

func (n *inode) encode() []byte {
	b := make([]byte, inodeBytes)
	le.PutUint16(b[0:], extendedAndFlat)
	le.PutUint16(b[4:], n.mode)
	le.PutUint64(b[8:], uint64(n.size))
	if n.size > 0 {
		le.PutUint32(b[16:], n.block)
	}
	le.PutUint32(b[20:], n.number+1)
	le.PutUint32(b[24:], n.uid)
	le.PutUint32(b[28:], n.gid)
	le.PutUint64(b[32:], uint64(max(n.modified.Unix(), 0)))
	le.PutUint32(b[40:], uint32(n.modified.Nanosecond()))
	le.PutUint32(b[44:], n.links)
	return b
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
			data = append(data, fileTypes[child.mode&unix.S_IFMT], 0)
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
