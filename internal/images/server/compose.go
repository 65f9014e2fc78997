package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An order is what the worker leaves in the file for a disk's tables, since it is too long for a name.
type order struct {
	Manifest []byte
	Layers   []int // the worker's descriptors
	Waits    int   // likewise
}

func writeOrder(source *Source, waits *os.File) error {
	o := order{Manifest: source.Image.Manifest, Waits: int(waits.Fd())}
	for _, layer := range source.Layers {
		o.Layers = append(o.Layers, int(layer.Fd()))
	}
	return json.NewEncoder(source.Tables).Encode(o)
}

func (f *file) openWorkers(fd, flags int) (*os.File, error) {
	opened, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", os.Getppid(), fd), flags, 0)
	if err == nil {
		f.opened = append(f.opened, opened)
	}
	return opened, err
}

// compose makes the disk's tables from the indexes of its layers.
func (f *file) compose(tablesFD int, sum []byte) error {
	f.directory.composing <- struct{}{}
	defer func() { <-f.directory.composing }()
	tables, err := f.openWorkers(tablesFD, os.O_RDWR|os.O_APPEND)
	if err != nil {
		return err
	}
	var o order
	if err := json.NewDecoder(tables).Decode(&o); err != nil {
		return err
	}
	manifest, err := images.ManifestOf(&nodev1.ImageFile{Sha256: sum, Manifest: o.Manifest})
	if err != nil || len(manifest.Layers) != len(o.Layers) {
		return images.ErrDamaged
	}
	memory, err := f.openWorkers(o.Waits, os.O_RDWR)
	if err == nil {
		f.waits, err = openWaits(memory)
	}
	if err != nil {
		return err
	}
	tree, isReadable := convert.New(), true
	err = tree.Compose(manifest, func(i int) (_ []byte, _ images.Blob, err error) {
		defer func() { isReadable = err == nil }()
		layer, err := f.openWorkers(o.Layers[i], os.O_RDONLY)
		if err != nil {
			return nil, images.Blob{}, err
		}
		index, err := f.directory.readIndex(layer, manifest.Layers[i])
		if err != nil {
			return nil, images.Blob{}, err
		}
		f.indexes = append(f.indexes, index)
		return index.Entries, images.Blob{
			Chunks: index.Chunks, File: layer,
			Fetch: func(first, end int) error { return f.fetch(i, first, end) }, NoteRead: func(chunk int) { f.noteRead(i, chunk) },
			Expect: func(chunk int) {
				f.directory.worker.hint(&nodev1.ChunksNeeded{Disk: f.name, Layer: uint32(i), Chunks: []uint32{uint32(chunk)}})
			},
		}, nil
	})
	if err == nil {
		err = tables.Truncate(0)
	}
	if err == nil {
		f.disk, err = tree.Disk(tables)
	}
	if _, ofDisk := errors.AsType[*os.PathError](err); err != nil && isReadable && !ofDisk {
		return fmt.Errorf("%s%w", unfitMark, err)
	}
	return err
}

func (d *directory) readIndex(file *os.File, layer *nodev1.ImageLayer) (*images.Index, error) {
	sum := images.Sum(layer.Sha256)
	if kept, ok := d.indexes.Load(sum); ok {
		if index := kept.(weak.Pointer[images.Index]).Value(); index != nil {
			return index, nil
		}
	}
	index, err := images.ReadIndex(file, layer)
	if err == nil {
		d.indexes.Store(sum, weak.Make(index))
		runtime.AddCleanup(index, func(kept weak.Pointer[images.Index]) { d.indexes.CompareAndDelete(sum, kept) }, weak.Make(index))
	}
	return index, err
}

func (f *file) fetch(layer, first, end int) error {
	need := &nodev1.ChunksNeeded{Disk: f.name, Layer: uint32(layer)}
	for chunk := first; chunk < end; chunk++ {
		need.Chunks = append(need.Chunks, uint32(chunk))
	}
	f.waits.count(+1)
	defer f.waits.count(-1)
	return f.directory.worker.ask(need)
}

// The chunks that have been read are reported so long after the first, and once more. The first report is for a launch that is under way.
const firstReportAfter, maxStartupBytes = 2 * time.Second, 64 << 20

// StartupLasts is how long after a disk's first read the last report is made.
const StartupLasts = 10 * time.Second

// A startup records the first reads of a disk.
type startup struct {
	isOver atomic.Bool

	mu            sync.Mutex
	read          map[int]map[uint32]bool // by layer
	chunks, bytes int
}

func (f *file) noteRead(layer, chunk int) {
	s := &f.startup
	if s.isOver.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.read == nil {
		s.read = map[int]map[uint32]bool{}
		time.AfterFunc(firstReportAfter, f.reportReads)
		time.AfterFunc(StartupLasts, func() {
			s.isOver.Store(true)
			f.reportReads()
		})
	}
	if s.read[layer][uint32(chunk)] || s.chunks == images.MaxStartupChunks || s.bytes > maxStartupBytes {
		return
	}
	if s.read[layer] == nil {
		s.read[layer] = map[uint32]bool{}
	}
	s.read[layer][uint32(chunk)], s.chunks, s.bytes = true, s.chunks+1, s.bytes+int(f.indexes[layer].Chunks[chunk].StoredBytes)
}

func (f *file) reportReads() {
	var reports []*nodev1.ChunksNeeded
	f.startup.mu.Lock()
	for layer, read := range f.startup.read {
		reports = append(reports, &nodev1.ChunksNeeded{Disk: f.name, Layer: uint32(layer), Chunks: slices.Sorted(maps.Keys(read)), WereRead: true})
	}
	f.startup.mu.Unlock()
	for _, report := range reports {
		send(f.directory.worker.to, report)
	}
}
