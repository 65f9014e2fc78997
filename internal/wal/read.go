package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	// After an I/O error a file is read in blocks of this size, each so many times.
	blockBytes, blockTries = 4 << 10, 3
	// unreadableAfter is how long a file must give errors before Read passes over the blocks that fail.
	// It outlasts a disk that is away for a moment.
	unreadableAfter = 10 * time.Second
	probeName       = "probe"
)

// Open reads the log in dir, which it makes if need be, and passes each intact record to replay in
// order. Whatever is replayed is durable, and unless the log is damaged it is a prefix of what was
// appended. The records are the caller's to keep.
func Open(fs FS, dir string, replay func(record []byte)) (*Log, error) {
	return open(newLog(fs, dir), replay)
}

// OpenQueue opens a log whose records stand alone, and are the only copies. It keeps every intact
// record where it is, even after a hole in the last write, which may have been synced. Trim leaves
// any file that could not be read in full, so that the next start tries it again.
func OpenQueue(fs FS, dir string) (*Log, error) {
	l := newLog(fs, dir)
	l.queue = true
	return open(l, func([]byte) {})
}

func open(l *Log, replay func(record []byte)) (*Log, error) {
	dir := l.dir
	found, err := l.findFiles()
	if err != nil {
		return nil, fmt.Errorf("opening the log in %s: %w", dir, err)
	}
	for i, f := range found {
		last := i == len(found)-1
		f.end = math.MaxInt64
		if !last {
			f.end = found[i+1].start
		}
		if err := l.recoverFile(f, last, replay); err != nil {
			return nil, fmt.Errorf("reading the log in %s: %w", dir, err)
		}
	}
	l.end, l.fileStart = l.durable, l.durable
	return l, nil
}

// Damaged reports whether Open skipped bytes that had been synced. A torn tail is not damage, and
// damage to the last write alone cannot be told from one.
func (l *Log) Damaged() bool { return l.damaged }

func (l *Log) findFiles() ([]file, error) {
	if err := l.fs.MakeDir(l.dir); err != nil {
		return nil, err
	}
	names, err := l.fs.List(l.dir)
	if err != nil {
		return nil, err
	}
	var found []file
	var ours []string
	for _, name := range names {
		var f file
		_, err := fmt.Sscanf(name, nameFormat, &f.start, &f.salt)
		if err == nil && f.start >= 0 && f.start < math.MaxInt64/2 && f.name() == name {
			found, ours = append(found, f), append(ours, name)
		}
	}
	if len(found) == 0 {
		return nil, nil
	}
	return found, SyncFiles(l.fs, l.dir, ours...)
}

// SyncFiles makes files durable that were found at a start. They may be only in the page cache, if the
// last process was killed or they have just been restored from a copy.
func SyncFiles(fs FS, dir string, names ...string) error {
	for _, name := range names {
		f, err := fs.Open(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return errors.Join(fs.SyncDir(dir), fs.SyncDir(filepath.Dir(dir)))
}

func (l *Log) recoverFile(f file, last bool, replay func(record []byte)) error {
	data, err := l.readFile(f, f.start, f.end, nil)
	unreadable := errors.Is(err, errBadBlock)
	if err != nil && !unreadable {
		return err
	}
	var positions []Pos
	var records [][]byte
	s := scanFrames(data, f.salt, f.start, func(at Pos, record []byte) {
		positions, records = append(positions, at), append(records, record)
	})
	switch {
	case last && unreadable: // which is no torn write, and may hide records
		f.end = f.start + Pos(len(data))
	case last && (s.damaged || l.queue):
		f.end = s.end
	case last:
		f.end = s.gap
	}
	kept, _ := slices.BinarySearch(positions, f.end)
	for _, record := range records[:kept] {
		replay(record)
	}
	l.damaged = l.damaged || s.damaged || s.gap < f.end
	l.durable = f.end
	if f.end == f.start {
		return l.fs.Remove(l.path(f))
	}
	l.files = append(l.files, f)
	return nil
}

var errBadBlock = errors.New("a block cannot be read")

// readFile returns as much of a range as the file has. It uses buffer if that is large enough.
// With errBadBlock it returns the data too, with zeros for the blocks that cannot be read.
func (l *Log) readFile(f file, from, to Pos, buffer []byte) ([]byte, error) {
	r, err := l.fs.Open(l.path(f))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	size, err := r.Size()
	if err != nil {
		return nil, err
	}
	length := int(max(0, min(to, f.start+Pos(size))-from))
	data, offset := slices.Grow(buffer[:0], length)[:length], int64(from-f.start)
	n, err := r.ReadAt(data, offset)
	if err == nil || errors.Is(err, io.EOF) {
		return data[:n], nil
	}
	if err := readBlocks(r, data, offset); err != nil {
		return data, fmt.Errorf("%w in %s: %w", errBadBlock, l.path(f), err)
	}
	return data, nil
}

// readBlocks fills data, and returns the error of the last block that it could not read.
func readBlocks(r io.ReaderAt, data []byte, offset int64) (failure error) {
	for len(data) > 0 {
		block := data[:min(len(data), int(blockBytes-offset%blockBytes))]
		var err error
		for range blockTries {
			_, err = r.ReadAt(block, offset)
			if err == nil {
				break
			}
		}
		if err != nil {
			clear(block)
			failure = err
		}
		data, offset = data[len(block):], offset+int64(len(block))
	}
	return failure
}

// readPatiently returns a file's errors until they have lasted unreadableAfter. From then on it returns what can
// be read, but only while the disk gives something else: one that is away has lost nothing.
func (l *Log) readPatiently(f file, from, to Pos, buffer []byte) ([]byte, error) {
	data, err := l.readFile(f, from, to, buffer)
	if !isIOError(err) {
		return data, err
	}
	if !l.hasFailedForLong(f) || !l.diskAnswers(f) {
		return nil, err
	}
	data, err = l.readFile(f, from, to, buffer) // the disk may have come back just now
	if !isIOError(err) {
		return data, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unreadable[f.start] = true
	return data, nil
}

func isIOError(err error) bool { return errors.Is(err, errBadBlock) || errors.Is(err, syscall.EIO) }

// hasFailedForLong is called after each error of a file.
func (l *Log) hasFailedForLong(f file) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	since, failing := l.failingSince[f.start]
	if !failing {
		since = l.fs.Env().Now()
		l.failingSince[f.start] = since
	}
	return l.unreadable[f.start] || l.fs.Env().Since(since) >= unreadableAfter
}

// diskAnswers syncs a small file, and reads it back. A full disk has no room for that, and the records behind a bad block may be
// what fills it. So there any block of the file that fails will do.
func (l *Log) diskAnswers(failing file) bool {
	path := filepath.Join(l.dir, probeName)
	probe, err := l.fs.Create(path)
	if err == nil {
		defer func() { _ = l.fs.Remove(path) }() // one that is left is ignored
		_, err = probe.WriteAt(make([]byte, blockBytes), 0)
		err = errors.Join(err, probe.Sync(), probe.Close())
	}
	if errors.Is(err, syscall.ENOSPC) {
		return l.givesABlock(l.path(failing))
	}
	return err == nil && l.givesABlock(path)
}

// givesABlock reports whether some block of a file can be read from the disk, and not only from the cache.
func (l *Log) givesABlock(path string) bool {
	r, err := l.fs.Open(path)
	if err != nil {
		return false
	}
	defer r.Close()
	DropCache(r)
	size, _ := r.Size()
	for at := int64(0); at < size; at += blockBytes {
		if _, err := r.ReadAt(make([]byte, 1), at); err == nil {
			return true
		}
	}
	return false
}

// Read visits durable records from a position on, about as many as fit in buffer, and returns the
// position to read next. It passes over records that are damaged, unreadable or gone. The records may be
// slices of buffer.
func (l *Log) Read(from Pos, buffer []byte, visit func(at Pos, record []byte)) (next Pos, err error) {
	f, ok := l.fileAt(from)
	if !ok {
		return max(from, f.end), nil
	}
	next, err = l.readFrom(f, max(from, f.start), buffer, visit)
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.failingSince, f.start)
	}
	return next, err
}

func (l *Log) readFrom(f file, from Pos, buffer []byte, visit func(at Pos, record []byte)) (next Pos, err error) {
	data, err := l.readPatiently(f, from, min(f.end, from+Pos(len(buffer))), buffer)
	next = from
	for err == nil {
		frame, ok := parseFrame(data[next-from:], f.salt, next)
		if !ok {
			break
		}
		visit(next, frame.record)
		next += Pos(headerBytes + len(frame.record))
	}
	if next > from {
		return next, nil
	}
	// The first frame is larger than the buffer, or damaged.
	data, err = l.readPatiently(f, from, f.end, buffer)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return from, err
	}
	scanFrames(data, f.salt, from, visit)
	return f.end, nil
}

// fileAt returns the first file that ends after a position, or else just the durable end.
func (l *Log) fileAt(at Pos) (file, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range l.files {
		if f.end > at {
			return f, true
		}
	}
	return file{end: l.durable}, false
}
