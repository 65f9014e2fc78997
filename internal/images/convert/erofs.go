package convert

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
)

// This writes the plainest EROFS that there is, uncompressed and in whole blocks. Its blobs are, in order: the superblock
// with the extended attributes; directories and symbolic links; the files of each layer, as they were spooled; and the inodes.
// fs/erofs/erofs_fs.h in Linux defines the structures.
// The same layers always give the same bytes. journal/images.md says why no library does this.

const (
	magic            = 0xe0f5e1e2
	blockBits        = 12
	blockBytes       = 1 << blockBits
	superblockOffset = 1024
	nidBytes         = 32 // an inode's address is its offset in these
	direntBytes      = 12
	extendedAndFlat  = 1 // the format of an inode
	// An inode that has attributes is followed by a header, and by the address of each in units of attributeIDBytes.
	inodeBytes, attributesHeaderBytes, attributeIDBytes = 64, 12, 4

	// An inode's address is its number. An overlay adds 2^63 to that, where JavaScript's doubles are 2,048 apart.
	// So inodes are that far apart on the disk. The gaps are not stored.
	inodeStrideBytes = 2048 * nidBytes
)

var le = binary.LittleEndian

// fileTypes has the number that a directory entry gives each kind of inode.
var fileTypes = map[uint16]byte{unix.S_IFREG: 1, unix.S_IFDIR: 2, unix.S_IFIFO: 5, unix.S_IFLNK: 7}

// A filesystem is a tree that has been laid out.
type filesystem struct {
	inodes       []*inode // the root is first
	head         []byte   // the superblock's block, and then each attribute once
	attributeIDs map[string]uint32
	slotBytes    int64 // what the largest inode needs
	blocks       int64
}

// Pack gives every inode its place. The tree cannot be changed afterwards.
func (t *Tree) Pack() (*images.Pack, error) {
	f := &filesystem{head: make([]byte, blockBytes), attributeIDs: map[string]uint32{}, slotBytes: inodeBytes}
	if err := f.number(t.root); err != nil {
		return nil, err
	}
	f.blocks = blocksFor(int64(len(f.head)))
	for _, n := range f.inodes {
		if !n.is(unix.S_IFREG) {
			n.size, n.block = int64(len(n.ownData())), uint32(f.blocks)
			f.blocks += blocksFor(n.size)
		}
	}
	for _, n := range f.inodes {
		if n.is(unix.S_IFREG) {
			n.block = uint32(f.blocks + n.offset/blockBytes)
		}
	}
	f.blocks += t.spooled / blockBytes
	if f.blocks*blockBytes+f.slots()*f.slotBytes > t.bytesUpTo {
		return nil, t.tooLarge()
	}
	f.writeSuperblock()

	blobs := []images.Blob{{Write: func(w io.Writer) error { return writeBlocks(w, f.head) }}, {Write: buffered(f.writeOwnData)}}
	var start int64
	for _, end := range slices.Compact(append(t.layerEnds, t.spooled)) {
		offset, size := start, end-start
		start = end
		if size > 0 {
			blobs = append(blobs, images.Blob{Write: buffered(func(w io.Writer) error {
				_, err := io.CopyN(w, io.NewSectionReader(t.spool, offset, size), size)
				return err
			})})
		}
	}
	inodes := images.Blob{Write: buffered(f.writeInodes), SlotBytes: uint32(f.slotBytes), StrideBytes: inodeStrideBytes}
	return images.NewPack(append(blobs, inodes)...)
}

// number finds every inode that still has a name.
func (f *filesystem) number(root *inode) error {
	root.links = 2
	if err := f.add(root); err != nil {
		return fmt.Errorf("/: %w", err)
	}
	for i := 0; i < len(f.inodes); i++ {
		dir := f.inodes[i]
		for _, name := range slices.Sorted(maps.Keys(dir.entries)) {
			n := dir.entries[name].inode
			if n.links == 0 {
				if err := f.add(n); err != nil {
					return fmt.Errorf("%.200q: %w", dir.path()+"/"+name, err)
				}
			}
			n.links++
			if n.is(unix.S_IFDIR) { // for its . and its ..
				n.links++
				dir.links++
			}
		}
	}
	return nil
}

func (f *filesystem) add(n *inode) error {
	if n.uid > maxID || n.gid > maxID {
		return fmt.Errorf("its owner or group is above %d, which no sandbox has: chown it in a last layer", maxID)
	}
	n.number, f.inodes = uint32(len(f.inodes)), append(f.inodes, n)
	for _, entry := range n.attributes {
		if _, ok := f.attributeIDs[entry]; !ok {
			f.attributeIDs[entry], f.head = uint32(len(f.head)/attributeIDBytes), append(f.head, entry...)
		}
	}
	if count := len(n.attributes); count > 0 {
		f.slotBytes = max(f.slotBytes, int64(inodeBytes+attributesHeaderBytes+count*attributeIDBytes))
	}
	return nil
}

func blocksFor(bytes int64) int64 { return (bytes + blockBytes - 1) / blockBytes }

// The first slot is empty, since programs take the number 0 for no file.
func (f *filesystem) slots() int64 { return 1 + int64(len(f.inodes)) }

func (n *inode) nid() uint64 { return (1 + uint64(n.number)) * inodeStrideBytes / nidBytes }

func buffered(write func(io.Writer) error) func(io.Writer) error {
	return func(to io.Writer) error {
		w := bufio.NewWriterSize(to, 1<<20)
		return cmp.Or(write(w), w.Flush())
	}
}

var zeros [blockBytes]byte

// padding fills the last block of so many bytes.
func padding(bytes int64) []byte { return zeros[:blocksFor(bytes)*blockBytes-bytes] }

func writeBlocks(w io.Writer, data []byte) error {
	if _, err := w.Write(data); err != nil {
		return err
	}
	_, err := w.Write(padding(int64(len(data))))
	return err
}

func (f *filesystem) writeSuperblock() {
	super := f.head[superblockOffset:]
	le.PutUint32(super[0:], magic)
	super[12] = blockBits
	le.PutUint16(super[14:], uint16(f.inodes[0].nid()))
	le.PutUint64(super[16:], uint64(len(f.inodes)))
	le.PutUint32(super[36:], uint32(f.blocks+f.slots()*inodeStrideBytes/blockBytes))
	le.PutUint32(super[40:], uint32(f.blocks)) // where the inodes begin
}

func (f *filesystem) writeOwnData(w io.Writer) error {
	for _, n := range f.inodes {
		if !n.is(unix.S_IFREG) {
			if err := writeBlocks(w, n.ownData()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *filesystem) writeInodes(w io.Writer) error {
	slot := make([]byte, f.slotBytes)
	_, err := w.Write(slot)
	for i := 0; i < len(f.inodes) && err == nil; i++ {
		f.encode(f.inodes[i], slot)
		_, err = w.Write(slot)
	}
	return err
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
	le.PutUint64(b[32:], uint64(max(n.modified.Unix(), 0)))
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
