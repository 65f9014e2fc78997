package images

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A mountedFile notices writes to an image that is in use. A write moves the file's time of modification, but the writer can set that back.
// Nobody can set back its time of change, but that also moves with a chmod, a chown or a new link. So then its checksum decides.
type mountedFile struct {
	file    *os.File
	wanted  *nodev1.ImageFile
	mounted os.FileInfo

	checking  sync.Mutex
	checkedAt atomic.Int64 // its time of change when its checksum was last right
	damaged   atomic.Bool
}

// newMountedFile takes a file whose checksum is right.
func newMountedFile(file *os.File, wanted *nodev1.ImageFile) (*mountedFile, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	m := &mountedFile{file: file, wanted: wanted, mounted: info}
	m.checkedAt.Store(changedAt(info))
	return m, nil
}

func changedAt(info os.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }

// look returns nil if the file is known to have been written to. It does not read the file.
func (m *mountedFile) look() os.FileInfo {
	now, err := m.file.Stat()
	if err != nil || m.damaged.Load() || now.Size() != m.mounted.Size() || !now.ModTime().Equal(m.mounted.ModTime()) {
		m.damaged.Store(true) // even if it is put right, since wrong bytes may have been read and cached
		return nil
	}
	return now
}

func (m *mountedFile) isDamaged() bool { return m.look() == nil }

// needsCheck reports whether it should be loaded anew. One that has been deleted could not be, and still serves.
func (m *mountedFile) needsCheck() bool {
	now := m.look()
	return now == nil || changedAt(now) != m.checkedAt.Load() && now.Sys().(*syscall.Stat_t).Nlink > 0
}

// hasChanged reports whether a sandbox may have read wrong bytes. It reads the whole file, once, if it cannot tell otherwise.
func (m *mountedFile) hasChanged() bool {
	m.checking.Lock()
	defer m.checking.Unlock()
	now := m.look()
	if now == nil {
		return true
	}
	if changedAt(now) != m.checkedAt.Load() {
		if !hasChecksum(m.file, m.wanted) {
			m.damaged.Store(true)
		}
		m.checkedAt.Store(changedAt(now))
	}
	return m.damaged.Load()
}
