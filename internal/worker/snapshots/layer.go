package snapshots

import (
	"archive/tar"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// This turns what overlayfs writes in an upper directory into a layer. Documentation/filesystems/overlayfs.rst in Linux defines that.

const (
	opaqueAttribute, redirectAttribute = "trusted.overlay.opaque", "trusted.overlay.redirect"
	paxAttribute                       = "SCHILY.xattr."
)

var typeflags = map[uint32]byte{
	unix.S_IFDIR: tar.TypeDir, unix.S_IFREG: tar.TypeReg, unix.S_IFLNK: tar.TypeSymlink, unix.S_IFIFO: tar.TypeFifo, unix.S_IFSOCK: convert.TypeSocket,
}

type layerMaker struct {
	*changes
	ctx        context.Context
	layer      *convert.LayerWriter
	firstNames map[uint64]string // of inodes that have several
}

func (c *changes) writeTo(ctx context.Context, layer *convert.LayerWriter) error {
	err := (&layerMaker{c, ctx, layer, map[uint64]string{}}).addDirectory(&c.root, "/", "/")
	if _, ofDisk := errors.AsType[*fs.PathError](err); err == nil || ctx.Err() != nil || ofDisk || errors.Is(err, diskspace.ErrNoRoom) {
		return err
	}
	return errUnfit(err)
}

func errUnfit(why error) error {
	return sandbox.BadRequest("no image can hold the sandbox's files: %v", why)
}

// addDirectory also takes the path at which the image has the directory's parent.
func (m *layerMaker) addDirectory(dir *entry, name, lowerParent string) (err error) {
	lower := path.Join(lowerParent, dir.name)
	switch redirect := dir.attributes[redirectAttribute]; {
	case dir.attributes[opaqueAttribute] == "y":
		err = m.layer.Remove(name)
	case redirect != "":
		if lower = redirect; !path.IsAbs(redirect) {
			lower = path.Join(lowerParent, redirect)
		}
		err = m.layer.Move(name, lower)
	}
	if err == nil {
		err = m.layer.AddExact(dir.header(name), nil, nil)
	}
	for i := 0; i < len(dir.children) && err == nil; i++ {
		if child := &dir.children[i]; child.kind() == unix.S_IFDIR {
			err = m.addDirectory(child, path.Join(name, child.name), lower)
		} else {
			err = m.addFile(child, path.Join(name, child.name))
		}
	}
	return err
}

func (m *layerMaker) addFile(e *entry, name string) error {
	if err := m.ctx.Err(); err != nil {
		return err
	}
	if e.isWhiteout() {
		return m.layer.Remove(name)
	}
	if first, found := m.firstNames[e.stat.Ino]; found {
		return m.layer.AddExact(&tar.Header{Name: name, Typeflag: tar.TypeLink, Linkname: first}, nil, nil)
	}
	if e.stat.Nlink > 1 {
		m.firstNames[e.stat.Ino] = name
	}
	if e.data == nil || len(e.data.extents) == 0 {
		return m.layer.AddExact(e.header(name), nil, nil)
	}
	return m.withContent(name, unix.O_RDONLY, func(content *os.File) error {
		var extents []convert.Extent
		var parts []io.Reader
		file := spentFile{name: name}
		for _, part := range e.data.extents {
			section := io.NewSectionReader(content, part.inSpool, part.bytes)
			extents = append(extents, convert.Extent{Offset: part.offset, Bytes: part.bytes})
			parts, file.parts = append(parts, section), append(file.parts, section)
		}
		if !m.keepsContent {
			m.spent = append(m.spent, file)
		}
		if len(m.spent) > maxSpentFiles {
			m.freeSpent()
		}
		return m.layer.AddExact(e.header(name), extents, io.MultiReader(parts...))
	})
}

func (e *entry) isWhiteout() bool { return typeflags[e.kind()] == 0 }

// header has all the attributes. A layer takes only those that a program can see.
func (e *entry) header(name string) *tar.Header {
	header := &tar.Header{
		Name: name, Typeflag: typeflags[e.kind()], Linkname: e.target, Mode: int64(e.stat.Mode), ModTime: time.Unix(e.stat.Mtim.Unix()),
		Uid: int(ownID(e.stat.Uid)), Gid: int(ownID(e.stat.Gid)), PAXRecords: map[string]string{},
	}
	if e.data != nil {
		header.Size = e.stat.Size
	}
	for name, value := range e.attributes {
		header.PAXRecords[paxAttribute+name] = string(withOwnIDs(name, []byte(value)))
	}
	return header
}

// ownID turns a user or group of the host into the sandbox's. Its range begins at a multiple of its length.
func ownID(hostID uint32) uint32 { return hostID % (sandbox.MaxID + 1) }

// withOwnIDs changes the IDs in an access list, and in the form that linux/capability.h defines.
func withOwnIDs(name string, value []byte) []byte {
	const rootlessCapabilityBytes, rootlessRevision = 20, 2 // the next revision adds the root that it is for
	switch {
	case name == "system.posix_acl_access" || name == "system.posix_acl_default":
		_ = convert.MapAccessList(value, ownID) // the layer refuses one that is malformed
	case name == "security.capability" && len(value) > rootlessCapabilityBytes:
		value = value[:rootlessCapabilityBytes]
		value[3] = rootlessRevision
	}
	return value
}
