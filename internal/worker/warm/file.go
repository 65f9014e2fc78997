package warm

import (
	"errors"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/warm/guest"
)

const fileName, hugePage = "swarmbox-template", 2 << 20

// newFile returns a file that has the restorer, and is ready for the saved process.
func newFile(cacheDir string) (*os.File, error) {
	restorer, err := guest.Restorer.Executable(cacheDir)
	if err != nil {
		return nil, err
	}
	fd, err := unix.MemfdCreate(fileName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), fileName)
	head := make([]byte, guest.ImageAt)
	copy(head, restorer)
	_, err = file.Write(head)
	return file, errors.Join(err, file.Chmod(0o444))
}

// seal makes a file that has been written unchangeable, and returns its size.
func seal(file *os.File) (memoryMiB int64, err error) {
	size, _ := file.Seek(0, io.SeekEnd) // it cannot fail
	size = (size + hugePage - 1) &^ (hugePage - 1)
	if err := file.Truncate(size); err != nil {
		return 0, err
	}
	gatherHugePages(file, uintptr(size))
	_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	return size >> 20, os.NewSyscallError("seal it", err)
}

// gatherHugePages saves a job about a fifth of its CPU, since the kernel then maps and unmaps the file's pages in batches.
// It does nothing before Linux 6.1, or if the host has none to spare.
func gatherHugePages(file *os.File, size uintptr) {
	room, err := unix.MmapPtr(-1, 0, nil, size+hugePage, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	defer unix.MunmapPtr(room, size+hugePage)
	aligned := unsafe.Add(room, -uintptr(room)%hugePage)
	if _, err := unix.MmapPtr(int(file.Fd()), 0, aligned, size, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_FIXED); err == nil {
		_ = unix.Madvise(unsafe.Slice((*byte)(aligned), size), unix.MADV_COLLAPSE)
	}
}
