package hostdir

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/helper"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// LoadHelper returns the helper as a sealed file in memory, which no disk has to let us execute and no sandbox can change.
// A host's workers share one, by a link to the descriptor of the last that began. Hundreds of copies would crowd its memory and its CPUs' caches.
func LoadHelper(hostDir string) (*os.File, error) {
	program, err := helper.Program.Executable(hostDir)
	if err != nil {
		return nil, err
	}
	link := filepath.Join(hostDir, "loaded-helper")
	file := openSealed(link, program)
	if file == nil {
		if file, err = kernel.SealedFile("swarmbox-helper", program); err != nil {
			return nil, err
		}
	}
	_ = renameio.Symlink(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd()), link) // or else the next has a copy
	return file, nil
}

// openSealed returns nil unless the path leads to a sealed file with that content. It may lead to any file of any process.
func openSealed(path string, content []byte) *os.File {
	found, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(found)
	var stat unix.Stat_t
	path = fmt.Sprint("/proc/self/fd/", found)
	if name, _ := os.Readlink(path); name != "/memfd:swarmbox-helper (deleted)" || unix.Fstat(found, &stat) != nil || int(stat.Uid) != os.Geteuid() {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	seals, _ := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0)
	if held, _ := io.ReadAll(io.LimitReader(file, int64(len(content))+1)); seals != kernel.AllSeals || !bytes.Equal(held, content) {
		file.Close()
		return nil
	}
	return file
}
