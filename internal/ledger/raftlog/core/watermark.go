package core

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/swarmbox/swarmbox/internal/wal"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// Before a replica acknowledges a write, it notes how far its disk has got. That watermark is kept in
// memory that outlives the process, and is in no backup (Config.Watermarks). A disk that reaches its watermark
// is not an old copy. So after a restart the replica goes on from it, and needs only one peer.
//
// The watermark has the tenures too. If another process has held the replica's since, the watermark is void.
// So it is if the last process is known to have written more than the watermark says.

// maxWatermarkBytes fits in one page, so that a process which is killed leaves a whole watermark.
const maxWatermarkBytes = 4096

// resumePatience is how long a replica that has restarted listens only for peers of its own founding.
const resumePatience = 10 * tick

type watermark struct {
	file wal.File // nil until this run has written one
	// The boot that last started Raft on the disk, and how much of the log on it is durable.
	boot uint64
	end  wal.Pos
	// vouches says that the disk had reached the last run's watermark.
	vouches bool
	readAt  time.Duration
	tenures []*ledgerv1.Tenure // that watermark's, until a peer is heard
}

func (r *Replica) watermarkPath() string {
	return filepath.Join(r.cfg.WatermarksDir, fmt.Sprintf("%016x-%d", r.founding.id, r.cfg.Self))
}

// readWatermark is given the boot that the disk names. A watermark that cannot be read is none.
func (r *Replica) readWatermark(diskBoot uint64) {
	if r.cfg.Watermarks == nil || r.disk.blank || !r.founding.bound {
		return
	}
	in, err := r.cfg.Watermarks.Open(r.watermarkPath())
	if err != nil {
		return
	}
	defer in.Close()
	data := make([]byte, maxWatermarkBytes)
	n, _ := in.ReadAt(data, 0)
	length, prefix := binary.Uvarint(data[:n])
	var last ledgerv1.Watermark
	if prefix <= 0 || length > uint64(n-prefix) || last.UnmarshalVT(data[prefix:][:length]) != nil || len(last.Tenures) != r.cfg.Replicas {
		return
	}
	if _, end, _ := r.disk.wal.Bounds(); last.Boot == diskBoot && end >= wal.Pos(last.End) {
		r.watermark = watermark{boot: last.Boot, end: wal.Pos(last.End), vouches: true, readAt: r.now(), tenures: last.Tenures}
		r.term = max(r.term, last.Term)
	}
}

// awaitsOwnFounding holds for a pulse that would void the watermark only by coming first, as an empty peer's does.
func (r *Replica) awaitsOwnFounding(pulse *ledgerv1.Pulse) bool {
	return r.watermark.vouches && !r.hadTenure && pulse.Founding != r.founding.id && r.now()-r.watermark.readAt < resumePatience
}

// resumeTenure is given each pulse, and acts on the first. The watermark's tenures are those of its founding's group,
// and would stop the replicas of any other.
func (r *Replica) resumeTenure(pulse *ledgerv1.Pulse) {
	switch {
	case r.hadTenure:
	case r.watermark.vouches && pulse.Founding == r.founding.id && compareTenures(tenureIn(pulse, r.cfg.Self), r.watermark.tenures[r.cfg.Self]) <= 0:
		r.tenures, r.hadTenure = r.watermark.tenures, true
		r.setTenure(r.cfg.Self, &ledgerv1.Tenure{Number: r.tenures[r.cfg.Self].Number + 1, Boot: r.boot})
	default:
		r.voidWatermark()
	}
}

func (r *Replica) voidWatermark() { r.watermark = watermark{file: r.watermark.file} }

// writeWatermark writes to memory, so it does not wait. A watermark that cannot be kept up to date is removed.
func (r *Replica) writeWatermark() {
	if r.cfg.Watermarks == nil || !r.founding.bound {
		return
	}
	encoded, _ := (&ledgerv1.Watermark{Boot: r.watermark.boot, End: int64(r.watermark.end), Tenures: r.tenures, Term: r.term}).MarshalVT() // it cannot fail
	var err error
	if r.watermark.file == nil {
		r.watermark.file, err = r.cfg.Watermarks.Create(r.watermarkPath())
	}
	if err == nil {
		_, err = r.watermark.file.WriteAt(append(binary.AppendUvarint(nil, uint64(len(encoded))), encoded...), 0)
	}
	if err != nil {
		r.cfg.Logger.Warn("ledger replica cannot keep its watermark, so after a restart it will need a leader or all of its peers", "error", err)
		r.dropWatermark()
	}
}

// dropWatermark also keeps this run from writing another.
func (r *Replica) dropWatermark() {
	if r.cfg.Watermarks == nil {
		return
	}
	if err := r.cfg.Watermarks.Remove(r.watermarkPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.host.Fail(fmt.Errorf("removing a watermark that is out of date: %w", err))
	}
	r.cfg.Watermarks = nil
}

// mayResume waits for one peer of the same founding, which may know of a later tenure.
func (r *Replica) mayResume() bool {
	for _, p := range r.peers {
		if r.watermark.vouches && r.hasTenure(p, p.pulse) && p.pulse.EchoBoot == r.boot && p.pulse.Founding == r.founding.id {
			return true
		}
	}
	return false
}
