package core

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/swarmbox/swarmbox/internal/wal"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// Before a replica acknowledges a write, it notes how far its disk has got. That receipt is kept in
// memory that outlives the process, and is in no backup (Config.Receipts). A disk that reaches its receipt
// is not an old copy. So after a restart the replica goes on from it, and needs only one peer.
//
// The receipt has the tenures too. If another process has held the replica's since, the receipt is void.

// maxReceiptBytes fits in one page, so that a process which is killed leaves a whole receipt.
const maxReceiptBytes = 4096

type receipt struct {
	file wal.File // nil until this run has written one
	// The boot that last started Raft on the disk, and how much of the log on it is durable.
	boot uint64
	end  wal.Pos
	// vouches says that the disk had reached the last run's receipt.
	vouches bool
	tenures []*ledgerv1.Tenure // that receipt's, until a peer is heard
}

func (r *Replica) receiptPath() string {
	return filepath.Join(r.cfg.ReceiptsDir, fmt.Sprintf("%016x-%d", r.founding.id, r.cfg.Self))
}

// readReceipt is given the boot that the disk names. A receipt that cannot be read is none.
func (r *Replica) readReceipt(diskBoot uint64) {
	if r.cfg.Receipts == nil || r.disk.blank || !r.founding.bound {
		return
	}
	in, err := r.cfg.Receipts.Open(r.receiptPath())
	if err != nil {
		return
	}
	defer in.Close()
	data := make([]byte, maxReceiptBytes)
	n, _ := in.ReadAt(data, 0)
	length, prefix := binary.Uvarint(data[:n])
	var last ledgerv1.Receipt
	if prefix <= 0 || length > uint64(n-prefix) || last.UnmarshalVT(data[prefix:][:length]) != nil || len(last.Tenures) != r.cfg.Replicas {
		return
	}
	if _, end, _ := r.disk.wal.Bounds(); last.Boot == diskBoot && end >= wal.Pos(last.End) {
		r.receipt = receipt{boot: last.Boot, end: wal.Pos(last.End), vouches: true, tenures: last.Tenures}
	}
}

// resumeTenure is given each pulse, and acts on the first. The receipt's tenures are those of its founding's group,
// and would stop the replicas of any other.
func (r *Replica) resumeTenure(pulse *ledgerv1.Pulse) {
	switch {
	case r.hadTenure:
	case r.receipt.vouches && pulse.Founding == r.founding.id:
		r.tenures, r.hadTenure = r.receipt.tenures, true
		r.setTenure(r.cfg.Self, &ledgerv1.Tenure{Number: r.tenures[r.cfg.Self].Number + 1, Boot: r.boot})
	default:
		r.voidReceipt()
	}
}

func (r *Replica) voidReceipt() { r.receipt = receipt{file: r.receipt.file} }

// writeReceipt writes to memory, so it does not wait. A receipt that cannot be kept up to date is removed.
func (r *Replica) writeReceipt() {
	if r.cfg.Receipts == nil || !r.founding.bound {
		return
	}
	encoded, _ := (&ledgerv1.Receipt{Boot: r.receipt.boot, End: int64(r.receipt.end), Tenures: r.tenures}).MarshalVT() // it cannot fail
	var err error
	if r.receipt.file == nil {
		r.receipt.file, err = r.cfg.Receipts.Create(r.receiptPath())
	}
	if err == nil {
		_, err = r.receipt.file.WriteAt(append(binary.AppendUvarint(nil, uint64(len(encoded))), encoded...), 0)
	}
	if err != nil {
		r.cfg.Logger.Warn("ledger replica cannot keep its receipt, so after a restart it will need a leader or all of its peers", "error", err)
		r.dropReceipt()
	}
}

// dropReceipt also keeps this run from writing another.
func (r *Replica) dropReceipt() {
	if r.cfg.Receipts == nil {
		return
	}
	if err := r.cfg.Receipts.Remove(r.receiptPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.host.Fail(fmt.Errorf("removing a receipt that is out of date: %w", err))
	}
	r.cfg.Receipts = nil
}

// mayResume waits for one peer of the same founding, which may know of a later tenure.
func (r *Replica) mayResume() bool {
	for _, p := range r.peers {
		if r.receipt.vouches && r.hasTenure(p, p.pulse) && p.pulse.EchoBoot == r.boot && p.pulse.Founding == r.founding.id {
			return true
		}
	}
	return false
}
