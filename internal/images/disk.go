package images

import (
	"io"
	"sort"
	"sync"
)

const (
	// recentChunks are enough for the small reads of a few directories' walks. The kernel caches what it has been given.
	recentChunks = 128
	// maxFetches is how often one read has a chunk fetched, before the disk that keeps losing it is taken to be broken.
	maxFetches = 8
	// decoderSlack lets the decoder use its fastest copies, which write past their end.
	decoderSlack = 64
)

// recent keeps some chunks that have been checked and unpacked.
var recent [recentChunks]struct {
	sync.Mutex
	sum  Sum
	data []byte // empty unless it is that chunk's
}

// A Blob is a part of a disk: a layer's files, or some of the filesystem's tables.
type Blob struct {
	Chunks Chunks
	File   io.ReaderAt
	// Bytes is how much of the disk it takes.
	Bytes int64
	// If these are set, the disk has SlotBytes of the blob at the start of every StrideBytes, and zeros between.
	SlotBytes, StrideBytes int64
	// Fetch, if it is set, is called when File lacks the chunk first. It returns once File has those before end too.
	Fetch func(first, end int) error
	// Expect, if it is set, is told of a chunk that is likely to be read next.
	Expect func(chunk int)
	// NoteRead, if it is set, is told of each chunk that is read.
	NoteRead func(chunk int)
}

// A Disk is a row of blobs. It is safe for concurrent use.
type Disk struct {
	blobs []Blob
	ends  []int64
	bytes int64
}

// NewDisk lays blobs end to end.
func NewDisk(blobs ...Blob) *Disk {
	d := &Disk{blobs: blobs}
	for _, blob := range blobs {
		d.bytes += blob.Bytes
		d.ends = append(d.ends, d.bytes)
	}
	return d
}

// Bytes is the disk's size.
func (d *Disk) Bytes() int64 { return d.bytes }

// SlotsAround returns the offsets of the group of so many slots that an offset is in, if it is in a blob that has slots.
func (d *Disk) SlotsAround(offset, count int64) (first, end, stride int64) {
	i := d.blobAt(offset)
	if i == len(d.blobs) || d.blobs[i].StrideBytes == 0 {
		return 0, 0, 0
	}
	start, stride := d.ends[i]-d.blobs[i].Bytes, d.blobs[i].StrideBytes
	first = offset - (offset-start)%(count*stride)
	return first, min(first+count*stride, d.ends[i]), stride
}

// Expect says that an offset is likely to be read next.
func (d *Disk) Expect(offset int64) {
	if i := d.blobAt(offset); i < len(d.blobs) && d.blobs[i].Expect != nil {
		blob, at := &d.blobs[i], offset-(d.ends[i]-d.blobs[i].Bytes)
		if chunk := blob.Chunks.From(at); chunk < len(blob.Chunks) && blob.Chunks[chunk].At <= at {
			blob.Expect(chunk)
		}
	}
}

func (d *Disk) blobAt(offset int64) int {
	return sort.Search(len(d.ends), func(i int) bool { return d.ends[i] > offset })
}

// ReadAt returns io.EOF only at the disk's end.
func (d *Disk) ReadAt(into []byte, offset int64) (done int, err error) {
	for done < len(into) {
		at := offset + int64(done)
		if at >= d.bytes {
			return done, io.EOF
		}
		i := d.blobAt(at)
		blob, left := &d.blobs[i], d.ends[i]-at
		n, err := blob.readSome(atMost(into[done:], left), blob.Bytes-left)
		if err != nil {
			return done, err
		}
		done += n
	}
	return done, nil
}

func atMost(b []byte, bytes int64) []byte { return b[:min(int64(len(b)), bytes)] }

func readZeros(into []byte) (int, error) {
	clear(into)
	return len(into), nil
}

// readSome reads at least one byte, and stops at the end of a chunk, a slot or a gap.
func (b *Blob) readSome(into []byte, at int64) (int, error) {
	if b.StrideBytes > 0 {
		within := at % b.StrideBytes
		if within >= b.SlotBytes {
			return readZeros(atMost(into, b.StrideBytes-within))
		}
		at, into = at/b.StrideBytes*b.SlotBytes+within, atMost(into, b.SlotBytes-within)
	}
	i := b.Chunks.From(at)
	if i == len(b.Chunks) {
		return readZeros(into)
	}
	c := &b.Chunks[i]
	if c.At > at {
		return readZeros(atMost(into, c.At-at))
	}
	if b.NoteRead != nil {
		b.NoteRead(i)
	}
	n, err := c.read(b.File, into, at-c.At)
	for fetches := 0; err != nil && b.Fetch != nil && fetches < maxFetches; fetches++ {
		end := i + 1
		for end < len(b.Chunks) && b.Chunks[end].At < at+int64(len(into)) {
			if b.NoteRead != nil { // before the wait, so that a report has all of a read or none
				b.NoteRead(end)
			}
			end++
		}
		if err := b.Fetch(i, end); err != nil {
			return 0, err
		}
		n, err = c.read(b.File, into, at-c.At)
	}
	return n, err
}

func (c *Chunk) read(file io.ReaderAt, into []byte, within int64) (int, error) {
	if within == 0 && len(into) >= int(c.Bytes) && c.StoredBytes == c.Bytes {
		return int(c.Bytes), c.unpack(file, into)
	}
	kept := &recent[c.Sum[0]%recentChunks]
	kept.Lock()
	defer kept.Unlock()
	if kept.sum != c.Sum || len(kept.data) != int(c.Bytes) {
		if kept.data == nil {
			kept.data = make([]byte, 0, ChunkBytes+decoderSlack)
		}
		kept.data = kept.data[:0]
		if err := c.unpack(file, kept.data); err != nil {
			return 0, err
		}
		kept.sum, kept.data = c.Sum, kept.data[:c.Bytes]
	}
	return copy(into, kept.data[within:]), nil
}
