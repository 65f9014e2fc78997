package snapshots

import (
	"cmp"
	"errors"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// This turns an upper directory into a lower one. The directory itself cannot be one: its owners are its sandbox's range of the
// host's, and its inode numbers would be too close together for JavaScript. See journal/forks-that-share.md.

type deltaMaker struct {
	*convert.Delta
	// hasStubs says that the files' bytes stay in the upper directory. Otherwise they are in the spool, which becomes the delta.
	hasStubs bool
	linked   map[uint64]convert.DeltaFile
	whiteout convert.DeltaFile
}

func (c *changes) writeDelta(file *os.File) error {
	m := &deltaMaker{Delta: convert.NewDelta(), hasStubs: c.spool == nil, linked: map[uint64]convert.DeltaFile{}}
	m.whiteout = m.NewWhiteout()
	root, orders, err := m.directory(&c.root, "/")
	if err != nil {
		return err
	}
	if m.hasStubs {
		files := root
		root = m.NewDirectory()
		root.Link("files", files)
		root.Link("orders", cmp.Or(orders, m.NewDirectory()))
	}
	return m.Write(file, root, c.spooled.Load()+convert.DeltaHeadBytes)
}

// directory also returns the one that has the orders to a fork's overlay: whiteouts, and marks of directories. That is the same one
// unless there are stubs, whose own overlay would obey those itself. Then it is zero if there are none at or below it.
func (m *deltaMaker) directory(e *entry, name string) (dir, orders convert.DeltaFile, err error) {
	var none convert.DeltaFile
	if dir, err = m.NewFile(e.header(name), 0, nil); !m.hasStubs {
		orders = dir
	}
	needOrders := func() convert.DeltaFile {
		if orders == none {
			orders = m.NewDirectory()
		}
		return orders
	}
	isOpaque := e.attributes[opaqueAttribute] == "y"
	if redirect := e.attributes[redirectAttribute]; isOpaque {
		needOrders().Mark("overlay.opaque", "y")
	} else if redirect != "" {
		needOrders().Mark("overlay.redirect", redirect)
	}
	for i := 0; i < len(e.children) && err == nil; i++ {
		var file, order convert.DeltaFile
		child := &e.children[i]
		switch {
		case name == "/" && convert.IsMountPoint(child.name), isOpaque && child.isWhiteout():
		case child.isWhiteout():
			order = m.whiteout
		case child.kind() == unix.S_IFDIR:
			file, order, err = m.directory(child, path.Join(name, child.name))
		default:
			file, err = m.file(child, path.Join(name, child.name))
		}
		if file != none {
			dir.Link(child.name, file)
		}
		if order != none {
			needOrders().Link(child.name, order)
		}
	}
	return dir, orders, err
}

func (m *deltaMaker) file(e *entry, name string) (file convert.DeltaFile, err error) {
	if first, found := m.linked[e.stat.Ino]; found {
		return first, nil
	}
	switch header := e.header(name); {
	case e.kind() != unix.S_IFREG:
		file, err = m.NewFile(header, 0, nil)
	case !m.hasStubs:
		extents := make([]convert.Extent, len(e.data.extents))
		for i, part := range e.data.extents {
			extents[i] = convert.Extent{Offset: part.offset, Bytes: part.bytes}
		}
		file, err = m.NewFile(header, e.data.inSpool, extents)
	case len(runtime.StubsDir+name) > maxPathBytes:
		return file, errors.New("a path is too long for a stub")
	default:
		file, err = m.NewFile(header, 0, []convert.Extent{{Bytes: header.Size}})
		file.Mark("overlay.metacopy", "")
		file.Mark("overlay.redirect", runtime.StubsDir+name)
	}
	if e.stat.Nlink > 1 {
		m.linked[e.stat.Ino] = file
	}
	return file, err
}
