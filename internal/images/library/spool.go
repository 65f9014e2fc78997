package library

import (
	"errors"
	"os"

	"github.com/swarmbox/swarmbox/internal/images/registry"
	"github.com/swarmbox/swarmbox/internal/wal"
)

// A spool stops growing if it would leave less than this free in the temporary directory.
const spareDiskBytes, checkDiskEveryBytes = 1 << 30, 64 << 20

// A spool is a temporary file with no name. Its failures are not the image's fault.
type spool struct {
	file      *os.File
	unchecked int // bytes since the free space was last looked at
}

func newSpool() (*spool, error) {
	file, err := os.CreateTemp("", "swarmbox-image-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name()) // at worst it is left behind
	return &spool{file: file}, nil
}

func (s *spool) Write(b []byte) (int, error) {
	s.unchecked += len(b)
	if s.unchecked >= checkDiskEveryBytes {
		s.unchecked = 0
		if free, err := wal.OS.FreeBytes(os.TempDir()); err == nil && free < spareDiskBytes {
			return 0, registry.AsOutage(errors.New("its collector's temporary directory is nearly full"))
		}
	}
	n, err := s.file.Write(b)
	return n, registry.AsOutage(err)
}

func (s *spool) ReadAt(b []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(b, offset)
	return n, registry.AsOutage(err)
}
