package rootfs

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A sweep finds when any directory of a root last changed. It stands in for opens that the kernel's queue had no room for.
// It sees every file that is added, replaced or removed, but not one that is written in place.
type sweep struct {
	mu          sync.Mutex
	beganNs     int64
	latestNs    int64
	directories map[string]*sweptDirectory
}

// A sweptDirectory is listed again only if it has changed.
type sweptDirectory struct {
	changedNs int64
	children  map[string]*sweptDirectory
}

// latestChange sweeps unless a sweep has begun since some time, so those who wait together share one.
func (s *sweep) latestChange(dirs map[string]string, sinceNs int64) (int64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.beganNs > sinceNs {
		return s.latestNs, nil
	}
	if s.directories == nil {
		s.directories = map[string]*sweptDirectory{}
	}
	began := time.Now().UnixNano()
	for _, dir := range dirs {
		if s.directories[dir] == nil {
			s.directories[dir] = &sweptDirectory{}
		}
		if err := s.visit(dir+"/", s.directories[dir]); err != nil {
			return 0, err
		}
	}
	s.beganNs = began
	return s.latestNs, nil
}

func (s *sweep) visit(path string, d *sweptDirectory) error {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	if changedNs := status.Ctim.Nano(); err == nil && changedNs != d.changedNs {
		if changedNs <= time.Now().UnixNano() {
			s.latestNs = max(s.latestNs, changedNs)
		}
		if err = d.list(path); err == nil {
			d.changedNs = changedNs
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, fs.ErrPermission) { // its parent shows that
		return nil
	}
	for name, child := range d.children {
		if err == nil {
			err = s.visit(path+name+"/", child)
		}
	}
	return err
}

func (d *sweptDirectory) list(path string) error {
	entries, err := os.ReadDir(path)
	children := map[string]*sweptDirectory{}
	for _, entry := range entries {
		if name := entry.Name(); entry.IsDir() {
			if children[name] = d.children[name]; children[name] == nil {
				children[name] = &sweptDirectory{}
			}
		}
	}
	d.children = children
	return err
}
