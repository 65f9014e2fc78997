// Package wal is an append-only log of checksummed records, in a directory of files.
//
// A position is a byte offset in the whole log, and each file is named for the position at which
// it starts. A file ends where the next one starts, whatever else it holds. So after a failed write
// or fsync the log never touches that file again: it starts a new one at the last durable position.
package wal

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/memory/buffers"
	"github.com/swarmbox/swarmbox/internal/process/metrics"
)

const (
	// fileBytes is the size past which appends go to a new file. It is the grain of Trim.
	fileBytes = 4 << 20
	// After a write as small as this, the file is extended with zeros. The next small writes then
	// change no metadata, which about halves the time that their fsyncs take.
	smallWriteBytes = 8 << 10
)

var zeros [64 << 10]byte

// ErrClosed is returned by Sync after Close.
var ErrClosed = errors.New("the log is closed")

// A Pos is a place in a log. Later records have greater positions.
type Pos int64

// A Log is safe for concurrent use.
type Log struct {
	fs      FS
	dir     string
	salt    uint32
	damaged bool
	queue   bool // see OpenQueue

	// writing is held during writes. It is a channel so that simulated time can pass meanwhile.
	// Lock order: writing, then mu.
	writing  chan struct{}
	current  File // the last of files, or nil if the next write needs a new one
	zeroedTo Pos  // how far the current file has been filled with zeros
	closed   bool

	// trimming is held during Trim, before writing.
	trimming chan struct{}
	trimmed  []file // out of the log, and yet to be removed; oldest first

	mu        sync.Mutex
	files     []file  // oldest first
	pending   []chunk // appended and not yet durable
	fileStart Pos     // of the file that appends are going to
	durable   Pos
	end       Pos
	// lastChunkBytes is the size of the last write, which the next is likely to be near.
	lastChunkBytes int
	// These are by the start of the file.
	failingSince map[Pos]time.Time
	unreadable   map[Pos]bool // Read has passed over part of it
}

// A file holds the durable frames from start to end.
type file struct {
	start, end Pos
	salt       uint32
}

const nameFormat = "%016x-%08x.wal"

func (f file) name() string { return fmt.Sprintf(nameFormat, int64(f.start), f.salt) }

func (l *Log) path(f file) string { return filepath.Join(l.dir, f.name()) }

// A chunk is frames for one file.
type chunk struct {
	data       []byte
	startsFile bool
	frozen     bool // a write has begun, so nothing may be added
}

// reserve makes room for so many bytes in all. A busy log goes through too many to leave them to the garbage collector.
func (c *chunk) reserve(bytes int) {
	if bytes > cap(c.data) {
		old := c.data
		c.data = append((*buffers.Pool.Get(bytes))[:0], old...)
		buffers.Pool.Put(&old)
	}
}

// Append adds a copy of record, in memory only, and returns its position.
func (l *Log) Append(record []byte) Pos {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.end
	if at-l.fileStart >= fileBytes {
		l.fileStart = at
	}
	if n := len(l.pending); n == 0 || l.pending[n-1].frozen || at == l.fileStart {
		l.pending = append(l.pending, chunk{startsFile: at == l.fileStart})
	}
	last := &l.pending[len(l.pending)-1]
	last.reserve(max(len(last.data)+headerBytes+len(record), l.lastChunkBytes))
	last.data = appendFrame(last.data, record, l.salt, at, l.durable)
	l.end += Pos(headerBytes + len(record))
	return at
}

// Rotate sends later appends to a new file, and returns the position at which it starts.
func (l *Log) Rotate() Pos {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fileStart = l.end
	return l.end
}

// Bounds returns the position of the oldest record kept, the end of what is durable, and the end
// of what has been appended.
func (l *Log) Bounds() (first, durable, end Pos) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.files) == 0 {
		return l.durable, l.durable, l.end
	}
	return l.files[0].start, l.durable, l.end
}

// Sync returns once everything appended before the call is durable. Callers share fsyncs. After an
// error the records are kept, and the next Sync writes them afresh.
func (l *Log) Sync() error {
	_, durable, target := l.Bounds()
	if durable == target {
		return nil
	}
	l.lockWriting()
	defer l.unlockWriting()
	for {
		c, at := l.nextChunk(target)
		if at >= target {
			return nil
		}
		began := time.Now()
		err := l.write(c, at)
		metrics.Disk.Wrote(len(c.data), began, err)
		if err != nil {
			_ = l.closeCurrent() // the write's error says more
			return err
		}
	}
}

func (l *Log) lockWriting() { _ = env.Send(context.Background(), l.fs.Env(), l.writing, struct{}{}) }

func (l *Log) unlockWriting() { <-l.writing }

// nextChunk returns the oldest pending chunk and its position, unless that is past target.
func (l *Log) nextChunk(target Pos) (chunk, Pos) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.durable >= target {
		return chunk{}, l.durable
	}
	l.pending[0].frozen = true
	return l.pending[0], l.durable
}

// write makes the oldest pending chunk durable.
func (l *Log) write(c chunk, at Pos) error {
	if l.closed {
		return ErrClosed
	}
	fresh := c.startsFile || l.current == nil
	f := file{start: at, salt: l.salt}
	if fresh {
		_ = l.closeCurrent() // all that it holds is durable
		var err error
		l.current, err = l.fs.Create(l.path(f))
		if err != nil {
			return err
		}
	} else {
		f = l.files[len(l.files)-1]
	}
	if _, err := l.current.WriteAt(c.data, int64(at-f.start)); err != nil {
		return err
	}
	if end := at + Pos(len(c.data)); len(c.data) <= smallWriteBytes && end > l.zeroedTo {
		n, _ := l.current.WriteAt(zeros[:], int64(end-f.start)) // only a saving, so a full disk may refuse
		l.zeroedTo = end + Pos(n)
	}
	if err := l.current.Sync(); err != nil {
		// The cache may keep what the disk has dropped. A restart must not replay that as durable.
		_, _ = l.current.WriteAt(zeros[:headerBytes], int64(at-f.start))
		return err
	}
	if fresh {
		if err := l.fs.SyncDir(l.dir); err != nil {
			return err
		}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if fresh {
		l.files = append(l.files, f)
	}
	l.durable += Pos(len(c.data))
	l.files[len(l.files)-1].end = l.durable
	l.lastChunkBytes = len(c.data)
	buffers.Pool.Put(&c.data)
	l.pending[0] = chunk{}
	l.pending = l.pending[1:]
	return nil
}

func (l *Log) closeCurrent() error {
	current := l.current
	if current == nil {
		return nil
	}
	l.current, l.zeroedTo = nil, 0
	return current.Close()
}

// Trim deletes the files that end at or before a position. Some earlier records may remain, unless
// the position came from Rotate. After an error the next call goes on where this one stopped.
//
// A queue's files that hold a position in keep stay, and can still be read. The next Open takes the hole after one for damage.
func (l *Log) Trim(before Pos, keep ...Pos) error {
	_ = env.Send(context.Background(), l.fs.Env(), l.trimming, struct{}{})
	defer func() { <-l.trimming }()
	l.trimmed = append(l.trimmed, l.detach(before, keep)...)
	for len(l.trimmed) > 0 {
		if err := l.fs.Remove(l.path(l.trimmed[0])); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		// One at a time, or a crash could leave a hole that would look like damage.
		if err := l.fs.SyncDir(l.dir); err != nil {
			return err
		}
		l.trimmed = l.trimmed[1:]
	}
	return nil
}

// detach takes out of the log the files that Trim may delete.
func (l *Log) detach(before Pos, keep []Pos) (detached []file) {
	isSpent := func(f file) bool {
		return f.end <= min(before, l.fileStart) && !slices.ContainsFunc(keep, func(at Pos) bool { return f.start <= at && at < f.end })
	}
	l.mu.Lock()
	none := !slices.ContainsFunc(l.files, isSpent)
	l.mu.Unlock()
	if none {
		return nil
	}
	l.lockWriting()
	defer l.unlockWriting()
	l.mu.Lock()
	for _, f := range l.files {
		if isSpent(f) && !(l.queue && l.unreadable[f.start]) {
			detached = append(detached, f)
		}
	}
	lastIsSpent := isSpent(l.files[len(l.files)-1])
	l.files = slices.DeleteFunc(l.files, isSpent)
	l.mu.Unlock()
	if lastIsSpent {
		_ = l.closeCurrent() // it is about to be deleted
	}
	return detached
}

// Close syncs the log and closes it.
func (l *Log) Close() error {
	err := l.Sync()
	l.lockWriting()
	defer l.unlockWriting()
	l.closed = true
	return errors.Join(err, l.closeCurrent())
}

func newLog(fs FS, dir string) *Log {
	return &Log{
		fs: fs, dir: dir, salt: fs.Salt(), writing: make(chan struct{}, 1), trimming: make(chan struct{}, 1),
		failingSince: map[Pos]time.Time{}, unreadable: map[Pos]bool{},
	}
}
