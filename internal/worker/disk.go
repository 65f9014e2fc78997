package worker

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/claim/witness"
	"github.com/swarmbox/swarmbox/internal/wal"
)

// The file "identity" has lines of a fixed length. They are all written when it is made, and later only in place, which works on a
// full disk too.
const (
	formatLine = iota
	cellIDLine
	incarnationLine
	receiptLine
	ownerLine // the last, which may have any length

	lineBytes  = 128
	diskFormat = "swarmbox worker directory 2"
	// maxIdentityBytes is far more than any name needs.
	maxIdentityBytes = 4096
)

// A disk is a worker's locked directory. Holding the lock proves that the last worker to use this very
// directory is dead, and so that its sandboxes are.
type disk struct {
	dir      string
	identity *os.File
	// place tells the directory from a copy of it. It is empty if that is not possible.
	place string
	// cellID is empty until the worker has first joined. Only the goroutine that joins uses it.
	cellID string

	suspects      *suspects
	exits         *exitLog
	latestReceipt atomic.Pointer[[]byte]
	savingReceipt atomic.Bool
}

func openDisk(cfg Config) (*disk, error) {
	if err := wal.OS.MakeDir(cfg.Dir); err != nil {
		return nil, err
	}
	identity, err := os.OpenFile(filepath.Join(cfg.Dir, "identity"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	d := &disk{dir: cfg.Dir, identity: identity, suspects: openSuspects(cfg.Dir)}
	d.latestReceipt.Store(new([]byte))
	if err := d.lock(fmt.Sprintf("worker %s in cell %d of %d", cfg.Name, cfg.Cell, len(cfg.Ledgers)-cfg.AddedCells)); err != nil {
		_ = identity.Close()
		return nil, err
	}
	d.exits = openExitLog(cfg.Dir)
	return d, nil
}

// lock refuses another worker's directory: no ledger would take its results from this one.
func (d *disk) lock(owner string) error {
	// A record lock, unlike flock, is not passed on to the processes that the runtime forks.
	if err := unix.FcntlFlock(d.identity.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return fmt.Errorf("another worker is using %s: %w", d.dir, err)
	}
	d.place = placeOf(d.identity)
	saved, err := io.ReadAll(io.NewSectionReader(d.identity, 0, maxIdentityBytes))
	if err != nil {
		return err
	}
	blank := slices.Concat(padded(diskFormat), padded(""), padded(""), padded(""), []byte(owner+"\n"))
	switch {
	case len(saved) < len(blank) && bytes.HasPrefix(blank, bytes.TrimRight(saved, "\x00")): // new, or its first write was cut short
		if _, err := d.identity.WriteAt(blank, 0); err != nil {
			return err
		}
		return errors.Join(d.identity.Sync(), wal.OS.SyncDir(d.dir))
	case len(saved) <= ownerLine*lineBytes || !bytes.HasPrefix(saved, padded(diskFormat)):
		return fmt.Errorf("%s was made by another version of Swarmbox, such as 0.3.0, or its file \"identity\" is damaged. "+
			"Nothing in it has been changed: drain it with its own version, and give this one an empty directory", d.dir)
	}
	if was := strings.TrimSuffix(string(saved[ownerLine*lineBytes:]), "\n"); was != owner {
		return fmt.Errorf("%s belongs to %s, and this is %s", d.dir, was, owner)
	}
	d.cellID = strings.TrimSpace(string(saved[cellIDLine*lineBytes:][:lineBytes]))
	receipt, _ := hex.DecodeString(d.read(receiptLine)) // a damaged one only proves nothing
	d.latestReceipt.Store(&receipt)
	return nil
}

// placeOf names a file by the kernel's boot, its device and its inode.
func placeOf(f *os.File) string {
	var stat unix.Stat_t
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.Fstat(int(f.Fd()), &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%s/%x/%x", bytes.TrimSpace(boot), stat.Dev, stat.Ino)
}

// keepWatermark lets the witness's next run show that this directory is not an old copy.
func (d *disk) keepWatermark(keys *witness.Witness, logger *slog.Logger) error {
	dir, err := wal.WatermarksDir("witness")
	if err != nil || d.place == "" {
		logger.Info("the witness keeps no watermark, so a restart will count as a reboot", "error", err)
		return nil
	}
	return keys.KeepWatermark(wal.OS, filepath.Join(dir, strings.ReplaceAll(d.place, "/", "-")))
}

func (d *disk) close() { _, _ = d.exits.file.Close(), d.identity.Close() }

func padded(text string) []byte { return fmt.Appendf(nil, "%-*.*s\n", lineBytes-1, lineBytes-1, text) }

// read returns nothing if the line cannot be read.
func (d *disk) read(line int64) string {
	text := make([]byte, lineBytes)
	n, _ := d.identity.ReadAt(text, line*lineBytes)
	return strings.TrimSpace(string(text[:n]))
}

func (d *disk) write(line int64, text string) error {
	_, err := d.identity.WriteAt(padded(text), line*lineBytes)
	return err
}

// saveCellID binds the directory to its cell, before it holds any of that cell's keys or results.
func (d *disk) saveCellID(id string) error {
	if d.cellID == id {
		return nil
	}
	d.cellID = id
	return errors.Join(d.write(cellIDLine, id), d.identity.Sync())
}

// lastIncarnation returns zero if it is not known. mayLive is set unless it ran in this very directory since the machine booted.
// In either case the ledger ends it for its silence instead, which only takes longer; so no error here matters.
func (d *disk) lastIncarnation() (number uint32, mayLive bool) {
	var place string
	_, _ = fmt.Sscan(d.read(incarnationLine), &number, &place)
	return number, place == "" || place != d.place
}

func (d *disk) saveIncarnation(number uint32) {
	_ = d.write(incarnationLine, fmt.Sprint(number, " ", d.place))
	_ = d.identity.Sync()
}

// receipt returns the ledger's latest, by which it can tell that its log has been rolled back.
func (d *disk) receipt() []byte { return *d.latestReceipt.Load() }

// keepReceipt never waits for the disk, and does not sync: an older receipt only proves less.
func (d *disk) keepReceipt(receipt []byte) {
	d.latestReceipt.Store(&receipt)
	if d.savingReceipt.CompareAndSwap(false, true) {
		go func() {
			defer d.savingReceipt.Store(false)
			_ = d.write(receiptLine, hex.EncodeToString(d.receipt()))
		}()
	}
}
