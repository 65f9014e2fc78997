package witness

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"sync"

	"github.com/swarmbox/swarmbox/internal/wal"
)

// Before a witness gives a vote, it notes its boot and how far its log has got. That watermark is in memory that outlives the
// process, and is in no backup. A disk that reaches it is not an old copy, so it has every vote of that process.

const watermarkBytes = 16

type watermark struct {
	fs   wal.FS // nil if none is kept
	path string
	// wholeOfBoot is the earlier process whose watermark the disk reached, or zero.
	wholeOfBoot uint64

	mu   sync.Mutex
	file wal.File // nil until this process has written one
	end  wal.Pos
}

// KeepWatermark reads the watermark at a path in memory, and keeps it from now on. It is called before the witness is used.
func (w *Witness) KeepWatermark(memory wal.FS, path string) error {
	m := &w.watermark
	m.fs, m.path = memory, path
	if file, err := memory.Open(path); err == nil {
		defer file.Close()
		var data [watermarkBytes]byte
		n, _ := file.ReadAt(data[:], 0)
		if n == len(data) && w.opened >= wal.Pos(binary.LittleEndian.Uint64(data[8:])) {
			m.wholeOfBoot = binary.LittleEndian.Uint64(data[:])
			return nil
		}
	}
	return m.remove() // or an old disk could grow until it reached it
}

// raise writes to memory, so it does not wait. A watermark that cannot be kept up to date is removed.
func (m *watermark) raise(boot uint64, end wal.Pos) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.fs == nil || end <= m.end {
		return nil
	}
	if m.file == nil {
		m.file, err = m.fs.Create(m.path)
	}
	if err == nil {
		_, err = m.file.WriteAt(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, boot), uint64(end)), 0)
	}
	if err == nil {
		m.end = end
		return nil
	}
	if err := m.remove(); err != nil {
		return err
	}
	m.fs = nil
	return nil
}

func (m *watermark) remove() error {
	if err := m.fs.Remove(m.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (m *watermark) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.file != nil {
		_ = m.file.Close()
	}
}
