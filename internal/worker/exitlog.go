package worker

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The file has a checksum and a length, and then a nodev1.Exits.
const exitsHeaderBytes, maxExitsBytes = 8, 64 << 10

// An exitLog keeps the latest exits that the ledger has acknowledged. If that and its store are both restored from
// a backup, nothing else knows that those sandboxes have read exited.
type exitLog struct {
	file   *os.File
	latest atomic.Pointer[nodev1.Exits]

	saving sync.Mutex
	saved  *nodev1.Exits
}

// openExitLog never fails, since a worker must start on a full disk too. A file that is missing or torn only proves less.
func openExitLog(dir string) *exitLog {
	l := &exitLog{saved: &nodev1.Exits{}}
	l.file, _ = os.OpenFile(filepath.Join(dir, "exits"), os.O_RDWR|os.O_CREATE, 0o600)
	if data, _ := io.ReadAll(io.LimitReader(l.file, maxExitsBytes)); len(data) > exitsHeaderBytes {
		body := data[exitsHeaderBytes:]
		body = body[:min(len(body), int(binary.BigEndian.Uint32(data[4:])))]
		if crc32.ChecksumIEEE(body) == binary.BigEndian.Uint32(data) {
			_ = l.saved.UnmarshalVT(body) // save encoded it
		}
	}
	l.latest.Store(l.saved)
	return l
}

// keep takes all of an incarnation's exits so far. It never waits for the disk, and what it could not save is tried again at the next call.
func (l *exitLog) keep(incarnation uint32, seqs *nodev1.SeqSet) {
	earlier := l.latest.Load().Incarnations
	var known *nodev1.SeqSet
	if len(earlier) > 0 && earlier[0].Number == incarnation {
		known, earlier = earlier[0].Seqs, earlier[1:]
	}
	if !slices.Equal(seqs.GetBits(), known.GetBits()) || !slices.Equal(seqs.GetWords(), known.GetWords()) {
		all := append([]*nodev1.Exits_Incarnation{{Number: incarnation, Seqs: seqs}}, earlier...)
		l.latest.Store(&nodev1.Exits{Incarnations: latestExits(all)})
	}
	if l.saving.TryLock() {
		go l.save()
	}
}

// latestExits keeps a join small enough to cross a slow link in one trip.
func latestExits(all []*nodev1.Exits_Incarnation) (kept []*nodev1.Exits_Incarnation) {
	room := nodev1.MaxExitWords
	for _, e := range all[:min(len(all), nodev1.MaxExitIncarnations)] {
		if room > 0 {
			kept = append(kept, &nodev1.Exits_Incarnation{Number: e.Number, Seqs: e.Seqs.CloneVT().Last(room)})
		}
		room -= len(e.Seqs.Words)
	}
	return kept
}

// save is called with saving held. It writes in place and does not sync, since it follows every publish.
func (l *exitLog) save() {
	defer l.saving.Unlock()
	for latest := l.latest.Load(); latest != l.saved; latest = l.latest.Load() {
		body, _ := latest.MarshalVT() // it cannot fail
		header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), uint32(len(body)))
		if _, err := l.file.WriteAt(append(header, body...), 0); err != nil {
			return
		}
		l.saved = latest
	}
}
