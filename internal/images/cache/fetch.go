package cache

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/process/goruntime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// fetchesAtOnce fill a fast link to a store that takes tens of milliseconds to answer.
	fetchesAtOnce = 8
	// When every source has failed they are tried again after about this long, which grows to the second figure.
	firstPause = 20 * time.Millisecond
	// diskPatience is how long a read waits for the worker's own disk to take its chunks, before it fails.
	diskPatience = 10 * time.Second
	// A read also fails once the store's copy has been found beyond repair so often, which gives other workers 10 s to send theirs.
	// Its reader could not even be killed while it waited.
	maxLostReports = 6
	// flushEveryBytes keeps an image from piling up in memory, where it would hold up the fsync of a result.
	flushEveryBytes = 8 << 20
	// A layer follows maxStreams readers. Once one has read minStreamBytes in order, a third as much is fetched ahead of it.
	// So that adds at most a third to what is read.
	maxStreams, minStreamBytes, maxAheadBytes = 8, 256 << 10, 8 << 20
)

var fetchPauses = backoff.Backoff{First: 2 * firstPause, Longest: 1500 * time.Millisecond}

// A flight fetches some chunks that begin in one part, in one call. It goes on trying until it has them or the layer is closed,
// unless it is optional: that has one try, which never makes a collector read the store for this worker alone.
type flight struct {
	chunks []uint32
	bytes  int
	mode   readMode
	// Each error is set before its channel is closed.
	tried, landed chan struct{}
	firstErr, err error
}

// launch makes one flight of the first wanted chunks that are neither present nor in a flight. It returns the flights to wait for.
func (l *layer) launch(wanted []uint32, mode readMode) (flights []*flight, rest []uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f, ranges := &flight{mode: mode, tried: make(chan struct{}), landed: make(chan struct{})}, 0
	for rest = wanted; len(rest) > 0 && f.bytes <= images.MaxReadBytes-images.ChunkBytes && ranges < images.MaxReadRanges; rest = rest[1:] {
		chunk := rest[0]
		if int(chunk) >= len(l.chunks) || l.present[chunk] {
			continue
		}
		if l.flights[chunk] == nil {
			if len(f.chunks) > 0 && l.chunks[chunk].StoredAt/images.PartBytes != l.chunks[f.chunks[0]].StoredAt/images.PartBytes {
				break
			}
			if l.flights[chunk-1] != f || f.chunks[len(f.chunks)-1] != chunk-1 {
				ranges++
			}
			l.flights[chunk], f.chunks, f.bytes = f, append(f.chunks, chunk), f.bytes+int(l.chunks[chunk].StoredBytes)
		}
		if !slices.Contains(flights, l.flights[chunk]) {
			flights = append(flights, l.flights[chunk])
		}
	}
	if len(f.chunks) > 0 {
		goruntime.Go(func() { l.fly(f) })
	}
	return flights, rest
}

func (l *layer) fly(f *flight) {
	var diskFailedAt time.Time
	lostBefore := l.lostReports.Load()
	for try := range fetchPauses.Tries(l.ctx) {
		var isOurs bool
		isOurs, f.err = l.try(f)
		if try == 0 {
			f.firstErr = f.err
			close(f.tried)
		}
		if !isOurs {
			diskFailedAt = time.Time{}
		} else if diskFailedAt.IsZero() {
			diskFailedAt = time.Now()
		}
		lost := l.lostReports.Load()
		lostBefore = min(lostBefore, lost)
		if f.err == nil || f.mode == optional || lost-lostBefore >= maxLostReports || isOurs && time.Since(diskFailedAt) > diskPatience {
			break
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, chunk := range f.chunks {
		delete(l.flights, chunk)
		l.setPresent(chunk, f.err == nil)
	}
	if l.missing.Load() == 0 && l.isPrepared.Load() {
		go l.announce()
	}
	close(f.landed)
}

// try also says whether its error is the fault of this worker's disk.
func (l *layer) try(f *flight) (isOurs bool, err error) {
	if !slices.ContainsFunc(f.chunks, func(chunk uint32) bool { return l.chunks[chunk].Check(l.data) != nil }) {
		return false, nil // an earlier run left them
	}
	var ranges []*nodev1.ByteRange
	for i, chunk := range f.chunks {
		if i == 0 || f.chunks[i-1] != chunk-1 {
			ranges = append(ranges, &nodev1.ByteRange{Offset: uint64(l.chunks[chunk].StoredAt)})
		}
		ranges[len(ranges)-1].Bytes += uint32(l.chunks[chunk].StoredBytes)
	}
	data, err := l.read(l.ctx, [][]*nodev1.ByteRange{ranges}, f.mode, func(data []byte) bool {
		for _, chunk := range f.chunks {
			c := &l.chunks[chunk]
			if !c.Is(data[:c.StoredBytes]) {
				return false
			}
			data = data[c.StoredBytes:]
		}
		return true
	})
	if err != nil {
		return false, err
	}
	err = l.write(ranges, data)
	// The room of pending snapshots comes back with the store, and a read waits for that.
	return !errors.Is(err, diskspace.ErrNoRoom) || l.cache.PendingBytes() == 0, err
}

func (l *layer) fetchIndex(ctx context.Context) error {
	var ranges []*nodev1.ByteRange
	for at := uint64(0); at < l.name.IndexBytes; at += images.MaxReadBytes {
		ranges = append(ranges, &nodev1.ByteRange{Offset: l.name.ChunkBytes + at, Bytes: uint32(min(images.MaxReadBytes, l.name.IndexBytes-at))})
	}
	data, err := l.read(ctx, slices.Collect(slices.Chunk(ranges, 1)), needed, func(data []byte) bool { return sha256.Sum256(data) == images.Sum(l.name.Sha256) })
	if err != nil {
		return err
	}
	return l.write(ranges, data)
}

func (l *layer) write(ranges []*nodev1.ByteRange, data []byte) error {
	room := int64(len(data) + 2*len(ranges)*images.BlockBytes)
	if err := l.reserve(room); err != nil {
		return err
	}
	defer l.cache.account(-room)
	defer l.measure()
	l.fetched.Store(true)
	l.mu.Lock()
	l.unflushed += len(data)
	flush := l.unflushed >= flushEveryBytes
	l.unflushed, l.neededAt = l.unflushed%flushEveryBytes, time.Now()
	l.mu.Unlock()
	for _, r := range ranges {
		if _, err := l.data.WriteAt(data[:r.Bytes], int64(r.Offset)); err != nil {
			return err
		}
		data = data[r.Bytes:]
	}
	if flush {
		l.control(func(fd int) {
			_ = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE) // it only paces
		})
	}
	return nil
}

// control does nothing once the layer is closed.
func (l *layer) control(do func(fd int)) {
	raw, _ := l.data.SyscallConn() // fails only for nil
	_ = raw.Control(func(fd uintptr) { do(int(fd)) })
}

// fetchAll gives up as soon as every source has failed for some chunk.
func (l *layer) fetchAll(ctx context.Context, wanted []uint32, atOnce int, progress *progress) error {
	return l.fetchAs(ctx, needed, wanted, atOnce, progress)
}

func (l *layer) fetchAs(ctx context.Context, mode readMode, wanted []uint32, atOnce int, progress *progress) error {
	progress.total.Add(l.missingBytes(wanted))
	var waiting []*flight
	var again []uint32
	for len(wanted)+len(waiting)+len(again) > 0 {
		if len(wanted) == 0 {
			wanted, again = again, nil
		}
		if len(wanted) > 0 && len(waiting) < atOnce {
			var more []*flight
			more, wanted = l.launch(wanted, mode)
			waiting = append(waiting, more...)
			continue
		}
		f := waiting[0]
		waiting = waiting[1:]
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-f.tried:
		}
		if f.firstErr != nil && (f.mode == needed || mode == optional) {
			return f.firstErr
		}
		if <-f.landed; f.err != nil {
			again = append(again, f.chunks...)
		} else {
			progress.done.Add(int64(f.bytes))
		}
	}
	return nil
}

func (l *layer) missingBytes(wanted []uint32) (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, chunk := range wanted {
		if int(chunk) < len(l.chunks) && !l.present[chunk] {
			bytes += int64(l.chunks[chunk].StoredBytes)
		}
	}
	return bytes
}

// demand fetches a run of chunks for a read, which found the first missing or damaged. It waits for as long as the sources fail.
func (l *layer) demand(ctx context.Context, run []uint32) error {
	missesMetric.Inc()
	l.cache.noteNeed()
	l.mu.Lock()
	l.setPresent(run[0], false) // if it has only just arrived, its flight finds it on the disk
	ahead := l.readAhead(run)
	l.mu.Unlock()
	flights := l.launchAll(run, needed)
	l.launchAll(ahead, needed)
	l.fetchAround(run[0])
	for {
		isDone := true
		for _, f := range flights {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-f.landed:
			}
			if f.err != nil && f.mode == needed {
				return f.err
			}
			isDone = isDone && f.err == nil
		}
		if isDone {
			return nil
		}
		flights = l.launchAll(run, needed) // in place of an optional one that has failed
	}
}

// expect begins to fetch chunks that a read is about to ask for.
func (l *layer) expect(chunks []uint32) {
	if len(l.launchAll(chunks, needed)) > 0 {
		l.cache.noteNeed()
		l.fetchAround(chunks[0])
	}
}

func (l *layer) launchAll(wanted []uint32, mode readMode) (flights []*flight) {
	for len(wanted) > 0 {
		var more []*flight
		more, wanted = l.launch(wanted, mode)
		flights = append(flights, more...)
	}
	return flights
}

// A stream is a reader that goes through a layer in order. It has asked for the bytes from start to end, or had them fetched ahead.
type stream struct{ start, end int64 }

// readAhead is called with mu held. The streams are in order of their latest reads.
func (l *layer) readAhead(run []uint32) (ahead []uint32) {
	last := run[len(run)-1]
	from, to := l.chunks[run[0]].StoredAt, l.chunks[last].StoredAt+int64(l.chunks[last].StoredBytes)
	s := stream{from, to}
	// The kernel's own reads ahead arrive a little out of order.
	i := slices.IndexFunc(l.streams[:], func(s stream) bool { return s.start <= from && from <= s.end+min(s.end-s.start, minStreamBytes) })
	if i >= 0 {
		s = stream{l.streams[i].start, max(l.streams[i].end, to)}
	} else {
		i = maxStreams - 1
	}
	if read := to - s.start; read >= minStreamBytes {
		for next := int(last) + 1; next < len(l.chunks) && l.chunks[next].StoredAt < to+min(read/3, maxAheadBytes); next++ {
			ahead, s.end = append(ahead, uint32(next)), max(s.end, l.chunks[next].StoredAt+int64(l.chunks[next].StoredBytes))
		}
	}
	copy(l.streams[1:], l.streams[:i])
	l.streams[0] = s
	return ahead
}
