package cache

import (
	"os"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A mounted is an image that sandboxes can use.
type mounted struct {
	unmount  func()
	failure  func() error // of any read so far
	path     string
	original os.FileInfo
}

func (c *Cache) mount(path string, image *nodev1.ImageFile) (*mounted, error) {
	pack, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer pack.Close()
	// A write that has failed is found here, and not by a sandbox's read.
	if err := pack.Sync(); err != nil {
		return nil, err
	}
	m := &mounted{path: path}
	if m.original, err = pack.Stat(); err != nil {
		return nil, err
	}
	if m.unmount, m.failure, err = c.Mount(image, pack); err != nil {
		return nil, err
	}
	return m, nil
}

// wasTouched is a hint of damage, which spares the next sandbox from finding it. A file that has been deleted still serves.
func (m *mounted) wasTouched() bool {
	now, err := os.Stat(m.path)
	return err == nil && os.SameFile(now, m.original) && !now.ModTime().Equal(m.original.ModTime())
}

// close does nothing for nil.
func (m *mounted) close() {
	if m != nil {
		m.unmount()
	}
}
