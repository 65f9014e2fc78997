package hostdir

import (
	"hash/crc32"
	"path/filepath"
	"slices"
	"time"
	"unsafe"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// A SharedReading lets a host's workers read a file of the kernel's once between them. T has no pointers.
// The zero value shares nothing.
type SharedReading[T any] struct {
	latest *readingRecord[T]
	source uint32 // workers in different containers can see different files under one name
}

// A readingRecord has no lock, since a worker can be stopped at any time. A reader checks its copy against the sum instead.
type readingRecord[T any] struct {
	sum, count uint32
	atUnixNs   int64
	items      [1024]T
}

// ShareReading takes a name that changes with the layout of T, and the files that the reading depends on.
func ShareReading[T any](hostDir, name string, files ...string) (s SharedReading[T], err error) {
	for _, file := range files {
		s.source = crc32.Update(s.source, crc32.IEEETable, []byte(kernel.Identify(file)))
	}
	s.latest, err = kernel.MapShared[readingRecord[T]](filepath.Join(hostDir, name))
	return s, err
}

// Get calls read unless a worker has done so within maxAge.
func (s SharedReading[T]) Get(maxAge time.Duration, read func() []T) (items []T, at time.Time) {
	record, now := s.latest, time.Now()
	if record == nil {
		return read(), now
	}
	atUnixNs := record.atUnixNs
	if age := time.Duration(now.UnixNano() - atUnixNs); 0 <= age && age < maxAge {
		items = slices.Clone(record.items[:min(int(record.count), len(record.items))])
		if len(items) > 0 && s.sumOf(atUnixNs, items) == record.sum {
			return items, now.Add(-age)
		}
	}
	items = read()
	record.atUnixNs, record.count = now.UnixNano(), uint32(copy(record.items[:], items))
	record.sum = s.sumOf(now.UnixNano(), items)
	return items, now
}

func (s SharedReading[T]) sumOf(atUnixNs int64, items []T) uint32 {
	raw := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), len(items)*int(unsafe.Sizeof(*new(T))))
	return crc32.Update(s.source^uint32(atUnixNs), crc32.IEEETable, raw)
}
