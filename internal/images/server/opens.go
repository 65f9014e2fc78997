package server

import (
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/images/convert"
)

// A program that opens a file reads its inode, and then its data. While that keeps happening in a disk that lacks chunks, the read
// of an inode begins the fetch of the file's first chunk. So the fetch overlaps the rest of the open. See journal/cold-launch.md.
const (
	// Each such guess takes one credit, and a read of one of the recentFiles gives creditPerRead. So a listing fetches nothing.
	recentFiles, creditPerRead, maxCredit = 8, 2, 4
	// A disk lacks chunks if a read has begun to wait within coldFor.
	coldFor = time.Second
)

type opens struct {
	mu     sync.Mutex
	recent [recentFiles]int64 // where the data of each begins
	count  int
	credit int
}

// noteInode reports whether to fetch the file at an offset.
func (o *opens) noteInode(dataAt int64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.recent[o.count%recentFiles], o.count = dataAt, o.count+1
	hasCredit := o.credit > 0
	o.credit = max(o.credit-1, 0)
	return hasCredit
}

func (o *opens) noteRead(offset int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if i := slices.Index(o.recent[:], offset); i >= 0 && offset > 0 {
		o.recent[i], o.credit = 0, min(o.credit+creditPerRead, maxCredit)
	}
}

// noteOpen is told of each read of the disk.
func (f *file) noteOpen(offset int64, read []byte) {
	if !f.waits.beganWithin(coldFor) {
		return
	}
	if _, _, stride := f.disk.SlotsAround(offset, 1); stride == 0 {
		f.opens.noteRead(offset)
	} else if dataAt := convert.DataOf(read); dataAt > 0 && f.opens.noteInode(dataAt) {
		f.disk.Expect(dataAt)
	}
}
