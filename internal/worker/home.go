package worker

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/wal"
)

// A home is a worker's locked directory. Holding the lock proves that the last worker to use it is
// dead, and so that its sandboxes are.
type home struct {
	dir           string
	identity      *os.File // one line for the worker, and one for its last incarnation
	incarnationAt int64
}

func openHome(cfg Config) (*home, error) {
	if err := wal.OS.MakeDir(cfg.Dir); err != nil {
		return nil, err
	}
	identity, err := os.OpenFile(filepath.Join(cfg.Dir, "identity"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	h := &home{dir: cfg.Dir, identity: identity}
	if err := h.claim(fmt.Sprintf("worker %s in cell %d of %d", cfg.Name, cfg.Cell, len(cfg.Ledgers))); err != nil {
		h.close()
		return nil, err
	}
	return h, nil
}

// claim refuses another worker's directory: no ledger would take its results from this one.
func (h *home) claim(identity string) error {
	// A record lock, unlike flock, is not passed on to the processes that the runtime forks.
	if err := unix.FcntlFlock(h.identity.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return fmt.Errorf("another worker is using %s: %w", h.dir, err)
	}
	h.incarnationAt = int64(len(identity)) + 1
	saved := make([]byte, 1024)
	n, _ := h.identity.ReadAt(saved, 0) // a short file is an error to ReadAt
	if owner, _, whole := bytes.Cut(saved[:n], []byte("\n")); whole {
		if string(owner) != identity {
			return fmt.Errorf("%s belongs to %s, and this is %s", h.dir, owner, identity)
		}
		return nil
	}
	if _, err := h.identity.WriteAt([]byte(identity+"\n"), 0); err != nil {
		return err
	}
	return errors.Join(h.identity.Sync(), wal.OS.SyncDir(h.dir))
}

func (h *home) close() { _ = h.identity.Close() }

// lastIncarnation returns zero if it is not known. The ledger then ends it for its silence instead,
// which only takes longer; so no error here matters.
func (h *home) lastIncarnation() uint32 {
	var text [10]byte
	_, _ = h.identity.ReadAt(text[:], h.incarnationAt)
	n, _ := strconv.ParseUint(string(text[:]), 10, 32)
	return uint32(n)
}

// saveIncarnation writes in place, which works on a full disk too.
func (h *home) saveIncarnation(n uint32) {
	_, _ = h.identity.WriteAt(fmt.Appendf(nil, "%010d\n", n), h.incarnationAt)
	_ = h.identity.Sync()
}
