// Package convert makes layers, and lays them over each other as one EROFS filesystem, which a worker mounts without unpacking.
//
// Layers come from strangers, so nothing in them is ever made on this host. writer.go makes a layer, which depends on no
// other, and tar.go feeds it an archive. apply.go lays layers over a tree in memory (tree.go), and erofs.go writes its tables.
package convert

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
)

// Limits on an image, besides its bytes. The first three are those of Linux.
const (
	maxNameBytes = 255
	maxPathBytes = 4095
	maxSymlinks  = 40
	maxDepth     = 256
	// maxTreeBytes bounds the memory that one image's tree takes. It has room for about two million files,
	// or a third as many directories.
	maxTreeBytes, bytesPerEntry, bytesPerDirectory = 512 << 20, 256, 512
	// largeTreeBytes is where a tree calls its BeforeGrowingLarge.
	largeTreeBytes = maxTreeBytes / 8
	// maxSteps bounds the time that laying the layers over each other takes, to some seconds. A step is a look at one name.
	maxSteps = 64 << 20
)

// A Budget bounds the memory that a tree or a layer's index takes.
type Budget struct {
	// BeforeGrowingLarge, if it is set, is called once, before much memory is taken. It may wait, or stop the conversion.
	BeforeGrowingLarge func() error

	treeBytes int
}

// A Tree is the filesystem that some layers make.
type Tree struct {
	Budget
	root      *inode
	steps     int
	layer     int             // the number of the one being applied
	blobs     []images.Blob   // each layer's files
	fileBytes int64           // of all those
	moves     map[string]move // the present layer's, by their old paths
	dressings []dressing
	// lastMountPoints are the dressings that cover whatever layers made here have put there.
	lastMountPoints []dressing
}

// An inode is a directory, a regular file, a symbolic link, a FIFO or a socket.
type inode struct {
	mode       uint16 // with its type
	uid, gid   uint32
	modified   time.Time
	attributes []string // see attributesOf

	entries      map[string]entry // of a directory
	parent       *inode           // likewise
	depth        int              // likewise
	target       string           // of a symbolic link; or all of a file that no layer has
	offset, size int64            // of a regular file, among the tree's blobs
	hasHoles     bool

	number, links, block uint32 // set by Disk
}

// An entry is one name of an inode.
type entry struct {
	*inode
	layer int // the last that made it, or made anything beneath it
}

func (n *inode) is(kind uint16) bool { return n != nil && n.mode&unix.S_IFMT == kind }

// New returns an empty tree.
func New() *Tree {
	root := &inode{mode: unix.S_IFDIR | 0o755, modified: time.Unix(0, 0), entries: map[string]entry{}}
	root.parent = root
	return &Tree{root: root}
}

// grow counts memory that is about to be taken.
func (b *Budget) grow(bytes int) error {
	b.treeBytes += bytes
	if b.treeBytes > maxTreeBytes {
		return errors.New("the image has too many files")
	}
	if wait := b.BeforeGrowingLarge; wait != nil && b.treeBytes > largeTreeBytes {
		b.BeforeGrowingLarge = nil
		return wait()
	}
	return nil
}

// grow first takes off what later layers have removed or replaced, if the tree would otherwise be too large.
func (t *Tree) grow(bytes int) error {
	if t.treeBytes+bytes > maxTreeBytes {
		t.treeBytes = min(t.treeBytes, t.liveBytes())
	}
	return t.Budget.grow(bytes)
}

func (t *Tree) liveBytes() (bytes int) {
	dirs := []*inode{t.root}
	for _, m := range t.moves {
		dirs = append(dirs, m.inode)
	}
	for ; len(dirs) > 0 && bytes < t.treeBytes; dirs = dirs[1:] {
		bytes, t.steps = bytes+bytesPerDirectory, t.steps+len(dirs[0].entries)
		for name, e := range dirs[0].entries {
			bytes += e.nameBytes(name) + e.attributeBytes()
			if e.is(unix.S_IFDIR) {
				dirs = append(dirs, e.inode)
			}
		}
		dirs[0].entries = maps.Collect(maps.All(dirs[0].entries)) // a map keeps the room of what it has lost
	}
	return bytes
}

func (n *inode) nameBytes(name string) int { return bytesPerEntry + len(name) + len(n.target) }

func (n *inode) attributeBytes() (bytes int) {
	for _, attribute := range n.attributes {
		bytes += bytesPerEntry + 2*len(attribute) // Disk copies it
	}
	return bytes
}

// link gives an inode a name, in place of whatever had that name.
func (t *Tree) link(dir *inode, name string, n *inode) error {
	if err := t.grow(n.nameBytes(name)); err != nil {
		return err
	}
	switch {
	case len(name) > maxNameBytes:
		return fmt.Errorf("a name is longer than %d bytes", maxNameBytes)
	case dir.depth >= maxDepth:
		return fmt.Errorf("it is more than %d directories deep", maxDepth)
	case n.is(unix.S_IFDIR):
		t.treeBytes += bytesPerDirectory
		n.parent, n.depth = dir, dir.depth+1
		if n.entries == nil {
			n.entries = map[string]entry{}
		}
	}
	dir.entries[strings.Clone(name)] = entry{n, t.layer} // or it would keep its whole path in memory
	return nil
}

// directory returns the directory at a path. It follows symbolic links, as if the tree were the whole
// filesystem. With create it makes what is missing, and counts all on the way as this layer's.
func (t *Tree) directory(at string, create bool) (*inode, error) {
	dir, followed := t.root, 0
	for rest := at; rest != ""; {
		t.steps++
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		next := dir.entries[name].inode
		switch {
		case name == "" || name == ".":
		case name == "..":
			dir = dir.parent
		case next.is(unix.S_IFLNK):
			followed++
			if followed > maxSymlinks {
				return nil, unix.ELOOP
			}
			if path.IsAbs(next.target) {
				dir = t.root
			}
			rest = next.target + "/" + rest
		case next.is(unix.S_IFDIR):
			if create && dir.entries[name].layer != t.layer {
				dir.entries[strings.Clone(name)] = entry{next, t.layer}
			}
			dir = next
		case next != nil:
			return nil, unix.ENOTDIR
		case !create:
			return nil, unix.ENOENT
		default:
			next = &inode{mode: unix.S_IFDIR | 0o755, modified: time.Unix(0, 0)}
			if err := t.link(dir, name, next); err != nil {
				return nil, err
			}
			dir = next
		}
	}
	return dir, nil
}

// removeLower removes a name, except for what the present layer has put there.
func (t *Tree) removeLower(dir *inode, name string) {
	t.steps++
	found := dir.entries[name]
	if found.layer != t.layer {
		delete(dir.entries, name)
		return
	}
	for child := range found.entries {
		t.removeLower(found.inode, child)
	}
}
