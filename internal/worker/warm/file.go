package warm

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/warm/guest"
)

const fileName, hugePage = "swarmbox-template", 2 << 20

// newFile returns a file that has the restorer, and is ready for the saved process.
func newFile(cacheDir string, r recipe) (*os.File, error) {
	restorer, err := guest.WithImports(guest.Restorer, cacheDir, r.modules, r.mostColdMiB(), time.Now().Add(-clockTick))
	if err != nil {
		return nil, err
	}
	head := make([]byte, guest.ImageAt)
	copy(head, restorer)
	return memoryFile(fileName, head)
}

// newImporter returns the file for a job that runs cold.
func newImporter(cacheDir string, r recipe) (*os.File, error) {
	importer, err := guest.WithImports(guest.Importer, cacheDir, r.modules, r.mostColdMiB(), time.Now().Add(-clockTick))
	if err != nil {
		return nil, err
	}
	return memoryFile("swarmbox-importer", importer) // it is the job's alone, so it needs no seal
}

// seal makes a file that has been written unchangeable, and returns its size.
func seal(file *os.File, cacheDir string) (memoryMiB int64, err error) {
	size, _ := file.Seek(0, io.SeekEnd) // it cannot fail
	size = (size + hugePage - 1) &^ (hugePage - 1)
	if err := errors.Join(file.Truncate(size), file.Chmod(0o444)); err != nil {
		return 0, err
	}
	_ = gatherHugePages(file, cacheDir) // small pages will do
	_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	return size >> 20, os.NewSyscallError("seal it", err)
}

// gatherHugePages saves a job about a fifth of its CPU, since the kernel then maps and unmaps the file's pages in batches.
// It fails before Linux 6.1, or if the host has none to spare.
func gatherHugePages(file *os.File, cacheDir string) error {
	program, err := guest.Gatherer.Executable(cacheDir)
	if err != nil {
		return err
	}
	executable, err := memoryFile("swarmbox-gatherer", program)
	if err != nil {
		return err
	}
	defer executable.Close()
	gatherer := exec.Cmd{Path: "/proc/self/fd/3", Env: []string{}, Stdin: file, ExtraFiles: []*os.File{executable}}
	return gatherer.Run()
}

func memoryFile(name string, content []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), name)
	if _, err := file.Write(content); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
