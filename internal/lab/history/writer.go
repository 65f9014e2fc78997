package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	// Buckets is how many parts a history has, besides Common.
	Buckets = 256
	// Common is the bucket of records that are needed to judge any other.
	Common = Buckets

	extension = ".history"
	// A file is a sequence of blocks: bucket (2 bytes), length of body (4), CRC of body (4), body.
	headerBytes     = 10
	flushBytes      = 32 << 10
	maxBlockBytes   = 64 << 20
	maxPendingBytes = 128 << 20
	// FlushInterval bounds what is lost when a writer's machine dies.
	FlushInterval = time.Second
	minStall      = time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// BucketOf returns the bucket of a key, an ID or a worker's name.
func BucketOf(s string) int {
	h := uint32(2166136261)
	for i := range len(s) {
		h = (h ^ uint32(s[i])) * 16777619
	}
	return int((h ^ h>>16) % Buckets)
}

// A Writer writes one file of a history. Any number of goroutines may use it.
type Writer struct {
	name    string
	buckets [Buckets + 1]struct {
		sync.Mutex
		codec
	}
	stop, stopped chan struct{}

	// Blocks wait in memory, so that a slow disk does not hold up the calls that are being timed.
	writing sync.Mutex // taken before mu
	file    *os.File
	spare   []byte

	mu      sync.Mutex // taken after a bucket's lock
	pending []byte
	err     error
}

// NewWriter starts a new file in dir, whose name begins with source.
func NewWriter(dir, source string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, source+"-*"+extension)
	if err != nil {
		return nil, err
	}
	w := &Writer{name: filepath.Base(file.Name()), file: file, stop: make(chan struct{}), stopped: make(chan struct{})}
	w.Add(&Source{Name: w.name})
	w.Flush()
	go w.flushRegularly()
	return w, nil
}

// Name is the name in the file's Source record.
func (w *Writer) Name() string { return w.name }

// Add copies a record into the history. If writing fails, Close says so.
func (w *Writer) Add(record Record) {
	switch r := record.(type) {
	case *Create:
		w.put(BucketOf(r.Key), r)
		if r.Code == OK {
			w.put(BucketOf(r.ID), &Binding{ID: r.ID, Key: r.Key})
			w.put(BucketOf(r.Worker), &Hold{Worker: r.Worker, ID: r.ID, At: r.Returned, CPUMillis: r.CPUMillis, MemoryMiB: r.MemoryMiB})
		}
	case *Logs:
		w.put(BucketOf(r.ID), r)
	case *Guest:
		w.put(BucketOf(r.ID), r)
	case *Turn:
		w.put(BucketOf(r.Worker), r)
	case *Pause:
		w.put(BucketOf(r.ID), r)
	case *Trespass:
		w.put(BucketOf(r.ID), r)
	case *Group:
		w.put(BucketOf(r.ID), r)
	case *Network:
		w.put(BucketOf(r.ID), r)
	case *Reward:
		w.put(BucketOf(r.Draw), r)
	case *Exec:
		w.put(BucketOf(SandboxKey(r.Key)), r)
	case *Proc:
		w.put(BucketOf(SandboxKey(r.Key)), r)
		if SandboxKey(r.Key) != r.Key {
			return // a command holds no slot of its own
		}
		if r.Alive == 0 {
			w.put(BucketOf(r.ID), &Binding{ID: r.ID, Key: r.Key})
		} else {
			w.put(BucketOf(r.Worker), &Span{Worker: r.Worker, ID: r.ID, From: r.Started, Until: r.Alive})
		}
	case *Read:
		w.put(BucketOf(r.Key), r)
	case *Result:
		w.put(BucketOf(r.Key), r)
	case *Kill:
		if r.Key == "" {
			w.put(Common, r)
		} else {
			w.put(BucketOf(r.Key), r)
		}
	default: // Losses too: a feed does not give their keys.
		w.put(Common, r)
	}
}

func (w *Writer) put(bucket int, r Record) {
	b := &w.buckets[bucket]
	b.Lock()
	defer b.Unlock()
	if len(b.buf) == 0 {
		b.buf = append(b.buf, make([]byte, headerBytes)...)
	}
	b.encode(r)
	if len(b.buf) >= flushBytes {
		w.writeBlock(bucket)
	}
}

// writeBlock empties a bucket, whose lock is held.
func (w *Writer) writeBlock(bucket int) {
	b := &w.buckets[bucket]
	if len(b.buf) == 0 {
		return
	}
	body := b.buf[headerBytes:]
	binary.LittleEndian.PutUint16(b.buf, uint16(bucket))
	binary.LittleEndian.PutUint32(b.buf[2:], uint32(len(body)))
	binary.LittleEndian.PutUint32(b.buf[6:], checksum(bucket, body))
	w.mu.Lock()
	w.pending, w.err, b.buf = append(w.pending, b.buf...), cmp.Or(w.err, b.err), b.buf[:0]
	full := len(w.pending) > maxPendingBytes
	w.mu.Unlock()
	if full {
		w.writePending()
	}
}

func (w *Writer) writePending() {
	w.writing.Lock()
	defer w.writing.Unlock()
	w.mu.Lock()
	w.pending, w.spare = w.spare[:0], w.pending
	err := w.err
	w.mu.Unlock()
	if err == nil {
		_, err = w.file.Write(w.spare)
		w.fail(err)
	}
}

func (w *Writer) fail(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = cmp.Or(w.err, err)
}

// Flush hands all that has been added to the kernel.
func (w *Writer) Flush() {
	for i := range w.buckets {
		w.buckets[i].Lock()
		w.writeBlock(i)
		w.buckets[i].Unlock()
	}
	w.writePending()
}

func (w *Writer) flushRegularly() {
	defer close(w.stopped)
	for clock := NewClock(0); ; {
		due := clock.Now().Add(FlushInterval)
		select {
		case <-time.After(FlushInterval):
		case <-w.stop:
			return
		}
		w.Flush()
		w.fail(w.file.Sync())
		if took := clock.Now().Sub(due); took > minStall {
			w.Add(&Stall{Source: w.name, At: due, Length: took})
		}
	}
}

// Close marks the file as complete. The checker fails a history with a file that is not.
func (w *Writer) Close() error {
	close(w.stop)
	<-w.stopped
	w.Add(&Source{Name: w.name, Closed: true})
	w.Flush() // Common goes last, so the mark follows everything else.
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Sync(), w.file.Close())
}
