package images

import (
	"io"
	"math"
	"sort"
	"sync"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// recentChunks are enough for the small reads of a few directories' walks. The kernel caches what it has been given.
const recentChunks = 64

// Recent keeps some chunks that have been checked, for any number of disks. It is ready as it is.
type Recent [recentChunks]struct {
	sync.Mutex
	sum  Sum
	data []byte // empty unless it has that sum
}

// A Disk is the disk of a pack. It is safe for concurrent use.
type Disk struct {
	pack   io.ReaderAt
	recent *Recent
	blobs  []placedBlob
	bytes  int64
}

type placedBlob struct {
	*nodev1.ImageBlob
	inPack, onDisk, end int64 // offsets; end is on the disk too
}

// OpenDisk reads only the manifest.
func OpenDisk(pack io.ReaderAt, name Sum, recent *Recent) (*Disk, error) {
	manifest, inPack, err := readManifest(io.NewSectionReader(pack, 0, math.MaxInt64), name)
	if err != nil {
		return nil, err
	}
	d := &Disk{pack: pack, recent: recent}
	for _, blob := range manifest.Blobs {
		span := int64(blob.Bytes)
		if blob.StrideBytes > 0 {
			span = span / int64(blob.SlotBytes) * int64(blob.StrideBytes)
		}
		d.blobs = append(d.blobs, placedBlob{blob, inPack, d.bytes, d.bytes + span})
		inPack, d.bytes = inPack+int64(blob.Bytes), d.bytes+span
	}
	return d, nil
}

// Bytes is the disk's size.
func (d *Disk) Bytes() int64 { return d.bytes }

// ReadAt returns io.EOF only at the disk's end. A pack that is too short is damaged.
func (d *Disk) ReadAt(into []byte, offset int64) (done int, err error) {
	for done < len(into) {
		at := offset + int64(done)
		if at >= d.bytes {
			return done, io.EOF
		}
		blob := &d.blobs[sort.Search(len(d.blobs), func(i int) bool { return d.blobs[i].end > at })]
		n, err := d.readSome(blob, into[done:], at-blob.onDisk)
		if err != nil {
			return done, err
		}
		done += n
	}
	return done, nil
}

// readSome reads at least one byte, and stops at the end of a chunk, a slot or a gap.
func (d *Disk) readSome(blob *placedBlob, into []byte, at int64) (int, error) {
	if slot, stride := int64(blob.SlotBytes), int64(blob.StrideBytes); stride > 0 {
		within := at % stride
		if within >= slot {
			gap := into[:min(int64(len(into)), stride-within)]
			clear(gap)
			return len(gap), nil
		}
		at, into = at/stride*slot+within, into[:min(int64(len(into)), slot-within)]
	}
	index := at / ChunkBytes
	sum, size := chunkOf(blob.ImageBlob, index)
	kept := &d.recent[sum[0]%recentChunks]
	kept.Lock()
	defer kept.Unlock()
	if kept.sum != sum || len(kept.data) != size {
		if kept.data == nil {
			kept.data = make([]byte, 0, ChunkBytes)
		}
		kept.data = kept.data[:0]
		err := readChunk(io.NewSectionReader(d.pack, blob.inPack+index*ChunkBytes, int64(size)), kept.data[:size], sum)
		if err == io.EOF || err == io.ErrUnexpectedEOF {
			err = ErrDamaged
		}
		if err != nil {
			return 0, err
		}
		kept.sum, kept.data = sum, kept.data[:size]
	}
	return copy(into, kept.data[at%ChunkBytes:]), nil
}
