package cache

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/diskspace"
)

// A miss costs a dozen wake-ups in a row, which take as long as a link needs for about a MiB. So while few layers are missing on a
// worker, and its link is idle, it fetches the window around a miss too. In a launch of many images the links are the limit,
// and it does not. See journal/collectors-cache-layers.md and journal/cold-launch.md.
const (
	windowBytes, windowsAtOnce = 1 << 20, 4
	// A layer gets windows after missesBeforeWindows, and only while at most fewLayers have missed within missingFor.
	missesBeforeWindows, fewLayers, missingFor = 32, 4, time.Second
	// A miss gets one only if it is near one of the layer's recentMisses. Random reads would fetch all of it, and gain little.
	recentMisses = 4
	// A window that fails, or takes longer than slowWindow, shows a source that is busy. None follows for restFactor times as long.
	slowWindow, restFactor, longestWindowRest = 100 * time.Millisecond, 10, 10 * time.Second
)

// windows decides which of a worker's misses get one.
type windows struct {
	mu        sync.Mutex
	missing   []missingLayer // the latest last
	inFlight  int
	restUntil time.Time
}

type missingLayer struct {
	layer *layer
	at    time.Time
}

// misses are a layer's, and are guarded by the windows' mu.
type misses struct {
	count  int
	recent [recentMisses]int64 // offsets
}

func (m *misses) note(offset int64) (isNear bool) {
	if slices.Contains(m.recent[:], offset) { // it was expected, and has now been read
		return false
	}
	isNear = slices.ContainsFunc(m.recent[:], func(at int64) bool { return max(at-offset, offset-at) < windowBytes/2 })
	m.recent[m.count%recentMisses], m.count = offset, m.count+1
	return isNear
}

// admit notes a miss. If it returns true, end must follow.
func (w *windows) admit(l *layer, offset int64, now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.missing = slices.DeleteFunc(w.missing, func(m missingLayer) bool { return m.layer == l || now.Sub(m.at) > missingFor })
	w.missing = append(w.missing[max(len(w.missing)-fewLayers, 0):], missingLayer{l, now})
	if isNear := l.misses.note(offset); !isNear || l.misses.count <= missesBeforeWindows || len(w.missing) > fewLayers || w.inFlight == windowsAtOnce || now.Before(w.restUntil) {
		return false
	}
	w.inFlight++
	return true
}

func (w *windows) end(began, now time.Time, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inFlight--
	if took := now.Sub(began); took > slowWindow || err != nil {
		w.restUntil = now.Add(min(restFactor*max(took, slowWindow), longestWindowRest))
	}
}

// fetchAround follows a miss of a chunk, and does not wait.
func (l *layer) fetchAround(chunk uint32) {
	c, began := l.cache, time.Now()
	if !c.windows.admit(l, l.chunks[chunk].StoredAt, began) {
		return
	}
	go func() {
		err := l.fetchIfRoom(l.ctx, l.chunksIn(l.chunks[chunk].StoredAt/windowBytes*windowBytes, windowBytes))
		c.windows.end(began, time.Now(), err)
	}()
}

// chunksIn returns those that have some of a range of the layer's file.
func (l *layer) chunksIn(offset, bytes int64) (chunks []uint32) {
	for i := l.chunks.FromStored(offset); i < len(l.chunks) && l.chunks[i].StoredAt < offset+bytes; i++ {
		chunks = append(chunks, uint32(i))
	}
	return chunks
}

// fetchIfRoom is for chunks that no sandbox here has asked for. It takes only room that nothing else wants, and has one try.
func (l *layer) fetchIfRoom(ctx context.Context, wanted []uint32) error {
	c, bytes := l.cache, l.missingBytes(wanted)
	if bytes == 0 {
		return nil
	}
	if disk := c.Disk.Measure(); !c.fits(bytes+c.MaxBytes/8) || disk.Spare(diskspace.IdleLayers) < bytes || !c.isWithinShare(disk, bytes) {
		return diskspace.ErrNoRoom
	}
	return l.fetchAs(ctx, optional, wanted, fetchesAtOnce, &progress{})
}
