package worker

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// A home is a worker's locked directory. Holding the lock proves that the last worker to use it is
// dead, and so that its sandboxes are.
type home struct {
	dir      string
	identity *os.File
}

func openHome(cfg Config) (*home, error) {
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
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
	return h.identity.Sync()
}

func (h *home) close() { _ = h.identity.Close() }

// lastIncarnation returns zero if it is not known. The ledger then ends it for its silence instead,
// which only takes longer; so the file needs no fsync, and no error here matters.
func (h *home) lastIncarnation() uint32 {
	text, _ := os.ReadFile(filepath.Join(h.dir, "incarnation"))
	n, _ := strconv.ParseUint(string(bytes.TrimSpace(text)), 10, 32)
	return uint32(n)
}

func (h *home) saveIncarnation(n uint32) {
	_ = os.WriteFile(filepath.Join(h.dir, "incarnation"), fmt.Appendln(nil, n), 0o600)
}
