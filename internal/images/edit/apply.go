package edit

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images/convert"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// maxImageFiles may be copied from an image by one edit, and a step has the effort for that many.
const maxImageFiles, stepUnits = 1 << 20, 128 << 20

const plainDirectory = 0o755

// ErrChanged is for a file of the context whose bytes are not those that were hashed.
var ErrChanged = errors.New("it has changed during the build")

var typeflags = map[uint32]byte{
	unix.S_IFDIR: tar.TypeDir, unix.S_IFREG: tar.TypeReg, unix.S_IFLNK: tar.TypeSymlink, unix.S_IFIFO: tar.TypeFifo,
}

// A Target is an image that is getting one more layer.
type Target struct {
	*convert.Editor
	accounts accounts
	effort   *Effort
	mounts   []string // that this layer has made, or undone
}

// NewTarget takes a tree that has been composed.
func NewTarget(ctx context.Context, tree *convert.Tree, layer *convert.LayerWriter) (*Target, error) {
	users, groups, err := tree.Accounts()
	return &Target{Editor: tree.Edit(layer), accounts: accounts{users, groups}, effort: NewEffort(ctx, stepUnits)}, err
}

// A copier carries out one edit.
type copier struct {
	*Target
	edit       *nodev1.ImageEdit
	from       *convert.Tree
	pieces     io.Reader
	owner      func() (owner, error) // which need not exist unless something is made
	chmod      func(*tar.Header)
	firstNames map[any]string // by inode in from
	inodes     map[string]any // the inverse
	inArchive  bool
}

// Apply takes the tree of the edit's from, or else its Pieces end to end.
func (t *Target) Apply(edit *nodev1.ImageEdit, from *convert.Tree, pieces io.Reader) (err error) {
	c := &copier{Target: t, edit: edit, from: from, pieces: pieces, firstNames: map[any]string{}, inodes: map[string]any{}}
	c.owner = sync.OnceValues(func() (owner, error) { return t.accounts.find(edit.Chown) })
	if c.chmod, err = parseChmod(edit.Chmod); err != nil {
		return err
	}
	if edit.Restore {
		return c.restore()
	}
	files := edit.Files
	if from != nil {
		if files, err = Select(from, edit.Selection, maxImageFiles, c.effort); err != nil || len(files) == 0 && !edit.Selection.Parents {
			return err
		}
	}
	destination, err := c.effort.resolve(c, edit.Destination)
	if err == nil && edit.Replace {
		err = c.cover(destination)
	}
	if err == nil {
		err = c.copyAll(files, destination)
	}
	if err == nil && strings.HasSuffix(edit.Destination, "/") {
		err = c.makeDirectories(destination, plainDirectory)
	}
	return err
}

func (c *copier) copyAll(files []*nodev1.CopiedFile, destination string) error {
	for _, file := range files {
		if err := c.copy(file, destination); err != nil {
			return fmt.Errorf("%.200q: %w", file.Source.GetPath(), err)
		}
	}
	return nil
}

func (c *copier) makeDirectories(dir string, mode int64) error {
	switch found := c.Stat(dir); {
	case Is(found, unix.S_IFDIR):
		return nil
	case found != nil:
		return fmt.Errorf("%q is not a directory", dir)
	}
	of, err := c.owner()
	if c.edit.Replace || c.inArchive { // the owner has only the mount, or the archive's own members
		of = owner{}
	}
	if err == nil {
		err = c.makeDirectories(path.Dir(dir), mode)
	}
	if err != nil {
		return err
	}
	if above := path.Dir(dir); c.Stat(above).GetMode()&unix.S_ISGID != 0 { // as with mkdir
		if mode |= unix.S_ISGID; c.edit.Replace || c.edit.Chown == "" && !c.inArchive {
			of.gid = c.Open(above).GID
		}
	}
	return c.Add(&tar.Header{Name: dir, Typeflag: tar.TypeDir, Mode: mode, Uid: of.uid, Gid: of.gid, ModTime: time.Now()}, nil)
}

// A stickyReader keeps the store's first error, which a decompressor would take for a file that is no archive, or for a damaged one.
type stickyReader struct {
	io.Reader
	err error
}

func (r *stickyReader) Read(into []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	n, err := r.Reader.Read(into)
	if err != io.EOF {
		r.err = err
	}
	return n, err
}

func (c *copier) copy(file *nodev1.CopiedFile, destination string) error {
	source, opened := file.Source, convert.OpenFile{Content: bytes.NewReader(file.Content)}
	sum, errWrongSum := source.GetSha256(), ErrChanged
	if c.from != nil {
		opened, sum, errWrongSum = c.from.Open(string(source.Path)), c.edit.Sha256, errors.New("it does not have that --checksum")
	} else if len(sum) > 0 {
		opened.Content = io.LimitReader(c.pieces, source.Size)
	}
	if opened.Sparse != nil && len(sum) == 0 && !c.edit.Unpack {
		opened.Content = opened.Sparse
		return c.write(file, opened, destination)
	}
	content := &stickyReader{Reader: opened.Content}
	if opened.Content = content; len(sum) == 0 {
		err := c.write(file, opened, destination)
		return cmp.Or(content.err, err)
	}
	hash := sha256.New()
	opened.Content = io.TeeReader(opened.Content, hash)
	err := c.write(file, opened, destination)
	if _, err := io.Copy(io.Discard, opened.Content); err != nil { // an archive may end before its file
		return err
	}
	if !bytes.Equal(hash.Sum(nil), sum) {
		return errWrongSum
	}
	return err
}

func (c *copier) write(file *nodev1.CopiedFile, opened convert.OpenFile, destination string) (err error) {
	source := file.Source
	header := &tar.Header{
		Name: path.Join(destination, string(file.To)), Typeflag: typeflags[source.GetMode()&unix.S_IFMT], Mode: int64(source.GetMode() &^ unix.S_IFMT),
		Size: source.GetSize(), Linkname: string(source.GetTarget()), ModTime: time.Unix(0, source.GetModifiedNs()),
		Uid: opened.UID, Gid: opened.GID, PAXRecords: opened.PAXRecords,
	}
	if file.Named && c.edit.Unpack && header.Typeflag == tar.TypeReg {
		var isArchive bool
		if opened.Content, isArchive = sniff(opened.Content); isArchive {
			return c.unpack(opened.Content, destination)
		}
	}
	if strings.HasSuffix(c.edit.Destination, "/") || len(file.To) == 0 && !c.edit.Replace && !c.edit.Restore { // only a directory's contents are copied
		if err := c.makeDirectories(destination, c.newDirectoryMode()); err != nil {
			return err
		}
	}
	switch intoDirectory := Is(c.Stat(destination), unix.S_IFDIR); {
	case header.Typeflag == 0: // a socket or a device
		return nil
	case len(file.To) == 0 && intoDirectory: // which keeps its own owner and mode
		return nil
	case file.Named && !intoDirectory:
		header.Name = destination
	}
	if opened.Inode != nil && !file.Named && header.Typeflag == tar.TypeReg {
		if first := c.firstNames[opened.Inode]; c.inodes[first] == opened.Inode {
			header.Typeflag, header.Linkname = tar.TypeLink, first
		}
		c.firstNames[opened.Inode] = header.Name
	}
	c.inodes[header.Name] = opened.Inode
	return c.place("/", header, opened.Content)
}

// newDirectoryMode is that of --chmod, if it is octal.
func (c *copier) newDirectoryMode() int64 {
	if bits, isOctal := octalMode(c.edit.Chmod); isOctal {
		return bits & 0o777
	}
	return plainDirectory
}

// place follows the links of the image on the way to an entry. A directory also follows one at its own name, as /lib often is.
// A member of an archive keeps its mode, and replaces any kind of file.
func (c *copier) place(root string, header *tar.Header, content io.Reader) error {
	parentsMode := int64(plainDirectory)
	if !c.inArchive {
		c.chmod(header)
		parentsMode = c.newDirectoryMode()
	}
	dir, err := c.effort.resolveIn(c, root, path.Dir(header.Name))
	header.Name = path.Join(dir, path.Base(header.Name))
	if err == nil && header.Typeflag == tar.TypeDir {
		header.Name, err = c.effort.resolveIn(c, root, header.Name)
	}
	if err == nil {
		err = c.makeDirectories(path.Dir(header.Name), parentsMode)
	}
	if err != nil {
		return err
	}
	if old := c.Stat(header.Name); !c.inArchive && old != nil && Is(old, unix.S_IFDIR) != (header.Typeflag == tar.TypeDir) {
		return fmt.Errorf("it cannot replace %q, since only one of them is a directory", header.Name)
	}
	if c.edit.Chown != "" {
		owner, err := c.owner()
		if err != nil {
			return err
		}
		header.Uid, header.Gid = owner.uid, owner.gid
	}
	if header.Typeflag == tar.TypeSymlink {
		header.Mode = 0o777
	}
	return c.Add(header, content)
}
