// Package partcache keeps parts of layers on a collector's disk. It is only a cache: nothing is synced, and a part that fails its
// checksums is dropped.
//
// The file parts is sparse, and is a row of slots. A slot has a checksum for each block of a part, and then the part. The file
// index has a row for each slot, which names its part. Checksums depend on that name, so a stale row or a slot that is being
// written again gives a miss, and never another part's bytes.
package partcache

import (
	"container/list"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images"
)

const (
	blockBytes, sumBytes = 4 << 10, 8
	sumsBytes            = images.PartBytes / blockBytes * sumBytes
	slotBytes            = sumsBytes + images.PartBytes
	// A row has a layer's sum, the part's number and its size, which is 0 if the slot is free.
	rowBytes = len(images.Sum{}) + 8
	// maxSlots keeps the file within 4 TiB.
	maxSlots = 1 << 20
	// A part that has been used within inUseFor is not evicted for another. So a launch that is larger than the cache
	// reads some of its ranges from the store, and not whole parts again and again.
	inUseFor = time.Minute
	// restAfterFailure is how long a disk that has failed a write is taken to be full.
	restAfterFailure = 10 * time.Second
)

// ErrFull says that a part was not kept for want of room.
var ErrFull = errors.New("the collector's cache of layers has no room")

var le = binary.LittleEndian

// A Key names a part. Parts count from the start of their layer.
type Key struct {
	Layer images.Sum
	Part  uint32
}

func (k Key) seed() uint64 { return xxhash.Sum64(le.AppendUint32(k.Layer[:], k.Part)) }

type entry struct {
	Key
	slot, bytes int64
	usedAt      time.Time
}

func bytesOnDisk(partBytes int64) int64 { return sumsBytes + roundUp(partBytes) }

func roundUp(bytes int64) int64 { return (bytes + blockBytes - 1) / blockBytes * blockBytes }

// A Cache is safe for concurrent use. No lock is held while it waits for its disk. The zero value keeps nothing.
type Cache struct {
	parts, index                *os.File
	maxBytes                    int64
	disk                        diskspace.Account
	reading, writing, measuring calls

	mu       sync.Mutex
	entries  map[Key]*list.Element
	byUse    list.List // of *entry, the latest first
	free     []int64
	slots    int64
	bytes    int64 // with those of the parts that are being written
	failedAt time.Time
}

// Open returns a cache with the parts that an earlier run left in dir. If dir is empty, its files are in the temporary directory,
// have no names, and go with the process.
func Open(dir string, maxBytes int64) (_ *Cache, err error) {
	c := &Cache{maxBytes: maxBytes, disk: diskspace.Account{Dir: dir}, entries: map[Key]*list.Element{}}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	open := func(name string) (*os.File, error) {
		return os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o600)
	}
	if dir == "" {
		c.disk.Dir, open = os.TempDir(), openUnnamed
	} else if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if c.parts, err = open("parts"); err != nil {
		return nil, err
	}
	if err := unix.Flock(int(c.parts.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("another collector may be using %s: %w", dir, err)
	}
	if c.index, err = open("index"); err != nil {
		return nil, err
	}
	if err := c.readIndex(); err != nil {
		return nil, err
	}
	c.Trim()
	return c, nil
}

func openUnnamed(name string) (*os.File, error) {
	file, err := os.CreateTemp("", "swarmbox-"+name+"-")
	if err == nil {
		_ = os.Remove(file.Name()) // at worst it is left behind
	}
	return file, err
}

// readIndex also frees the room of every slot that has no sound row.
func (c *Cache) readIndex() error {
	rows, err := io.ReadAll(io.LimitReader(c.index, int64(maxSlots*rowBytes)))
	if err != nil {
		return err
	}
	for row := range slices.Chunk(rows[:len(rows)-len(rows)%rowBytes], rowBytes) {
		e := &entry{Key: Key{images.Sum(row), le.Uint32(row[rowBytes-8:])}, slot: c.slots, bytes: int64(le.Uint32(row[rowBytes-4:]))}
		c.slots++
		if e.bytes == 0 || e.bytes > images.PartBytes || c.entries[e.Key] != nil {
			c.release(e.slot)
			continue
		}
		c.entries[e.Key] = c.byUse.PushFront(e)
		c.bytes += bytesOnDisk(e.bytes)
	}
	return c.parts.Truncate(c.slots * slotBytes)
}

// Close makes every later read a miss.
func (c *Cache) Close() {
	c.parts.Close()
	c.index.Close()
}

// Bytes is what the parts take on the disk.
func (c *Cache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

func (c *Cache) use(key Key) *entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	element := c.entries[key]
	if element == nil {
		return nil
	}
	c.byUse.MoveToFront(element)
	e := element.Value.(*entry)
	e.usedAt = time.Now()
	return e
}

// Has counts as a use of the part. It does not check it.
func (c *Cache) Has(key Key) bool { return c.use(key) != nil }

var blockBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Read reports whether it has filled into, from an offset in a part, with bytes that it has checked.
func (c *Cache) Read(key Key, into []byte, offset int64) bool {
	e := c.use(key)
	if e == nil || !c.CanRead() {
		return false
	}
	first, end := offset/blockBytes*blockBytes, min(roundUp(offset+int64(len(into))), e.bytes)
	if offset+int64(len(into)) > e.bytes {
		c.drop(e)
		return false
	}
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	size := end - first
	*buffer = slices.Grow((*buffer)[:0], int(size+sumsBytes))
	blocks, sums := (*buffer)[:size], (*buffer)[size:size+roundUp(size)/blockBytes*sumBytes]
	c.reading.begin()
	_, sumsErr := c.parts.ReadAt(sums, e.slot*slotBytes+first/blockBytes*sumBytes)
	_, blocksErr := c.parts.ReadAt(blocks, e.slot*slotBytes+sumsBytes+first)
	c.reading.end()
	if sumsErr != nil || blocksErr != nil || !slices.Equal(sums, sumsOf(key, blocks, first)) {
		c.drop(e)
		return false
	}
	copy(into, blocks[offset-first:])
	return true
}

func sumsOf(key Key, blocks []byte, offset int64) []byte {
	sums, seed := make([]byte, 0, len(blocks)/blockBytes*sumBytes+sumBytes), key.seed()+uint64(offset)
	for block := range slices.Chunk(blocks, blockBytes) {
		sums, seed = le.AppendUint64(sums, xxhash.Sum64(block)^seed), seed+blockBytes
	}
	return sums
}

// Put keeps a part, in place of any that has its key.
func (c *Cache) Put(key Key, data []byte) error {
	c.Drop(key)
	e := &entry{Key: key, bytes: int64(len(data))}
	if !c.makeRoom(e.bytes, func() { e.slot, c.bytes = c.takeSlot(), c.bytes+bytesOnDisk(e.bytes) }) {
		return ErrFull
	}
	err := c.write(e, data)
	c.mu.Lock()
	isKept := err == nil && c.entries[key] == nil
	if isKept {
		e.usedAt, c.entries[key] = time.Now(), c.byUse.PushFront(e)
	} else if c.bytes -= bytesOnDisk(e.bytes); err != nil {
		c.failedAt = time.Now()
	}
	c.mu.Unlock()
	if !isKept {
		c.release(e.slot)
	}
	return err
}

// takeSlot is called with mu held.
func (c *Cache) takeSlot() (slot int64) {
	if last := len(c.free) - 1; last >= 0 {
		slot, c.free = c.free[last], c.free[:last]
		return slot
	}
	c.slots++
	return c.slots - 1
}

func (c *Cache) write(e *entry, data []byte) error {
	c.writing.begin()
	defer c.writing.end()
	at := e.slot * slotBytes
	_, sumsErr := c.parts.WriteAt(sumsOf(e.Key, data, 0), at)
	_, dataErr := c.parts.WriteAt(data, at+sumsBytes)
	_, rowErr := c.index.WriteAt(le.AppendUint32(le.AppendUint32(e.Layer[:], e.Part), uint32(e.bytes)), e.slot*int64(rowBytes))
	// Pages that piled up in memory would hold up the fsync of a result on the same disk.
	c.control(func(fd int) { _ = unix.SyncFileRange(fd, at, slotBytes, unix.SYNC_FILE_RANGE_WRITE) })
	return errors.Join(sumsErr, dataErr, rowErr)
}

// control does nothing once the cache is closed.
func (c *Cache) control(do func(fd int)) {
	raw, _ := c.parts.SyscallConn() // fails only for nil
	_ = raw.Control(func(fd uintptr) { do(int(fd)) })
}

// release frees a slot that no entry has.
func (c *Cache) release(slot int64) {
	if !c.writing.areHung() { // if any of this fails, the next part takes its room, and a stale row only gives a miss
		c.writing.begin()
		c.control(func(fd int) {
			_ = unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, slot*slotBytes, slotBytes)
		})
		_, _ = c.index.WriteAt(make([]byte, rowBytes), slot*int64(rowBytes))
		c.writing.end()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free = append(c.free, slot)
}

// Drop forgets a part, if the cache has it.
func (c *Cache) Drop(key Key) {
	if e := c.use(key); e != nil {
		c.drop(e)
	}
}

func (c *Cache) drop(e *entry) {
	c.mu.Lock()
	element := c.entries[e.Key]
	isCurrent := element != nil && element.Value == e
	if isCurrent {
		c.byUse.Remove(element)
		delete(c.entries, e.Key)
		c.bytes -= bytesOnDisk(e.bytes)
	}
	c.mu.Unlock()
	if isCurrent {
		c.release(e.slot)
	}
}

// MakeRoom evicts idle parts until one of some size fits, and reports whether it does.
func (c *Cache) MakeRoom(partBytes int64) bool { return c.makeRoom(partBytes, func() {}) }

// makeRoom calls take with mu held.
func (c *Cache) makeRoom(partBytes int64, take func()) bool {
	for bytes := bytesOnDisk(partBytes); bytes <= c.maxBytes && c.CanWrite(); {
		spare := c.spareBytes()
		c.mu.Lock()
		fits := bytes <= min(spare, c.maxBytes-c.bytes) && (len(c.free) > 0 || c.slots < maxSlots)
		if fits {
			take()
		}
		c.mu.Unlock()
		if fits || !c.evictOldest(inUseFor) {
			return fits
		}
	}
	return false
}

// spareBytes leaves as much free as a worker's idle layers do, since the disk may be a worker's or the store's too.
func (c *Cache) spareBytes() int64 {
	c.measuring.begin()
	defer c.measuring.end()
	return c.disk.Measure().Spare(diskspace.IdleLayers)
}

func (c *Cache) evictOldest(unusedFor time.Duration) bool {
	var oldest *entry
	c.mu.Lock()
	if last := c.byUse.Back(); last != nil && time.Since(last.Value.(*entry).usedAt) >= unusedFor {
		oldest = last.Value.(*entry)
	}
	c.mu.Unlock()
	if oldest != nil {
		c.drop(oldest)
	}
	return oldest != nil
}

// Trim gives back the room that others on the disk have come to need, even that of parts in use.
func (c *Cache) Trim() {
	for c.Bytes() > 0 && (c.Bytes() > c.maxBytes || c.spareBytes() < 0) && c.evictOldest(0) {
	}
}
